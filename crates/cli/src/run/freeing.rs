//! How an agent tells the lenders that a heap has ended, or its whole job.

use std::net::TcpStream;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{io, thread};

use farside_directory::Directory;
use farside_wire::{JobId, LenderId, Member, Secret};

use crate::cluster::QUERY_TIMEOUT;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The longest that a silent lender delays the next program.
const FREEING_TIME: Duration = Duration::from_secs(1);
/// How long to go on trying to report an end. After that, the lenders' grace takes over.
const REPORT_TIME: Duration = Duration::from_secs(3600);

/// Lenders hear of it from etcd. While that is down, they are told directly.
pub fn report_exit(job: JobId, directory: &Directory, members: &[Member], secret: &Secret) {
    if directory.announce_exit(job).is_err() {
        free_heap(job, members, secret);
        persist(members, || directory.announce_exit(job).is_ok());
    }
}

/// Tells the lenders that a heap has ended, and returns those that prove to have gone. A silent one is told later.
pub fn free_heap(heap: JobId, members: &[Member], secret: &Secret) -> Vec<LenderId> {
    let (done, answers) = mpsc::channel();
    for member in members {
        let (done, member, secret) = (done.clone(), member.clone(), secret.clone());
        thread::spawn(move || {
            let tell = || farside_lender::reclaim(&member, &secret, heap, QUERY_TIMEOUT);
            match tell() {
                Ok(()) => {}
                Err(error) if has_gone(&error) => _ = done.send(member.id),
                Err(_) => {
                    drop(done);
                    persist(std::slice::from_ref(&member), || tell().is_ok());
                }
            }
        });
    }
    drop(done);
    let deadline = Instant::now() + FREEING_TIME;
    std::iter::from_fn(|| answers.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok()).collect()
}

/// Whether a lender's address is vacant, or has another lender.
fn has_gone(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::ConnectionRefused | io::ErrorKind::AddrInUse)
}

/// Repeats a report until it is taken. It outwaits an outage, unless the lenders that it is meant for have gone.
fn persist(members: &[Member], report: impl Fn() -> bool) {
    let (deadline, mut pause) = (Instant::now() + REPORT_TIME, RETRY_PAUSE);
    // Silence shows nothing: this machine may be the one that is cut off.
    let may_live = |member: &Member| {
        !TcpStream::connect_timeout(&member.address, QUERY_TIMEOUT).is_err_and(|error| has_gone(&error))
    };
    while !report() && Instant::now() < deadline && members.iter().any(may_live) {
        thread::sleep(pause);
        pause = (2 * pause).min(Duration::from_secs(2));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::net::SocketAddr;

    use super::*;

    #[test]
    fn a_report_is_repeated_while_the_network_is_unreachable() {
        // The kernel has no route for TCP to a multicast address.
        let address = SocketAddr::from(([224, 0, 0, 1], 7400));
        let member = Member { id: LenderId(1), address, host: String::new(), capacity_bytes: 0, draining: false };
        let tries = Cell::new(0);
        persist(&[member], || tries.replace(tries.get() + 1) == 2);
        assert_eq!(tries.get(), 3);
    }
}
