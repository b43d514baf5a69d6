//! The one way in which Farside ends a process: with its whole job.
//!
//! Whoever cannot go on records a status and a message in the job's [`Ending`]. The first process prints the message and winds up.
//! The agent then stops all the others, the first exits with that status, and the agent kills the rest.
//!
//! **Invariant: no process of the job sees another one end.** A pipeline would print a wrong total, and a pool wait for ever.
//!
//! **Invariant: no exit waits long for standard error.** A thread that waits for lost data inside a `write` holds that file's lock.
//!
//! A job may outlive its agent. One of its later processes then takes that part. Failing that, each that has our threads exits by itself, and the one that could not go on does so last.

use std::fmt::Display;
use std::io;
use std::sync::atomic::{AtomicPtr, AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use rustix::process::Signal;

use crate::ending::{Ending, Step};
use crate::{others, posting, say};

/// The longest that standard error delays the end.
pub const PRINTING_TIME: Duration = Duration::from_secs(2);
/// The longest that the first process may take to wind up.
pub const WINDING_UP_TIME: Duration = Duration::from_secs(20);
/// The longest that the agent may take to stop the others.
const STOPPING_TIME: Duration = Duration::from_secs(5);
/// For those that exit earlier to do so.
const HEAD_START: Duration = Duration::from_secs(1);
/// How often, in the time for stopping, a process looks whether the agent has gone.
const LOOKS: u32 = 50;
const STACK_BYTES: usize = 256 << 10;

static ALONE: Ending = Ending::alone();
static ENDING: AtomicPtr<Ending> = AtomicPtr::new((&raw const ALONE).cast_mut());

/// The job's first process.
static FIRST: Part = Part::none();
/// It has the thread that follows the job to its end.
static FOLLOWER: Part = Part::none();
/// One of its threads has begun the last acts.
static LEAVER: Part = Part::none();
/// One of its threads may be stuck with any lock, so that its last acts must neither lock nor allocate.
static ENTANGLED: Part = Part::none();

/// The id of the process that has some part. A forked child inherits none.
struct Part(AtomicU32);

impl Part {
    const fn none() -> Self {
        Self(AtomicU32::new(0))
    }

    /// False if this process had it already.
    fn take(&self) -> bool {
        self.0.swap(std::process::id(), SeqCst) != std::process::id()
    }

    fn is_ours(&self) -> bool {
        self.0.load(SeqCst) == std::process::id()
    }
}

fn ending() -> &'static Ending {
    // SAFETY: only references that last for good are stored.
    unsafe { &*ENDING.load(SeqCst) }
}

/// From now on this process, and any that it forks, ends only with the job of that `ending`.
pub fn share_ending(ending: &'static Ending, is_first: bool) {
    ENDING.store(std::ptr::from_ref(ending).cast_mut(), SeqCst);
    is_first.then(|| FIRST.take());
}

/// From now on this process, which has no threads of ours, ends alone.
pub fn unshare_ending() {
    share_ending(&ALONE, false);
}

/// Starts the thread that ends this process when its job ends. It calls `wind_up` with the status. Until then it calls `watch`
/// each second, which must neither lock nor allocate.
pub fn follow_ending(wind_up: fn(i32), watch: fn()) -> io::Result<()> {
    let follow = move || {
        let (ending, status) = (ending(), ending().await_decision(watch));
        let is_entangled = ENTANGLED.is_ours();
        if FIRST.is_ours() || LEAVER.is_ours() && ending.has(Step::FirstIsDone) {
            offer_message(ending, if is_entangled { print_directly } else { print_by_post });
        }
        if !LEAVER.take() {
            stand_by(status);
        }
        leave(status, if is_entangled { |_| () } else { wind_up }, HEAD_START)
    };
    std::thread::Builder::new().name("farside-ending".into()).stack_size(STACK_BYTES).spawn(follow)?;
    FOLLOWER.take();
    Ok(())
}

/// Call it before a program starts or exits. It returns unless Farside is ending the job.
pub fn yield_to_ending() {
    if let Some(status) = ending().status() {
        stand_by(status);
    }
}

/// Settles the job's status and message, unless another has. It is for the `watch` of [`follow_ending`], when that finds that a
/// thread may be stuck with a lock. This process then does not wind up.
pub fn decide_ending(status: i32, why: impl Display) {
    ENTANGLED.take();
    ending().decide(status, why);
}

/// Ends the whole job with this status and message. It neither locks nor allocates, and runs none of the program's code.
pub fn end_job(status: i32, why: impl Display) -> ! {
    end_job_after(status, why, |_| ())
}

