//! A thread's frames, and when they give their memory back.
//!
//! Buffers outlive their loop, so that a loop which is entered for a few iterations at a time can still use long
//! batches. A frame keeps its buffers while its thread keeps coming back to it, and *rests*, freeing them, as soon as
//! the thread has moved on. A pool's thread may never move on, but sleep through the program's next phase. So a thread
//! that begins a phase, or is short of memory, also rests the frames of threads that are in no nest and have no part in
//! that phase. If no rewritten loop runs any more, the cache [asks for the memory](give_back_unused).

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::mem::ManuallyDrop;
use std::ptr::NonNull;
use std::sync::Arc;
use std::time::Duration;

use farside_abi::{AccessSlot, Nest};
use parking_lot::{Mutex, MutexGuard};

use crate::frame::Frame;
use crate::governing::meter::{OriginalMeter, RENEWAL, TURN};
use crate::job::{Job, Resting};
use crate::mapped::pinned::PINNED;
use crate::readable::Reader;
use crate::shared::alarm;
use crate::{frame, nests};

struct ThreadFrame {
    frame: NonNull<Frame>,
    /// When the thread last turned to another nest, and how long it had been away before that.
    left_at: Option<Duration>,
    absence: Duration,
}

impl ThreadFrame {
    /// Whether its last absence was shorter than `gap`, and so is its present one.
    fn takes_turns(&self, now: Duration, gap: Duration) -> bool {
        self.absence < gap && self.left_at.is_some_and(|left_at| now - left_at < gap)
    }
}

#[derive(Default)]
struct Frames {
    /// By the nest's number.
    known: Vec<Option<ThreadFrame>>,
    /// The numbers of those that may hold memory, the current one last.
    awake: Vec<usize>,
    /// Since the last [`give_back_unused`].
    was_used: bool,
}

// SAFETY: a frame is tied to its thread only while that is inside a nest, and holds the lock on its frames.
unsafe impl Send for Frames {}

struct Own {
    /// Locked between an entry and its leave.
    frames: Arc<Mutex<Frames>>,
    reader: Reader,
    /// By the nest's number.
    originals: RefCell<Vec<Option<Box<OriginalMeter>>>>,
}

struct Thread(OnceCell<Own>);

/// Those of every thread that has any.
static ALL_FRAMES: Mutex<Vec<Arc<Mutex<Frames>>>> = Mutex::new(Vec::new());

thread_local! {
    static THREAD: Thread = const { Thread(OnceCell::new()) };
    /// Whether `THREAD` has been touched. The first touch allocates, to record its destructor.
    static HAS_OWN: Cell<bool> = const { Cell::new(false) };
    /// Set between an entry and its leave. Only the handler of a fault or of a refused `new` can find it set.
    static INSIDE: Cell<bool> = const { Cell::new(false) };
}

/// Enters a nest. `None` in a handler that has interrupted another, in a forked child, and in a thread that is ending.
#[inline]
pub(crate) fn enter(job: &'static Job, nest: &'static Nest) -> Option<NonNull<Frame>> {
    if Job::current().is_none() || INSIDE.replace(true) {
        return None;
    }
    let frame = THREAD.try_with(|thread| {
        let own = thread.0.get_or_init(|| Own::new(job));
        MutexGuard::leak(own.frames.lock()).turn_to(job, nest)
    });
    INSIDE.set(frame.is_ok());
    frame.ok()
}

#[inline]
pub(crate) fn leave() {
    // SAFETY: `enter` leaked this lock.
    THREAD.with(|thread| thread.0.get().map(|own| unsafe { own.frames.force_unlock() }));
    INSIDE.set(false);
}

/// Lends this thread's meter for a nest's original version, if it has one. Call it in a critical section.
#[inline]
pub(crate) fn with_original<T>(known: &nests::NestState, visit: impl FnOnce(&mut OriginalMeter) -> T) -> Option<T> {
    let lend = |thread: &Thread| {
        Some(visit(thread.0.get()?.originals.try_borrow_mut().ok()?.get_mut(known.number)?.as_mut()?))
    };
    if HAS_OWN.get() { THREAD.try_with(lend).ok()? } else { None }
}

