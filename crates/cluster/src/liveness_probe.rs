//! How a lender tells a living job from a dead one, when the job has neither a lease nor a connection.
//!
//! A job's agent listens on a port, and answers a question with the job's id, unless it is asked for a [bridge](crate::bridge).
//! A suspended job can answer nothing, but its kernel still accepts connections for it. So a call that is accepted and then left waiting has found the agent
//! stopped. The port of a dead job refuses, or is silent. Another program that has come to own it answers otherwise, or hangs up.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use crate::directory::JobRecord;
use farside_wire::{JobId, Secret};
use socket2::{Domain, Socket, TcpKeepalive, Type};

use crate::bridge::{self, QUESTION, Sizes};

/// The longest time between calls, and the longest that a running agent may take to hang up.
const LONGEST_PERIOD: Duration = Duration::from_secs(5);
/// A call that is left waiting ends when its machine has been silent for nine times this long, and as long before.
const KEEPALIVE_TIME: Duration = Duration::from_secs(10);
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new().with_time(KEEPALIVE_TIME).with_interval(KEEPALIVE_TIME);

/// Opens an agent's port, on the address from which this machine reaches `lender`.
pub fn listen(lender: SocketAddr) -> io::Result<TcpListener> {
    // A datagram socket is given its route without sending anything.
    let route = UdpSocket::from(Socket::new(Domain::for_address(lender), Type::DGRAM, None)?);
    route.connect(lender)?;
    let listener = TcpListener::bind((route.local_addr()?.ip(), 0))?;
    // Calls stay in the queue until the agent runs again, even if their callers hang up. The kernel caps it at `somaxconn`, 4,096
    // by default. So whoever would call again and again holds on to one call instead.
    socket2::SockRef::from(&listener).listen(i32::MAX)?;
    Ok(listener)
}

/// What one call at an agent's port has found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    /// The agent has answered.
    Running,
    /// The kernel has accepted the call, and the agent has not answered.
    Stopped,
    /// It may be dead, or out of reach.
    Unknown,
}

/// Calls a job's agent, and waits for the outcome.
pub fn call(job: &JobRecord) -> Presence {
    Caller::default().call(job.id, job.agent_address)
}

/// Whether a job's machine may be up: it takes or refuses a call at the agent's port, or the job has no port to call.
pub fn may_machine_be_up(job: &JobRecord) -> bool {
    job.agent_address.is_none_or(|address| {
        let call = TcpStream::connect_timeout(&address, crate::cluster::QUERY_TIMEOUT);
        call.err().is_none_or(|error| error.kind() == ErrorKind::ConnectionRefused)
    })
}

/// Whether the job ran on this very machine, by its name and its address, before that last booted.
pub fn is_of_an_earlier_boot(job: &JobRecord) -> bool {
    let is_of_another_boot = |space: &str| crate::host::boot_name().is_ok_and(|boot| !space.starts_with(&boot));
    job.host == crate::host::name()
        && job.agent_address.is_some_and(|address| UdpSocket::bind((address.ip(), 0)).is_ok())
        && job.process_space.as_deref().is_some_and(is_of_another_boot)
}

/// Asks a job's agent for the present size of the job's slabs, counting one copy.
pub fn ask_sizes(job: &JobRecord, secret: &Secret) -> Option<Sizes> {
    let mut answer = [[0; size_of::<u64>()]; 2];
    dial(job.agent_address?, &bridge::size_question(job.id, secret))
        .ok()?
        .read_exact(answer.as_flattened_mut())
        .ok()?;
    let [granted_bytes, requested_bytes] = answer.map(u64::from_le_bytes);
    Some(Sizes { granted_bytes, requested_bytes })
}

/// For calls to one agent, again and again. It holds on to one that is left waiting, as each new one would stay in the agent's queue.
#[derive(Default)]
pub struct Caller {
    waiting: Option<TcpStream>,
}

impl Caller {
    /// Calls the agent of `job` at the address `agent`, and says what is known of it.
    pub fn call(&mut self, job: JobId, agent: Option<SocketAddr>) -> Presence {
        let Some(stream) = self.waiting.take().or_else(|| dial(agent?, QUESTION).ok()) else {
            return Presence::Unknown;
        };
        match hear(&stream, job) {
            Ok(true) => Presence::Running,
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.waiting = Some(stream);
                Presence::Stopped
            }
            _ => Presence::Unknown,
        }
    }
}

fn dial(address: SocketAddr, question: &[u8]) -> io::Result<TcpStream> {
    let mut stream = TcpStream::connect_timeout(&address, crate::cluster::QUERY_TIMEOUT)?;
    socket2::SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
    stream.set_read_timeout(Some(crate::cluster::QUERY_TIMEOUT))?;
    // If the agent has hung up already, the answer shows that.
    let _ = stream.write_all(question);
    Ok(stream)
}

