//! A job's agent: the process that speaks to the directory for it.
//!
//! It is the gatekeeper's child, in another session than the job's, and holds none of the job's descriptors but its standard error. So it renews the lease while
//! the job is stopped, the job's `wait` never sees it, and whatever kills the job leaves it to report the exit. If it dies, [another takes over](crate::gatekeeper::restart).

pub mod budget;
pub(crate) mod cancellation;
pub(crate) mod cores;
pub(crate) mod fencing;
pub(crate) mod freeing;
pub(crate) mod growth;
pub mod guardian;
pub(crate) mod lowering;
mod monitoring;
pub(crate) mod permit;
pub(crate) mod reach;
pub(crate) mod replacing;
pub(crate) mod resizing;
pub(crate) mod standstill;
pub(crate) mod tree;
pub(crate) mod unseen;
pub(crate) mod watch;

use std::collections::BTreeMap;
use std::net::{Shutdown, SocketAddr, TcpListener};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result, bail, ensure};
use farside_cluster::directory::{Cluster, Directory, EndedJob, JobRecord};
use farside_launch::{Door, Link, Settings, SharedJobState};
use farside_shelter::passing;
use farside_wire::{JobId, LenderId, Member};
use rustix::event::{PollFd, PollFlags};
use rustix::process::{PidfdGetfdFlags, pidfd_getfd};
use serde::{Deserialize, Serialize};

use self::budget::Budget;
use self::cores::Cores;
use self::freeing::Freer;
use self::growth::Growth;
use self::monitoring::Port;
use self::permit::Permit;
use self::replacing::Vigil;
use self::resizing::{Resizer, Sizing};
use self::standstill::Standstill;
use self::tree::{Audience, Locals, Tree};
use self::watch::Watch;
use crate::os::checkpoint::{Checkpoint, Key, Pages};
use crate::os::mark::Mark;
use crate::os::processes::{await_any, handle_of, has_ended, resume_on_news};
use farside_cluster::admission::listing::Listing;
use farside_cluster::admission::{self, Turn, Waiter};

use farside_cluster::bridge::{Bridge, Sizes};
use farside_cluster::reruns::permit::Terms;
use farside_cluster::reruns::witnesses;
use farside_cluster::risks::unused_lenders;
use farside_cluster::transient::{is_transient, transient};
use farside_cluster::values::show_size;
use farside_cluster::{cluster, host, liveness_probe};

/// What `farside run` asks of the agent. It goes over a socket, so the secret is on no command line.
#[derive(Serialize, Deserialize)]
pub struct Request {
    /// How to reach etcd.
    pub cluster: Cluster,
    /// The agent fills in the members.
    pub settings: Settings,
    /// The job's first entry in the directory.
    pub record: JobRecord,
    /// The value of `--metrics`.
    pub metrics: Option<SocketAddr>,
    /// The value of `--reserve-timeout`.
    pub reserve_timeout: Option<Duration>,
    /// The value of `--max-thrashing`.
    pub max_thrashing: Option<Duration>,
    /// The budget is what the machine can spare once the jobs that this one replaces have ended.
    pub is_budget_pending: bool,
    /// Whether another agent is started if this one dies.
    pub is_agent_replaced: bool,
    /// The reruns that came before this job, and so do not end it. The agent fills them in.
    pub earlier_reruns: Vec<JobId>,
}

/// The agent's answers.
#[derive(Serialize, Deserialize)]
enum Verdict {
    /// A line for the user. Another answer follows.
    Waiting(String),
    Admitted,
    Refused {
        reason: String,
        is_transient: bool,
    },
}

/// The files that come with a request.
pub struct Files {
    /// The memory that the job's processes share.
    pub job_state: OwnedFd,
    /// The agent's end of the first process's socket.
    pub socket: OwnedFd,
    /// Where children call.
    pub door: Option<OwnedFd>,
}

