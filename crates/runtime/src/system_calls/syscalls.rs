//! The one place where the program's system calls on far memory are given their meaning, however they were made.
//!
//! The C library's wrappers that we stand in for, and its `syscall`, come here directly. Every other route is stopped
//! by the [gate](farside_gate), and is served by a thread of ours while the caller waits.

use std::ffi::{c_int, c_long};
use std::io;
use std::sync::{Once, OnceLock};

use farside_cache::SignalMask;
use farside_critical::Critical;
use farside_gate::{CLibrary, Call, Gate, Verdict, bypass};
use farside_launch::EXIT_TRY_AGAIN;

use crate::c_library::caller::{C_LIBRARY, Caller};
use crate::c_library::glibc::{self, say};
use crate::c_library::{diversion, limits, usual_addresses};
use crate::job::{descriptors, direct_io, dormancy};
use crate::mappings;
use crate::signalling::signals;
use crate::spawning::{exec, retreat};
use crate::state::mode::Mode;
use crate::state::thread::Thread;
use crate::system_calls::{namespaces, references, sandboxes};

/// One may be waiting for the lenders. They are not started on demand, as starting a thread calls the program's allocator.
const GATE_THREADS: usize = 2;

static BEFORE_EXIT: OnceLock<fn(c_int)> = OnceLock::new();

/// Decides one of the program's calls. It runs inside the runtime with signals blocked, maybe on another thread than the
/// caller, and must not wait for anything that the program has yet to do.
fn serve(call: &Call) -> Verdict {
    retreat::make_way_for(call);
    match call.number {
        libc::SYS_execve | libc::SYS_execveat => exec::refuse_bare(call),
        libc::SYS_exit_group => {
            BEFORE_EXIT.wait()(call.int(0));
            Verdict::Proceed
        }
        libc::SYS_setns | libc::SYS_chroot | libc::SYS_pivot_root => Verdict::Proceed,
        libc::SYS_capset | libc::SYS_landlock_restrict_self => Verdict::Proceed,
        libc::SYS_rt_sigaction => signals::serve(call),
        libc::SYS_close | libc::SYS_close_range | libc::SYS_dup2 | libc::SYS_dup3 => descriptors::serve(call),
        libc::SYS_seccomp | libc::SYS_prctl | libc::SYS_setrlimit | libc::SYS_prlimit64 | libc::SYS_unshare => {
            sandboxes::serve(call)
        }
        _ => crate::fork::map_code(call, || {
            usual_addresses::serve(call, crate::signalling::signals::refuse_placed_code)
                .or_else(|| diversion::serve(call))
                .or_else(|| references::serve(call))
                .unwrap_or_else(|| mappings::serve(call))
        }),
    }
}

/// Call it before the program runs. `before_exit` precedes a raw `exit_group`.
pub(crate) fn prepare(before_exit: fn(c_int)) {
    BEFORE_EXIT.get_or_init(|| before_exit);
    C_LIBRARY.get_or_init(CLibrary::locate);
}