/// The same, but calls `wind_up` with the job's status, unless another thread has come first.
pub fn end_job_after(status: i32, why: impl Display, wind_up: fn(i32)) -> ! {
    let (ending, is_foremost) = (ending(), LEAVER.take());
    let must_print = ending.decide(status, why) || FIRST.is_ours();
    ending.wait_for(Step::Decided, PRINTING_TIME);
    if must_print && !FOLLOWER.is_ours() {
        offer_message(ending, print_directly);
    }
    let status = ending.status().unwrap_or(status);
    if !is_foremost {
        stand_by(status);
    }
    leave(status, wind_up, 2 * HEAD_START)
}

fn print_directly(text: &str) -> bool {
    say(text);
    true
}

fn print_by_post(text: &str) -> bool {
    posting::post_within(text.into(), PRINTING_TIME)
}

fn offer_message(ending: &Ending, print: fn(&str) -> bool) {
    if !ending.has(Step::Offered) && print(ending.message()) {
        ending.take(Step::Printed);
    }
    ending.take(Step::Offered);
}

fn leave(status: i32, wind_up: fn(i32), delay: Duration) -> ! {
    let ending = ending();
    wind_up(status);
    ending.wait_for(Step::Offered, 2 * PRINTING_TIME);
    if FIRST.is_ours() {
        ending.take(Step::FirstIsDone);
    }
    ending.wait_for(Step::FirstIsDone, WINDING_UP_TIME);
    if FIRST.is_ours() {
        ending.wait_for(Step::OthersAreStopped, if ending.has(Step::AgentIsGone) { HEAD_START } else { STOPPING_TIME });
        // Forked children have no thread of ours, and would wait for their pages for ever.
        if is_to_stand_in(ending) {
            [Signal::STOP, Signal::KILL].into_iter().for_each(|signal| others::signal(ending, signal));
        }
    } else if !std::ptr::eq(ending, &raw const ALONE) {
        outlast_the_others(ending, delay);
    }
    exit(status)
}

/// Whether the agent is gone, and the caller is the first to take its part.
fn is_to_stand_in(ending: &Ending) -> bool {
    ending.has(Step::AgentIsGone) && !ending.take_after(Step::AgentIsStoodInFor, Step::AgentIsStoodInFor)
}

/// Waits to be killed by the agent. If that is gone, or goes meanwhile, one of those that wait here does its work.
fn outlast_the_others(ending: &Ending, delay: Duration) {
    let stand_in = || {
        let is_chosen = is_to_stand_in(ending);
        if is_chosen {
            others::signal(ending, Signal::STOP);
            ending.take(Step::OthersAreStopped);
            sleep(HEAD_START);
            others::signal(ending, Signal::KILL);
        }
        is_chosen
    };
    for _ in 0..LOOKS {
        if stand_in() {
            return;
        }
        ending.wait_for(Step::OthersAreStopped, STOPPING_TIME / LOOKS);
    }
    sleep(delay);
    stand_in();
}

/// Another thread is ending this process. It may need a lock that this one holds.
fn stand_by(status: i32) -> ! {
    sleep(WINDING_UP_TIME + STOPPING_TIME);
    exit(status)
}

/// The C library's is a cancellation point.
fn sleep(time: Duration) {
    use rustix::thread::{ClockId, NanosleepRelativeResult::Interrupted, clock_nanosleep_relative};
    let mut rest = time.try_into().unwrap_or_default();
    while let Interrupted(time) = clock_nanosleep_relative(ClockId::Monotonic, &rest) {
        rest = time;
    }
}

fn exit(status: i32) -> ! {
    loop {
        // SAFETY: it takes no pointer.
        unsafe { libc::syscall(libc::SYS_exit_group, status) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_watch_that_ends_the_job_waits_for_no_lock() {
        const STATUS: i32 = 78;
        const GIVE_UP_SECONDS: u32 = 60;
        fn wait_for_a_lock(_status: i32) {
            loop {
                sleep(WINDING_UP_TIME);
            }
        }
        // SAFETY: the child uses only the C library's allocator and threads, which a fork leaves sound, and never returns.
        let child = unsafe { libc::fork() };
        if child == 0 {
            // SAFETY: it takes no pointer.
            unsafe { libc::alarm(GIVE_UP_SECONDS) };
            share_ending(&ALONE, true);
            if follow_ending(wait_for_a_lock, || decide_ending(STATUS, "a handler may be stuck")).is_err() {
                exit(1);
            }
            wait_for_a_lock(0);
        }
        let mut status = 0;
        // SAFETY: the status is ours.
        assert_eq!(unsafe { libc::waitpid(child, &raw mut status, 0) }, child);
        assert!(libc::WIFEXITED(status) && libc::WEXITSTATUS(status) == STATUS, "{status:#x}");
    }
}