impl Request {
    /// What the first agent starts from. The caller is to become the job.
    pub fn into_pages(self, Files { job_state, socket, door }: Files) -> Result<Pages> {
        let (process, mut pages) =
            (handle_of(self.record.pid).context("cannot watch the job's process")?, Pages::default());
        pages.insert(Key::Request, &self, [job_state, socket, process].into_iter().chain(door).collect())?;
        Ok(pages)
    }
}

/// What the agent gets beyond `--reserve-timeout` to finish its last try, which may be its first.
const LAST_TRY_TIME: Duration = Duration::from_secs(5);

/// Waits until the agent at the other end of `link` has admitted the job. The `timeout` holds whatever that is waiting for.
pub fn await_admission(link: &Link, timeout: Option<Duration>) -> Result<()> {
    let ended = |error| transient(format!("the job's agent ended unexpectedly: {error}"));
    // If this fails, the refusal can still be read.
    let _ = passing::send(link, io::stderr());
    let began = Instant::now();
    loop {
        let rest = timeout.map(|timeout| timeout.saturating_add(LAST_TRY_TIME).saturating_sub(began.elapsed()));
        if !await_any(&mut [PollFd::new(link, PollFlags::IN)], rest) {
            return Err(transient(
                "--reserve-timeout has passed in a wait for lenders or for etcd. See `farside doctor`".to_owned(),
            ));
        }
        match link.receive().map_err(ended)? {
            Verdict::Waiting(line) => eprintln!("farside: {line}"),
            Verdict::Admitted => return Ok(()),
            Verdict::Refused { reason, is_transient: true } => return Err(transient(reason)),
            Verdict::Refused { reason, .. } => bail!(reason),
        }
    }
}

/// The agent's whole life. Its standard input is the socket to its parent.
pub fn serve() -> Result<()> {
    let parent = Link::from(io::stdin().as_fd().try_clone_to_owned()?);
    let mut pages = Pages::receive(&parent).unwrap_or_default();
    let (request, mut files) = pages.take(Key::Request).context("an agent is started only by `farside run`")?;
    let is_successor = pages.has(Key::Admission);
    let mut agent = Agent::new(pages.read(Key::Admission).unwrap_or(request), &pages, Checkpoint::new(parent))?;
    // The files are closed at the job's end.
    if let (Some(job_state), Some(socket), Some(process)) = (files.next(), files.next(), files.next()) {
        let (link, process) = (Link::from(socket), Arc::new(process));
        resume_on_news(&link);
        let was_admitted = is_successor && !agent.request.record.is_waiting;
        match agent.prepare(&link, &process, (job_state, files.next()), &mut pages, is_successor) {
            Ok((tree, listing)) => agent.serve(tree, &listing, &link),
            Err(error) if was_admitted => return Err(error),
            Err(error) => {
                let _ =
                    link.send(&Verdict::Refused { reason: format!("{error:#}"), is_transient: is_transient(&error) });
                agent.finish_withdrawal();
            }
        }
    } else {
        agent.checkpoint.write(Key::Serving, &(), &[]);
        agent.report_end(pages.read(Key::Ended).flatten());
    }
    agent.checkpoint.write(Key::Done, &(), &[]);
    // Threads still watch the directory, so that must not be dropped.
    std::process::exit(0)
}

/// A file's device and inode.
fn identity(file: &OwnedFd) -> Option<(u64, u64)> {
    rustix::fs::fstat(file).ok().map(|it| (it.st_dev, it.st_ino))
}

struct Agent {
    request: Request,
    directory: Arc<Directory>,
    checkpoint: Checkpoint,
    watch: Watch,
    audience: Audience,
    freer: Freer,
    /// `None` until the job has been admitted.
    permit: Option<Arc<Permit>>,
    has_begun: Arc<AtomicBool>,
    metrics: Option<Port>,
    /// Where the job shows that it lives.
    port: Option<TcpListener>,
    /// For the answers at that port, which opens first.
    job_state: Arc<OnceLock<&'static SharedJobState>>,
    /// What each lender has agreed to hold, if this agent has asked them.
    held: BTreeMap<LenderId, u64>,
    /// The end of `--reserve-timeout`.
    deadline: Option<Instant>,
    /// This agent has admitted the job to the lists, and has not withdrawn it.
    is_listed: bool,
}

