//! How a job passes from one program to the next: from `farside run` to the first, and on by each `exec`.
//!
//! Two things cross an `exec`. The environment preloads the runtime, and names a socket to the job's agent. The new
//! program's runtime asks on that socket for its [`Settings`], and takes both variables out of the environment.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use farside_shelter::passing;
use rustix::io::FdFlags;
use rustix::mm::{MapFlags, ProtFlags};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Feed, Invitation, Link, Runtime, Settings, SharedJobState, layout};

/// The environment variable that tells a job where its socket is. Its value holds nothing secret.
pub const HANDOVER_VARIABLE: &str = "FARSIDE_JOB";
/// The dynamic linker's list of libraries to load first. The runtime is added at its end.
pub const PRELOAD_VARIABLE: &str = "LD_PRELOAD";
/// Set only if the user preloads libraries too. The runtime then still takes two entries out of the environment, whose room it
/// can give to the auxiliary vector.
pub const PADDING_VARIABLE: &str = "FARSIDE_JOB_PADDING";

/// A child that finds this set to `local` stays out of the job, with its descendants.
pub const CHILDREN_VARIABLE: &str = "FARSIDE_CHILDREN";

/// Raise it when the messages between a job and its agent change, or the rules of the gate.
const HANDOVER_VERSION: u32 = 12;

const MAX_CALLS: usize = 16;

/// What the agent gives each program.
pub struct Admission {
    /// How it is to run.
    pub settings: Settings,
    /// What it shares with the job's other processes.
    pub job_state: &'static SharedJobState,
    link: Link,
    guardian: OwnedFd,
}

impl Admission {
    /// Waits for the agent's answer to a call.
    pub fn receive(link: Link) -> io::Result<Self> {
        let (settings, job_state) = receive_answer(&link)?;
        let guardian = passing::receive(&link)?.ok_or(rustix::io::Errno::MFILE)?;
        Ok(Self { settings, job_state, link, guardian })
    }

    /// Call it once the shelter is open. The last is the socket to the job's guardian.
    pub fn into_feed(self) -> io::Result<(Settings, Feed, OwnedFd)> {
        Ok((self.settings, Feed::new(farside_shelter::shelter(self.link))?, farside_shelter::shelter(self.guardian)))
    }
}

/// What the agent gives each step as it begins. The step has no process slot until it asks for an [`Admission`].
pub struct Welcome {
    /// For that, and for the programs that it starts.
    pub invitation: Invitation,
    /// What it shares with the job's other processes.
    pub job_state: &'static SharedJobState,
}

impl Welcome {
    /// Waits for the agent's answer to a call.
    pub fn receive(link: Link) -> io::Result<Self> {
        receive_answer(&link).map(|(invitation, job_state)| Self { invitation, job_state })
    }
}

/// Receives what [`send_answer`] has sent.
fn receive_answer<T: DeserializeOwned>(link: &Link) -> io::Result<(T, &'static SharedJobState)> {
    let silence = |error| io::Error::other(format!("its agent does not answer ({error})"));
    if link.receive::<serde_json::Value>().map_err(silence)? != serde_json::to_value(greeting())? {
        let why = "`farside run` and the runtime beside it are of different versions. Install Farside again";
        return Err(io::Error::other(why));
    }
    let (contents, has_port) = link.receive().map_err(silence)?;
    if has_port {
        hold_open(passing::receive(link)?.ok_or(rustix::io::Errno::MFILE)?);
    }
    Ok((contents, SharedJobState::map(passing::receive(link)?.ok_or(rustix::io::Errno::MFILE)?)?))
}

/// Keeps the agent's `port` open for as long as this program or any fork of it lives. So the job shows life to its rerun even if all
/// of its helpers are killed. Unlike a descriptor, a mapping cannot be closed by mistake, nor used to accept a call.
fn hold_open(port: OwnedFd) {
    // SAFETY: the mapping replaces nothing, and is never used.
    let _ = unsafe { rustix::mm::mmap(std::ptr::null_mut(), 1, ProtFlags::empty(), MapFlags::SHARED, port, 0) };
}

/// What a job keeps for as long as its process lives.
#[derive(Debug)]
pub struct Handover {
    socket: OwnedFd,
    runtime: Runtime,
    stats_stream: Option<File>,
    /// The program's own limit on the stack while ours is in its place, and otherwise 0.
    stack_limit: AtomicU64,
}

impl Handover {
    /// For a new job.
    pub fn new(socket: OwnedFd, runtime: Runtime) -> Self {
        Self { socket, runtime, stats_stream: None, stack_limit: AtomicU64::new(0) }
    }

