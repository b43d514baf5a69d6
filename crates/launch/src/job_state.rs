//! The memory that a job's processes share with each other and with their agent.
//!
//! Each has a [`ProcessSlot`], where it says what memory it has, and reads how much of the budget it may have. Any of them may be stopped or
//! killed at any moment, so there is no lock; and nothing that must be exact waits for the agent.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use farside_shelter::Ending;
use rustix::fs::MemfdFlags;
use rustix::mm::{MapFlags, ProtFlags};
use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};

use crate::{Enquiry, OrphanedHeaps, Unseen, Windows};

/// Any further processes are local.
const SLOTS: usize = 256;
/// A child that is left behind at once has this long to start and to grow, before its job ends without it.
const YOUTH: Duration = Duration::from_secs(1);

const NAME: &str = "farside-job-state";

const OPEN: u32 = 0;
const CLOSED: u32 = u32::MAX;

/// All zeros is its first value.
#[repr(C)]
pub struct SharedJobState {
    /// How the job ends, if Farside ends it.
    pub ending: Ending,
    /// The status with which the first process has exited, plus one.
    exit_status: AtomicU32,
    /// [`OPEN`], [`CLOSED`], or the id of a process that is finding out whether it may close.
    door: AtomicU32,
    /// When a process last forked or started a program, by the monotonic clock. 0 if none has.
    spawned_at_ms: AtomicU64,
    /// When the job's permit to run ends, by the monotonic clock. 0 until the agent has said.
    permitted_until_ms: AtomicU64,
    /// The job's `--local-memory` as it is now, the size beyond which it warns, and the highest budget that it has had.
    budget_bytes: AtomicU64,
    bound_bytes: AtomicU64,
    highest_budget_bytes: AtomicU64,
    /// How many seccomp filters the first process has started under. A child with more is in a sandbox, and stays local.
    pub filters: AtomicU32,
    /// A bit for each of the runtime's dispensable system calls that those filters forbid.
    pub forbidden_calls: AtomicU32,
    /// The id of the process that holds the gate's listener, or 0.
    pub gatekeeper: AtomicI32,
    /// The id of the living process whose program has begun last, as the agent has last found it.
    pub newest_program: AtomicU32,
    /// How many living children have no process slot, as the agent has last counted them.
    pub small_children: AtomicU32,
    /// Some forked child has come to have a heap of its own.
    pub has_had_workers: AtomicBool,
    /// The first process has gone on as a step, so it neither ends the job nor tells its status.
    pub has_first_stepped_down: AtomicBool,
    /// It may have the job's reservation given back before that.
    pub early_release: crate::EarlyRelease,
    /// The most that the heaps have had on lenders together.
    pub peak_reserved_bytes: AtomicU64,
    /// The most that they would have had with an allocation that was refused. 0 if none was.
    pub refused_peak_bytes: AtomicU64,
    /// The first is that of the process which `farside run` became.
    pub slots: [ProcessSlot; SLOTS],
    /// The agent's, for the heap in which it [saves](crate::proxy) those of local children.
    pub proxy: ProcessSlot,
    /// Where a process asks for the lenders.
    pub enquiry: Enquiry,
    /// The heaps that forked children read.
    pub orphaned_heaps: OrphanedHeaps,
    /// What they keep of those in local memory.
    pub windows: Windows,
    /// Where a process announces a program that will lack the runtime.
    pub unseen: Unseen,
}

