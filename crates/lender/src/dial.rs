//! Blocking connections to a lender, for those who have a thread to spare: a pull, and a query.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use farside_transport::{Stream, tcp};
use farside_wire::handshake::{Caller, Role, Verdict};
use farside_wire::{LenderId, Secret};
use socket2::{Domain, SockRef, Socket, Type};

/// The size of a [`bridge_pass`].
pub const BRIDGE_PASS_BYTES: usize = 32;

/// What a lender says first at an agent's port, to be connected to this `lender`. That still demands its own handshake.
pub fn bridge_pass(lender: LenderId, secret: &Secret) -> [u8; BRIDGE_PASS_BYTES] {
    let signature = secret.sign(b"bridge", &lender.0.to_le_bytes());
    std::array::from_fn(|index| signature.as_bytes()[index])
}

/// Connects to `lender`, over a [bridge](crate::repair::bridges) if one is given, and shakes hands.
/// Every step, and every later read or write, fails after `timeout` of silence.
pub(crate) fn dial(
    bridge: Option<SocketAddr>,
    lender: LenderId,
    address: SocketAddr,
    secret: &Secret,
    role: Role,
    timeout: Duration,
) -> io::Result<Stream> {
    let address = bridge.unwrap_or(address);
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    tcp::tune(SockRef::from(&socket))?;
    socket.connect_timeout(&address.into(), timeout)?;
    socket.set_read_timeout(Some(timeout))?;
    socket.set_write_timeout(Some(timeout))?;
    if bridge.is_some() {
        (&socket).write_all(&bridge_pass(lender, secret))?;
    }
    let mut stream = Stream::new(socket);
    let (found, verdict) = stream.shake(&mut Caller::new(lender, role), secret).map_err(name_silence)?;
    match (found == lender, verdict) {
        (true, Verdict::Reclaimed) => {
            Err(io::Error::new(io::ErrorKind::NotFound, "it has taken the job's memory back"))
        }
        (true, _) => Ok(stream),
        (false, _) => Err(io::Error::new(io::ErrorKind::AddrInUse, Successor(found))),
    }
}

/// Asks each of the `callees` a question that blocks, on at most `max_threads` threads, and returns their answers in the same order.
/// The caller's thread is one of those, so it gets on even if no other can be started.
pub fn ask_all<C: Sync, T: Send>(callees: &[C], max_threads: usize, ask: impl Fn(&C) -> T + Sync) -> Vec<T> {
    let next = AtomicUsize::new(0);
    let work = || {
        let places = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        Vec::from_iter(places.map_while(|place| Some((place, ask(callees.get(place)?)))))
    };
    let mut answers = std::thread::scope(|scope| {
        // Quick answers need few threads.
        let wanted = (1..max_threads.min(callees.len())).take_while(|_| next.load(Ordering::Relaxed) < callees.len());
        let threads = Vec::from_iter(wanted.map_while(|_| std::thread::Builder::new().spawn_scoped(scope, work).ok()));
        let own = work();
        Vec::from_iter(
            threads.into_iter().flat_map(|thread| thread.join().expect("a question does not panic")).chain(own),
        )
    });
    answers.sort_unstable_by_key(|&(place, _)| place);
    answers.into_iter().map(|(_, answer)| answer).collect()
}

/// The lender that has answered in another's place.
#[derive(Debug, thiserror::Error)]
#[error("another lender answers at its address")]
pub(crate) struct Successor(pub LenderId);

/// The kernel reports a blocking socket's timeout as "would block", which tells a person nothing.
fn name_silence(error: io::Error) -> io::Error {
    if error.kind() == io::ErrorKind::WouldBlock { io::ErrorKind::TimedOut.into() } else { error }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn questions_are_asked_side_by_side_on_a_bounded_number_of_threads() {
        let (callees, barrier) = (Vec::from_iter(0..100), Barrier::new(4));
        let answers = ask_all(&callees, 4, |&callee| (callee, barrier.wait(), std::thread::current().id()));
        assert!(answers.iter().map(|answer| answer.0).eq(callees));
        assert_eq!(HashSet::<_>::from_iter(answers.iter().map(|answer| answer.2)).len(), 4);
    }
}
