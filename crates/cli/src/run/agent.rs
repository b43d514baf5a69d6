//! A job's agent: the process that speaks to the directory for it.
//!
//! It is nobody's child, has a session of its own, and holds none of the job's descriptors. So it renews the lease while
//! the job is stopped, the job's `wait` never sees it, and whatever kills the job leaves it to report the exit.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use farside_directory::{Cluster, Directory, JobRecord};
use farside_launch::{Admission, Event, Link, Settings};
use farside_wire::{JobId, LenderId, Member, Secret};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::process::{PTracer, Pid, PidfdFlags, set_ptracer};
use serde::{Deserialize, Serialize};

use super::admission::{self, Holds, Turn, Waiter};
use super::cancellation;
use super::cores::Cores;
use super::detached::spawn_detached;
use super::listing::Listing;
use super::replacing;
use super::watch::Watch;
use crate::metrics::{self, JobMetrics};
use crate::transient::{is_transient, transient};
use crate::values::show_size;
use crate::{cluster, health, host, roll_call};

/// How long a lender has to answer before the next one is asked too.
const QUERY_STAGGER: Duration = Duration::from_millis(20);
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);
/// How often the job's working directory is noted, since its core would be written there.
const FOLLOW_PERIOD: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The longest that a silent lender delays an `exec`.
const FREEING_TIME: Duration = Duration::from_secs(1);
/// How long to go on trying to report an exit while etcd is down. After that, the lenders' grace takes over.
const EXIT_REPORT_TIME: Duration = Duration::from_secs(3600);

/// What `farside run` asks of the agent. It goes over their socket, so the secret is on no command line.
#[derive(Serialize, Deserialize)]
pub struct Request {
    pub cluster: Cluster,
    /// The agent fills in the members.
    pub settings: Settings,
    pub record: JobRecord,
    pub metrics: Option<SocketAddr>,
    pub reserve_timeout: Option<Duration>,
    pub max_thrashing: Option<Duration>,
    pub replaces: Option<String>,
}

/// The agent's answers.
#[derive(Serialize, Deserialize)]
enum Verdict {
    /// A line for the user. Another answer follows.
    Waiting(String),
    /// By the agent with this process id.
    Admitted(u32),
    Refused {
        reason: String,
        is_transient: bool,
    },
}

/// Starts an agent, and waits until it has admitted the job. Returns the socket for the job's handover.
pub fn start(request: &Request) -> Result<OwnedFd> {
    let (ours, theirs) = UnixStream::pair()?;
    spawn_detached("agent", theirs.into()).context("cannot start the job's agent")?;

    let link = Link::new(ours);
    let ended = |error| anyhow!("the job's agent ended unexpectedly: {error}");
    link.send(request).map_err(ended)?;
    loop {
        match link.receive().map_err(ended)? {
            Verdict::Waiting(line) => eprintln!("farside: {line}"),
            Verdict::Admitted(agent) => {
                // Where Yama lets only ancestors read a process, the agent needs leave to read Python's frames. Elsewhere this fails.
                let _ = Pid::from_raw(agent.cast_signed()).map(|agent| set_ptracer(PTracer::ProcessID(agent)));
                break;
            }
            Verdict::Refused { reason, is_transient: true } => return Err(transient(reason)),
            Verdict::Refused { reason, .. } => bail!(reason),
        }
    }
    Ok(link.as_fd().try_clone_to_owned()?)
}

