//! What a process with a heap says to its job's guardian, and hears from it.
//!
//! A child may lose this process at any moment, even during its fork. So the guardian is told everything beforehand.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use farside_cache::{Fork, ForkHooks};
use farside_launch::forks::{LINES_IN_A_REPORT, Message, Report, WITHOUT_GUARDIAN};
use farside_shelter::PerProcess;
use farside_store::{Refused, StoredLine};
use rustix_futex_sync::{Condvar, Mutex};

use crate::c_library::glibc::post;
use crate::job::Job;

/// The longest that a stopped guardian delays an exit or an allocation. A longer wait than the second time is slow.
const ANSWER_TIME: Duration = Duration::from_secs(5);
const USUAL_ANSWER_TIME: Duration = Duration::from_millis(50);
/// Copying the snapshots may take any time. The guardian, which sees their bytes come, gives up if those stand still.
const WHILE_IT_COPIES: Duration = Duration::MAX;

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
    /// While there are any, the heap is one of the job's orphaned heaps.
    snapshots: usize,
    releases: u64,
    questions: u64,
    answers: u64,
    /// The process is exiting, and its heap may be freed with it.
    has_left: bool,
    /// The guardian has gone, and answers no more.
    has_hung_up: bool,
}

/// `None` in a forked child that has no heap, and in the child of a `vfork`.
pub(super) fn get() -> Option<&'static Guardian> {
    GUARDIAN.get().filter(|guardian| guardian.job.is_this_process())
}

pub(super) fn start(job: &'static Job, socket: OwnedFd) -> io::Result<&'static Guardian> {
    let (heap, (state, answered)) = (job.place.slot.heap.load(SeqCst), Default::default());
    let guardian = GUARDIAN.get_or_init(|| Guardian { job, heap, socket, state, answered });
    std::thread::Builder::new().name("farside-forks".into()).spawn(|| guardian.listen()).map(|_| guardian)
}

/// Takes the snapshot of the fork that has frozen the heap, and hands it over with the guardian's end of the child's `connection`.
/// The job must end if that fails.
pub(super) fn hand_over_snapshot(connection: BorrowedFd) -> io::Result<()> {
    let Guardian { job, heap, socket, state, answered } = GUARDIAN.get().ok_or(io::ErrorKind::NotConnected)?;
    // Another thread's exit has come first.
    let mut state = answered.wait_while(state.lock(), |state| state.has_left);
    if state.snapshots == 0 && !job.place.job_state.orphaned_heaps.add(*heap, job.place.slot.guardian.load(SeqCst)) {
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

pub(crate) const HOOKS: ForkHooks = ForkHooks {
    redirect_snapshots,
    rescue_snapshots,
    warn_of_local_changes,
    has_orphaned_heaps,
    await_room_of_orphaned_heaps,
};

fn redirect_snapshots(from: StoredLine, to: StoredLine) {
    let guardian = GUARDIAN.get().expect("it has been told of the snapshots");
    if Report::Moved(from, to).send(&guardian.socket, None).is_err() {
        end_job();
    }
}

/// Call it if the guardian has been killed, and is needed.
pub(super) fn end_job() -> ! {
    farside_shelter::end_job_after(farside_launch::EXIT_TRY_AGAIN, WITHOUT_GUARDIAN, crate::job::abandon)
}

fn rescue_snapshots() -> bool {
    let Some(guardian) = get() else { return false };
    let releases = || guardian.state.lock().releases;
    let before = releases();
    let is_done = guardian.ask(&Report::Rescue, WHILE_IT_COPIES, || true) && releases() > before;
    if is_done {
        post(
            "the lenders have no room to keep the old bytes of what the job changes beside its forked children. All that those \
             have inherited is now in local memory, beyond the budget. Leave more room on the lenders",
        );
    }
    is_done
}

fn warn_of_local_changes(refused: &Refused) {
    static HAS_WARNED: AtomicBool = AtomicBool::new(false);
    if !HAS_WARNED.swap(true, SeqCst) {
        post(format_args!(
            "the job has changed memory that a child of its `fork` may still read, and there is no room to keep the old bytes: \
             {refused}. The changes stay in local memory, beyond the budget, and cannot be synced until there is room"
        ));
    }
}

fn has_orphaned_heaps() -> bool {
    let job_state = get().map(|guardian| guardian.job.place.job_state);
    job_state.is_some_and(|job_state| {
        job_state.has_spawned() && job_state.orphaned_heaps.heaps().any(|heap| !job_state.has_living_owner(heap))
    })
}

fn await_room_of_orphaned_heaps() {
    get().map(|guardian| guardian.ask(&Report::LacksRoom, ANSWER_TIME, || true));
}

/// Call it before an `exec`. It waits to hear of the children that have just gone, so that the heap does not outlast
/// this program for their sake.
pub(crate) fn take_leave() {
    get().filter(|it| it.state.lock().snapshots > 0).map(|it| it.ask(&Report::Leaving, ANSWER_TIME, || true));
}

/// The same before an exit.
pub(crate) fn take_last_leave(may_wait: fn() -> bool, may_wait_for_a_rescue: fn() -> bool) {
    let Some(guardian) = get() else { return };
    guardian.state.lock().has_left = true;
    let has_snapshots = || guardian.state.lock().snapshots > 0;
    let are_children_left = has_snapshots() && guardian.ask(&Report::Leaving, ANSWER_TIME, may_wait) && has_snapshots();
    // Nobody would be left to free the heap, but it is not certain that the children die.
    if are_children_left && guardian.job.place.may_end_its_container() {
        guardian.ask(&Report::Rescue, WHILE_IT_COPIES, may_wait_for_a_rescue);
        guardian.job.place.job_state.close(|slot| slot.is_far.load(SeqCst));
    }
}

impl Guardian {
    /// Says whether the answer has come in time. `may_wait` is asked again and again if that is slow.
    fn ask(&self, question: &Report, patience: Duration, may_wait: fn() -> bool) -> bool {
        let mut state = self.state.lock();
        state.questions += 1;
        let number = (state.questions, drop(state)).0;
        let is_awaited = |state: &mut State| state.answers < number;
        let comes_soon =
            || self.answered.wait_timeout_while(self.state.lock(), USUAL_ANSWER_TIME, is_awaited).0.answers >= number;
        let mut turns = (0..patience.as_millis() / USUAL_ANSWER_TIME.as_millis())
            .take_while(|&turn| turn == 0 || (!self.state.lock().has_hung_up && may_wait()));
        question.send(&self.socket, None).is_ok() && turns.any(|_| comes_soon())
    }

    fn listen(&self) {
        while let Ok((message, _)) = Message::receive(&self.socket) {
            if let Message::Unneeded(fork, lines) = message {
                self.job.cache.forks.release_lines(Fork(fork), lines);
                continue;
            }
            let mut state = self.state.lock();
            if let Message::Released(fork) = message {
                self.job.cache.forks.release(Fork(fork));
                state.snapshots -= 1;
                state.releases += 1;
                if state.snapshots == 0 {
                    self.job.place.job_state.orphaned_heaps.remove(|heap, _| heap == self.heap);
                }
            } else {
                state.answers += 1;
                self.answered.notify_all();
            }
        }
        if self.state.lock().snapshots > 0 {
            end_job();
        }
        self.state.lock().has_hung_up = true;
    }
}
