//! How a lender tells a suspended job from a dead one, when the job has neither a lease nor a connection.
//!
//! A suspended job can renew nothing and cannot connect again, but its kernel still accepts connections for it. So a job's agent
//! listens on a port, and hangs up on its callers, unless they ask for a [bridge](crate::bridge). A call that is accepted and then left waiting has found the agent
//! stopped. The port of a dead job refuses, or is silent. Another program that has come to own it is sent a line of
//! nonsense, to which it answers or hangs up.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::mem::MaybeUninit;
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use farside_wire::JobId;
use socket2::{Domain, Socket, TcpKeepalive, Type};

use crate::bridge::Bridge;

const NONSENSE: &[u8] = b"farside: is this job suspended?\r\n\r\n";
const _: () = assert!(NONSENSE.len() >= farside_lender::BRIDGE_PASS_BYTES, "or a running agent would wait for more");
/// The longest time between calls, and the longest that a running agent may take to hang up.
const LONGEST_PERIOD: Duration = Duration::from_secs(5);
/// A call that is left waiting ends when its machine has been silent for nine times this long, and as long before.
const KEEPALIVE: Duration = Duration::from_secs(10);

/// Opens an agent's port, on the address from which this machine reaches `lender`.
pub fn listen(lender: SocketAddr, bridge: Bridge) -> io::Result<SocketAddr> {
    // A datagram socket is given its route without sending anything.
    let route = UdpSocket::from(Socket::new(Domain::for_address(lender), Type::DGRAM, None)?);
    route.connect(lender)?;
    let listener = TcpListener::bind((route.local_addr()?.ip(), 0))?;
    // Every lender's calls stay in the queue until the agent runs again.
    socket2::SockRef::from(&listener).listen(i32::MAX)?;
    let address = listener.local_addr()?;
    bridge.serve(listener)?;
    Ok(address)
}

/// What one call at an agent's port has found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    Running,
    Stopped,
    /// It may be dead, or out of reach.
    Unknown,
}

/// Calls an agent, and waits for the outcome.
pub fn call(address: SocketAddr) -> Presence {
    let answer = TcpStream::connect_timeout(&address, crate::cluster::QUERY_TIMEOUT).map(|mut stream| {
        stream.set_read_timeout(Some(crate::cluster::QUERY_TIMEOUT))?;
        stream.write_all(NONSENSE)?;
        stream.read(&mut [0])
    });
    match answer {
        Err(_) | Ok(Ok(1..)) => Presence::Unknown,
        Ok(Err(error)) if error.kind() == ErrorKind::WouldBlock => Presence::Stopped,
        Ok(_) => Presence::Running,
    }
}

struct Call {
    /// `None` once it has failed, or was hung up on.
    socket: Option<Socket>,
    began: Instant,
    accepted_at: Option<Instant>,
}

impl Call {
    fn begin(address: SocketAddr, now: Instant) -> Self {
        let dial = || {
            let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
            socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE))?;
            // A failure shows when it is next looked at.
            let _ = socket.connect(&address.into());
            io::Result::Ok(socket)
        };
        Self { socket: dial().ok(), began: now, accepted_at: None }
    }

    /// Since when it has been left waiting.
    fn waiting_since(&mut self, now: Instant) -> Option<Instant> {
        let is_open = |socket: &Socket| {
            socket.peek(&mut [MaybeUninit::uninit()]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        };
        self.socket.take_if(|socket| !is_open(socket));
        let socket = self.socket.as_ref()?;
        if self.accepted_at.is_none() && socket.send_with_flags(NONSENSE, libc::MSG_NOSIGNAL).is_ok() {
            self.accepted_at = Some(now);
        }
        self.accepted_at
    }
}

/// A lender's calls. None of them blocks.
pub struct Calls {
    period: Duration,
    calls: BTreeMap<JobId, Call>,
}

impl Calls {
    /// There is time for several calls within the `grace`.
    pub fn new(grace: Duration) -> Self {
        Self { period: LONGEST_PERIOD.min(grace / 4), calls: BTreeMap::new() }
    }

    /// Goes on calling just these jobs' agents, and returns the jobs that are suspended.
    pub fn suspended(&mut self, absent: impl Iterator<Item = (JobId, SocketAddr)>, now: Instant) -> Vec<JobId> {
        let (mut before, mut suspended) = (std::mem::take(&mut self.calls), Vec::new());
        for (job, address) in absent {
            let mut call = before.remove(&job).unwrap_or_else(|| Call::begin(address, now));
            match call.waiting_since(now) {
                Some(since) => suspended.extend((now - since >= self.period).then_some(job)),
                None if now - call.began >= self.period => call = Call::begin(address, now),
                None => {}
            }
            self.calls.insert(job, call);
        }
        suspended
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_call_that_is_left_waiting_shows_a_suspended_job() {
        let stopped = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, job) = (stopped.local_addr().unwrap(), JobId(1));
        let mut calls = Calls::new(Duration::from_millis(40));
        let mut wait_for = |expected: &[JobId]| {
            while calls.suspended([(job, address)].into_iter(), Instant::now()) != expected {
                std::thread::sleep(Duration::from_millis(1));
            }
        };
        wait_for(&[job]);
        drop(stopped.accept().unwrap());
        wait_for(&[]);
        wait_for(&[job]);
        drop(stopped);
        wait_for(&[]);
    }
}