/// Joins the gate. Call it before the far range is mapped.
///
/// `place` is asked first about each stopped call. It does what the stand-ins for `mmap` and `mremap` do before they [`make`] theirs.
pub(crate) fn start(place: fn(&Call) -> Option<Verdict>) -> Result<&'static Gate, String> {
    const FORSAKEN: &str =
        "the job's gatekeeper process was killed, and its system calls on far memory cannot be served without it";
    let (joined, prepared) = &*Box::leak(Box::new((OnceLock::<Gate>::new(), Once::new())));
    let (witnessed, witnesses) = std::sync::mpsc::channel();
    let serve_gate = move || {
        let gate = joined.wait();
        prepared.call_once(direct_io::prepare);
        let _ = witnessed.send(gate.witness());
        let decide = |call: &Call, from| {
            if call.is_foreign() {
                return refuse_foreign();
            }
            // The filter stops it if a second C library lies among the executables' addresses, as under a hard limit on the stack.
            let is_a_threads_start = call.number == libc::SYS_set_robust_list && diversion::is_in_a_copy(from);
            if is_a_threads_start || !is_ours_to_serve(call, Caller(from)) {
                return Verdict::Proceed;
            }
            Caller(from).is_program().then(|| place(call)).flatten().unwrap_or_else(|| serve(call))
        };
        while gate.serve_one(decide) {
            retreat::end_if_left_behind();
        }
        farside_shelter::end_job_after(EXIT_TRY_AGAIN, FORSAKEN, crate::job::abandon)
    };
    // The threads come first. If the program has another C library than `farside run`, starting one is a stopped call.
    (0..GATE_THREADS)
        .try_for_each(|_| std::thread::Builder::new().name("farside-gate".into()).spawn(serve_gate.clone()).map(drop))
        .map_err(|error: io::Error| format!("cannot start a thread: {error}"))?;
    let join = || {
        let gate = Gate::join()?;
        let gate = joined.get_or_init(|| gate);
        witnesses.iter().take(GATE_THREADS).try_for_each(|witnessed| witnessed).map(|()| gate)
    };
    join().map_err(|error: io::Error| {
        format!(
            "it cannot see its own system calls ({error}). That takes a seccomp listener, of which a process can have \
             only one; start it outside the sandbox or container that has its own"
        )
    })
}

fn refuse_foreign() -> Verdict {
    static SAID: Once = Once::new();
    if retreat::retreat_to_allow() {
        return Verdict::Proceed;
    }
    SAID.call_once(|| {
        say("refused a 32-bit system call (`int 0x80`, or x32's), which a job cannot follow. Use x86-64's own")
    });
    Verdict::Return(Err(libc::ENOSYS))
}

fn is_ours_to_serve(call: &Call, caller: Caller) -> bool {
    let is_bare = || !C_LIBRARY.get().is_some_and(|library| library.contains(caller.0));
    matches!(Mode::get(), Mode::Far | Mode::Forked)
        && !caller.is_runtime()
        && (call.matches_a_rule(is_bare())
            || crate::state::pool::is_changed_by(call)
            || mappings::reservations::may_be_opened_by(call))
}

/// Makes a call for `caller`, on this thread. The error is an `errno`.
///
/// # Safety
/// Whatever the call itself requires.
pub(crate) unsafe fn make(call: &Call, caller: Caller) -> Result<usize, c_int> {
    // A handler may make such a call too, and must not find this thread holding a lock.
    let decide = || {
        let _section = Critical::begin();
        let _signals = SignalMask::block();
        Thread::current().inside(|| serve(call))
    };
    if dormancy::is_dormant() && !caller.is_runtime() && sandboxes::may_prevent_a_start(call) {
        crate::job::expect_loss_of_rights();
    }
    if !caller.is_runtime() {
        dormancy::await_start();
    }
    crate::threads::stacks::expect_filter(call);
    let is_ours = is_ours_to_serve(call, caller);
    is_ours.then(|| mappings::adoption::expect(call));
    // SAFETY: passed on to the caller.
    if let Some(result) = is_ours.then(|| unsafe { references::make(call) }).flatten() {
        return result;
    }
    let is_the_programs = || matches!(Mode::get(), Mode::Far | Mode::Forked) && !caller.is_runtime();
    // SAFETY: passed on to the caller, and a call is noted only if it has succeeded.
    unsafe {
        match is_ours.then(decide) {
            Some(Verdict::Return(result)) => result,
            Some(Verdict::Proceed) if let Some(result) = namespaces::make(call) => result,
            _ => bypass(call).inspect(|_| _ = is_the_programs().then(|| limits::amend(call))),
        }
        .inspect(|_| crate::threads::stacks::note_limit(call))
    }
}

/// A call's result, in the C library's convention.
pub(crate) fn returned(result: Result<usize, c_int>) -> c_long {
    result.map_err(glibc::set_errno).map_or(-1, |value| (value as u64).cast_signed())
}