    /// With the stream that gets the final statistics, if they go to no file of their own.
    #[must_use]
    pub fn with_stats_stream(self, stream: Option<OwnedFd>) -> Self {
        Self { stats_stream: stream.map(File::from), ..self }
    }

    /// That stream.
    pub fn stats_stream(&self) -> Option<&File> {
        self.stats_stream.as_ref()
    }

    /// Undoes [`offer`](Self::offer), after an `exec` has failed.
    pub fn withdraw(&self) -> io::Result<()> {
        self.restore_stack_limit();
        self.stack_limit.store(0, Relaxed);
        self.runtime.withdraw();
        self.stats_stream.iter().try_for_each(|stream| rustix::io::fcntl_setfd(stream, FdFlags::CLOEXEC))?;
        Ok(rustix::io::fcntl_setfd(&self.socket, FdFlags::CLOEXEC)?)
    }

    /// Lets the socket survive an `exec`. Returns the variables for the next program, which would otherwise have had `preload`.
    pub fn offer(&self, preload: Option<&OsStr>) -> io::Result<Vec<(&'static str, OsString)>> {
        rustix::io::fcntl_setfd(&self.socket, FdFlags::empty())?;
        self.stats_stream.iter().try_for_each(|stream| rustix::io::fcntl_setfd(stream, FdFlags::empty()))?;
        let stream = self.stats_stream.as_ref().map(|stream| format!(":{}", stream.as_raw_fd())).unwrap_or_default();
        let (process, descriptor) = (std::process::id(), self.socket.as_raw_fd());
        let inode = rustix::fs::fstat(&self.socket)?.st_ino;
        let padding = preload.map(|_| (PADDING_VARIABLE, OsString::new()));
        let preload = preload.into_iter().chain([&*self.runtime.offer()]).collect::<Vec<_>>().join(OsStr::new(":"));
        let value = format!("{process}:{descriptor}:{inode}:{}{stream}", layout::stack_limit());
        Ok([(HANDOVER_VARIABLE, value.into()), (PRELOAD_VARIABLE, preload)].into_iter().chain(padding).collect())
    }

    /// Gives the next program's libraries [addresses of their own](layout). Call it after [`offer`](Self::offer), just before the `exec`,
    /// and only if no other thread could start a child meanwhile: that would inherit a vast limit on its stack.
    pub fn raise_stack_limit(&self) {
        self.stack_limit.store(layout::stack_limit(), Relaxed);
        layout::raise_stack_limit();
    }

    /// Undoes that, if it has been done. A signal's handler may call this.
    pub fn restore_stack_limit(&self) {
        // It is not cleared, as the handler may have come between the two steps above.
        if let bytes @ 1.. = self.stack_limit.load(Relaxed) {
            layout::restore_stack_limit(bytes);
        }
    }

    /// Whether `value` of [`HANDOVER_VARIABLE`] hands this process to another job, as a nested `farside run` does.
    pub fn is_superseded_by(&self, value: &str) -> bool {
        parse(value).is_some_and(|(descriptor, ..)| descriptor != self.socket.as_raw_fd())
    }

    /// Takes over what the previous program left, given the value of [`HANDOVER_VARIABLE`] and the runtime's path.
    /// `None` means that the value was meant for another process.
    ///
    /// # Safety
    /// Call it at most once, before the program's own code runs.
    pub unsafe fn inherit(value: &str, runtime: OsString) -> Option<Self> {
        let (descriptor, stack_limit) = parse(value)?;
        // SAFETY: the descriptor is open, and its inode shows that it is the socket that was left for this process.
        let socket = unsafe { OwnedFd::from_raw_fd(descriptor) };
        // SAFETY: passed on to the caller.
        let runtime = unsafe { Runtime::inherit(runtime) };
        layout::restore_stack_limit(stack_limit);
        let stream = value.split(':').nth(4).and_then(|number| number.parse().ok());
        // SAFETY: it was left for this process, as the socket was.
        Some(Self::new(socket, runtime).with_stats_stream(stream.map(|it| unsafe { OwnedFd::from_raw_fd(it) })))
    }

    /// Moves its descriptors out of the program's way.
    pub fn sheltered(self) -> Self {
        Self {
            socket: farside_shelter::shelter(self.socket),
            runtime: self.runtime.sheltered(),
            stats_stream: self.stats_stream.map(farside_shelter::shelter),
            ..self
        }
    }

