//! What each thread publishes, and the calls with which it does so.

use std::cell::Cell;
use std::marker::PhantomData;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU16, AtomicU32, AtomicU64, AtomicUsize};
use std::thread::Thread;
use std::time::{Duration, Instant};

use farside_launch::{Cost, Costs};
use farside_shelter::PerProcess;

use crate::stack;

/// Any further threads share the last slot, which blurs their figures and does no other harm.
const SLOT_COUNT: usize = 4096;
/// The longest that a fault is prolonged so that the sampler can read the waiting thread's stack.
const LONGEST_HOLD: Duration = Duration::from_millis(1);
/// The activity of a thread that runs the program. Any other is one more than its [`Cost`].
const IN_PROGRAM: u8 = 0;

/// One thread's figures. Totals carry on when the slot passes to another thread, so their sum is the job's.
#[repr(align(128))]
pub(crate) struct Slot {
    activity: AtomicU8,
    /// The costs, as bits, that the next stack will stand for.
    pub wanted: AtomicU16,
    /// The events, as bits, whose next occurrence makes a stack wanted.
    pub armed: AtomicU16,
    /// The thread is one of the runtime's own. It matters only while it serves a fault.
    pub is_own: AtomicBool,
    /// The thread's id, or 0 if the slot is free.
    pub owner: AtomicU32,
    /// The program's thread that the activity delays: the owner, or the one whose fault it serves.
    pub subject: AtomicU32,
    /// How long the owner has waited for faults, exactly. The threads that serve them add to it.
    fault_ns: AtomicU64,
    /// How often it has waited for far memory, outside faults and in them. Both wrap around.
    stalls: AtomicU32,
    faults: AtomicU32,
    /// Each has one writer: the sampler for times, the owner for events.
    totals: [AtomicU64; Cost::COUNT],
    /// The part of each total that stacks already stand for.
    charged: [AtomicU64; Cost::COUNT],
}

static SLOTS: [Slot; SLOT_COUNT] = [const { Slot::free() }; SLOT_COUNT];
/// No slot from here on has been touched, so those take no memory.
static USED_SLOTS: AtomicUsize = AtomicUsize::new(0);
pub(crate) static SAMPLER: PerProcess<Thread> = PerProcess::empty();

thread_local! {
    static OWN: Cell<Option<&'static Slot>> = const { Cell::new(None) };
}

pub(crate) fn slots() -> &'static [Slot] {
    &SLOTS[..USED_SLOTS.load(Relaxed)]
}

/// Drops the figures that a forked child has inherited.
pub(crate) fn forget_totals() {
    // SAFETY: the call has no arguments and cannot fail.
    let (own, id) = (Slot::own(), unsafe { libc::gettid() }.cast_unsigned());
    [&own.owner, &own.subject].iter().for_each(|thread| thread.store(id, Relaxed));
    for slot in slots() {
        slot.activity.store(IN_PROGRAM, Relaxed);
        slot.totals.iter().chain(&slot.charged).chain([&slot.fault_ns]).for_each(|total| total.store(0, Relaxed));
    }
}

pub(crate) const fn bit(cost: Cost) -> u16 {
    1 << cost as u8
}

impl Slot {
    const fn free() -> Self {
        Self {
            activity: AtomicU8::new(IN_PROGRAM),
            wanted: AtomicU16::new(0),
            armed: AtomicU16::new(0),
            is_own: AtomicBool::new(false),
            owner: AtomicU32::new(0),
            subject: AtomicU32::new(0),
            fault_ns: AtomicU64::new(0),
            stalls: AtomicU32::new(0),
            faults: AtomicU32::new(0),
            totals: [const { AtomicU64::new(0) }; Cost::COUNT],
            charged: [const { AtomicU64::new(0) }; Cost::COUNT],
        }
    }

