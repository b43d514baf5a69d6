//! This process's place among those of its job: its share of the budget, and when it comes to use the lenders.

use std::net::SocketAddr;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use farside_cache::{MIN_BUDGET_BYTES, Share, Standing};
use farside_launch::{Invitation, Member, ProcessSlot, SharedJobState};
use farside_shelter::Step;
use farside_store::{Reserved, Whole};
use rustix::process::{WaitId, WaitIdOptions};
use rustix_futex_sync::Mutex;

use super::{JOB, Job, container, local_ranges};
use crate::c_library::glibc::say;

/// The longest that a child waits for its first share. Its agent may have been killed.
const SHARE_TIMEOUT: Duration = Duration::from_secs(5);
/// An exit that takes longer halts the program's other threads.
const PROMPT_TIME: Duration = Duration::from_millis(50);
const POLL_PERIOD: Duration = Duration::from_millis(1);

pub(crate) struct Place {
    pub(crate) job_state: &'static SharedJobState,
    pub(crate) slot: &'static ProcessSlot,
    pub(crate) has_far_children: bool,
    /// `None` if no child can join.
    pub(crate) invitation: Option<Invitation>,
    /// What a worker had in local memory when it became one. Its parent shares that.
    pub(super) inherited_bytes: usize,
    /// The lenders, until the store has been told of any.
    members: Mutex<Option<Vec<Member>>>,
    /// What the job is due, until this child wakes.
    whole: Mutex<Whole>,
    /// Set when it wakes. False if its job had ended by then.
    is_far: OnceLock<bool>,
}

impl Place {
    pub(super) fn new(
        job_state: &'static SharedJobState,
        slot: usize,
        has_far_children: bool,
        invitation: Option<Invitation>,
        (members, whole): (Vec<Member>, Whole),
    ) -> Self {
        let resident =
            JOB.get().and_then(|_| farside_launch::memory::process_bytes(std::process::id(), "status", "RssAnon:"));
        job_state.slots[slot].inherited_bytes.store(resident.unwrap_or(0), SeqCst);
        let (inherited_bytes, members) =
            (resident.and_then(|it| it.try_into().ok()).unwrap_or(0), Mutex::new(Some(members)));
        let is_far = if slot == 0 { true.into() } else { OnceLock::new() };
        Self {
            job_state,
            slot: &job_state.slots[slot],
            has_far_children,
            invitation,
            inherited_bytes,
            members,
            whole: Mutex::new(whole),
            is_far,
        }
    }

    /// Whether this is the process that `farside run` became.
    pub(crate) fn is_first(&self) -> bool {
        std::ptr::eq(self.slot, &raw const self.job_state.slots[0])
    }

    /// Whether it is far, once that is settled.
    #[inline]
    pub(super) fn has_woken(&self) -> Option<bool> {
        self.is_far.get().copied()
    }

    pub(crate) fn is_far(&self) -> bool {
        self.is_far.get() == Some(&true)
    }

    /// See [`container::may_end`].
    pub(crate) fn may_end_its_container(&self) -> bool {
        container::may_end(self.job_state)
    }

    /// Call it as the process exits. Says whether that is the end of the job, as it is whenever a container's first process exits.
    /// If it is not sure, it leaves that to the agent.
    pub(super) fn end_job(&self, may_wait: fn() -> bool) -> bool {
        let has_far_others =
            || self.job_state.slots.iter().any(|it| !std::ptr::eq(it, self.slot) && it.is_far_and_alive());
        let close = |matters: fn(&ProcessSlot) -> bool| {
            !has_far_others() && self.leaves_no_step(may_wait) && self.job_state.close(matters)
        };
        let only_look = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let is_last = match self.is_first() || self.may_end_its_container() {
            true if self.has_far_children && self.job_state.has_young() => {
                rustix::process::waitid(WaitId::All, only_look).is_err() && close(|_| true)
            }
            true => close(|slot| slot.is_far.load(SeqCst)),
            false => self.is_far() && !self.job_state.has_young() && close(|_| true),
        };
        is_last || std::process::id() == 1 || self.is_first() && self.job_state.is_closed()
    }

    /// Whether no other process is left that could come to need far memory.
    fn leaves_no_step(&self, may_wait: fn() -> bool) -> bool {
        let ending = &self.job_state.ending;
        // Without an agent, new steps are local. If the container ends, nobody is left to tell the lenders.
        let is_forced = ending.status().is_some() || ending.has(Step::AgentIsGone) || self.may_end_its_container();
        if is_forced || !self.job_state.has_spawned() {
            return true;
        }
        let mut deadline = Some(Instant::now() + PROMPT_TIME);
        let may_go_on = || deadline.take_if(|deadline| Instant::now() >= *deadline).is_none() || may_wait();
        // The program's own seccomp filter might kill it for looking.
        !super::are_workers_forbidden() && farside_shelter::is_last_process(ending, may_go_on)
    }
}

