//! Calls between lenders that are never answered, as if their first packets were lost.

use std::io::copy;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use farside_wire::control::{Claim, Command, Outcome, Pull};
use farside_wire::handshake::Role;
use farside_wire::{Epoch, SLAB_UNIT_BYTES, Version};

use crate::client::{Client, JOB, SLAB, config, start};

/// Forwards to `lender` all connections but the first few.
fn lossy_way(lender: SocketAddr, lost_calls: usize) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        let _lost = Vec::from_iter(listener.incoming().take(lost_calls));
        for near in listener.incoming().flatten() {
            let far = TcpStream::connect(lender).unwrap();
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                thread::spawn(move || copy(&mut from, &mut to));
            }
        }
    });
    address
}

#[test]
fn a_pull_succeeds_although_its_first_calls_are_lost() {
    let source = start(config());
    let target = farside_lender::start(config()).unwrap();
    let mut control = Client::connect(&target, Role::Control(JOB, 1));
    let order = Pull {
        slab: SLAB,
        epoch: Epoch(1),
        floor: Epoch(0),
        version: Version(0),
        bytes: SLAB_UNIT_BYTES,
        source: source.id(),
        address: lossy_way(source.address(), 2),
        claim: Claim::Unpromised,
        patience: Duration::from_secs(10),
        longest_silence: Duration::from_secs(60),
        is_carried: false,
    };
    let mut outcome = control.command(Command::Pull(order));
    while matches!(outcome, Outcome::Pulling(..) | Outcome::Receiving) {
        outcome = control.outcome();
    }
    assert_eq!(outcome, Outcome::Pulled(SLAB, Epoch(1)));
}