/// The agent's whole life. Its standard input is the socket.
pub fn serve() -> Result<()> {
    let link = Link::new(UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?));
    let request = link.receive().context("an agent is started only by `farside run`")?;
    resume_on_news(&link);
    let (mut agent, process) = match Agent::admit(request, &link) {
        Ok(admitted) => admitted,
        Err(error) => {
            return Ok(
                link.send(&Verdict::Refused { reason: format!("{error:#}"), is_transient: is_transient(&error) })?
            );
        }
    };

    let mut cores = Cores::new(agent.request.record.pid);
    // A send fails if the job has gone or has closed its socket. Only the end of its process says which.
    let _ = link.send(&Verdict::Admitted(std::process::id()));
    agent.listing.publish_activity(agent.watch.scraper());
    let mut members = agent.directory.watch_members(agent.request.settings.members.clone());
    let membership = Arc::clone(&agent.membership);
    thread::spawn(move || {
        loop {
            let changed = members.next_change();
            membership.lock().unwrap_or_else(PoisonError::into_inner).update(changed);
        }
    });
    // A child may hold the socket open after the job has ended, so both are waited for.
    loop {
        let mut both = [PollFd::new(&process, PollFlags::IN), PollFd::new(&link, PollFlags::IN)];
        rustix::io::retry_on_intr(|| rustix::event::poll(&mut both, Some(&FOLLOW_PERIOD)))?;
        if has_ended(&process, Some(Duration::ZERO))? {
            break;
        }
        cores.follow_job();
        if both[1].revents().is_empty() {
            continue;
        }
        match farside_launch::accept(&link, agent.request.record.pid) {
            Ok(Some(program)) => agent.welcome(program),
            Ok(None) => {}
            Err(_) => break,
        }
    }
    has_ended(&process, None)?;
    // The folder may be slow to read, and etcd may be down; neither is to wait for the other.
    let mending = thread::spawn(move || cores.mend());
    let ended_at = host::unix_seconds();
    agent.listing.lock().end();
    agent.report_exit();
    // Nobody could be told of a failure.
    let _ = agent.directory.remember(&agent.watch.outcome().of(&agent.request.record, ended_at));
    let _ = mending.join();
    // The members are still being watched, so the directory must not be dropped.
    std::process::exit(0)
}

/// The cluster's lenders, and the program that is to hear of changes.
struct Membership {
    members: Vec<Member>,
    /// Those that etcd no longer lists. They may only be cut off from it, and a running program goes on using them.
    unlisted: Vec<Member>,
    program: Option<Arc<Link>>,
}

impl Membership {
    fn update(&mut self, members: Vec<Member>) {
        self.program.take_if(|program| program.send(&Event::Members(members.clone())).is_err());
        self.unlisted.extend(std::mem::replace(&mut self.members, members));
        self.unlisted.retain(|old| self.members.iter().all(|new| new.address != old.address));
    }
}

struct Agent {
    /// Its settings name the heap of the program that the job is running now.
    request: Request,
    directory: Arc<Directory>,
    listing: Listing,
    holds: Holds,
    watch: Watch,
    membership: Arc<Mutex<Membership>>,
    has_begun: Arc<AtomicBool>,
    has_exited: Arc<AtomicBool>,
    /// The threads that report the ends of earlier programs' heaps.
    reporters: Vec<JoinHandle<()>>,
    /// It closes when the latest of them has no more shares to pass on.
    handover: Option<mpsc::Receiver<()>>,
}

