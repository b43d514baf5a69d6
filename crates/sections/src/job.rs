//! What all of a job's threads share.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use farside_cache::{BlockAround, Cache};
use farside_governor::budget::{Use, thread_share_bytes};
use farside_launch::{Governing, LoopStats};

use crate::readable::Readable;

/// How a job's sections behave.
#[derive(Clone, Debug)]
pub struct Config {
    /// Whether anything is fetched before it is needed.
    pub prefetch: bool,
    /// Whether fields are selected. Without, their loops use tiles.
    pub fields: bool,
    /// How modes are chosen.
    pub governing: Governing,
    /// Local memory that stays readable for the job's whole life, such as the allocator's own pool.
    pub local_pool: Range<usize>,
    /// Finds the program's blocks.
    pub block_around: BlockAround,
    /// Grows and frees them.
    pub heap: Blocks,
}

/// What a growth log asks of the program's heap, on the program's own thread.
#[derive(Clone, Copy, Debug)]
pub struct Blocks {
    /// The size of the block that starts at an address. `None` if it is none of the heap's, or is an object of its own.
    pub block_bytes: fn(usize) -> Option<usize>,
    /// Finds room for such a block to grow to a size: the block itself, or a larger one to which nothing is copied. It may decline.
    pub grow: fn(usize, usize) -> Option<usize>,
    /// Frees one.
    pub free: fn(usize),
}

/// Which of its other frames a thread rests, to make room for the current one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Resting {
    /// Not those that take quick turns with it, which would fetch everything again at each turn.
    Idle,
    All,
}

pub(crate) struct Job {
    pub cache: &'static Cache,
    pub config: Config,
    pub readable: Readable,
    /// Makes the calling thread's frames give their memory back, except the one that it is in; and those of idle threads.
    rest_other_frames: fn(Resting),
    started: Instant,
}

static JOB: OnceLock<Job> = OnceLock::new();
static FORKED: AtomicBool = AtomicBool::new(false);

pub(crate) fn start(cache: &'static Cache, config: Config, rest_other_frames: fn(Resting)) {
    let readable = Readable::new(config.local_pool.clone());
    JOB.get_or_init(|| Job { cache, config, readable, rest_other_frames, started: Instant::now() });
}

/// Says that this process is a forked child, whose loops run their original code. It is async-signal-safe.
pub fn note_forked() {
    FORKED.store(true, Relaxed);
    JOB.get().inspect(|job| job.cache.sharing.note_forked());
}

/// The costs from which this process's loops have learnt.
pub fn earlier_loop_stats() -> &'static [LoopStats] {
    match JOB.get().map(|job| &job.config.governing) {
        Some(Governing::Learnt(loops)) => loops,
        _ => &[],
    }
}

impl Job {
    /// The job, unless this process is not one. A forked child is not: the connections are its parent's.
    ///
    /// A signal's handler may fork, so the answer lasts only within a critical section.
    #[inline]
    pub fn current() -> Option<&'static Job> {
        JOB.get().filter(|_| !FORKED.load(Relaxed))
    }

    /// One thread's part of the budget.
    pub fn thread_share_bytes(&self) -> usize {
        thread_share_bytes(self.cache.budget_bytes(), self.readable.thread_count())
    }

    /// The most of its part that a thread may put to one use.
    pub fn most_bytes(&self, purpose: Use) -> usize {
        purpose.most_bytes(self.thread_share_bytes())
    }

    /// The most that a thread may give to each in-order gather of a nest that has so many, or to its slice's contexts. A longer
    /// batch saves far less than a pin does, so they share what pins leave.
    pub fn gather_bytes(&self, gathers: usize, pinned_bytes: usize) -> usize {
        let unpinned_bytes = self.cache.budget_bytes().saturating_sub(pinned_bytes);
        Use::OrderedGathers.most_bytes(thread_share_bytes(unpinned_bytes, self.readable.thread_count())) / (gathers + 1)
    }

    pub fn rest_other_frames(&self, resting: Resting) {
        (self.rest_other_frames)(resting)
    }

    /// Time since the job's start.
    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }
}