/// One program's place. The agent writes the first four fields, and clears all when it has ended.
#[repr(C)]
#[derive(Default)]
pub struct ProcessSlot {
    /// 0 if the process slot is free.
    pub pid: AtomicU32,
    /// The number of its heap, or 0. It is set after `pid`, and cleared before.
    pub heap: AtomicU32,
    /// The id of the process that serves its forked children.
    pub guardian: AtomicU32,
    /// Its part of the budget; 0 until it has one.
    pub share_bytes: AtomicU64,
    /// It uses the lenders, or is about to.
    pub is_far: AtomicBool,
    /// It is in an `exec`.
    pub is_leaving: AtomicBool,
    /// That `exec` begins another job.
    pub is_seceding: AtomicBool,
    /// Its cache is too small for the pages that it keeps using.
    pub is_starved: AtomicBool,
    /// What it has on lenders or has asked them for, counting one copy.
    pub reserved_bytes: AtomicU64,
    /// The part of that which some lender may have. The rest waits for room.
    pub asked_bytes: AtomicU64,
    /// The part which the lenders have granted.
    pub granted_bytes: AtomicU64,
    /// Its measured size: what the budget bounds.
    pub local_bytes: AtomicU64,
    /// The part of that which is mapped from files, as code is.
    pub file_bytes: AtomicU64,
    /// How often it has measured itself with no eviction under way. If it is over its share, it then begins all that it can.
    pub idle_measures: AtomicU64,
    /// What a forked process shares with its parent and its siblings. The other sizes leave that out.
    /// The agent lowers it as those pages become the process's own.
    pub inherited_bytes: AtomicU64,
    /// The part of its share that it needs with an empty cache.
    pub fixed_bytes: AtomicU64,
    /// What its cache holds.
    pub cached_bytes: AtomicU64,
    /// The part of that which it has tried to evict in vain, as a device or the kernel holds it.
    pub stuck_bytes: AtomicU64,
    /// The size of its far heap.
    pub heap_bytes: AtomicU64,
    /// Changes while it uses far memory.
    pub activity: AtomicU64,
}

impl SharedJobState {
    /// Makes the file for a new job.
    pub fn create() -> io::Result<OwnedFd> {
        // The kernel would send a fatal signal.
        if getrlimit(Resource::Fsize).current.is_some_and(|bytes| bytes < size_of::<Self>() as u64) {
            return Err(rustix::io::Errno::FBIG.into());
        }
        let file = rustix::fs::memfd_create(NAME, MemfdFlags::CLOEXEC)?;
        rustix::fs::ftruncate(&file, size_of::<Self>() as u64)?;
        Ok(file)
    }