impl Agent {
    /// Checks the cluster, takes out the job's lease, and waits for its reservation.
    /// The descriptor becomes readable when the job's process has ended.
    fn admit(mut request: Request, link: &Link) -> Result<(Self, OwnedFd)> {
        let pid = Pid::from_raw(request.record.pid.cast_signed()).context("no such process")?;
        let process =
            rustix::process::pidfd_open(pid, PidfdFlags::empty()).context("cannot watch the job's process")?;
        let (watch, has_begun) = (Watch::new(request.max_thrashing), Arc::new(AtomicBool::new(false)));
        if let Some(address) = request.metrics {
            let scrape = watch.scraper();
            let (sample, has_begun) = (watch.scraper(), Arc::clone(&has_begun));
            let check = move || match has_begun.load(Ordering::Relaxed) {
                true => health::of_job(sample().as_ref()),
                false => health::Health::Serving(vec!["the job is waiting to start".to_owned()]),
            };
            let JobRecord { name, owner, .. } = request.record.clone();
            let label = move |stats| JobMetrics { stats, name: name.clone(), owner: owner.clone() };
            let server = metrics::serve(address, move || scrape().map(&label), check)?;
            // The next job may want the port, while this agent still waits for etcd.
            let process = process.try_clone()?;
            thread::spawn(move || has_ended(&process, None).map(|_| server.stop()));
        }

        let directory = Arc::new(Directory::new(request.cluster.clone(), request.settings.secret.clone())?);
        let members = directory.members().map_err(cluster::with_cure)?;
        let hosts: Vec<_> = members.iter().filter(|it| !it.draining).map(|member| member.host.as_str()).collect();
        if let Some(obstacle) = crate::placement::obstacle(&hosts) {
            return Err(transient(obstacle));
        }
        check_secret(&members, &request.settings.secret)?;
        request.settings.members.clone_from(&members);
        // A job that may not listen runs all the same.
        request.record.agent_address = members.iter().find_map(|member| roll_call::listen(member.address).ok());

        admission::check(&request.record, &directory)?;

        let replaced = request.replaces.as_ref().map(|name| replacing::find(name, &mut request.record, &directory));
        let mut replaced = replaced.transpose().map_err(cluster::with_cure)?.unwrap_or_default();
        let listing = Listing::new(directory.register_job(&request.record).map_err(cluster::with_cure)?);
        if let Some(name) = &request.replaces {
            replacing::add_rivals(&mut replaced, name, &request.record, &directory).map_err(cluster::with_cure)?;
        }
        // Only now, or the next in the queue would get the memory.
        for old in &replaced {
            replacing::fence(old, &request.record, &directory).map_err(cluster::with_cure)?;
            free_heap(old.id, &members, &request.settings.secret);
        }
        let membership = Arc::new(Mutex::new(Membership { members, unlisted: Vec::new(), program: None }));
        let audience = Arc::clone(&membership);
        let cancelled =
            cancellation::obey(Arc::clone(&directory), request.record.id, process.try_clone()?, move |event| {
                let program = audience.lock().unwrap_or_else(PoisonError::into_inner).program.clone();
                let _ = program.map(|program| program.send(&event));
            });
        let (holds, has_exited, reporters, handover) = Default::default();
        let mut agent =
            Self { request, directory, listing, holds, watch, membership, has_begun, has_exited, reporters, handover };
        if let Err(error) = agent.await_reservation(link, &process, &cancelled) {
            agent.listing.lock().end();
            agent.report_exit();
            // A thread still watches the directory.
            std::mem::forget(agent);
            return Err(error);
        }
        Ok((agent, process))
    }

    fn await_reservation(&mut self, link: &Link, process: &OwnedFd, cancelled: &cancellation::Reason) -> Result<()> {
        let Request { record, settings, reserve_timeout, .. } = &mut self.request;
        let (size, mut last_reason, began) = (show_size(record.reserved_bytes), None, Instant::now());
        let mut waiter = Waiter::new(settings.unreachable_timeout);
        while record.is_waiting {
            if let Some(reason) = cancelled.get() {
                bail!("{reason}");
            }
            match waiter.try_reserve(&self.listing, &self.directory, &settings.secret)? {
                Turn::Granted { holds, limit_bytes } => {
                    (self.holds, settings.far_limit_bytes) = (holds, limit_bytes);
                    self.listing.edit(|record| record.is_waiting = false);
                    *record = self.listing.record();
                }
                Turn::Wait(reason) if reserve_timeout.is_some_and(|timeout| began.elapsed() >= timeout) => {
                    return Err(transient(format!(
                        "--reserve-timeout has passed without {size} of far memory: {reason}"
                    )));
                }
                Turn::Wait(reason) => {
                    if last_reason.as_ref() != Some(&reason) {
                        link.send(&Verdict::Waiting(format!("waiting for {size} of far memory: {reason}")))?;
                    }
                    last_reason = Some(reason);
                    ensure!(!has_ended(process, Some(admission::RETRY_INTERVAL))?, "the job ended while it waited");
                }
            }
        }
        if last_reason.is_some() {
            link.send(&Verdict::Waiting(format!("{size} of far memory is reserved; starting")))?;
            // Lenders may have come and gone meanwhile.
            settings.members = self.directory.members().unwrap_or_else(|_| settings.members.clone());
            self.membership.lock().unwrap_or_else(PoisonError::into_inner).update(settings.members.clone());
        }
        Ok(())
    }