/// Starts to time a nest's original version in the governor's present way. Returns the first allowance.
pub(crate) fn begin_original(known: &'static nests::NestState) -> Option<usize> {
    let job = Job::current()?;
    let begin = |thread: &Thread| {
        let own = thread.0.get_or_init(|| Own::new(job));
        if let Some(mut frames) = own.frames.try_lock().filter(|_| known.governed.has_plan && !INSIDE.get()) {
            frames.turn_away(job.now());
        }
        let mut originals = own.originals.try_borrow_mut().ok()?;
        let len = originals.len().max(known.number + 1);
        originals.resize_with(len, || None);
        Some(originals[known.number].get_or_insert_with(|| Box::new(OriginalMeter::new(job, &known.governed))).adopt())
    };
    THREAD.try_with(begin).ok()?
}

/// Lends the reader of a thread that is inside a nest.
pub(crate) fn with_reader(runahead: impl FnOnce(&Reader)) {
    THREAD.with(|thread| thread.0.get().map(|own| runahead(&own.reader)));
}

/// The same for a thread that may never have entered one.
pub(crate) fn with_any_reader(job: &'static Job, visit: impl FnOnce(&Reader)) -> Option<()> {
    THREAD.try_with(|thread| visit(&thread.0.get_or_init(|| Own::new(job)).reader)).ok()
}

/// Lends the frames of a thread that is inside a nest.
fn with_frames(visit: impl FnOnce(&Frames)) {
    // SAFETY: the thread holds their lock; and only `enter` changes them, which it cannot while the thread is inside.
    let _ = THREAD.try_with(|thread| thread.0.get().map(|own| visit(unsafe { &*own.frames.data_ptr() })));
}

/// Makes a thread that is inside a nest give back the memory of its other frames, and that of idle threads.
pub(crate) fn rest_other_frames(resting: Resting) {
    let Some(now) = Job::current().map(Job::now) else { return };
    with_frames(|frames| {
        let Some((&current, others)) = frames.awake.split_last() else { return };
        for &other in others {
            let takes_turns = frames.known[other].as_ref().is_some_and(|known| known.takes_turns(now, RENEWAL));
            if resting == Resting::All || !takes_turns {
                // SAFETY: only the current frame is borrowed.
                unsafe { frames.rest(&[other]) };
            }
        }
        rest_idle_threads(|frames| frames.awake.contains(&current));
    });
}

/// Frees the buffers of the threads that have entered no nest since the last call, and unpins what loops have forgotten.
pub fn give_back_unused() {
    if let Some(job) = Job::current() {
        rest_idle_threads(|frames| std::mem::take(&mut frames.was_used));
        PINNED.expire(job.cache, job.now());
    }
}

/// Rests the frames of the threads that are in no nest, but for some.
fn rest_idle_threads(is_spared: impl Fn(&mut Frames) -> bool) {
    let all = ALL_FRAMES.lock().clone();
    for mut frames in all.iter().filter_map(|frames| frames.try_lock()) {
        if !is_spared(&mut frames) {
            let awake = std::mem::take(&mut frames.awake);
            // SAFETY: their thread is inside no nest, and cannot enter one.
            unsafe { frames.rest(&awake) };
        }
    }
}

/// Drains and forgets the buffers of the nest that this thread is in, if it is in one.
///
/// # Safety
///
/// The caller is the program, in an allocation: no call into the frame is under way.
pub unsafe fn empty_buffers() {
    if INSIDE.get() && Job::current().is_some() {
        // SAFETY: the caller's.
        let rest = |frames: &Frames| unsafe { frames.rest(&frames.awake[frames.awake.len().saturating_sub(1)..]) };
        farside_critical::run(|| with_frames(rest));
    }
}

/// Whether any thread may be inside a nest. If none is, no store is waiting in a buffer. It never waits.
pub fn is_any_thread_in_a_nest() -> bool {
    ALL_FRAMES.try_lock().is_none_or(|all| all.iter().any(|frames| frames.is_locked()))
}

