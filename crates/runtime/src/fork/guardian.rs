//! What a process with a heap says to its job's guardian, and hears from it.
//!
//! A child may lose this process at any moment, even during its fork. So the guardian is told everything beforehand.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use farside_cache::Fork;
use farside_launch::forks::{LINES_IN_A_REPORT, Message, Report, WITHOUT_GUARDIAN};
use farside_shelter::PerProcess;
use farside_store::StoredLine;
use rustix_futex_sync::{Condvar, Mutex};

use crate::job::Job;

/// The longest that a stopped guardian delays an exit. A longer wait than the second time is slow.
const PARTING_TIME: Duration = Duration::from_secs(5);
const USUAL_PARTING_TIME: Duration = Duration::from_millis(50);

static GUARDIAN: PerProcess<Guardian> = PerProcess::empty();

pub(super) struct Guardian {
    job: &'static Job,
    heap: u32,
    pub socket: OwnedFd,
    state: Mutex<State>,
    answered: Condvar,
}

#[derive(Default)]
struct State {
    /// While there are any, the heap is one of the job's estates.
    snapshots: usize,
    is_answer_due: bool,
}

/// `None` in a forked child that has no heap, and in the child of a `vfork`.
pub(super) fn get() -> Option<&'static Guardian> {
    GUARDIAN.get().filter(|guardian| guardian.job.is_this_process())
}

pub(super) fn start(job: &'static Job, socket: OwnedFd) -> io::Result<&'static Guardian> {
    let (heap, (state, answered)) = (job.place.seat.heap.load(SeqCst), Default::default());
    let guardian = GUARDIAN.get_or_init(|| Guardian { job, heap, socket, state, answered });
    std::thread::Builder::new().name("farside-forks".into()).spawn(|| guardian.listen()).map(|_| guardian)
}

/// Takes the snapshot of the fork that has frozen the heap, and hands it over with the guardian's end of the child's `connection`.
/// The job must end if that fails.
pub(super) fn hand_over_snapshot(connection: BorrowedFd) -> io::Result<()> {
    let Guardian { job, heap, socket, state, .. } = GUARDIAN.get().ok_or(io::ErrorKind::NotConnected)?;
    let mut state = state.lock();
    if state.snapshots == 0 && !job.place.commons.estates.add(*heap, job.place.seat.guardian.load(SeqCst)) {
        return Err(io::Error::other("too many of the job's processes have left such children behind"));
    }
    state.snapshots += 1;
    drop(state);
    let (fork, lines) = job.cache.forks.take_snapshot();
    let mut lines = lines.peekable();
    while lines.peek().is_some() {
        Report::Lines(fork.0, lines.by_ref().take(LINES_IN_A_REPORT).collect()).send(socket, None)?;
    }
    Report::Birth { fork: fork.0, start: job.cache.addresses().start }.send(socket, Some(connection))
}

/// See [`farside_cache::Config::redirect_snapshots`].
pub(crate) fn redirect_snapshots(from: StoredLine, to: StoredLine) {
    let guardian = GUARDIAN.get().expect("it has been told of the snapshots");
    if Report::Moved(from, to).send(&guardian.socket, None).is_err() {
        guardian.job.cache.forks.end_job(WITHOUT_GUARDIAN);
    }
}

/// Call it before an exit or an `exec`. It waits to hear of the children that have just gone, so that the heap does not outlast
/// this process for their sake.
pub(crate) fn take_leave(may_wait: fn() -> bool) {
    let Some(guardian) = get().filter(|guardian| guardian.state.lock().snapshots > 0) else { return };
    guardian.state.lock().is_answer_due = true;
    let is_awaited = |state: &mut State| state.is_answer_due;
    let is_late = |time| guardian.answered.wait_timeout_while(guardian.state.lock(), time, is_awaited).0.is_answer_due;
    if Report::Leaving.send(&guardian.socket, None).is_ok() && is_late(USUAL_PARTING_TIME) && may_wait() {
        is_late(PARTING_TIME);
    }
}

impl Guardian {
    fn listen(&self) {
        while let Ok((message, _)) = Message::receive(&self.socket) {
            let mut state = self.state.lock();
            if let Message::Released(fork) = message {
                self.job.cache.forks.release(Fork(fork));
                state.snapshots -= 1;
                if state.snapshots == 0 {
                    self.job.place.commons.estates.remove(|heap, _| heap == self.heap);
                }
            } else {
                state.is_answer_due = false;
                self.answered.notify_all();
            }
        }
        if self.state.lock().snapshots > 0 {
            self.job.cache.forks.end_job(WITHOUT_GUARDIAN);
        }
    }
}
