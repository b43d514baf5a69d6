//! Keeping runahead and buffered stores out of memory that the program is about to protect.
//!
//! A frame reads memory that its loop may never touch, in ranges that it found to be readable some time before. So before
//! the kernel is told of a new restriction, every frame must have forgotten those ranges, or be sure to forget them before
//! it reads again. A frame checks an epoch at the start of each call that may read ahead, and [`quiesce`] waits only for
//! the calls that are under way. The barrier that this needs is the waiter's to pay for, by `membarrier`.
//!
//! An episode of the [general tier](crate::general) is such a call too.
//!
//! A drain goes round the kernel's checks, so [`quiesce`] also waits for each frame that may hold stores. Such a frame checks
//! the epoch at every poll, and drains as it forgets its ranges. It runs none of the program's code that could wait for the
//! caller: it is left before calls and signals, emptied before a new-handler, and has no buffers if faults have a handler.
//! So does a frame that holds only loads, but just the [setting of such a handler](crate::buffer_policy) waits for that.

use std::ops::Range;
use std::ptr::NonNull;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU64, compiler_fence};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;

use crate::job::Job;

/// How long [`quiesce`] sleeps between looks. What it waits for takes a round trip, or until a poll.
const POLL: Duration = Duration::from_micros(50);
/// In place of an epoch: no call is under way.
const IDLE: u64 = u64::MAX;

/// Moves on with each new restriction.
static EPOCH: AtomicU64 = AtomicU64::new(0);
static ANNOUNCEMENTS: Mutex<Vec<Weak<Announcement>>> = Mutex::new(Vec::new());

/// What a frame tells [`quiesce`]. It is alone in its part of the processor's cache, as the frame writes to it at every
/// miss.
#[repr(align(64))]
struct Announcement {
    /// The epoch that the call under way knows of, or [`IDLE`].
    epoch: AtomicU64,
    /// For each [`Holding`]: the epoch that the frame knows of while its loop runs with such buffers, or [`IDLE`].
    holding_epochs: [AtomicU64; 2],
    thread: libc::pid_t,
}

/// What a frame may have in its private buffers. One that holds stores counts as holding loads too.
#[derive(Clone, Copy)]
pub(crate) enum Holding {
    Loads,
    Stores,
}

/// One frame's watch for new restrictions.
pub(crate) struct EpochWatch {
    announcement: Arc<Announcement>,
    epoch: u64,
}

/// A call that may read ahead. It must not outlive its frame.
pub(crate) struct Reading(NonNull<Announcement>);

impl EpochWatch {
    pub fn new() -> Self {
        // SAFETY: the call has no preconditions.
        let thread = unsafe { libc::gettid() };
        let holding_epochs = [IDLE; 2].map(AtomicU64::new);
        let announcement = Arc::new(Announcement { epoch: AtomicU64::new(IDLE), holding_epochs, thread });
        let mut all = ANNOUNCEMENTS.lock();
        all.retain(|other| other.strong_count() > 0);
        all.push(Arc::downgrade(&announcement));
        Self { announcement, epoch: EPOCH.load(SeqCst) }
    }

    /// `None` means that the frame must forget every range that it knows, and then ask again.
    #[inline]
    pub fn begin(&mut self) -> Option<Reading> {
        self.announcement.epoch.store(self.epoch, Relaxed);
        compiler_fence(SeqCst);
        let epoch = EPOCH.load(Acquire);
        let reading = Reading(NonNull::from(&*self.announcement));
        (std::mem::replace(&mut self.epoch, epoch) == epoch).then_some(reading)
    }

    /// Says what the frame may hold from now on. Call it during a [`Reading`], unless that is nothing.
    #[inline]
    pub fn hold(&self, holding: Option<Holding>) {
        let epochs = match holding {
            None => [IDLE; 2],
            Some(Holding::Loads) => [self.epoch, IDLE],
            Some(Holding::Stores) => [self.epoch; 2],
        };
        self.announcement.holding_epochs.iter().zip(epochs).for_each(|(known, epoch)| known.store(epoch, Release));
    }
}

impl Reading {
    /// Whether a signal, or a thread that is restricting memory, waits for the end of this call.
    #[inline]
    pub fn is_awaited(&self) -> bool {
        // SAFETY: the frame is alive, and so is its announcement.
        farside_critical::is_signal_waiting() || unsafe { self.0.as_ref() }.epoch.load(Relaxed) != EPOCH.load(Relaxed)
    }
}

impl Drop for Reading {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: the frame is alive, and so is its announcement.
        unsafe { self.0.as_ref() }.epoch.store(IDLE, Release);
    }
}

/// Returns when no other thread will read ahead in memory that has been restricted before this call, or holds a store to it.
pub fn quiesce() {
    wait_for_frames(Holding::Stores);
}

/// Has every frame forget its ranges and buffers soon. Returns the new epoch.
pub(crate) fn alert_frames() -> u64 {
    EPOCH.fetch_add(1, SeqCst) + 1
}

/// Returns when every other thread's frame has ended its call, and has forgotten its buffers if it is `holding` such.
pub(crate) fn wait_for_frames(holding: Holding) {
    // A forked child has none of the threads that it may have heard of.
    if Job::current().is_none() {
        return;
    }
    let epoch = alert_frames();
    let announcements: Vec<_> = ANNOUNCEMENTS.lock().iter().filter_map(Weak::upgrade).collect();
    // SAFETY: the call has no preconditions.
    let own_thread = unsafe { libc::gettid() };
    let others = || announcements.iter().filter(|announcement| announcement.thread != own_thread);
    if others().next().is_some() {
        barrier_on_every_thread();
    }
    // In this order, as a frame begins to hold buffers during a call.
    let is_behind = |other: &Announcement| {
        other.epoch.load(Acquire) < epoch || other.holding_epochs[holding as usize].load(Acquire) < epoch
    };
    while others().any(|other| is_behind(other)) {
        std::thread::sleep(POLL);
    }
}

/// Keeps runahead slices out of local memory that is about to become unreadable.
pub fn avoid(range: Range<usize>) {
    if Job::current().is_some_and(|job| job.readable.avoid(range)) {
        quiesce();
    }
}

/// The same for memory that is about to be unmapped. Its addresses will be used again, so only a hole in memory that
/// look-ahead reads directly is remembered.
pub fn avoid_hole(range: Range<usize>) {
    if Job::current().is_some_and(|job| job.readable.overlaps(&range)) {
        avoid(range);
    }
}

fn barrier_on_every_thread() {
    // SAFETY: the call takes no pointer.
    let membarrier = |command: libc::c_int| unsafe { libc::syscall(libc::SYS_membarrier, command, 0, 0) } == 0;
    if !(membarrier(libc::MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED)
        && membarrier(libc::MEMBARRIER_CMD_PRIVATE_EXPEDITED))
    {
        // Where a sandbox forbids it, no store stays in a processor's buffer for this long.
        std::thread::sleep(20 * POLL);
    }
}
