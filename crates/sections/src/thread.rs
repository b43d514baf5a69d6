//! A thread's frames, and when they give their memory back.
//!
//! Buffers outlive their loop, so that short batches can share one look-ahead. A frame keeps them while its thread
//! keeps coming back to it, and rests as soon as the thread has moved on.

use std::cell::{Cell, RefCell, UnsafeCell};
use std::collections::BTreeMap;
use std::mem::ManuallyDrop;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed, Ordering::SeqCst, compiler_fence};
use std::time::Duration;

use farside_abi::{Nest, Window};

use crate::frame::{self, Frame};
use crate::job::Job;
use crate::scout::Reader;

/// Nests that take turns more quickly than this are parts of one phase.
const TURN: Duration = Duration::from_millis(100);

struct Known {
    frame: NonNull<Frame>,
    /// When the thread last turned to another nest, and how long it had been away before that.
    left_at: Option<Duration>,
    absence: Duration,
}

struct Frames {
    job: &'static Job,
    /// By the nest's number.
    known: Vec<Option<Known>>,
    /// The numbers of those that may hold memory, the current one last.
    awake: Vec<usize>,
    reader: Reader,
}

struct Thread(UnsafeCell<Option<Frames>>);

thread_local! {
    static THREAD: Thread = const { Thread(UnsafeCell::new(None)) };
    /// Set between an entry and its leave. Only a signal handler can find it set.
    static INSIDE: Cell<bool> = const { Cell::new(false) };
}

/// Enters a nest. `None` in a signal handler that has interrupted another, and in a thread that is ending.
#[inline]
pub(crate) fn enter(job: &'static Job, nest: &'static Nest) -> Option<NonNull<Frame>> {
    if INSIDE.replace(true) {
        return None;
    }
    compiler_fence(SeqCst);
    let frame = THREAD.try_with(|thread| {
        // SAFETY: `INSIDE` keeps signal handlers out.
        let frames = unsafe { &mut *thread.0.get() };
        let new = || Frames { job, known: Vec::new(), awake: Vec::new(), reader: job.readable.join() };
        frames.get_or_insert_with(new).turn_to(nest)
    });
    INSIDE.set(frame.is_ok());
    frame.ok()
}

#[inline]
pub(crate) fn leave() {
    compiler_fence(SeqCst);
    INSIDE.set(false);
}

/// Lends the reader of a thread that is inside a nest.
pub(crate) fn with_reader(scout: impl FnOnce(&Reader)) {
    // SAFETY: only `enter` changes the frames, and it cannot while the thread is inside.
    THREAD.with(|thread| unsafe { &*thread.0.get() }.iter().next().map(|frames| scout(&frames.reader)));
}

/// Makes the frames of a thread that is inside a nest give their memory back, except that nest's.
pub(crate) fn rest_other_frames() {
    THREAD.with(|thread| {
        // SAFETY: as above.
        let Some(Frames { known, awake, .. }) = (unsafe { &*thread.0.get() }) else { return };
        let others = awake.iter().rev().skip(1).flat_map(|&other| &known[other]);
        // SAFETY: only the current frame is borrowed.
        others.for_each(|other| unsafe { (*other.frame.as_ptr()).rest() });
    });
}

/// Drains and forgets the buffers of the nest that this thread is in, if it is in one.
///
/// # Safety
///
/// The caller is the program, in an allocation: no call into the frame is under way.
pub unsafe fn empty_buffers() {
    if !INSIDE.get() || Job::current().is_none() {
        return;
    }
    let _ = THREAD.try_with(|thread| {
        // SAFETY: only `enter` changes the frames, and it cannot while the thread is inside.
        let Some(Frames { known, awake, .. }) = (unsafe { &*thread.0.get() }) else { return };
        let current = awake.last().into_iter().flat_map(|&current| &known[current]);
        // SAFETY: the caller's.
        current.for_each(|current| unsafe { (*current.frame.as_ptr()).rest() });
    });
}

/// Windows for a nest that is resumed where it can have no frame. They are never freed.
pub(crate) fn open_windows(nest: &Nest) -> *mut Window {
    thread_local! {
        static OPEN: RefCell<ManuallyDrop<BTreeMap<usize, Box<[Window]>>>> = const { RefCell::new(ManuallyDrop::new(BTreeMap::new())) };
    }
    OPEN.with_borrow_mut(|open| {
        open.entry(number_of(nest)).or_insert_with(|| frame::open_slots(nest))[1..].as_mut_ptr()
    })
}

fn number_of(nest: &Nest) -> usize {
    static NEXT: AtomicU32 = AtomicU32::new(1);
    if nest.number.load(Relaxed) == 0 {
        // Whoever loses this race takes the winner's number.
        let _ = nest.number.compare_exchange(0, NEXT.fetch_add(1, Relaxed), Relaxed, Relaxed);
    }
    nest.number.load(Relaxed) as usize
}

impl Frames {
    #[inline]
    fn turn_to(&mut self, nest: &'static Nest) -> NonNull<Frame> {
        let number = number_of(nest);
        if self.awake.last() != Some(&number) {
            self.switch_to(number, nest);
        }
        self.known[number].as_ref().expect("the current nest is known").frame
    }

    fn switch_to(&mut self, number: usize, nest: &'static Nest) {
        let (job, now) = (self.job, self.job.now());
        if let Some(current) = self.awake.last().and_then(|&current| self.known[current].as_mut()) {
            current.left_at = Some(now);
        }
        self.awake.retain(|&other| {
            let Some(known) = self.known[other].as_mut().filter(|_| other != number) else { return false };
            let takes_turns = known.absence < TURN && known.left_at.is_some_and(|left_at| now - left_at < TURN);
            if !takes_turns {
                // SAFETY: the thread is inside no nest, so nothing borrows the frame.
                unsafe { known.frame.as_mut() }.rest();
            }
            takes_turns
        });
        self.awake.push(number);
        if number >= self.known.len() {
            self.known.resize_with(number + 1, || None);
        }
        let new = || Known { frame: Frame::new(job, nest), left_at: None, absence: Duration::MAX };
        let known = self.known[number].get_or_insert_with(new);
        known.absence = known.left_at.map_or(Duration::MAX, |left_at| now - left_at);
        if known.absence >= TURN {
            job.residents.expire(job.cache, now);
        }
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        let Some(frames) = self.0.get_mut().take() else { return };
        // A forked child must not wait for its parent's requests, nor a signal handler's `exit` disturb a nest.
        if Job::current().is_none() || INSIDE.replace(true) {
            return std::mem::forget(frames);
        }
        // SAFETY: `Frame::new` leaked these boxes, and no nest is running.
        frames.known.iter().flatten().for_each(|known| drop(unsafe { Box::from_raw(known.frame.as_ptr()) }));
    }
}
