//! A job's agent: the process that speaks to the directory for it.
//!
//! It is nobody's child, has a session of its own, and holds none of the job's descriptors but its standard error. So it renews the lease while
//! the job is stopped, the job's `wait` never sees it, and whatever kills the job leaves it to report the exit.

use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result, anyhow, bail, ensure};
use farside_directory::{Cluster, Directory, JobRecord};
use farside_launch::{Door, Link, Settings};
use farside_shelter::passing;
use farside_wire::{Member, Secret};
use rustix::process::{PTracer, Pid, set_ptracer};
use serde::{Deserialize, Serialize};

use super::admission::{self, Turn, Waiter};
use super::cores::Cores;
use super::detached::spawn_detached;
use super::freeing::Freer;
use super::listing::Listing;
use super::mark::Mark;
use super::processes::{handle_of, has_ended, resume_on_news};
use super::tree::{Audience, Locals, Tree};
use super::watch::Watch;
use super::{cancellation, replacing};
use crate::bridge::Bridge;
use crate::metrics::{self, JobMetrics};
use crate::transient::{is_transient, transient};
use crate::values::show_size;
use crate::{cluster, health, host, roll_call};

/// How long a lender has to answer before the next one is asked too.
const QUERY_STAGGER: Duration = Duration::from_millis(20);
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);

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
    /// The library to load into the job's children.
    pub childrens_runtime: PathBuf,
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

/// Starts an agent, and waits until it has admitted the job. Returns the socket for the job's handover, and the file of its commons.
pub fn start(request: &Request) -> Result<(OwnedFd, OwnedFd)> {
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
    let commons = passing::receive(&link).map_err(ended)?.context("the job's agent ended unexpectedly")?;
    Ok((link.as_fd().try_clone_to_owned()?, commons))
}

/// The agent's whole life. Its standard input is the socket.
pub fn serve() -> Result<()> {
    let link = Link::new(UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?));
    let request = link.receive().context("an agent is started only by `farside run`")?;
    resume_on_news(&link);
    let (agent, mut tree) = match Agent::admit(request, &link) {
        Ok(admitted) => admitted,
        Err(error) => {
            return Ok(
                link.send(&Verdict::Refused { reason: format!("{error:#}"), is_transient: is_transient(&error) })?
            );
        }
    };

    let mut cores = Cores::new(agent.request.record.pid);
    // A send fails if the job has gone or has closed its socket. Only the end of its process says which.
    let _ = link.send(&Verdict::Admitted(std::process::id())).and_then(|()| passing::send(&link, tree.commons_file()));
    agent.listing.publish_activity(agent.watch.scraper());
    let (mut members, audience) = (agent.directory.watch_members(agent.audience.members()), agent.audience.clone());
    thread::spawn(move || {
        loop {
            audience.set_members(members.next_change());
        }
    });
    let printing = tree.serve_first(&link, |has_called| {
        cores.follow_job();
        if has_called && agent.has_begun.swap(true, Ordering::Relaxed) {
            agent.note_program();
        }
    });
    // The folder may be slow to read, and etcd may be down; neither is to wait for the other.
    let mending = thread::spawn(move || cores.mend());
    let status = tree.serve_the_rest();
    // The next job may want the port, while this agent still waits for etcd.
    agent.stop_metrics.iter().for_each(|stop| _ = stop.send(()));
    let ended_at = host::unix_seconds();
    agent.listing.lock().end();
    agent.report_exit();
    // Nobody could be told of a failure.
    let _ = agent.directory.remember(&agent.watch.outcome().ended_with(status).of(&agent.request.record, ended_at));
    let _ = (mending.join(), printing.map(|printing| printing.recv()));
    // The members are still being watched, so the directory must not be dropped.
    std::process::exit(0)
}

struct Agent {
    request: Request,
    directory: Arc<Directory>,
    listing: Listing,
    watch: Watch,
    audience: Audience,
    freer: Freer,
    has_begun: Arc<AtomicBool>,
    stop_metrics: Option<mpsc::Sender<()>>,
}