impl Agent {
    fn new(request: Request, pages: &Pages, checkpoint: Checkpoint) -> Result<Self> {
        let (audience, secret) = (Audience::new(pages, checkpoint.clone()), &request.settings.secret);
        let (everyone, hearer, keeps_lines) =
            (audience.clone(), audience.clone(), request.settings.stats_path.is_some());
        let watch = Watch::new(
            request.record.id,
            request.max_thrashing,
            keeps_lines,
            move |event| everyone.tell_all(event),
            move |slot, it| hearer.set_outlook(slot, it),
        );
        watch.keep_figures(pages, checkpoint.clone());
        let age = Duration::from_secs(host::unix_seconds().saturating_sub(request.record.submitted_at));
        let waited = if pages.has(Key::Admission) { age } else { Duration::ZERO };
        Ok(Self {
            directory: Arc::new(Directory::new(request.cluster.clone(), secret.clone())?),
            freer: Freer::new(secret.clone(), checkpoint.clone()),
            permit: None,
            has_begun: Arc::new(AtomicBool::new(pages.has(Key::Heaps))),
            metrics: None,
            port: None,
            job_state: Arc::default(),
            held: BTreeMap::new(),
            deadline: request.reserve_timeout.map(|timeout| Instant::now() + timeout.saturating_sub(waited)),
            is_listed: false,
            request,
            checkpoint,
            watch,
            audience,
        })
    }