    #[inline]
    fn own() -> &'static Self {
        OWN.get().unwrap_or_else(Self::claim)
    }

    #[cold]
    fn claim() -> &'static Self {
        // SAFETY: the call has no arguments and cannot fail.
        let id = unsafe { libc::gettid() }.cast_unsigned();
        let take =
            |slot: &Self| slot.owner.load(Relaxed) == 0 && slot.owner.compare_exchange(0, id, Acquire, Relaxed).is_ok();
        let index = SLOTS.iter().position(take).unwrap_or(SLOT_COUNT - 1);
        USED_SLOTS.fetch_max(index + 1, Relaxed);
        let slot = &SLOTS[index];
        slot.is_own.store(false, Relaxed);
        slot.activity.store(IN_PROGRAM, Relaxed);
        slot.subject.store(id, Relaxed);
        // The first event of each kind is always sampled, so that even the shortest run has a line to show for it.
        slot.armed.store(u16::MAX, Relaxed);
        OWN.set(Some(slot));
        slot
    }

    /// What is delaying the subject at this moment, if anything is.
    pub fn activity(&self) -> Option<Cost> {
        let activity = *Cost::TIMES.get(usize::from(self.activity.load(Acquire)).checked_sub(1)?)?;
        (activity == Cost::FaultTime || !self.is_own.load(Relaxed)).then_some(activity)
    }

    #[inline]
    pub fn add(&self, cost: Cost, amount: u64) {
        let total = &self.totals[cost as usize];
        total.store(total.load(Relaxed) + amount, Relaxed);
    }

    pub fn has_uncharged(&self, cost: Cost) -> bool {
        self.totals[cost as usize].load(Relaxed) > self.charged[cost as usize].load(Relaxed)
    }

    /// Takes what a stack that has just been read will stand for.
    pub fn take_wanted(&self) -> Costs {
        let (wanted, mut costs) = (self.wanted.swap(0, Release), Costs::default());
        for cost in Cost::ALL.into_iter().filter(|&cost| wanted & bit(cost) != 0) {
            let total = self.totals[cost as usize].load(Relaxed);
            costs[cost] = total.saturating_sub(self.charged[cost as usize].swap(total, Relaxed));
        }
        costs
    }

    /// Only the outermost scope answers: there the thread holds no lock, and few of its frames are ours.
    #[cold]
    #[inline(never)]
    fn give_stack(&self) {
        if !self.is_own.load(Relaxed) && SAMPLER.get().is_some() {
            stack::copy_own(|| self.take_wanted());
        }
        self.wanted.store(0, Relaxed);
    }
}

/// A thread is working or waiting for Farside while this lives.
pub struct Scope {
    slot: &'static Slot,
    outer: u8,
    _on_one_thread: PhantomData<*const ()>,
}

/// Charges this thread's time to `activity`, one of [`Cost::TIMES`]. Of nested activities, the later in that list counts.
#[inline]
pub fn enter(activity: Cost) -> Scope {
    let slot = Slot::own();
    let outer = slot.activity.load(Relaxed);
    if activity == Cost::WaitTime {
        slot.stalls.fetch_add(1, Relaxed);
    }
    slot.activity.store(outer.max(activity as u8 + 1), Release);
    Scope { slot, outer, _on_one_thread: PhantomData }
}

/// Charges this thread's time to nothing, while the runtime waits for one of the program's own locks.
pub fn step_out() -> Scope {
    let slot = Slot::own();
    Scope { slot, outer: slot.activity.swap(IN_PROGRAM, Relaxed), _on_one_thread: PhantomData }
}

impl Drop for Scope {
    #[inline]
    fn drop(&mut self) {
        self.slot.activity.store(self.outer, Relaxed);
        if self.slot.wanted.load(Relaxed) != 0 && self.outer == IN_PROGRAM {
            self.slot.give_stack();
        }
    }
}

/// Counts one of [`Cost::EVENTS`]. It is charged to the line that called into the runtime, or that faulted.
#[inline]
pub fn count(event: Cost) {
    let slot = Slot::own();
    slot.add(event, 1);
    if slot.armed.load(Relaxed) & bit(event) != 0 && slot.activity().is_some() {
        slot.armed.fetch_and(!bit(event), Relaxed);
        slot.wanted.fetch_or(bit(event), Relaxed);
    }
}