    /// Announces this program to the agent, which gives it a new heap's identity and ends the previous program's.
    pub fn connect(&self) -> io::Result<Admission> {
        self.withdraw()?;
        // An agent may die while it answers. Its successor takes the next call.
        (1..MAX_CALLS).fold(self.call(), |answer, _| answer.or_else(|_| self.call()))
    }

    fn call(&self) -> io::Result<Admission> {
        // Otherwise one of the new sockets would get its number.
        let standard_error = rustix::io::fcntl_getfd(io::stderr()).map(|_| io::stderr());
        // The previous program may have left half a message, so each program has a stream of its own.
        let (ours, theirs) = UnixStream::pair()?;
        let _ = standard_error.map(|file| passing::send(&ours, file));
        // If this fails, no answer comes.
        let _ = passing::send(&self.socket, theirs);
        Admission::receive(Link::new(ours))
    }
}

/// The agent's side: takes the stream and the standard error of a new program of process `pid`. It fails once there can be no more.
pub fn accept(socket: impl AsFd, pid: u32) -> io::Result<Option<(Link, Option<OwnedFd>)>> {
    let stream = passing::receive(socket)?.ok_or(io::ErrorKind::UnexpectedEof)?;
    // A child that was started during an `exec` may have the socket too, and must not end the job's heap.
    let sender = rustix::net::sockopt::socket_peercred(&stream)?.pid.as_raw_pid().cast_unsigned();
    let standard_error = if rustix::io::ioctl_fionread(&stream)? > 0 { passing::receive(&stream)? } else { None };
    Ok((sender == pid).then(|| (stream.into(), standard_error)))
}

/// Comes before the admission, and must be the same at both ends.
fn greeting() -> (String, u16, u32) {
    (env!("CARGO_PKG_VERSION").into(), farside_wire::handshake::VERSION, HANDOVER_VERSION)
}

/// Answers a program that has called. `job_state` is the file of the job's [`SharedJobState`], and `port` is where the job shows life.
pub fn send_admission(
    link: &Link,
    settings: &Settings,
    port: Option<impl AsFd>,
    job_state: impl AsFd,
    guardian: OwnedFd,
) -> io::Result<()> {
    send_answer(link, settings, port, job_state)?;
    passing::send(link, guardian)
}

/// Like [`send_admission`], for a step that has just begun.
pub fn send_welcome(
    link: &Link,
    invitation: &Invitation,
    port: Option<impl AsFd>,
    job_state: impl AsFd,
) -> io::Result<()> {
    send_answer(link, invitation, port, job_state)
}

fn send_answer(
    link: &Link,
    contents: &impl Serialize,
    port: Option<impl AsFd>,
    job_state: impl AsFd,
) -> io::Result<()> {
    link.send(&greeting())?;
    link.send(&(contents, port.is_some()))?;
    if let Some(port) = port {
        passing::send(link, port)?;
    }
    passing::send(link, job_state)
}

/// The descriptor and the limit on the stack in `value`, if it was meant for this process and the socket is still the same.
fn parse(value: &str) -> Option<(RawFd, u64)> {
    let mut parts = value.split(':');
    let pid: u32 = parts.next()?.parse().ok()?;
    let descriptor: RawFd = parts.next()?.parse().ok()?;
    let inode: u64 = parts.next()?.parse().ok()?;
    let found = std::fs::metadata(format!("/proc/self/fd/{descriptor}")).ok()?;
    let contents = (descriptor, parts.next()?.parse().ok()?);
    (pid == std::process::id() && found.ino() == inode).then_some(contents)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_runtime_of_another_version_is_told_what_to_do() {
        let (agent, job) = UnixStream::pair().unwrap();
        Link::new(agent).send(&("0.0.0", 0, 0)).unwrap();
        assert!(Admission::receive(Link::new(job)).err().unwrap().to_string().contains("Install"));
    }

    #[test]
    fn a_handover_is_good_only_for_its_own_process_and_socket() {
        let handover = Handover::new(UnixStream::pair().unwrap().0.into(), Runtime::open("/runtime.so".into()));
        let variables = handover.offer(Some("users.so".as_ref())).unwrap();
        let (value, preload) = (variables[0].1.to_str().unwrap(), &variables[1].1);
        assert_eq!(preload, "users.so:/runtime.so");
        assert_eq!(parse(value), Some((handover.socket.as_raw_fd(), layout::stack_limit())));
        assert_eq!(parse(&format!("1{value}")), None);
        let (up_to_inode, limit) = value.rsplit_once(':').unwrap();
        assert_eq!(parse(&format!("{up_to_inode}1:{limit}")), None);
        assert_eq!(parse("garbage"), None);
    }
}