    /// Admits the job, or takes it over.
    fn prepare(
        &mut self,
        link: &Link,
        process: &Arc<OwnedFd>,
        (job_state, door): (OwnedFd, Option<OwnedFd>),
        pages: &mut Pages,
        is_successor: bool,
    ) -> Result<(Tree, Listing)> {
        let JobRecord { id, pid, .. } = self.request.record;
        self.audience.add_process(pid, Arc::clone(process));
        let locals = Locals::new(self.audience.clone(), Mark::of(id), pages, self.checkpoint.clone());
        let terms = pages.read::<Terms>(Key::Permit);
        let (listing, replaced) = if is_successor {
            // The gatekeeper keeps no copy of that, lest a reader wait for its end while the gatekeeper is stopped.
            self.audience.set_standard_error(
                pidfd_getfd(process, 2, PidfdGetfdFlags::empty())
                    .ok()
                    .filter(|file| pages.read(Key::StandardError) == Some(identity(file))),
            );
            if let Some(terms) = &terms {
                terms.write_into(&mut self.request.record);
            }
            (self.take_over(pages), Vec::new())
        } else {
            let standard_error = passing::receive(link)?;
            self.checkpoint.write(Key::StandardError, &standard_error.as_ref().and_then(identity), &[]);
            self.audience.set_standard_error(standard_error);
            locals.leave_out_the_callers();
            self.directory.set_deadline(self.deadline);
            self.admit(link, process).inspect_err(|_| self.withdraw())?
        };
        let (record, directory) = (&self.request.record, &self.directory);
        let terms = terms.unwrap_or_else(|| Terms::of(record));
        let permit =
            &Permit::new(terms, &self.request, listing.clone(), self.audience.clone(), self.checkpoint.clone());
        self.permit = Some(Arc::clone(permit));
        let mut vigil = Vigil::new(listing.clone(), Arc::clone(directory), Arc::clone(permit), is_successor);
        let cancelled = cancellation::obey(
            Arc::clone(directory),
            record,
            self.audience.clone(),
            Arc::clone(&locals),
            Arc::clone(permit),
        );
        let has_replaced =
            if is_successor { Ok(()) } else { self.replace(&replaced, &listing, link, process, &mut vigil) };
        let tree = has_replaced.and_then(|()| {
            self.await_reservation(&listing, link, process, &mut vigil, &cancelled)?;
            let settings = self.request.settings.clone();
            let door =
                door.zip(settings.invitation.clone()).map(|(it, invitation)| Door { listener: it.into(), invitation });
            let parts = (
                self.audience.clone(),
                Arc::clone(&locals),
                self.watch.clone(),
                self.freer.clone(),
                self.checkpoint.clone(),
            );
            let port = self.port.as_ref().map(TcpListener::try_clone).transpose()?;
            Tree::new(settings, (pid, Arc::clone(process)), job_state, door, port, parts)
        });
        let mut tree = tree.inspect_err(|_| {
            listing.lock().end();
            self.withdraw();
        })?;
        self.directory.set_deadline(None);
        let JobRecord { local_memory_bytes, max_local_memory_bytes, .. } = self.request.record;
        let first = || Sizing { growth: Growth::new(local_memory_bytes, max_local_memory_bytes), obeyed: Vec::new() };
        let resizer = Resizer {
            sizing: pages.read(Key::Sizing).unwrap_or_else(first),
            orders: self.directory.watch_budget(id),
            job_state: tree.job_state(),
            census: tree.census(),
            listing: listing.clone(),
            watch: self.watch.clone(),
            audience: self.audience.clone(),
            checkpoint: self.checkpoint.clone(),
        };
        resizer.start();
        tree.take_over(pages);
        vigil.keep(tree.job_state());
        self.job_state.get_or_init(|| tree.job_state());
        Arc::clone(permit).renew_at_lenders();
        let recorder = unseen::Recorder {
            job_state: tree.job_state(),
            listing: listing.clone(),
            locals: Arc::clone(&locals),
            permit: Arc::clone(permit),
        };
        recorder.start();
        let standstill = Standstill {
            permit: Arc::clone(permit),
            job_state: tree.job_state(),
            job: id,
            first_pid: pid,
            secret: self.request.settings.secret.clone(),
            unreachable_timeout: self.request.settings.unreachable_timeout,
            cancelled,
            locals,
            audience: self.audience.clone(),
            watch: self.watch.clone(),
            checkpoint: self.checkpoint.clone(),
        };
        standstill.enforce(pages.read(Key::Standstill));
        if is_successor {
            self.audience.say("this job's agent has ended, and another has taken its place".to_owned());
        }
        self.checkpoint.write(Key::Admission, &self.request, &[]);
        self.checkpoint.write(Key::Serving, &(), &[]);
        Ok((tree, listing))
    }

    /// Tries briefly to take a refused job off the lists, so that a retry does not find it there.
    fn withdraw(&mut self) {
        self.close_ports();
        self.directory.set_deadline(Some(Instant::now()));
        self.is_listed = self.is_listed && self.directory.announce_exit(self.request.record.id).is_err();
    }

    /// The next job may want the one for metrics, and a rerun waits for the other to close, while this agent still waits for etcd.
    fn close_ports(&mut self) {
        self.metrics = None;
        if let Some(port) = self.port.take() {
            // This also reaches the copies that the bridge and the gatekeeper have.
            let _ = socket2::SockRef::from(&port).shutdown(Shutdown::Read);
        }
    }

    /// Does the rest of a withdrawal, once nobody waits for it.
    fn finish_withdrawal(&self) {
        self.audience.set_standard_error(None);
        self.directory.set_deadline(None);
        if self.is_listed {
            self.report_exit();
        }
    }