/// A thread of the program is waiting in a page fault while this lives. Drop it before waking that thread.
pub struct FaultScope(Scope, Instant);

/// Counts a fault of the thread with this id, which the calling thread is about to serve.
pub fn serve_fault(thread_id: u32) -> FaultScope {
    Slot::own().subject.store(thread_id, Relaxed);
    let scope = enter(Cost::FaultTime);
    count(Cost::Faults);
    FaultScope(scope, Instant::now())
}

/// How long the calling thread has waited for faults. Only the difference between two readings means anything.
pub fn own_fault_time() -> Duration {
    Duration::from_nanos(Slot::own().fault_ns.load(Relaxed))
}

/// How often the calling thread has waited for far memory, outside faults and in them. Only the wrapping difference between two readings means anything.
pub fn own_waits() -> (u32, u32) {
    (Slot::own().stalls.load(Relaxed), Slot::own().faults.load(Relaxed))
}

/// How long the calling thread has been seen in an activity. It grows in steps of the sampler's period.
pub fn own_time_in(activity: Cost) -> Duration {
    Duration::from_nanos(Slot::own().totals[activity as usize].load(Relaxed))
}

impl Drop for FaultScope {
    /// The faulting thread cannot copy its own stack. The sampler does, and needs it to stay where it is.
    fn drop(&mut self) {
        let subject = self.0.slot.subject.load(Relaxed);
        if let Some(slot) = slots().iter().find(|slot| slot.owner.load(Relaxed) == subject) {
            slot.fault_ns.fetch_add(self.1.elapsed().as_nanos().try_into().unwrap_or(0), Relaxed);
            slot.faults.fetch_add(1, Relaxed);
        }
        let is_wanted = || self.0.slot.wanted.load(Acquire) != 0;
        if let Some(sampler) = SAMPLER.get().filter(|_| is_wanted()) {
            sampler.unpark();
            let began = Instant::now();
            while is_wanted() && began.elapsed() < LONGEST_HOLD {
                std::thread::yield_now();
            }
        }
    }
}

/// Says that this thread is one of the runtime's, whose time is not the program's.
pub fn mark_own_thread() {
    Slot::own().is_own.store(true, Relaxed);
}

/// The job's costs so far. Counts are exact, and times are sampled.
pub fn totals() -> Costs {
    let mut totals = Costs::default();
    for cost in Cost::ALL {
        totals[cost] = slots().iter().map(|slot| slot.totals[cost as usize].load(Relaxed)).sum();
    }
    totals
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_inside_look_ahead_is_a_wait_and_a_call_inside_it_is_look_ahead() {
        let slot = Slot::own();
        let looking = enter(Cost::LookAheadTime);
        let call = enter(Cost::RuntimeTime);
        assert_eq!(slot.activity(), Some(Cost::LookAheadTime));
        let wait = enter(Cost::WaitTime);
        assert_eq!(slot.activity(), Some(Cost::WaitTime));
        drop((wait, call));
        assert_eq!(slot.activity(), Some(Cost::LookAheadTime));
        drop(looking);
        assert_eq!(slot.activity(), None);
    }

    #[test]
    fn a_stack_stands_for_the_events_of_its_kind_since_the_last_one() {
        let (slot, _call) = (Slot::own(), enter(Cost::RuntimeTime));
        (0..3).for_each(|_| count(Cost::BufferMisses));
        assert_eq!(slot.take_wanted()[Cost::BufferMisses], 3);
        count(Cost::BufferMisses);
        assert_eq!(slot.take_wanted(), Costs::default());
        slot.armed.store(bit(Cost::BufferMisses), Relaxed);
        count(Cost::BufferMisses);
        assert_eq!(slot.take_wanted()[Cost::BufferMisses], 2);
    }
}