/// Leaves the nest that this thread is in, if it is in one, on behalf of a loop that will never go on.
///
/// # Safety
///
/// No call into the frame is under way.
pub(crate) unsafe fn abandon_nest() {
    if INSIDE.get() {
        // SAFETY: the caller's.
        unsafe { empty_buffers() };
        alarm::set(None);
        leave();
    }
}

/// Access slots for a nest that is resumed where it can have no frame. They are never freed.
pub(crate) fn frameless_slots(nest: &Nest) -> *mut AccessSlot {
    thread_local! {
        static OPEN: RefCell<ManuallyDrop<BTreeMap<usize, Box<[AccessSlot]>>>> = const { RefCell::new(ManuallyDrop::new(BTreeMap::new())) };
    }
    OPEN.with_borrow_mut(|open| {
        open.entry(std::ptr::from_ref(nest).addr()).or_insert_with(|| frame::closed_slots(nest))[1..].as_mut_ptr()
    })
}

impl Own {
    fn new(job: &'static Job) -> Self {
        HAS_OWN.set(true);
        let frames = Arc::default();
        ALL_FRAMES.lock().push(Arc::clone(&frames));
        Self { frames, reader: job.readable.join(), originals: RefCell::default() }
    }
}

impl Frames {
    /// # Safety
    ///
    /// Nothing may borrow the frames with these numbers.
    unsafe fn rest(&self, numbers: &[usize]) {
        // SAFETY: the caller's.
        numbers
            .iter()
            .flat_map(|&number| &self.known[number])
            .for_each(|known| unsafe { (*known.frame.as_ptr()).rest() });
    }

    #[inline]
    fn turn_to(&mut self, job: &'static Job, nest: &'static Nest) -> NonNull<Frame> {
        let number = nests::get(nest).number;
        self.was_used = true;
        if self.awake.last() != Some(&number) {
            self.switch_to(job, number, nest);
        }
        self.known[number].as_ref().expect("the current nest is known").frame
    }

    /// The thread begins another nest, with a frame or without. Only the frames that take turns with it keep their memory.
    fn turn_away(&mut self, now: Duration) {
        if let Some(current) = self.awake.last().and_then(|&current| self.known[current].as_mut()) {
            current.left_at = Some(now);
        }
        self.awake.retain(|&other| {
            let Some(known) = self.known[other].as_mut() else { return false };
            let takes_turns = known.takes_turns(now, TURN);
            if !takes_turns {
                // SAFETY: the thread is inside no nest, so nothing borrows the frame.
                unsafe { known.frame.as_mut() }.rest();
            }
            takes_turns
        });
    }

    fn switch_to(&mut self, job: &'static Job, number: usize, nest: &'static Nest) {
        let now = job.now();
        self.awake.retain(|&other| other != number);
        self.turn_away(now);
        self.awake.push(number);
        if number >= self.known.len() {
            self.known.resize_with(number + 1, || None);
        }
        let new = || ThreadFrame { frame: Frame::new(job, nest), left_at: None, absence: Duration::MAX };
        let known = self.known[number].get_or_insert_with(new);
        known.absence = known.left_at.map_or(Duration::MAX, |left_at| now - left_at);
        if known.absence >= TURN {
            rest_idle_threads(|frames| frames.awake.contains(&number));
            PINNED.expire(job.cache, now);
        }
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        let Some(own) = self.0.take() else { return };
        // A forked child must not wait for its parent's requests, nor a fault handler's `exit` disturb a nest.
        if Job::current().is_none() || INSIDE.replace(true) {
            return std::mem::forget(own);
        }
        ALL_FRAMES.lock().retain(|frames| !Arc::ptr_eq(frames, &own.frames));
        let frames = std::mem::take(&mut *own.frames.lock());
        // SAFETY: `Frame::new` leaked these boxes, and no nest is running.
        frames.known.iter().flatten().for_each(|known| drop(unsafe { Box::from_raw(known.frame.as_ptr()) }));
    }
}