    /// Checks the cluster, and takes out the job's lease. Also returns the jobs that it is to replace.
    fn admit(&mut self, link: &Link, process: &OwnedFd) -> Result<(Listing, Vec<JobRecord>)> {
        self.open_metrics(self.request.record.replaces.is_some())?;
        let members = admission::settled_members(&self.directory).map_err(cluster::with_cure)?;
        reach::check(&members, &self.request.settings.secret)?;
        self.audience.set_members(members.clone());
        self.listen(&members, None, Some(Sizes::default()));
        let (Request { record, settings, earlier_reruns, .. }, directory) = (&mut self.request, &*self.directory);
        admission::check(record, directory)?;
        record.witnesses = witnesses::choose(&members, &[], &permit::own_hosts(), &mut fastrand::Rng::new());
        record.has_unseen_processes = unseen::is_in_inner_job();
        let lists = directory.lender_lists().map_err(cluster::with_cure)?;
        record.unused_lenders = lists.absent();
        self.audience.note_earlier_departures(lists.stopped);
        record.unused_lenders.retain(|&lender| members.iter().all(|member| member.id != lender));

        let say = |line| _ = link.send(&Verdict::Waiting(line));
        if record.replaces.is_some() {
            replacing::await_entries(&members, directory, &settings.secret, process, say)?;
        }
        let mut replaced = replacing::find(record, directory, say).map_err(cluster::with_cure)?;
        let listing = Listing::new(directory.register_job(record).map_err(cluster::with_cure)?);
        self.is_listed = true;
        *earlier_reruns = replacing::earlier_reruns(record, directory).map_err(cluster::with_cure)?;
        replacing::add_rivals(&mut replaced, record, directory).map_err(cluster::with_cure)?;
        Ok((listing, replaced))
    }

    /// Ends the `replaced` jobs, and takes what they had. It comes after the admission, or the next in the queue would get their memory.
    fn replace(
        &mut self,
        replaced: &[JobRecord],
        listing: &Listing,
        link: &Link,
        process: &OwnedFd,
        vigil: &mut Vigil,
    ) -> Result<()> {
        // A rerun that has been given up must not end its own retry.
        ensure!(!has_ended(process, Some(Duration::ZERO)), replacing::GONE);
        let (Request { record, settings, is_budget_pending, .. }, deadline) = (&mut self.request, self.deadline);
        let say = |line| _ = link.send(&Verdict::Waiting(line));
        let began = Instant::now();
        let pause = |time| {
            listing.edit(|record| {
                record.awaits_predecessor = true;
                record.stands_aside = began.elapsed() >= admission::STANDING_ASIDE_AFTER;
            });
            ensure!(!has_ended(process, Some(time)), replacing::GONE);
            if deadline.is_some_and(|deadline| Instant::now() >= deadline + fencing::ENDING_TIME) {
                return Err(transient(
                    "--reserve-timeout has passed in a wait for the job that this one replaces".to_owned(),
                ));
            }
            vigil.check()
        };
        replacing::fence(replaced, record, (&self.directory, &settings.secret), pause, say)?;
        listing.edit(|record| (record.awaits_predecessor, record.stands_aside) = (false, false));
        for old in replaced {
            self.freer.free_heap(old.id, &self.audience.members());
        }
        self.freer.wait();
        if *is_budget_pending {
            let bytes = Budget::Auto.bytes()?;
            record.local_memory_bytes = bytes;
            listing.edit(|record| record.local_memory_bytes = bytes);
        }
        if self.metrics.as_ref().is_some_and(|port| port.is_awaited) {
            say("the port of --metrics was in use. This job takes it as soon as it is free".to_owned());
        }
        Ok(())
    }

    /// A successor's part in place of that. It waits for nobody, as the job may be running.
    fn take_over(&mut self, pages: &mut Pages) -> Listing {
        // The address was good once, and the job matters more than its metrics.
        let _ = self.open_metrics(true);
        self.listen(&self.audience.members(), pages.take(Key::Port).and_then(|((), mut files)| files.next()), None);
        // They may have come and gone since the admission.
        self.request.record.unused_lenders.clear();
        let listing = Listing::new(self.directory.resume_job(&self.request.record));
        self.is_listed = self.request.record.is_waiting;
        if !self.request.record.is_waiting {
            self.note_program(&listing);
        }
        listing
    }

