//! The pulls that wait for a thread. Each job has a queue for each source, so that a silent source holds up no other.

use std::collections::VecDeque;
use std::sync::Weak;

use farside_wire::control::Pull;
use farside_wire::{JobId, LenderId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::ledger::Replica;
use crate::mailbox::ConnectionId;
use crate::storage::memory::Region;

/// Few, so that each pull is soon done.
const THREADS_PER_QUEUE: usize = 2;
/// Beyond this many, a pull that would begin a new queue is refused, and its job tries again.
const MAX_THREADS: usize = 256;

/// A pull whose copy exists and takes writes.
pub(crate) struct Ordered {
    pub worker: usize,
    /// `None` for a clone, of which its caretaker hears in a later round.
    pub asker: Option<ConnectionId>,
    pub order: Pull,
    /// Weak, so that the memory of a copy that is dropped while it waits comes free at once.
    pub copy: Weak<Replica<Region>>,
}

#[derive(Default)]
struct Queue {
    threads: usize,
    waiting: VecDeque<Ordered>,
}

/// A queue exists only while it has a thread.
#[derive(Default)]
pub(crate) struct PullQueues(Mutex<FxHashMap<(JobId, LenderId), Queue>>);

impl PullQueues {
    /// Calls `spawn` if the queue should have another thread; that says whether it has started one. Gives the pull back
    /// if no thread would ever take it.
    pub fn push(&self, job: JobId, pull: Ordered, spawn: impl FnOnce() -> bool) -> Option<Ordered> {
        let (mut queues, key) = (self.0.lock(), (job, pull.order.source));
        let has_thread_left = queues.values().map(|queue| queue.threads).sum::<usize>() < MAX_THREADS;
        let queue = queues.entry(key).or_default();
        queue.threads += usize::from(has_thread_left && queue.threads < THREADS_PER_QUEUE && spawn());
        if queue.threads == 0 {
            queues.remove(&key);
            return Some(pull);
        }
        queue.waiting.retain(|pull| pull.copy.strong_count() > 0);
        queue.waiting.push_back(pull);
        None
    }

    /// The next pull for one of a queue's threads. Without one, the thread must end.
    pub fn pop(&self, job: JobId, source: LenderId) -> Option<Ordered> {
        let mut queues = self.0.lock();
        let queue = queues.get_mut(&(job, source)).expect("the queue has this thread");
        let next = queue.waiting.pop_front();
        queue.threads -= usize::from(next.is_none());
        if queue.threads == 0 {
            queues.remove(&(job, source));
        }
        next
    }
}