    /// Maps that file for good.
    pub fn map(file: impl AsFd) -> io::Result<&'static Self> {
        let (access, bytes) = (ProtFlags::READ | ProtFlags::WRITE, size_of::<Self>());
        // SAFETY: the mapping replaces nothing, and all who share it use it as these atomics.
        Ok(unsafe { &*rustix::mm::mmap(std::ptr::null_mut(), bytes, access, MapFlags::SHARED, file, 0)?.cast() })
    }

    /// Whether the process with this id has mapped any job's.
    pub fn is_mapped_by(pid: u32) -> bool {
        let mappings = std::fs::read(format!("/proc/{pid}/maps")).unwrap_or_default();
        memchr::memmem::find(&mappings, NAME.as_bytes()).is_some()
    }

    /// Gives this process zeros of its own in place of what it has shared. Only the budget stays, as it is now.
    pub fn let_go(&'static self) -> io::Result<()> {
        let budgets = [self.highest_budget_bytes(), self.budget_bytes()];
        let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::FIXED);
        // SAFETY: it is a mapping of its own, and all of it is atomics that others may change at any time.
        unsafe {
            rustix::mm::mmap_anonymous(std::ptr::from_ref(self).cast_mut().cast(), size_of::<Self>(), access, flags)
        }?;
        for bytes in budgets {
            self.set_budget_bytes(bytes);
        }
        Ok(())
    }

    /// For the first process. A message to the agent would be lost if that died just after reading it.
    pub fn set_exit_status(&self, status: u8) {
        self.exit_status.store(u32::from(status) + 1, SeqCst);
    }

    /// `None` unless the first process has ended by an exit.
    pub fn exit_status(&self) -> Option<u8> {
        self.exit_status.load(SeqCst).checked_sub(1)?.try_into().ok()
    }

    /// For the agent: changes the budget. The processes' shares follow. The bound rises with it, but does not fall.
    pub fn set_budget_bytes(&self, bytes: u64) {
        self.highest_budget_bytes.fetch_max(bytes, SeqCst);
        self.bound_bytes.fetch_max(bytes, SeqCst);
        self.budget_bytes.store(bytes, SeqCst);
    }

    /// For the agent, once it has measured that the job fits its budget.
    pub fn lower_bound_to_budget(&self) {
        self.bound_bytes.store(self.budget_bytes(), SeqCst);
    }

    /// The size beyond which the job says that it has exceeded its budget. It is never below that.
    pub fn bound_bytes(&self) -> u64 {
        self.bound_bytes.load(SeqCst)
    }

    /// What the job's processes together may have, and so evict towards.
    pub fn budget_bytes(&self) -> u64 {
        self.budget_bytes.load(SeqCst)
    }

    /// The highest that the budget has been.
    pub fn highest_budget_bytes(&self) -> u64 {
        self.highest_budget_bytes.load(SeqCst)
    }

    /// For the agent: says how much longer no rerun can start beside the job.
    pub fn set_permit(&self, rest: Duration) {
        self.permitted_until_ms.store(now_ms() + rest.as_secs() * 1000, SeqCst);
    }

    /// Whether a rerun may have replaced the job since its agent's last word, as after a suspension.
    pub fn has_permit_lapsed(&self) -> bool {
        (1..=now_ms()).contains(&self.permitted_until_ms.load(SeqCst))
    }

    /// Lets a process use the lenders. False if the job has ended, so that they would take its memory away.
    pub fn enter(&self, slot: &ProcessSlot) -> bool {
        slot.is_far.store(true, SeqCst);
        let is_open = self.door.fetch_update(SeqCst, SeqCst, |door| (door != CLOSED).then_some(OPEN)).is_ok();
        slot.is_far.store(is_open, SeqCst);
        is_open
    }

    /// Ends the job, unless another living process has a process slot that `matters`, or there is an orphaned heap. Says whether it has ended.
    pub fn close(&self, matters: impl Fn(&ProcessSlot) -> bool) -> bool {
        let own = std::process::id();
        let is_in_the_way = |slot: &ProcessSlot| matters(slot) && slot.pid.load(SeqCst) != own && slot.is_alive();
        self.door.fetch_update(SeqCst, SeqCst, |door| (door != CLOSED).then_some(own)).is_err()
            || !self.slots.iter().any(is_in_the_way)
                && self.orphaned_heaps.is_empty()
                && self.door.compare_exchange(own, CLOSED, SeqCst, SeqCst).is_ok()
    }

    /// Whether the job has ended.
    pub fn is_closed(&self) -> bool {
        self.door.load(SeqCst) == CLOSED
    }

    /// Notes what one heap has on the lenders or is about to ask for, and returns the sum of all. Of two that race, one sees the other's.
    ///
    /// A process that has been waited for does not count, as its parent may run before the agent has cleared its process slot.
    /// To find those out takes system calls, which are saved if the sum is at most `harmless_bytes` anyway.
    pub fn count_reserved(&self, slot: &ProcessSlot, bytes: u64, harmless_bytes: u64) -> u64 {
        slot.reserved_bytes.store(bytes, SeqCst);
        self.sum_reserved(slot, harmless_bytes)
    }

    /// What the job's heaps have on the lenders or are about to ask for, as its agent sees it.
    pub fn reserved_bytes(&self) -> u64 {
        self.sum_reserved(&self.proxy, 0)
    }

    /// The part of [that](Self::reserved_bytes) which the lenders have granted. The rest may be on none of them.
    pub fn granted_bytes(&self) -> u64 {
        self.sum_part(|slot| &slot.granted_bytes)
    }

    /// The same with what lenders have been asked for, and so may have.
    pub fn asked_bytes(&self) -> u64 {
        self.sum_part(|slot| &slot.asked_bytes)
    }

    fn sum_part(&self, part: fn(&ProcessSlot) -> &AtomicU64) -> u64 {
        let bytes = |slot: &ProcessSlot| part(slot).load(SeqCst).min(slot.reserved_bytes.load(SeqCst));
        let living = self.slots.iter().filter(|slot| bytes(slot) > 0 && slot.is_alive());
        self.orphaned_heaps.left_bytes.load(SeqCst) + living.chain([&self.proxy]).map(bytes).sum::<u64>()
    }

    /// The sum of [`Self::count_reserved`]. `slot` is the caller's own, and so known to be alive.
    fn sum_reserved(&self, slot: &ProcessSlot, harmless_bytes: u64) -> u64 {
        let heaps = || {
            self.slots
                .iter()
                .chain([&self.proxy])
                .map(|slot| (slot, slot.reserved_bytes.load(SeqCst)))
                .filter(|it| it.1 > 0)
        };
        let left_bytes = self.orphaned_heaps.left_bytes.load(SeqCst);
        match left_bytes + heaps().map(|it| it.1).sum::<u64>() {
            sum if sum <= harmless_bytes => sum,
            _ => {
                left_bytes
                    + heaps().filter(|it| std::ptr::eq(it.0, slot) || it.0.is_alive()).map(|it| it.1).sum::<u64>()
            }
        }
    }

    /// Whether the program that has the heap with this number may still be running.
    pub fn has_living_owner(&self, heap: u32) -> bool {
        self.slots.iter().any(|slot| slot.heap.load(SeqCst) == heap && slot.is_alive())
    }

    /// Call it before a fork, and before a child's `exec`.
    pub fn note_spawn(&self) {
        self.spawned_at_ms.store(now_ms(), SeqCst);
    }

    /// Whether the job has ever had a child.
    pub fn has_spawned(&self) -> bool {
        self.spawned_at_ms.load(SeqCst) != 0
    }

    /// Whether a child may still be on its way to far memory.
    pub fn has_young(&self) -> bool {
        Duration::from_millis(now_ms().abs_diff(self.spawned_at_ms.load(SeqCst))) < YOUTH
    }
}

