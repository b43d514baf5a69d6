//! Blocking connections to a lender, for those who have a thread to spare: a pull, and a query.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use farside_transport::{Stream, tcp};
use farside_wire::handshake::{Caller, Role, Verdict};
use farside_wire::{JobId, LenderId, Secret};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::RecvFlags;
use socket2::{Domain, SockRef, Socket, Type};

/// A call that is unanswered after these times is joined by another. Linux repeats a lost packet of TCP's handshake only after
/// a second, which is longer than many callers wait.
const REDIALS: [Duration; 3] = [Duration::from_millis(150), Duration::from_millis(450), Duration::from_millis(1300)];

/// The size of a [`bridge_pass`].
pub const BRIDGE_PASS_BYTES: usize = 32;

/// What a lender says first at an agent's port, to be connected to this `lender`. That still demands its own handshake.
pub fn bridge_pass(lender: LenderId, secret: &Secret) -> [u8; BRIDGE_PASS_BYTES] {
    let signature = secret.sign(b"bridge", &lender.0.to_le_bytes());
    std::array::from_fn(|index| signature.as_bytes()[index])
}

/// Connects to `lender`, over a [bridge](crate::repair::bridges) if one is given, and shakes hands.
/// Every step, and every later read or write, fails after `timeout` of silence. A bridge without a free place fails with `ResourceBusy`.
pub(crate) fn dial(
    bridge: Option<SocketAddr>,
    lender: LenderId,
    address: SocketAddr,
    secret: &Secret,
    role: Role,
    timeout: Duration,
) -> io::Result<Stream> {
    // Every agent and command asks every lender. They wait for TCP's own repeats, so that a paused lender's queue does not fill.
    let redials = if matches!(role, Role::Observer | Role::Control(_, 0)) { &[][..] } else { &REDIALS };
    // A lender speaks first, and a bridge does not.
    let socket = match bridge {
        Some(bridge) => call(bridge, PollFlags::OUT, redials, timeout)?,
        None => call(address, PollFlags::IN, redials, timeout)?,
    };
    socket.set_nonblocking(false)?;
    socket.set_read_timeout(Some(timeout))?;
    socket.set_write_timeout(Some(timeout))?;
    if bridge.is_some() {
        // A busy agent may hang up before the pass has come.
        let sent = (&socket).write_all(&bridge_pass(lender, secret));
        if is_bridge_busy(&socket).map_err(name_silence)? {
            return Err(io::ErrorKind::ResourceBusy.into());
        }
        sent?;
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

/// An agent that has no place for the caller says only its job's id. A lender's greeting is longer.
fn is_bridge_busy(socket: &Socket) -> io::Result<bool> {
    const ID_BYTES: usize = size_of::<JobId>();
    let (bytes, _) = retry_on_intr(|| rustix::net::recv(socket, &mut [0; ID_BYTES + 1], RecvFlags::PEEK))?;
    Ok(bytes == ID_BYTES)
}

/// Returns the first of a few connections to become ready for `awaited`.
fn call(address: SocketAddr, awaited: PollFlags, redials: &[Duration], timeout: Duration) -> io::Result<Socket> {
    let open = || {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        tcp::tune(SockRef::from(&socket))?;
        tcp::connect(&socket, address).map(|()| socket)
    };
    let (began, mut sockets) = (Instant::now(), vec![open()?]);
    for until in redials.iter().copied().filter(|&at| at < timeout).chain([timeout]) {
        if let Some(index) = first_ready(&sockets, awaited, began, until)? {
            let socket = sockets.swap_remove(index);
            return socket.take_error()?.map_or(Ok(socket), Err);
        }
        // The calls so far may yet be answered, so it is no failure if there is no descriptor for another.
        if until < timeout
            && let Ok(socket) = open()
        {
            sockets.push(socket);
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

/// `None` if no socket is ready, or has failed, by the time `until` after `began`.
fn first_ready(sockets: &[Socket], awaited: PollFlags, began: Instant, until: Duration) -> io::Result<Option<usize>> {
    let mut polled = Vec::from_iter(sockets.iter().map(|socket| PollFd::new(socket, awaited)));
    loop {
        let left = Timespec::try_from(until.saturating_sub(began.elapsed())).ok();
        match rustix::event::poll(&mut polled, left.as_ref()) {
            Ok(_) => return Ok(polled.iter().position(|socket| !socket.revents().is_empty())),
            Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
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
