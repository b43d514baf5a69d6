//! The agent's part when Farside ends a job: no process is left, and none sees another one end.

use std::fs::File;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use farside_shelter::{Ending, PRINTING_TIME, Step, WINDING_UP_TIME};
use rustix::process::{Signal, pidfd_send_signal};

use super::locals::Locals;
use crate::family;
use crate::run::processes::has_ended;

/// The longest that the first process may take to exit. It is killed then, and its status is the signal's.
const EXITING_TIME: Duration = Duration::from_secs(15);

pub(super) struct Ender {
    ending: &'static Ending,
    /// That of the first process, for a message that it could not print.
    standard_error: Option<File>,
    thread: Option<JoinHandle<()>>,
}

impl Ender {
    pub fn start(ending: &'static Ending, (pid, first): (u32, Arc<OwnedFd>), locals: Arc<Locals>) -> Self {
        let thread = std::thread::spawn(move || {
            ending.await_decision();
            let _ = pidfd_send_signal(&first, Signal::CONT);
            ending.wait_for(Step::FirstIsDone, WINDING_UP_TIME);
            ending.wait_for(Step::Offered, PRINTING_TIME);
            let mut stopped = Vec::new();
            locals.stop_all_but(pid, &mut stopped);
            ending.take(Step::OthersAreStopped);
            if !has_ended(&first, Some(EXITING_TIME)) {
                let _ = pidfd_send_signal(&first, Signal::KILL);
            }
            // It may have started more meanwhile.
            locals.stop_all_but(pid, &mut stopped);
            family::signal(&stopped, Signal::KILL);
        });
        Self { ending, standard_error: None, thread: Some(thread) }
    }

    /// Call it with each program of the first process.
    pub fn keep_standard_error(&mut self, file: Option<OwnedFd>) {
        self.standard_error = file.map(File::from);
    }

    /// Call it when the first process has ended. Returns the thread that prints what that could not.
    pub fn note_first_has_ended(&mut self) -> Option<JoinHandle<()>> {
        let (ending, file) = (self.ending, self.standard_error.take());
        if !ending.take_after(Step::FirstIsDone, Step::Decided) || ending.has(Step::Printed) {
            return None;
        }
        ending.take(Step::Offered);
        file.map(|mut file| std::thread::spawn(move || _ = file.write_all(ending.message().as_bytes())))
    }

    /// Call it when the job has ended. Returns its status, if Farside has ended it.
    pub fn finish(&mut self) -> Option<i32> {
        let status = self.ending.status();
        let _ = self.thread.take().filter(|_| status.is_some()).map(JoinHandle::join);
        self.ending.take(Step::OthersAreStopped);
        status
    }
}