    fn open_metrics(&mut self, may_wait: bool) -> Result<()> {
        let open = |address| Port::open(address, may_wait, &self.request.record, &self.watch, &self.has_begun);
        self.metrics = self.request.metrics.map(open).transpose()?;
        Ok(())
    }

    /// A job that may not listen runs all the same. It is said to have the `early_sizes` until this agent serves it.
    fn listen(&mut self, members: &[Member], inherited: Option<OwnedFd>, early_sizes: Option<Sizes>) {
        let (listed, job_state) = (self.audience.clone(), Arc::clone(&self.job_state));
        let bridge = Bridge {
            job: self.request.record.id,
            secret: self.request.settings.secret.clone(),
            members: Arc::new(move || listed.members()),
            sizes: Arc::new(move || job_state.get().map(|&state| state.into()).or(early_sizes)),
        };
        let open = || members.iter().find_map(|it| liveness_probe::listen(it.address).ok());
        let Some(port) = inherited.map(TcpListener::from).or_else(open) else { return };
        self.checkpoint.write(Key::Port, &(), &[port.as_fd()]);
        self.port = port.try_clone().ok();
        self.request.record.agent_address = port.local_addr().ok().filter(|_| bridge.serve(port).is_ok());
    }

    fn await_reservation(
        &mut self,
        listing: &Listing,
        link: &Link,
        process: &OwnedFd,
        vigil: &mut Vigil,
        cancelled: &cancellation::Reason,
    ) -> Result<()> {
        if self.request.record.is_waiting {
            self.directory.set_deadline(self.deadline);
            self.checkpoint.write(Key::Admission, &self.request, &[]);
            self.checkpoint.write(Key::Serving, &(), &[]);
        }
        let (size, mut last_reason) = (show_size(self.request.record.reserved_bytes), None);
        let mut waiter = Waiter::new(self.request.settings.unreachable_timeout);
        while self.request.record.is_waiting {
            let place = listing.record().place;
            if std::mem::replace(&mut self.request.record.place, place) != place {
                self.checkpoint.write(Key::Admission, &self.request, &[]);
            }
            let Request { record, settings, .. } = &mut self.request;
            vigil.check()?;
            if let Some(reason) = cancelled.get() {
                bail!("{reason}");
            }
            let turn = match vigil.is_in_doubt() {
                true => Turn::Wait(admission::SILENCE.to_owned()),
                false => waiter.try_reserve(listing, &self.directory, &settings.secret)?,
            };
            match turn {
                Turn::Granted { limit_bytes, held } => {
                    // It may have been suspended during the try.
                    vigil.check()?;
                    (settings.far_limit_bytes, self.held) = (limit_bytes, held);
                    listing.edit(|record| record.is_waiting = false);
                    *record = listing.record();
                }
                Turn::Wait(reason) if self.deadline.is_some_and(|deadline| Instant::now() >= deadline) => {
                    return Err(transient(format!(
                        "--reserve-timeout has passed without {size} of far memory: {reason}"
                    )));
                }
                Turn::Wait(reason) => {
                    if last_reason.as_ref() != Some(&reason) {
                        link.send(&Verdict::Waiting(format!("waiting for {size} of far memory: {reason}")))?;
                    }
                    last_reason = Some(reason);
                    ensure!(!has_ended(process, Some(admission::RETRY_INTERVAL)), replacing::GONE);
                }
            }
        }
        if last_reason.is_some() {
            link.send(&Verdict::Waiting(format!("{size} of far memory is reserved; starting")))?;
            // Lenders may have come and gone meanwhile.
            self.directory.members().into_iter().for_each(|members| self.audience.set_members(members));
        }
        self.audience.note_reservation(&self.held);
        Ok(())
    }

