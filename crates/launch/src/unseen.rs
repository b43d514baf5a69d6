//! The handshake by which a job puts on record that it has *unseen* processes, before it starts one.
//!
//! A program without the runtime, such as a static one, cannot hold the agent's port open. If the job's helpers were killed, nothing
//! would show a rerun that it still runs. See `journal/bugs/static-leftover-publishes-after-a-rerun.md`.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use rustix::thread::futex;

/// No agent can be told, or the process has let go of the shared state.
const UNHEARD: u32 = 0;
const OFF_RECORD: u32 = 1;
const WANTED: u32 = 2;
const ON_RECORD: u32 = 3;

/// How often a waiting process looks whether anybody is left to answer it.
const LOOK_PERIOD: Duration = Duration::from_secs(1);

/// Part of the [`SharedJobState`](crate::SharedJobState). All zeros is its first value.
#[repr(C)]
pub struct Unseen {
    state: AtomicU32,
    /// Counts the announcements.
    starts: AtomicU32,
}

impl Unseen {
    /// Returns once such a program may start. False if it may not, as `has_helpers` has found nobody who could put it on record.
    pub fn announce(&self, has_helpers: impl Fn() -> bool) -> bool {
        self.starts.fetch_add(1, SeqCst);
        loop {
            if self.state.compare_exchange(OFF_RECORD, WANTED, SeqCst, SeqCst).is_ok() {
                self.wake();
            }
            if matches!(self.state.load(SeqCst), UNHEARD | ON_RECORD) {
                return true;
            }
            if self.sleep_while(WANTED, LOOK_PERIOD) && !has_helpers() {
                return false;
            }
        }
    }

    /// For an agent, before the job's program starts.
    pub fn begin_hearing(&self) {
        let _ = self.state.compare_exchange(UNHEARD, OFF_RECORD, SeqCst, SeqCst);
    }

    /// For the gatekeeper, when the job goes on without an agent.
    pub fn end_hearing(&self) {
        self.set(UNHEARD);
    }

    /// False if the job has no agent for good, or this process has let go of the shared state.
    pub fn is_heard(&self) -> bool {
        self.state.load(SeqCst) != UNHEARD
    }

    /// Whether a process waits for the agent.
    pub fn is_wanted(&self) -> bool {
        self.state.load(SeqCst) == WANTED
    }

    /// Sleeps until a process waits for the agent, or for `timeout`.
    pub fn await_wish(&self, timeout: Duration) {
        self.sleep_while(OFF_RECORD, timeout);
    }

    /// Whether processes may start such programs without a word.
    pub fn is_on_record(&self) -> bool {
        self.state.load(SeqCst) == ON_RECORD
    }

    /// For the agent, once a rerun would learn of them.
    pub fn confirm(&self) {
        self.set(ON_RECORD);
    }

    /// Changes with each announcement.
    pub fn starts(&self) -> u32 {
        self.starts.load(SeqCst)
    }

    /// For the agent, before it takes them off the record. False if any has been announced since it read `starts`.
    pub fn withdraw(&self, starts: u32) -> bool {
        self.set(OFF_RECORD);
        let is_withdrawn = self.starts() == starts;
        if !is_withdrawn {
            self.confirm();
        }
        is_withdrawn
    }

    fn set(&self, state: u32) {
        self.state.store(state, SeqCst);
        self.wake();
    }

    fn wake(&self) {
        let _ = futex::wake(&self.state, futex::Flags::empty(), i32::MAX.cast_unsigned());
    }

    /// Says whether the `timeout` has passed.
    fn sleep_while(&self, state: u32, timeout: Duration) -> bool {
        let timeout = timeout.try_into().ok();
        futex::wait(&self.state, futex::Flags::empty(), state, timeout.as_ref()) == Err(rustix::io::Errno::TIMEDOUT)
    }
}
