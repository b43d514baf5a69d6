//! A job's processes, as its agent keeps them: it gives each program a process slot and a heap, moves the budget among them, and frees what they leave.
//!
//! The job ends with the last of its processes, whether or not that has a process slot.

mod audience;
mod census;
mod dividing;
mod ending;
mod locals;
mod new_steps;
mod proxy;
mod quota;

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::Result;
use farside_launch::{Door, Link, ProcessSlot, ReleaseStage, Settings, SharedJobState, Wish};
use farside_wire::{JobId, Member, Whole};
use rustix::event::{PollFd, PollFlags};

use super::freeing::Freer;
use super::guardian::Guardian;
use super::watch::Watch;
use crate::os::checkpoint::{Checkpoint, Key, Pages};
use crate::os::mark::Mark;
use crate::os::processes::{await_any, exit_status_of, handle_of, has_ended, resume_on_news};
pub use audience::Audience;
pub use census::{Census, Measure};
use dividing::RoomWait;
use ending::Ender;
pub use locals::Locals;
use new_steps::NewSteps;
use proxy::Proxy;

/// How often the budget is divided while there are several processes, and how often a lone one is looked at.
const DIVIDING_PERIOD: Duration = Duration::from_millis(10);
const IDLE_PERIOD: Duration = Duration::from_millis(250);
/// How often it is divided while a child waits for room.
const WAITING_PERIOD: Duration = Duration::from_millis(2);
/// How often a job whose first process has ended reviews what it has at the lenders. A job that finds room has started by then.
const REVIEW_PERIOD: Duration = Duration::from_secs(1);
const FIRST_SLOT: usize = 0;

/// What one process is running.
struct Program {
    pid: u32,
    process: Arc<OwnedFd>,
    link: Arc<Link>,
    slot: &'static ProcessSlot,
    heap: JobId,
    /// The lenders that it was told of; `None` once it uses them.
    first_members: Option<(Vec<Member>, Whole)>,
    /// The process slot's count, and when that last changed.
    activity: (u64, Instant),
}

impl Program {
    fn has_ended(&self) -> bool {
        let has_hung_up = || await_any(&mut [PollFd::new(&self.link, PollFlags::RDHUP)], Some(Duration::ZERO));
        // One that has a heap might merely have closed its descriptors.
        let may_have_left = self.slot.is_leaving.load(SeqCst)
            || self.slot.local_bytes.load(SeqCst) == 0 && !self.slot.is_far.load(SeqCst);
        has_ended(&self.process, Some(Duration::ZERO)) || may_have_left && has_hung_up()
    }
}

/// A child that has asked to begin, or to join the job, and waits for room.
struct Joiner {
    wish: Wish,
    pid: u32,
    process: Arc<OwnedFd>,
    link: Link,
}

/// Stands in for a link that has closed with its agent. It never hangs up, so the program keeps its process slot until it ends or calls again.
fn silent_socket() -> Option<OwnedFd> {
    let (ours, theirs) = UnixStream::pair().ok()?;
    std::mem::forget(theirs);
    Some(ours.into())
}

pub struct Tree {
    settings: Settings,
    /// The process that `farside run` becomes.
    first: (u32, Arc<OwnedFd>),
    job_state: &'static SharedJobState,
    job_state_file: OwnedFd,
    /// `None` if no child can join.
    door: Option<Door>,
    /// Where the job shows life. Each program holds it open.
    port: Option<TcpListener>,
    callers: Vec<UnixStream>,
    joiners: Vec<Joiner>,
    new_steps: NewSteps,
    /// By process slot.
    programs: BTreeMap<usize, Program>,
    heaps: u32,
    /// `None` if all were within their shares at the last look.
    room_wait: Option<RoomWait>,
    /// The forked children's windows' count of activity, and when that last changed.
    window_activity: (u64, Instant),
    checkpoint: Checkpoint,
    audience: Audience,
    locals: Arc<Locals>,
    census: Arc<Census>,
    /// `None` until a child needs it.
    proxy: Option<Proxy>,
    watch: Watch,
    ender: Ender,
    freer: Freer,
    guardian: Guardian,
}

