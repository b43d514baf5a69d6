//! The stopped calls that a job has yet to decide, and what becomes of them when the job itself is stopped.
//!
//! A caller sleeps through `SIGSTOP`, but the threads that would answer it do not. So the job would be neither running nor stopped.
//! Such a call is *withdrawn*: its thread is told to start it again, and stops first. The job finishes the old call when it goes
//! on, and the new one waits for that. Then the new one is decided afresh, or, if it must not take effect twice, gets the old verdict.
//! It is not always given that, because a signal's handler may jump away, and a later call may look the same.
//!
//! An `mremap` that the job has been given is not withdrawn. A handler that runs before the new start may be given the old addresses,
//! and make the very same call. The old verdict would then hand it the other mapping's bytes.

use std::collections::VecDeque;

use crate::Verdict;
use crate::listener::{Listener, Stopped};

/// A job is given this many calls at a time, which always fit in its socket.
pub(crate) const MAX_GIVEN: usize = 8;
/// Of verdicts that nobody has come back for, so many are kept.
const MAX_UNCLAIMED: usize = 256;
/// The kernel's `ERESTARTNOINTR`. It acts on this only if the thread has a signal or a stop to attend to.
pub(crate) const RESTART: Verdict = Verdict::Return(Err(513));

#[derive(Default)]
pub(crate) struct Calls {
    waiting: VecDeque<Stopped>,
    given: Vec<Given>,
    unclaimed: VecDeque<(Stopped, Verdict)>,
}

struct Given {
    stopped: Stopped,
    is_withdrawn: bool,
}

fn is_repeatable(stopped: &Stopped) -> bool {
    let call = stopped.call();
    match call.number {
        libc::SYS_mmap => call.int(3) & libc::MAP_FIXED != 0,
        libc::SYS_munmap | libc::SYS_rt_sigaction | libc::SYS_io_uring_setup => false,
        _ => true,
    }
}

impl Calls {
    pub fn add(&mut self, stopped: Stopped) {
        self.waiting.push_back(stopped);
    }

    /// Whether any thread is waiting for the job.
    pub fn has_callers(&self) -> bool {
        !self.waiting.is_empty() || self.given.iter().any(|given| !given.is_withdrawn)
    }

    /// The next call to send to the job, if it may have another.
    pub fn give(&mut self, listener: &Listener) -> Option<&Stopped> {
        loop {
            let is_free = |stopped: &Stopped| self.given.iter().all(|given| given.stopped.thread != stopped.thread);
            let index = self.waiting.iter().position(is_free).filter(|_| self.given.len() < MAX_GIVEN)?;
            let stopped = self.waiting.remove(index)?;
            let earlier = self.unclaimed.iter().position(|(earlier, _)| earlier.is_like(&stopped));
            let Some((_, verdict)) = earlier.and_then(|index| self.unclaimed.remove(index)) else {
                self.given.push(Given { stopped, is_withdrawn: false });
                return self.given.last().map(|given| &given.stopped);
            };
            listener.answer(stopped.id, verdict);
        }
    }

    /// Takes the job's verdict. It counts only for a call that the job has been given.
    pub fn decide(&mut self, listener: &Listener, id: u64, verdict: Verdict) {
        for Given { stopped, is_withdrawn } in self.given.extract_if(.., |given| given.stopped.id == id) {
            if !is_withdrawn {
                listener.answer(id, verdict);
            } else if verdict != Verdict::Proceed && !is_repeatable(&stopped) {
                self.unclaimed.truncate(MAX_UNCLAIMED);
                self.unclaimed.push_front((stopped, verdict));
            }
        }
    }

    /// Withdraws the calls of the threads that `is_stopping` names. Each must have been told to stop while it was waiting.
    pub fn withdraw(&mut self, listener: &Listener, is_stopping: impl Fn(i32) -> bool) {
        self.waiting.retain(|stopped| !is_stopping(stopped.thread) || (listener.answer(stopped.id, RESTART), false).1);
        let may_withdraw = |given: &Given| !given.is_withdrawn && given.stopped.call().number != libc::SYS_mremap;
        for given in self.given.iter_mut().filter(|given| may_withdraw(given) && is_stopping(given.stopped.thread)) {
            given.is_withdrawn = true;
            listener.answer(given.stopped.id, RESTART);
        }
    }

    /// Lets them all proceed.
    pub fn release(&mut self, listener: &Listener) {
        let calls = self.given.drain(..).map(|given| given.stopped).chain(self.waiting.drain(..));
        calls.for_each(|stopped| listener.answer(stopped.id, Verdict::Proceed));
    }
}
