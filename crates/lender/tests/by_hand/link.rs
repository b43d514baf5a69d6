//! The stand-ins for a real network. A busy machine only makes things slower, so these hold on any machine.

use std::time::{Duration, Instant};

use farside_lender::Config;
use farside_wire::control::{Command, Outcome};
use farside_wire::data::{Pattern, Shape};
use farside_wire::handshake::Role;
use farside_wire::{Class, Epoch, Version};

use crate::client::{Client, JOB, SLAB, SLAB_BYTES, config, frame, start};

#[test]
fn every_round_trip_takes_at_least_the_latency() {
    // The first is a few times a bare round trip, so that its absence would show.
    for latency in [100, 2000].map(Duration::from_micros) {
        let lender = start(Config { latency, ..config() });
        let mut client = Client::data(&lender, JOB);
        for round in 0..200 {
            let started_at = Instant::now();
            let _ = if round % 2 == 0 { client.read(0, 8).0 } else { client.write(0, &[1]) };
            assert!(started_at.elapsed() >= latency);
        }
    }
}

#[test]
fn the_latency_is_pipelined() {
    const REQUESTS: u32 = 1000;
    let latency = Duration::from_millis(200);
    let lender = start(Config { latency, ..config() });
    let (mut client, shape, started_at) = (Client::data(&lender, JOB), Shape::range(false, 0, 8), Instant::now());
    (0..REQUESTS).for_each(|_| client.send(&frame(shape, &[])));
    (0..REQUESTS).for_each(|_| drop(client.reply(shape).unwrap()));
    assert!(started_at.elapsed() < latency * REQUESTS / 2, "one after the other they would take minutes");
}

#[test]
fn the_bandwidth_limit_holds_both_ways() {
    let lender = start(Config { bandwidth_bytes_per_s: Some(u64::from(SLAB_BYTES) * 10), ..config() });
    let (mut client, started_at) = (Client::data(&lender, JOB), Instant::now());
    client.write(0, &vec![1; SLAB_BYTES as usize]);
    assert!(started_at.elapsed() >= Duration::from_millis(100));
    client.read(0, SLAB_BYTES);
    assert!(started_at.elapsed() >= Duration::from_millis(200));
}

/// A job that hears nothing on its session takes the lender for dead.
#[test]
fn a_fence_does_not_wait_while_a_half_applied_write_shares_the_link() {
    // Quick to arrive, but applied in 24 turns. The rival's write needs 13, of over a second each.
    const ELEMENTS: u32 = 12_000;
    let lender = start(Config { bandwidth_bytes_per_s: Some(50_000), ..config() });
    let [mut writer, mut rival] = [(); 2].map(|()| Client::connect(&lender, Role::Data(JOB, Class::WriteBack)));
    let (mut reader, mut control) = (Client::data(&lender, JOB), Client::connect(&lender, Role::Control(JOB, 2)));
    let offsets = (0..ELEMENTS).flat_map(u32::to_le_bytes);
    let shape = Shape { pattern: Pattern::Elements, ..Shape::range(true, 0, ELEMENTS) };
    writer.send(&frame(shape, &Vec::from_iter(offsets.chain((0..ELEMENTS).map(|_| 7)))));
    std::thread::spawn(move || {
        // With a wrong checksum, so that the lender's counters show the moment when all of it has arrived.
        let mut write = frame(Shape::range(true, 1 << 20, 1 << 20), &vec![1; 1 << 20]);
        write[1000] = 2;
        rival.send(&write);
        rival.wait_for_the_end();
    });
    while reader.read(0, 1).1 != [7] {}

    assert_eq!(
        control.command(Command::Fence { slab: SLAB, epoch: Epoch(1), floor: Epoch(0), version: Version(0) }),
        Outcome::Fenced(SLAB, Epoch(1))
    );
    assert_eq!(reader.read(ELEMENTS - 1, 1).1, [7]);
    assert_eq!(lender.counters().rejected_connections, 0, "the rival's write arrived first");
}