/// Whether the answer is that of this job's agent.
fn hear(mut socket: impl Read, job: JobId) -> io::Result<bool> {
    let mut answer = [0; 64];
    socket.read(&mut answer).map(|bytes| answer[..bytes] == bridge::answer(job))
}

struct Call {
    /// `None` once it has failed, or was hung up on.
    socket: Option<Socket>,
    began: Instant,
    accepted_at: Option<Instant>,
    was_answered: bool,
}

impl Call {
    fn begin(address: SocketAddr, now: Instant) -> Self {
        let dial = || {
            let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
            socket.set_tcp_keepalive(&KEEPALIVE)?;
            // A failure shows when it is next looked at.
            let _ = socket.connect(&address.into());
            io::Result::Ok(socket)
        };
        Self { socket: dial().ok(), began: now, accepted_at: None, was_answered: false }
    }

    /// Since when it has been left waiting.
    fn waiting_since(&mut self, job: JobId, now: Instant) -> Option<Instant> {
        let answer = hear(self.socket.as_ref()?, job);
        self.was_answered = matches!(answer, Ok(true));
        self.socket.take_if(|_| !answer.is_err_and(|error| error.kind() == ErrorKind::WouldBlock));
        let socket = self.socket.as_ref()?;
        if self.accepted_at.is_none() && socket.send_with_flags(QUESTION, libc::MSG_NOSIGNAL).is_ok() {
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

    /// Whether the latest call to a job's agent has been accepted, and not answered.
    pub fn is_left_waiting(&self, job: JobId) -> bool {
        self.calls.get(&job).is_some_and(|call| call.socket.is_some() && call.accepted_at.is_some())
    }

    /// Goes on calling just these jobs' agents, and returns the jobs that have just been found running or suspended.
    pub fn living(&mut self, absent: impl Iterator<Item = (JobId, SocketAddr)>, now: Instant) -> Vec<JobId> {
        let (mut before, mut living) = (std::mem::take(&mut self.calls), Vec::new());
        for (job, address) in absent {
            let mut call = before.remove(&job).unwrap_or_else(|| Call::begin(address, now));
            let since = call.waiting_since(job, now);
            living.extend((call.was_answered || since.is_some_and(|since| now - since >= self.period)).then_some(job));
            if since.is_none() && now - call.began >= self.period {
                call = Call::begin(address, now);
            }
            self.calls.insert(job, call);
        }
        living
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_running_agent_shows_that_its_own_job_lives_and_no_other() {
        let secret = farside_wire::Secret::from_bytes(b"secret");
        let bridge = bridge::Bridge {
            job: JobId(1),
            secret,
            members: std::sync::Arc::new(Vec::new),
            sizes: std::sync::Arc::new(|| None),
        };
        let listener = listen(([127, 0, 0, 1], 1).into()).unwrap();
        let address = listener.local_addr().unwrap();
        bridge.serve(listener).unwrap();
        let (mut calls, began, mut found) = (Calls::new(Duration::from_secs(4)), Instant::now(), Vec::new());
        // No time passes for the calls, so a slow answer does not pass for a suspension.
        while found.is_empty() || calls.calls.values().any(|call| call.socket.is_some()) {
            assert!(began.elapsed() < Duration::from_secs(120));
            calls.calls.retain(|_, call| call.socket.is_some() || !found.is_empty());
            found.extend(calls.living([1, 2].map(|id| (JobId(id), address)).into_iter(), began));
            std::thread::sleep(Duration::from_millis(1));
        }
        assert!(found.iter().all(|&job| job == JobId(1)));
    }

    #[test]
    fn a_server_that_hangs_up_is_no_agent_but_an_agent_with_too_many_callers_is() {
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = server.local_addr().ok();
        std::thread::spawn(move || server.incoming().for_each(drop));
        let outcome = |address| {
            let mut caller = Caller::default();
            std::iter::repeat_with(|| caller.call(JobId(1), address)).find(|it| *it != Presence::Stopped).unwrap()
        };
        assert!(outcome(address) == Presence::Unknown);

        let secret = farside_wire::Secret::from_bytes(b"secret");
        let bridge = bridge::Bridge {
            job: JobId(1),
            secret,
            members: std::sync::Arc::new(Vec::new),
            sizes: std::sync::Arc::new(|| None),
        };
        let listener = listen(([127, 0, 0, 1], 1).into()).unwrap();
        let address = listener.local_addr().unwrap();
        bridge.serve(listener).unwrap();
        let _crowd = Vec::from_iter((0..100).map(|_| TcpStream::connect(address).unwrap()));
        assert!(outcome(Some(address)) == Presence::Running);
    }

    #[test]
    fn only_a_call_that_is_left_waiting_shows_a_suspended_job() {
        let stopped = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, job) = (stopped.local_addr().unwrap(), JobId(1));
        let mut calls = Calls::new(Duration::from_millis(40));
        let mut wait_for = |expected: &[JobId]| {
            while calls.living([(job, address)].into_iter(), Instant::now()) != expected {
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