impl Tree {
    pub fn new(
        settings: Settings,
        first: (u32, Arc<OwnedFd>),
        job_state_file: OwnedFd,
        door: Option<Door>,
        port: Option<TcpListener>,
        (audience, locals, watch, freer, checkpoint): (Audience, Arc<Locals>, Watch, Freer, Checkpoint),
    ) -> Result<Self> {
        let job_state = SharedJobState::map(&job_state_file)?;
        door.iter().for_each(|door| resume_on_news(&door.listener));
        Arc::clone(&locals).watch(job_state);
        let census = Census::new(job_state, Arc::clone(&locals), settings.has_far_children);
        if settings.has_far_children {
            Arc::clone(&census).watch(audience.clone());
        }
        quota::watch(&settings, audience.clone(), &job_state.ending);
        let ender = Ender::start(job_state, first.clone(), Arc::clone(&locals), audience.clone());
        let (callers, programs, heaps) = Default::default();
        Ok(Self {
            settings,
            first,
            job_state,
            job_state_file,
            door,
            port,
            callers,
            joiners: Vec::new(),
            new_steps: NewSteps::default(),
            programs,
            heaps,
            room_wait: None,
            window_activity: (0, Instant::now()),
            checkpoint,
            audience,
            locals,
            census,
            proxy: None,
            watch,
            ender,
            freer,
            guardian: Guardian::new(job_state),
        })
    }