impl ProcessSlot {
    /// Clears it for the process with this id; 0 makes it free.
    pub fn clear(&self, next_pid: u32) {
        let Self {
            pid,
            heap,
            guardian: _,
            share_bytes,
            is_far,
            is_leaving,
            is_seceding,
            is_starved,
            reserved_bytes,
            asked_bytes,
            granted_bytes,
            local_bytes,
            file_bytes,
            idle_measures,
            inherited_bytes,
            fixed_bytes,
            cached_bytes,
            stuck_bytes,
            heap_bytes,
            activity,
        } = self;
        [is_far, is_leaving, is_seceding, is_starved].iter().for_each(|flag| flag.store(false, SeqCst));
        let sizes = [
            share_bytes,
            reserved_bytes,
            asked_bytes,
            granted_bytes,
            local_bytes,
            file_bytes,
            inherited_bytes,
            fixed_bytes,
            cached_bytes,
            stuck_bytes,
            heap_bytes,
        ];
        for figure in sizes.into_iter().chain([idle_measures, activity]) {
            figure.store(0, SeqCst);
        }
        heap.store(0, SeqCst);
        pid.store(next_pid, SeqCst);
    }

    /// Whether its process uses the lenders, and has not been waited for.
    pub fn is_far_and_alive(&self) -> bool {
        self.is_far.load(SeqCst) && self.is_alive()
    }

    fn is_alive(&self) -> bool {
        let pid = self.pid.load(SeqCst);
        // SAFETY: signal 0 is not sent. Unlike `kill`, this call is one that a job's filters must allow.
        let is_found = || unsafe { libc::syscall(libc::SYS_tgkill, pid, pid, 0) } == 0;
        pid != 0 && (is_found() || io::Error::last_os_error().raw_os_error() != Some(libc::ESRCH))
    }
}

fn now_ms() -> u64 {
    let now = clock_gettime(ClockId::Monotonic);
    (now.tv_sec * 1000 + now.tv_nsec / 1_000_000).cast_unsigned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_heap_of_a_process_that_has_been_waited_for_counts_no_more() {
        let job_state = SharedJobState::map(SharedJobState::create().unwrap()).unwrap();
        let mut step = std::process::Command::new("cat").stdin(std::process::Stdio::piped()).spawn().unwrap();
        job_state.slots[1].pid.store(step.id(), SeqCst);
        job_state.count_reserved(&job_state.slots[1], 100, 0);
        assert_eq!(job_state.count_reserved(&job_state.slots[0], 60, 0), 160);
        step.wait().unwrap();
        assert_eq!(job_state.count_reserved(&job_state.slots[0], 60, 0), 60);
    }

    #[test]
    fn a_job_never_ends_under_a_process_that_has_entered() {
        for _ in 0..2000 {
            let job_state = SharedJobState::map(SharedJobState::create().unwrap()).unwrap();
            job_state.slots[1].pid.store(1, SeqCst);
            let entering = std::thread::spawn(|| job_state.enter(&job_state.slots[1]));
            let has_ended = job_state.close(|slot| (slot.is_far.load(SeqCst), std::hint::spin_loop()).0);
            assert!(!(has_ended & entering.join().unwrap()));
            assert_ne!(job_state.enter(&job_state.slots[2]), has_ended);
        }
    }
}