    /// Sends a program its settings, and then follows it.
    fn welcome(&mut self, program: Link) {
        let renewed = if self.has_begun.swap(true, Ordering::Relaxed) { self.replace_heap() } else { Ok(Vec::new()) };
        let (program, settings) = (Arc::new(program), &self.request.settings);
        let mut membership = self.membership.lock().unwrap_or_else(PoisonError::into_inner);
        let usable = |gone: Vec<LenderId>| {
            let unlisted = membership.unlisted.iter().filter(|member| !gone.contains(&member.id));
            membership.members.iter().chain(unlisted).cloned().collect()
        };
        let admission: Admission = renewed
            .map(|gone| Settings { members: usable(gone), ..settings.clone() })
            .map_err(|error| format!("{error:#}"));
        if farside_launch::send_admission(&program, &admission).is_ok() {
            self.watch.begin(&program, self.request.record.pid, settings.stats_path.is_some());
            membership.program = Some(program);
        }
    }

    /// An `exec` has ended a heap. To the lenders that is the exit of one job and the start of another. Returns those that have gone.
    fn replace_heap(&mut self) -> Result<Vec<LenderId>> {
        let job = farside_directory::new_job_id()?;
        let Request { record, settings, .. } = &mut self.request;
        if let Ok(path) = std::fs::read_link(format!("/proc/{}/exe", record.pid)) {
            record.program = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        }
        (record.id_before_exec, record.id) = (Some(record.first_id()), job);
        *self.listing.lock() = self.directory.register_job_later(record);
        let (ended, secret) = (std::mem::replace(&mut settings.job, job), settings.secret.clone());
        let patience = settings.unreachable_timeout;
        // The end of the old heap would end its hold, so a lender must not hear of that before it has passed its share on.
        let mut pending = self
            .holds
            .hand_over(ended, job, &secret, |answer| answer.as_ref().map_or_else(has_gone, |&is_held| is_held));
        let late = pending.lenders();
        let (directory, listing, members) = (Arc::clone(&self.directory), self.listing.clone(), self.members());
        // The new program may need the old one's room at once.
        let prompt: Vec<_> = members.iter().filter(|it| late.iter().all(|late| late.id != it.id)).cloned().collect();
        let gone = free_heap(ended, &prompt, &secret);
        self.reporters.retain(|reporter| !reporter.is_finished());
        let (handing_over, handover) = mpsc::channel();
        let earlier = if late.is_empty() { None } else { self.handover.replace(handover) };
        let (membership, has_exited) = (Arc::clone(&self.membership), Arc::clone(&self.has_exited));
        let start = Instant::now();
        self.reporters.push(thread::spawn(move || {
            // A share may still be with the heap before that.
            let _ = earlier.map(|handover| handover.recv());
            let is_listed = |lender: &Member| {
                membership.lock().unwrap_or_else(PoisonError::into_inner).members.iter().any(|it| it.id == lender.id)
            };
            let is_wanted = || start.elapsed() < patience && !has_exited.load(Ordering::Relaxed);
            while pending.lenders().iter().any(is_listed) && is_wanted() {
                thread::sleep(RETRY_PAUSE);
                pending = pending.hand_over(ended, job, &secret, |answer| answer.as_ref().err().is_none_or(has_gone));
            }
            drop(handing_over);
            free_heap(ended, &late, &secret);
            persist(ended, &members, &secret, || directory.announce_exec(ended, &listing.record()).is_ok());
        }));
        Ok(gone)
    }

    fn members(&self) -> Vec<Member> {
        let membership = self.membership.lock().unwrap_or_else(PoisonError::into_inner);
        [&membership.members[..], &membership.unlisted].concat()
    }

    fn report_exit(&mut self) {
        self.has_exited.store(true, Ordering::Relaxed);
        let (Settings { job, secret, .. }, members) = (&self.request.settings, self.members());
        if self.directory.announce_exit(*job).is_err() {
            free_heap(*job, &members, secret);
            persist(*job, &members, secret, || self.directory.announce_exit(*job).is_ok());
        }
        // One that panicked has nothing left to report.
        self.reporters.drain(..).for_each(|reporter| drop(reporter.join()));
    }
}

/// Has the kernel send SIGCONT when the job's socket closes, or a new program calls on it. A scheduler suspends the agent
/// with its job, and whoever then kills only the job would leave nobody to report the exit.
fn resume_on_news(link: &Link) {
    const F_SETSIG: libc::c_int = 10;
    for (command, argument) in
        [(libc::F_SETOWN, std::process::id().cast_signed()), (F_SETSIG, libc::SIGCONT), (libc::F_SETFL, libc::O_ASYNC)]
    {
        // SAFETY: each takes an integer. Should one fail, every signal is blocked, so none can do harm.
        unsafe { libc::fcntl(link.as_fd().as_raw_fd(), command, argument) };
    }
}

