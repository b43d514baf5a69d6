//! The agent's part when Farside ends a job: no process is left, and none sees another one end.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::Receiver;
use std::thread::JoinHandle;
use std::time::Duration;

use farside_launch::SharedJobState;
use farside_shelter::{Ending, PRINTING_TIME, Step, WINDING_UP_TIME};
use rustix::process::{Signal, pidfd_send_signal};

use super::audience::Audience;
use super::locals::Locals;
use crate::os::family;
use crate::os::processes::has_ended;

/// The longest that the first process may take to exit. It is killed then, and its status is the signal's.
const EXITING_TIME: Duration = Duration::from_secs(15);

pub(super) struct Ender {
    ending: &'static Ending,
    thread: Option<JoinHandle<()>>,
    /// Set by the thread as it begins, or by the job's end. An agent that exits must leave no process stopped.
    is_settled: Arc<AtomicBool>,
}

impl Ender {
    pub fn start(
        job_state: &'static SharedJobState,
        (pid, first): (u32, Arc<OwnedFd>),
        locals: Arc<Locals>,
        audience: Audience,
    ) -> Self {
        let ending = &job_state.ending;
        let is_settled = Arc::new(AtomicBool::new(false));
        let is_too_late = Arc::clone(&is_settled);
        let thread = std::thread::spawn(move || {
            ending.await_decision(|| ());
            if is_too_late.swap(true, SeqCst) {
                return;
            }
            let _ = pidfd_send_signal(&first, Signal::CONT);
            let has_stepped_down = job_state.has_first_stepped_down.load(SeqCst);
            if has_stepped_down && let Some(printing) = stand_in_for_first(ending, &audience) {
                let _ = printing.recv_timeout(PRINTING_TIME);
            }
            ending.wait_for(Step::FirstIsDone, WINDING_UP_TIME);
            ending.wait_for(Step::Offered, PRINTING_TIME);
            let mut stopped = Vec::new();
            locals.stop_all_but(|| vec![pid], &mut stopped);
            ending.take(Step::OthersAreStopped);
            // Without a thread of ours it would never know.
            let can_exit = !has_stepped_down || job_state.slots.iter().skip(1).any(|it| it.pid.load(SeqCst) == pid);
            if !can_exit || !has_ended(&first, Some(EXITING_TIME)) {
                let _ = pidfd_send_signal(&first, Signal::KILL);
            }
            // It may have started more meanwhile.
            locals.stop_all_but(|| vec![pid], &mut stopped);
            family::signal(&stopped, Signal::KILL);
        });
        Self { ending, thread: Some(thread), is_settled }
    }

    /// Call it when the first process has ended. It begins to [print](Audience::print) what that could not.
    pub fn note_first_has_ended(&self, audience: &Audience) -> Option<Receiver<()>> {
        stand_in_for_first(self.ending, audience)
    }

    /// Call it when the job has ended. Returns its status, if Farside has ended it.
    pub fn finish(&mut self) -> Option<i32> {
        let is_ending = self.ending.has(Step::Decided) || self.is_settled.swap(true, SeqCst);
        let _ = self.thread.take().filter(|_| is_ending).map(JoinHandle::join);
        self.ending.take(Step::OthersAreStopped);
        self.ending.status()
    }
}

/// Takes the first process's steps of an ending. Returns a channel that closes when the message has been printed.
fn stand_in_for_first(ending: &Ending, audience: &Audience) -> Option<Receiver<()>> {
    if !ending.take_after(Step::FirstIsDone, Step::Decided) || ending.has(Step::Printed) {
        return None;
    }
    ending.take(Step::Offered);
    audience.print(ending.message().into())
}