    /// Returns when the job has ended, and that has been reported.
    fn serve(&mut self, mut tree: Tree, listing: &Listing, link: &Link) {
        let mut cores = Cores::new(self.request.record.pid);
        // A send fails if the job has gone or has closed its socket. Only the end of its process says which.
        if !self.has_begun.load(Ordering::Relaxed) {
            let _ = link.send(&Verdict::Admitted);
        }
        self.watch.note_start();
        let (job_state, watch) = (tree.job_state(), self.watch.clone());
        listing.publish_activity(job_state, self.watch.scraper(), move || watch.step(job_state));
        let (mut members, audience) = (self.directory.watch_members(self.audience.listed()), self.audience.clone());
        let secret = self.request.settings.secret.clone();
        unused_lenders::keep_listed(listing.clone(), job_state, Arc::clone(&self.directory), &members, secret);
        let permit = self.permit.clone().expect("a job that was admitted has a permit");
        thread::spawn(move || {
            loop {
                audience.set_members(members.next_change_noting(|watch, leased| {
                    permit.set_members(leased);
                    audience.note_departures(|lender| watch.has_stopped(lender));
                }));
            }
        });
        if self.request.record.reserved_bytes > 0 {
            let (Request { record, settings, .. }, audience) = (&self.request, self.audience.clone());
            let (held, directory) = (std::mem::take(&mut self.held), Arc::clone(&self.directory));
            let listing = listing.clone();
            admission::upkeep::keep(record.clone(), held, directory, settings.secret.clone(), move || {
                (listing.record().reserved_bytes > 0).then(|| audience.listed())
            });
        }
        let printing = tree.serve_first(link, |has_called| {
            cores.follow_job();
            if has_called && self.has_begun.swap(true, Ordering::Relaxed) {
                self.note_program(listing);
            }
        });
        // The folder may be slow to read, and etcd may be down; neither is to wait for the other.
        let mending = thread::spawn(move || cores.mend());
        let mut releasing = None;
        let status = tree.serve_the_rest(|is_in_the_way| {
            if is_in_the_way && self.request.record.reserved_bytes > 0 {
                listing.edit(|record| record.reserved_bytes = 0);
                self.request.record.reserved_bytes = 0;
                self.checkpoint.write(Key::Admission, &self.request, &[]);
            }
            // Whoever has read the job's old entry may have restored its reservation since the last time.
            if is_in_the_way && releasing.as_ref().is_none_or(thread::JoinHandle::is_finished) {
                let (job, secret) = (self.request.record.id, self.request.settings.secret.clone());
                let lenders = self.audience.listed();
                releasing = Some(thread::spawn(move || admission::release(job, lenders, &secret)));
            }
        });
        self.request.record.local_memory_bytes = job_state.highest_budget_bytes();
        let refused_peak_bytes = job_state.refused_peak_bytes.load(Ordering::Relaxed);
        // A job whose program has never started is no part of the history.
        let entry = self
            .has_begun
            .load(Ordering::Relaxed)
            .then(|| self.watch.outcome().of(&self.request.record, status, refused_peak_bytes, host::unix_seconds()));
        self.checkpoint.write(Key::Ended, &entry, &[]);
        if let Some(permit) = &self.permit {
            permit.surrender();
        }
        self.close_ports();
        listing.lock().end();
        self.report_end(entry);
        let _ = (mending.join(), printing.map(|printing| printing.recv()));
    }

    fn note_program(&self, listing: &Listing) {
        if let Ok(path) = std::fs::read_link(format!("/proc/{}/exe", self.request.record.pid)) {
            listing.edit(|record| record.program = path.file_name().unwrap_or_default().to_string_lossy().into());
        }
    }

    fn report_end(&self, entry: Option<EndedJob>) {
        self.report_exit();
        if let Some(entry) = entry {
            // Nobody could be told of a failure.
            let _ = self.directory.remember(&entry);
        }
    }

    fn report_exit(&self) {
        self.freer.report_exit(self.request.record.id, &self.directory, &self.audience.members());
    }
}