/// Waits for the end of a process, for as long as it takes if there is no `timeout`.
fn has_ended(process: &OwnedFd, timeout: Option<Duration>) -> Result<bool> {
    let timeout = timeout.map(Timespec::try_from).transpose()?;
    let poll = || rustix::event::poll(&mut [PollFd::new(process, PollFlags::IN)], timeout.as_ref());
    Ok(rustix::io::retry_on_intr(poll)? > 0)
}

/// Succeeds as soon as one lender accepts the secret. A silent or misconfigured lender delays that only by a moment.
fn check_secret(members: &[Member], secret: &Secret) -> Result<()> {
    let (sender, answers) = mpsc::channel();
    let mut failures = Vec::new();
    for member in members {
        let (sender, member, secret) = (sender.clone(), member.clone(), secret.clone());
        thread::spawn(move || {
            // Nobody listens any more once another lender has answered.
            let _ = sender.send(cluster::query(&member, &secret, QUERY_TIMEOUT).map_err(|error| (member, error)));
        });
        match answers.recv_timeout(QUERY_STAGGER) {
            Ok(Ok(_)) => return Ok(()),
            Ok(Err(failure)) => failures.push(failure),
            Err(_) => {}
        }
    }
    drop(sender);
    for answer in answers {
        let Err(failure) = answer else { return Ok(()) };
        failures.push(failure);
    }
    if let Some(message) = failures.iter().find_map(|(member, error)| cluster::rejection(member, error)) {
        bail!(message);
    }
    let example = failures.first().map(|(member, error)| format!(" ({}: {error})", member.address)).unwrap_or_default();
    Err(transient(format!(
        "none of the cluster's {} lenders answers{example}. `farside doctor` shows why",
        members.len()
    )))
}

/// Tells the lenders that a heap has ended, and returns those that prove to have gone. A silent one learns of it from etcd.
fn free_heap(heap: JobId, members: &[Member], secret: &Secret) -> Vec<LenderId> {
    let (done, answers) = mpsc::channel();
    for member in members {
        let (done, member, secret) = (done.clone(), member.clone(), secret.clone());
        thread::spawn(move || {
            if farside_lender::reclaim(&member, &secret, heap, QUERY_TIMEOUT).is_err_and(|error| has_gone(&error)) {
                let _ = done.send(member.id);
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

/// Repeats the report of a heap's end until etcd takes it, and meanwhile tells the lenders itself. It outwaits an outage, unless
/// the lenders have gone too.
fn persist(heap: JobId, members: &[Member], secret: &Secret, report: impl Fn() -> bool) {
    let deadline = Instant::now() + EXIT_REPORT_TIME;
    // Silence shows nothing: this machine may be the one that is cut off.
    let may_live = |member: &Member| {
        !TcpStream::connect_timeout(&member.address, cluster::QUERY_TIMEOUT).is_err_and(|error| has_gone(&error))
    };
    let (mut pause, mut untold) = (RETRY_PAUSE, Vec::from_iter(members));
    while !report() && Instant::now() < deadline && members.iter().any(may_live) {
        let tell = |member: &Member| farside_lender::reclaim(member, secret, heap, cluster::QUERY_TIMEOUT);
        let mut answers = cluster::ask_all(untold.iter().copied(), tell).into_iter();
        untold.retain(|_| answers.next().is_some_and(|answer| answer.is_err_and(|error| !has_gone(&error))));
        thread::sleep(pause);
        pause = (2 * pause).min(Duration::from_secs(2));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_report_is_repeated_while_the_network_is_unreachable() {
        // The kernel has no route for TCP to a multicast address.
        let address = SocketAddr::from(([224, 0, 0, 1], 7400));
        let member = Member { id: LenderId(1), address, host: String::new(), capacity_bytes: 0, draining: false };
        let tries = Cell::new(0);
        persist(JobId(1), &[member], &Secret::from_bytes(b""), || tries.replace(tries.get() + 1) == 2);
        assert_eq!(tries.get(), 3);
    }
}
