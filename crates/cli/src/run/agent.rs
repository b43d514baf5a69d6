//! A job's agent: the process that speaks to the directory for it.
//!
//! It is nobody's child, has a session of its own, and holds none of the job's descriptors. So it renews the lease while
//! the job is stopped, the job's `wait` never sees it, and whatever kills the job leaves it to report the exit.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use farside_directory::{Cluster, Directory, JobRecord};
use farside_launch::{Admission, Event, Link, Settings};
use farside_wire::{Member, Secret};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::process::{PTracer, Pid, PidfdFlags, set_ptracer};
use serde::{Deserialize, Serialize};

use super::admission::{self, Turn, Waiter};
use super::cancellation;
use super::cores::Cores;
use super::detached::spawn_detached;
use super::listing::Listing;
use super::watch::Watch;
use super::{freeing, replacing};
use crate::metrics::{self, JobMetrics};
use crate::transient::{is_transient, transient};
use crate::values::show_size;
use crate::{cluster, health, host, roll_call};

/// How long a lender has to answer before the next one is asked too.
const QUERY_STAGGER: Duration = Duration::from_millis(20);
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);
/// How often the job's working directory is noted, since its core would be written there.
const FOLLOW_PERIOD: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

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
    watch: Watch,
    membership: Arc<Mutex<Membership>>,
    has_begun: Arc<AtomicBool>,
    heaps: u32,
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

        let mut replaced = replacing::find(&mut request.record, &directory).map_err(cluster::with_cure)?;
        let listing = Listing::new(directory.register_job(&request.record).map_err(cluster::with_cure)?);
        replacing::add_rivals(&mut replaced, &request.record, &directory).map_err(cluster::with_cure)?;
        // Only now, or the next in the queue would get the memory.
        replacing::fence(&replaced, &request.record, &directory).map_err(cluster::with_cure)?;
        for old in &replaced {
            freeing::free_heap(old.id, &members, &request.settings.secret);
        }
        let membership = Arc::new(Mutex::new(Membership { members, unlisted: Vec::new(), program: None }));
        let audience = Arc::clone(&membership);
        let cancelled =
            cancellation::obey(Arc::clone(&directory), request.record.id, process.try_clone()?, move |event| {
                let program = audience.lock().unwrap_or_else(PoisonError::into_inner).program.clone();
                let _ = program.map(|program| program.send(&event));
            });
        let mut agent = Self { request, directory, listing, watch, membership, has_begun, heaps: 0 };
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
        let mut vigil = replacing::Vigil::new();
        while record.is_waiting {
            vigil.check(record, &self.directory)?;
            if let Some(reason) = cancelled.get() {
                bail!("{reason}");
            }
            match waiter.try_reserve(&self.listing, &self.directory, &settings.secret)? {
                Turn::Granted { limit_bytes } => {
                    settings.far_limit_bytes = limit_bytes;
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
        let ended = self.request.settings.job;
        self.heaps += 1;
        self.request.settings.job = ended.heap(self.heaps);
        if self.has_begun.swap(true, Ordering::Relaxed) {
            // The new program may need the old one's room at once.
            let gone = freeing::free_heap(ended, &self.members(), &self.request.settings.secret);
            self.membership.lock().unwrap_or_else(PoisonError::into_inner).unlisted.retain(|it| !gone.contains(&it.id));
        }
        let (program, settings) = (Arc::new(program), &self.request.settings);
        let mut membership = self.membership.lock().unwrap_or_else(PoisonError::into_inner);
        let members = [&membership.members[..], &membership.unlisted].concat();
        let admission: Admission = Ok(Settings { members, ..settings.clone() });
        if farside_launch::send_admission(&program, &admission).is_ok() {
            self.watch.begin(&program, self.request.record.pid, settings.stats_path.is_some());
            membership.program = Some(program);
        }
        if let Ok(path) = std::fs::read_link(format!("/proc/{}/exe", self.request.record.pid))
            && self.heaps > 1
        {
            self.listing
                .edit(|record| record.program = path.file_name().unwrap_or_default().to_string_lossy().into_owned());
        }
    }

    fn members(&self) -> Vec<Member> {
        let membership = self.membership.lock().unwrap_or_else(PoisonError::into_inner);
        [&membership.members[..], &membership.unlisted].concat()
    }

    fn report_exit(&self) {
        freeing::report_exit(self.request.record.id, &self.directory, &self.members(), &self.request.settings.secret);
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