impl Job {
    /// Has a child begin to use the lenders. False if it has to stay local. Call it inside the runtime.
    pub(crate) fn wake(&self) -> bool {
        let Place { job_state, slot, members, is_far, .. } = &self.place;
        *is_far.get_or_init(|| {
            if !job_state.enter(slot) {
                say(format_args!("{} has outlived its job, and goes on in local memory", self.program));
                return false;
            }
            job_state.has_had_workers.fetch_or(self.older.is_some(), SeqCst);
            members.lock().take().into_iter().for_each(|members| self.store.set_members(members));
            self.store.inherit(std::mem::take(&mut self.place.whole.lock()));
            self.cache.space.pool_room.expect_further(farside_cache::copy_bytes(&local_ranges::all()));
            let start = Instant::now();
            while slot.share_bytes.load(SeqCst) == 0 && start.elapsed() < SHARE_TIMEOUT {
                std::thread::sleep(POLL_PERIOD);
            }
            let _ = slot.share_bytes.compare_exchange(0, MIN_BUDGET_BYTES as u64, SeqCst, SeqCst);
            self.cache.await_measure();
            true
        })
    }

    /// Of the lenders that this program has heard of.
    pub(crate) fn lender_addresses(&self) -> Vec<SocketAddr> {
        let first_members = self.place.members.lock().clone().unwrap_or_default();
        self.store.outlook().lenders.iter().chain(&first_members).map(|member| member.address).collect()
    }

    pub(super) fn set_members(&self, members: Vec<Member>) {
        let mut older = self.place.members.lock();
        *older = None;
        self.store.set_members(members);
    }
}

/// Tells the agent how the cache stands, and returns the share that it may use.
pub(super) fn exchange(standing: Standing) -> Option<Share> {
    let Job { place: Place { job_state, slot, has_far_children, .. }, cache, older, .. } = JOB.get()?;
    // Such a worker is outside the budget.
    if older.is_some() && !has_far_children {
        return None;
    }
    let Standing {
        local_bytes,
        file_bytes,
        fixed_bytes,
        cached_bytes,
        stuck_bytes,
        heap_bytes,
        is_starved,
        is_evicting,
    } = standing;
    let inherited_bytes = usize::try_from(slot.inherited_bytes.load(SeqCst)).ok()?;
    slot.is_starved.store(is_starved, SeqCst);
    let activity = cache.demand_count() + heap_bytes as u64;
    slot.activity.store(activity, SeqCst);
    for (figure, bytes) in [
        (&slot.local_bytes, local_bytes.saturating_sub(inherited_bytes)),
        (&slot.file_bytes, file_bytes),
        (&slot.fixed_bytes, fixed_bytes.saturating_sub(inherited_bytes)),
        (&slot.cached_bytes, cached_bytes),
        (&slot.stuck_bytes, stuck_bytes),
        (&slot.heap_bytes, heap_bytes),
    ] {
        figure.store(bytes as u64, SeqCst);
    }
    slot.idle_measures.fetch_add(u64::from(!is_evicting), SeqCst);
    let share_bytes = usize::try_from(slot.share_bytes.load(SeqCst)).ok().filter(|&bytes| bytes > 0)?;
    Some(Share {
        bytes: share_bytes + fixed_bytes.min(inherited_bytes),
        bound_bytes: usize::try_from(job_state.bound_bytes()).ok()? + inherited_bytes,
    })
}

pub(super) fn ask_for_members() -> Option<Vec<Member>> {
    JOB.get()?.place.job_state.enquiry.ask()
}

/// Notes what this heap has on the lenders, or is asking for, and returns the sum of the job's heaps.
pub(super) fn count_reserved(Reserved { bytes, asked_bytes, granted_bytes }: Reserved) -> u64 {
    let Some(Job { place: Place { job_state, slot, .. }, .. }) = JOB.get() else { return bytes };
    // As much as the job has had before is within its limit.
    let sum = job_state.count_reserved(slot, bytes, job_state.peak_reserved_bytes.load(SeqCst));
    slot.asked_bytes.store(asked_bytes, SeqCst);
    slot.granted_bytes.store(granted_bytes, SeqCst);
    job_state.peak_reserved_bytes.fetch_max(if bytes == granted_bytes { sum } else { 0 }, SeqCst);
    sum
}
