//! The record by which a job ends as a whole, whichever of its processes Farside has to end.
//!
//! All of them share it with their agent. Any may be stopped or killed at any moment, so there is no lock, and whoever waits for
//! another's [`Step`] does so for a limited time.

use std::fmt::{self, Display, Write};
use std::sync::atomic::{AtomicI32, AtomicU8, AtomicU32, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use rustix::thread::futex;

/// A longer message is cut.
const TEXT_BYTES: usize = 4000;
/// Waits are counted in these, so that a job's suspension uses up none of them.
const TICK: Duration = Duration::from_millis(100);

/// What has been done towards a job's end, in the usual order.
#[derive(Clone, Copy)]
pub enum Step {
    /// Somebody is writing the status and the message. Nobody else may.
    Claimed = 1,
    /// They can be read.
    Decided = 2,
    /// The message has been printed, or standard error has not taken it in time.
    Offered = 4,
    /// It has been printed.
    Printed = 8,
    /// The first process has only to exit, or has gone.
    FirstIsDone = 16,
    /// The other processes have been stopped.
    OthersAreStopped = 32,
    /// No agent is left to stop them. This can come at any time.
    AgentIsGone = 64,
    /// One of the job's processes does that in its place.
    AgentIsStoodInFor = 128,
}

/// All zeros is its first value, and any bytes are a valid one.
#[repr(C)]
pub struct Ending {
    steps: AtomicU32,
    status: AtomicI32,
    pub(crate) first_pid: AtomicU32,
    /// The [limit](crate::MARKED_LIMITS) that all of the job's processes have.
    pub(crate) mark: AtomicU64,
    text_bytes: AtomicUsize,
    text: [AtomicU8; TEXT_BYTES],
}

impl Ending {
    /// For a process that has nobody to wait for.
    pub(crate) const fn alone() -> Self {
        Self {
            steps: AtomicU32::new(Step::FirstIsDone as u32 | Step::OthersAreStopped as u32),
            status: AtomicI32::new(0),
            first_pid: AtomicU32::new(0),
            mark: AtomicU64::new(0),
            text_bytes: AtomicUsize::new(0),
            text: [const { AtomicU8::new(0) }; _],
        }
    }

    /// Says how the job's processes are known: the first by its id, and all by their mark.
    pub fn describe_job(&self, first_pid: u32, mark: u64) {
        self.first_pid.store(first_pid, SeqCst);
        self.mark.store(mark, SeqCst);
    }

    /// The id of the job's first process.
    pub fn first_pid(&self) -> u32 {
        self.first_pid.load(SeqCst)
    }

    /// Decides that the job ends, unless another has. True if the caller has to print the message, as the first process has gone.
    pub fn decide(&self, status: i32, why: impl Display) -> bool {
        if self.take_after(Step::Claimed, Step::Claimed) {
            return false;
        }
        self.status.store(status, SeqCst);
        let _ = writeln!(Text(self), "farside: {why}");
        self.take_after(Step::Decided, Step::FirstIsDone)
    }

    /// The job's status, if Farside ends it.
    pub fn status(&self) -> Option<i32> {
        self.has(Step::Decided).then(|| self.status.load(SeqCst))
    }

    /// The line that says why.
    pub fn message(&self) -> &str {
        let bytes = if self.has(Step::Decided) { self.text_bytes.load(SeqCst).min(TEXT_BYTES) } else { 0 };
        // SAFETY: they are never written after the decision.
        let text = unsafe { std::slice::from_raw_parts(self.text.as_ptr().cast::<u8>(), bytes) };
        text.utf8_chunks().next().map_or("", |chunk| chunk.valid())
    }

    /// Whether that step has been taken.
    pub fn has(&self, step: Step) -> bool {
        self.steps.load(SeqCst) & step as u32 != 0
    }

    /// Notes a step.
    pub fn take(&self, step: Step) {
        self.take_after(step, step);
    }

    /// Notes a step, and says whether `other` came before it.
    pub fn take_after(&self, step: Step, other: Step) -> bool {
        let before = self.steps.fetch_or(step as u32, SeqCst);
        let _ = futex::wake(&self.steps, futex::Flags::empty(), i32::MAX.cast_unsigned());
        before & other as u32 != 0
    }

    /// Says whether the step was taken in time.
    pub fn wait_for(&self, step: Step, mut patience: Duration) -> bool {
        while !self.has(step) && !patience.is_zero() {
            self.sleep_unless(step, TICK.try_into().ok());
            patience = patience.saturating_sub(TICK);
        }
        self.has(step)
    }

    /// Sleeps until the job is to end, and returns its status. It calls `watch` each second meanwhile.
    pub fn await_decision(&self, watch: fn()) -> i32 {
        loop {
            self.sleep_unless(Step::Decided, Duration::from_secs(1).try_into().ok());
            if let Some(status) = self.status() {
                return status;
            }
            watch();
        }
    }

    fn sleep_unless(&self, step: Step, timeout: Option<futex::Timespec>) {
        let steps = self.steps.load(SeqCst) & !(step as u32);
        let _ = futex::wait(&self.steps, futex::Flags::empty(), steps, timeout.as_ref());
    }
}

struct Text<'a>(&'a Ending);

impl Write for Text<'_> {
    fn write_str(&mut self, piece: &str) -> fmt::Result {
        let room = self.0.text.iter().skip(self.0.text_bytes.fetch_add(piece.len(), SeqCst));
        room.zip(piece.bytes()).for_each(|(place, byte)| place.store(byte, SeqCst));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_decision_stands() {
        let ending = Ending::alone();
        assert_eq!((ending.status(), ending.message()), (None, ""));
        assert!(ending.decide(69, "lost") && !ending.decide(78, "refused"));
        assert_eq!((ending.status(), ending.message()), (Some(69), "farside: lost\n"));
    }

    #[test]
    fn a_long_message_is_cut_between_characters() {
        let ending = Ending::alone();
        ending.decide(78, "é".repeat(TEXT_BYTES));
        assert_eq!(ending.message().len(), TEXT_BYTES - 1);
    }
}
