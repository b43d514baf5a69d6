//! A job's agent: the process that speaks to the directory for it.
//!
//! It is nobody's child, has a session of its own, and holds none of the job's descriptors. So it renews the lease while
//! the job is stopped, the job's `wait` never sees it, and whatever kills the job leaves it to report the exit.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use farside_directory::{Cluster, Directory, JobRecord, Registration};
use farside_launch::{Event, Link, Settings};
use farside_wire::{JobId, Member, Secret};
use rustix::event::{PollFd, PollFlags};
use rustix::process::{Pid, PidfdFlags};
use serde::{Deserialize, Serialize};

use super::detached::spawn_detached;
use super::watch::Watch;
use crate::metrics::{self, JobMetrics};
use crate::{cluster, host};

/// How long a lender has to answer before the next one is asked too.
const QUERY_STAGGER: Duration = Duration::from_millis(20);
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);
/// How long to go on trying to report an exit while etcd is down. After that, the lenders' grace takes over.
const EXIT_REPORT_TIME: Duration = Duration::from_secs(3600);

/// What `farside run` asks of the agent. It goes over their socket, so the secret is on no command line.
#[derive(Serialize, Deserialize)]
pub struct Request {
    pub cluster: Cluster,
    /// The agent fills in the members.
    pub settings: Settings,
    pub program: String,
    pub pid: u32,
    pub metrics: Option<SocketAddr>,
}

/// The agent's answer: why the job may not start, if so. The [`Settings`] follow an `Ok`, for the job to read.
type Verdict = Result<(), String>;

/// Starts an agent, and waits until it has admitted the job.
pub fn start(request: &Request) -> Result<Link> {
    let (ours, theirs) = UnixStream::pair()?;
    spawn_detached("agent", theirs.into()).context("cannot start the job's agent")?;

    let link = Link::new(ours);
    let verdict = link.send(request).and_then(|()| link.receive::<Verdict>());
    verdict.map_err(|error| anyhow!("the job's agent ended unexpectedly: {error}"))?.map_err(anyhow::Error::msg)?;
    Ok(link)
}

/// The agent's whole life. Its standard input is the socket.
pub fn serve() -> Result<()> {
    // A service manager signals the job and its agent together. The agent ends with the job in any case.
    for signal in [libc::SIGTERM, libc::SIGINT, libc::SIGHUP] {
        signal_hook::flag::register(signal, Arc::default())?;
    }
    let link = Link::new(UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?));
    let mut request: Request = link.receive().context("an agent is started only by `farside run`")?;
    let link = Arc::new(link);
    let Admission { directory, lease, process, watch } = match admit(&mut request) {
        Ok(admission) => admission,
        Err(error) => return Ok(link.send(&Verdict::Err(format!("{error:#}")))?),
    };

    // A send fails if the job has gone or has closed its socket. Only the end of its process says which.
    let settings = request.settings;
    let _ = link.send(&Verdict::Ok(())).and_then(|()| farside_launch::send_settings(&link, &settings));
    watch.begin(&link, request.pid, settings.stats_path.is_some());
    let mut members = directory.watch_members(settings.members.clone());
    thread::spawn(move || while link.send(&Event::Members(members.next_change())).is_ok() {});

    rustix::io::retry_on_intr(|| rustix::event::poll(&mut [PollFd::new(&process, PollFlags::IN)], None))?;
    drop(lease);
    report_exit(&directory, settings.job, &settings.members);
    // The members are still being watched, so the directory must not be dropped.
    std::process::exit(0)
}

struct Admission {
    directory: Directory,
    lease: Registration,
    /// Becomes readable when the job's process has ended.
    process: OwnedFd,
    watch: Watch,
}

/// Checks the cluster, fills in its members, and takes out the job's lease.
fn admit(request: &mut Request) -> Result<Admission> {
    let pid = Pid::from_raw(request.pid.cast_signed()).context("no such process")?;
    let process = rustix::process::pidfd_open(pid, PidfdFlags::empty()).context("cannot watch the job's process")?;
    let watch = Watch::new();
    if let Some(address) = request.metrics {
        let scrape = watch.scraper();
        metrics::serve(address, move || scrape().map(JobMetrics))?;
    }

    let directory = Directory::new(request.cluster.clone())?;
    let settings = &mut request.settings;
    settings.members = directory.members().map_err(cluster::with_cure)?;
    let usable = settings.members.iter().filter(|member| !member.draining).count();
    ensure!(usable >= 2, "two copies need two lenders, and the cluster has {usable}. Add some with `farside lend`");
    check_secret(&settings.members, &settings.secret)?;

    let record = JobRecord {
        id: settings.job,
        program: request.program.clone(),
        host: host::name(),
        pid: request.pid,
        local_memory_bytes: settings.local_memory_bytes,
    };
    let lease = directory.register_job(&record).map_err(cluster::with_cure)?;
    Ok(Admission { directory, lease, process, watch })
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
    bail!("none of the cluster's {} lenders answers{example}. `farside doctor` shows why", members.len())
}

/// Tells the lenders, through etcd. It outwaits an outage, unless the lenders have gone too.
fn report_exit(directory: &Directory, job: JobId, members: &[Member]) {
    let deadline = Instant::now() + EXIT_REPORT_TIME;
    let listens = |member: &Member| TcpStream::connect_timeout(&member.address, cluster::QUERY_TIMEOUT).is_ok();
    let mut pause = Duration::from_millis(100);
    while directory.announce_exit(job).is_err() && Instant::now() < deadline && members.iter().any(listens) {
        thread::sleep(pause);
        pause = (2 * pause).min(Duration::from_secs(2));
    }
}