    pub fn job_state(&self) -> &'static SharedJobState {
        self.job_state
    }

    pub fn census(&self) -> Arc<Census> {
        Arc::clone(&self.census)
    }

    /// Goes on where an earlier agent has left off, if there was one.
    pub fn take_over(&mut self, pages: &mut Pages) {
        self.heaps = pages.read(Key::Heaps).unwrap_or(0);
        for key in pages.keys() {
            if let Key::Unfreed(heap) = key {
                self.guardian.bequeath(heap);
                self.free_heaps();
            } else if let Key::Proxy(heap) = key {
                self.freer.free_heap(heap, &self.audience.members());
                self.checkpoint.erase(key);
            } else if let Key::ProcessSlot(index) = key
                && let Some(((pid, heap), mut files)) = pages.take(key)
                && let Some(process) = files.next().or_else(|| handle_of(pid).ok()).map(Arc::new)
                && let Some(link) = files.next().or_else(silent_socket)
            {
                self.audience.add_process(pid, Arc::clone(&process));
                self.locals.add_program(pid);
                let (slot, link) = (&self.job_state.slots[index], Arc::new(link.into()));
                let (first_members, activity) = (Some(Default::default()), (0, Instant::now()));
                self.programs.insert(index, Program { pid, process, link, slot, heap, first_members, activity });
            }
        }
        self.follow_first_without_slot();
        self.follow_far_programs();
    }

    /// The first process has no program in its process slot once it has ended, or has gone on as a step.
    fn follow_first_without_slot(&mut self) {
        let ((pid, process), has_no_slot) = (&self.first, self.heaps > 0 && !self.programs.contains_key(&FIRST_SLOT));
        let has_ended = has_ended(process, Some(Duration::ZERO));
        if has_no_slot && has_ended {
            self.audience.remove(FIRST_SLOT, Some(*pid));
        }
        let has_own_slot = self.programs.values().any(|program| program.pid == *pid);
        self.locals.set_local_first(Some(*pid).filter(|_| has_no_slot && !has_ended && !has_own_slot));
    }

    /// Serves the first process until it has ended. It calls on `socket` with each program, and `look` is told whether it just has.
    /// Returns a channel that closes when its last message has been printed, if it could not do that itself.
    pub fn serve_first(&mut self, socket: &Link, mut look: impl FnMut(bool)) -> Option<Receiver<()>> {
        let ((pid, process), mut is_open) = (self.first.clone(), true);
        // A child may hold the socket open after the process has ended, so both are waited for.
        while !has_ended(&process, Some(Duration::ZERO)) {
            let call = is_open.then(|| PollFd::new(socket, PollFlags::IN));
            let has_call = call.clone().is_some_and(|call| await_any(&mut [call], Some(Duration::ZERO)));
            match has_call.then(|| farside_launch::accept(socket, pid)) {
                Some(Ok(Some((link, standard_error)))) => {
                    self.audience.set_standard_error(standard_error);
                    // The new program may need the old one's room at once.
                    self.retire(FIRST_SLOT);
                    self.freer.wait();
                    while self.guardian.is_busy() {
                        std::thread::sleep(DIVIDING_PERIOD);
                    }
                    self.welcome(FIRST_SLOT, pid, Arc::clone(&process), link);
                }
                Some(Err(_)) => is_open = false,
                _ => self.turn(call.into_iter().chain([PollFd::new(&*process, PollFlags::IN)]).collect()),
            }
            self.release_if_wanted();
            look(has_call && is_open);
        }
        self.follow_first_without_slot();
        let printing = self.ender.note_first_has_ended(&self.audience);
        self.audience.set_standard_error(None);
        printing
    }

    /// Gives the job's reservation back, if the first process is about to become a local program that this agent will not outlive.
    fn release_if_wanted(&self) {
        let release = &self.job_state.early_release;
        if release.is_at(ReleaseStage::Unlisted) {
            farside_cluster::admission::release(self.settings.job, self.audience.listed(), &self.settings.secret);
            release.advance(ReleaseStage::Unlisted, ReleaseStage::Nothing);
        }
    }

    /// Then serves those that it has left, until the last has ended.
    /// Returns the status with which Farside has ended the job, or else that of the first process's exit.
    ///
    /// It calls `review` now and then, and tells it whether the job's reservation has [come to be in the way](Self::only_awaits_inner_job).
    pub fn serve_the_rest(&mut self, mut review: impl FnMut(bool)) -> Option<u8> {
        let (mut reviewed_at, mut has_only_waited) = (Instant::now(), true);
        // One process without a process slot is enough to hold the job, so the machine's are searched only when that has ended.
        let mut leftover = None;
        loop {
            let has_others = self.programs.values().any(|it| !it.has_ended() && !self.locals.is_in_rerun(it.pid));
            leftover
                .take_if(|(pid, process)| has_ended(process, Some(Duration::ZERO)) || self.locals.is_in_rerun(*pid));
            if !has_others && leftover.is_none() && self.job_state.has_spawned() {
                leftover = self.locals.any_left();
            }
            let expects_more =
                self.settings.has_far_children && self.job_state.has_young() && !self.job_state.is_closed();
            let is_held = has_others || leftover.is_some() || expects_more;
            if !is_held && self.job_state.close(|_| false) {
                break;
            }
            self.turn(Vec::new());
            has_only_waited = has_only_waited && self.only_awaits_inner_job();
            if reviewed_at.elapsed() >= REVIEW_PERIOD {
                if has_only_waited {
                    // Under a quota a job may have no more than it has reserved.
                    self.settings.far_limit_bytes = self.settings.far_limit_bytes.map(|_| 0);
                }
                review(has_only_waited);
                (reviewed_at, has_only_waited) = (Instant::now(), true);
            }
        }
        // Those that call from now on are local.
        (self.door, self.callers, self.proxy) = (None, Vec::new(), None);
        self.joiners.clear();
        self.programs.keys().for_each(|&slot| self.watch.end(slot));
        let status = self.ender.finish().and_then(|status| status.try_into().ok()).or(self.job_state.exit_status());
        // One that has stepped down cannot tell its status itself.
        status.or_else(|| self.job_state.has_first_stepped_down.load(SeqCst).then(|| exit_status_of(&self.first.1))?)
    }

    /// Whether the job uses no far memory, and has submitted another that has not started. That one may be waiting for this
    /// job's reservation, while it keeps this job alive.
    fn only_awaits_inner_job(&self) -> bool {
        let own = Mark::of(self.settings.job);
        let is_submission = |program: &Program| Mark::on(program.pid).is_some_and(|mark| mark != own);
        self.job_state.orphaned_heaps.is_empty()
            && !self.programs.values().any(|program| program.slot.is_far.load(SeqCst))
            && self.programs.values().any(is_submission)
    }

    /// Waits for one of the `events`, for news of a child or for the next division, and deals with the last two.
    fn turn(&mut self, events: Vec<PollFd>) {
        let mut events: Vec<PollFd> = events;
        events.extend(self.door.iter().map(|door| PollFd::new(&door.listener, PollFlags::IN)));
        events.extend(self.callers.iter().map(|caller| PollFd::new(caller, PollFlags::IN)));
        events.extend(self.programs.values().map(|program| PollFd::new(&program.process, PollFlags::IN)));
        events.extend(self.guardian.news());
        let has_small_children = self.locals.bytes() > 0 || self.job_state.windows.count.load(SeqCst) > 0;
        let is_alone = self.programs.keys().eq(&[FIRST_SLOT]) && !has_small_children && !self.has_new_steps();
        // The heap of one that steps down must go at once, as a container's agent ends with its first process.
        let period =
            if is_alone && !self.job_state.has_first_stepped_down.load(SeqCst) { IDLE_PERIOD } else { DIVIDING_PERIOD };
        await_any(&mut events, Some(if self.is_room_awaited() { WAITING_PERIOD } else { period }));

        let ended: Vec<_> = self.programs.iter().filter(|(_, it)| it.has_ended()).map(|(&slot, _)| slot).collect();
        ended.into_iter().for_each(|slot| self.retire(slot));
        self.proxy.iter_mut().for_each(|proxy| proxy.tidy(self.audience.members()));
        self.answer_callers();
        self.follow_first_without_slot();
        self.guardian.look_after(&self.settings, &self.job_state_file);
        self.free_heaps();
        // A step may need the room of the one before.
        if !self.freer.is_busy() && !self.guardian.is_busy() {
            self.follow_far_programs();
        }
        if self.divide_budget() {
            self.admit_joiners();
        }
    }

    /// One that is hung up on runs locally.
    fn answer_callers(&mut self) {
        let Some(door) = &self.door else { return };
        self.callers.extend(std::iter::from_fn(|| door.next_caller()));
        let has_spoken = |it: &mut UnixStream| await_any(&mut [PollFd::new(it, PollFlags::IN)], Some(Duration::ZERO));
        let invited: Vec<_> = self.callers.extract_if(.., has_spoken).filter_map(|caller| door.hear(caller)).collect();
        for (pid, link, wish) in invited {
            // The first process calls here only once it has stepped down.
            if self.programs.get(&FIRST_SLOT).is_some_and(|it| it.pid == pid && !it.slot.is_leaving.load(SeqCst)) {
                continue;
            }
            if !matches!(wish, Wish::Join | Wish::Begin) {
                self.sync_for(pid, link, wish);
                continue;
            }
            if let Some((&slot, _)) = self.programs.iter().find(|(_, program)| program.pid == pid) {
                self.retire(slot);
            }
            if let Ok(process) = handle_of(pid) {
                self.joiners.push(Joiner { wish, pid, process: Arc::new(process), link });
            }
        }
    }

    fn admit_joiners(&mut self) {
        for Joiner { wish, pid, process, link } in std::mem::take(&mut self.joiners) {
            if wish == Wish::Begin {
                self.welcome_step(pid, &link);
                continue;
            }
            let free = (FIRST_SLOT + 1..self.job_state.slots.len()).find(|slot| !self.programs.contains_key(slot));
            // Half of the numbers are left for the first process, which cannot be local.
            if let Some(slot) = free.filter(|_| self.heaps < JobId::HEAPS / 2) {
                self.welcome(slot, pid, process, link);
            }
        }
    }

    /// A step has no process slot until it needs far memory, so it is measured from outside.
    fn welcome_step(&mut self, pid: u32, link: &Link) {
        let Some(door) = &self.door else { return };
        // If this fails, the process is about to end.
        let _ = farside_launch::send_welcome(link, &door.invitation, self.port.as_ref(), &self.job_state_file);
        self.locals.add_program(pid);
        self.new_steps.add(pid);
    }

    fn sync_for(&mut self, pid: u32, link: Link, wish: Wish) {
        if self.proxy.is_none() {
            self.heaps += 1;
            self.checkpoint.write(Key::Heaps, &self.heaps, &[]);
            let heap = self.settings.job.heap(self.heaps);
            self.checkpoint.write(Key::Proxy(heap), &(), &[]);
            // It may need the room of an earlier agent's.
            self.freer.wait();
            self.proxy = Proxy::new(heap, &self.settings, self.job_state, &self.audience).ok();
        }
        if let Some(proxy) = self.proxy.as_mut().filter(|_| !self.job_state.is_closed()) {
            proxy.serve(pid, link, wish);
        }
    }

    /// Sends a program its settings.
    fn welcome(&mut self, index: usize, pid: u32, process: Arc<OwnedFd>, link: Link) {
        // No number is used twice, as its key may have been kept.
        self.heaps += 1;
        self.checkpoint.write(Key::Heaps, &self.heaps, &[]);
        // A new guardian learns from these the hosts of lenders that leave the list later.
        self.settings.members = self.audience.members();
        let Ok((guardian, guardians_id)) = self.guardian.introduce(self.heaps, &self.settings, &self.job_state_file)
        else {
            return;
        };
        let heap = self.settings.job.heap(self.heaps);
        // Any process may give up its rights later.
        let secret = self.settings.secret.for_heap(heap);
        let (slot, members) = (&self.job_state.slots[index], self.audience.likely_members(&self.freer));
        self.checkpoint.write(Key::ProcessSlot(index), &(pid, heap), &[process.as_fd()]);
        slot.pid.store(pid, SeqCst);
        slot.heap.store(self.heaps, SeqCst);
        slot.guardian.store(guardians_id, SeqCst);
        slot.is_far.store(index == FIRST_SLOT, SeqCst);
        let whole = self.audience.whole();
        let settings = Settings { job: heap, slot: index, secret, members, whole, ..self.settings.clone() };
        // If this fails, the process is about to end.
        let _ = farside_launch::send_admission(&link, &settings, self.port.as_ref(), &self.job_state_file, guardian);
        // Only now: a program whose answer is cut short must see its link close.
        self.checkpoint.write(Key::ProcessSlot(index), &(pid, heap), &[process.as_fd(), link.as_fd()]);
        self.audience.add_process(pid, Arc::clone(&process));
        self.locals.add_program(pid);
        self.new_steps.remove(pid);
        let (link, first_members, activity) =
            (Arc::new(link), Some((settings.members, settings.whole)), (0, Instant::now()));
        self.programs.insert(index, Program { pid, process, link, slot, heap, first_members, activity });
        if index == FIRST_SLOT {
            self.follow_far_programs();
        }
    }

    /// Begins to watch those that have just come to use the lenders.
    fn follow_far_programs(&mut self) {
        for (&slot, program) in &mut self.programs {
            if let Some(members) = program.first_members.take_if(|_| program.slot.is_far.load(SeqCst)) {
                self.audience.add_listener(slot, Arc::clone(&program.link), &members, &self.freer);
                self.watch.begin(slot, &program.link, program.pid);
            }
        }
    }

    /// A program has ended, by an exit or an `exec`.
    fn retire(&mut self, index: usize) {
        let Some(Program { pid, process, slot, heap, .. }) = self.programs.remove(&index) else { return };
        if slot.is_seceding.load(SeqCst) {
            self.locals.leave_out(pid, process, locals::Outsider::InnerJob);
        }
        // Between two of its programs, the first process is still the job's.
        let stays = pid == self.first.0 && !has_ended(&self.first.1, Some(Duration::ZERO));
        self.audience.remove(index, Some(pid).filter(|_| !stays));
        self.watch.end(index);
        let job_goes_on = index != FIRST_SLOT || stays || self.job_state.has_spawned() && !self.job_state.is_closed();
        if slot.is_far.load(SeqCst) && job_goes_on {
            self.checkpoint.write(Key::Unfreed(heap), &(), &[]);
            self.guardian.bequeath(heap);
            self.free_heaps();
        }
        slot.clear(if stays && index == FIRST_SLOT { pid } else { 0 });
        self.checkpoint.erase(Key::ProcessSlot(index));
    }

    fn free_heaps(&mut self) {
        self.guardian.free_heaps().for_each(|heap| self.freer.free_heap(heap, &self.audience.members()));
    }
}