impl Agent {
    /// Checks the cluster, takes out the job's lease, and waits for its reservation.
    fn admit(mut request: Request, link: &Link) -> Result<(Self, Tree)> {
        let pid = request.record.pid;
        let (process, audience) =
            (Arc::new(handle_of(pid).context("cannot watch the job's process")?), Audience::default());
        audience.add_process(pid, Arc::clone(&process));
        let (everyone, locals) = (audience.clone(), Locals::new(audience.clone(), Mark::of(request.record.id)));
        let keeps_lines = request.settings.stats_path.is_some();
        let watch = Watch::new(request.max_thrashing, keeps_lines, move |event| everyone.tell_all(event));
        let door = Some(Door::open(&request.childrens_runtime))
            .filter(|it| it.is_ok() || request.settings.has_far_children)
            .transpose();
        let door = door.context("cannot open a socket for the job's children. Try --children local")?;
        let freer = Freer::new(request.settings.secret.clone());
        let parts = (audience.clone(), Arc::clone(&locals), watch.clone(), freer.clone());
        let mut tree = Tree::new(request.settings.clone(), (pid, Arc::clone(&process)), door, parts)?;
        let (has_begun, mut stop_metrics) = (Arc::new(AtomicBool::new(false)), None);
        if let Some(address) = request.metrics {
            let scrape = watch.scraper();
            let (sample, has_begun) = (watch.scraper(), Arc::clone(&has_begun));
            let check = move || match has_begun.load(Ordering::Relaxed) {
                true => health::of_job(sample().as_ref()),
                false => health::Health::Serving(vec!["the job is waiting to start".to_owned()]),
            };
            let JobRecord { name, owner, .. } = request.record.clone();
            let label = move |stats| JobMetrics { stats, name: name.clone(), owner: owner.clone() };
            let server = metrics::serve(address, move || scrape().map(&label), check, || None)?;
            let (stop, is_to_stop) = mpsc::channel();
            thread::spawn(move || (is_to_stop.recv(), server.stop()));
            stop_metrics = Some(stop);
        }

        let directory = Arc::new(Directory::new(request.cluster.clone(), request.settings.secret.clone())?);
        let members = directory.members().map_err(cluster::with_cure)?;
        let hosts: Vec<_> = members.iter().filter(|it| !it.draining).map(|member| member.host.as_str()).collect();
        if let Some(obstacle) = crate::placement::obstacle(&hosts) {
            return Err(transient(obstacle));
        }
        check_secret(&members, &request.settings.secret)?;
        audience.set_members(members.clone());
        // A job that may not listen runs all the same.
        let listed = audience.clone();
        let bridge = Bridge { secret: request.settings.secret.clone(), members: Arc::new(move || listed.members()) };
        request.record.agent_address = members.iter().find_map(|it| roll_call::listen(it.address, bridge.clone()).ok());

        admission::check(&request.record, &directory)?;

        let say = |line| _ = link.send(&Verdict::Waiting(line));
        let mut replaced = replacing::find(&mut request.record, &directory, say).map_err(cluster::with_cure)?;
        let listing = Listing::new(directory.register_job(&request.record).map_err(cluster::with_cure)?);
        replacing::add_rivals(&mut replaced, &request.record, &directory).map_err(cluster::with_cure)?;
        // Only now, or the next in the queue would get the memory.
        replacing::fence(&replaced, &request.record, &directory).map_err(cluster::with_cure)?;
        for old in &replaced {
            freer.free_heap(old.id, &members);
        }
        let cancelled = cancellation::obey(Arc::clone(&directory), request.record.id, audience.clone(), locals);
        let mut agent = Self { request, directory, listing, watch, audience, freer, has_begun, stop_metrics };
        if let Err(error) = agent.await_reservation(link, &process, &cancelled) {
            agent.stop_metrics = None;
            agent.listing.lock().end();
            agent.report_exit();
            // A thread still watches the directory.
            std::mem::forget(agent);
            return Err(error);
        }
        tree.limit_to(agent.request.settings.far_limit_bytes);
        Ok((agent, tree))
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
                    ensure!(!has_ended(process, Some(admission::RETRY_INTERVAL)), "the job ended while it waited");
                }
            }
        }
        if last_reason.is_some() {
            link.send(&Verdict::Waiting(format!("{size} of far memory is reserved; starting")))?;
            // Lenders may have come and gone meanwhile.
            self.directory.members().into_iter().for_each(|members| self.audience.set_members(members));
        }
        Ok(())
    }

    fn note_program(&self) {
        if let Ok(path) = std::fs::read_link(format!("/proc/{}/exe", self.request.record.pid)) {
            self.listing.edit(|record| record.program = path.file_name().unwrap_or_default().to_string_lossy().into());
        }
    }

    fn report_exit(&self) {
        self.freer.report_exit(self.request.record.id, &self.directory, &self.audience.members());
    }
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
