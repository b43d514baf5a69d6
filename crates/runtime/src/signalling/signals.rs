//! The program's signal handlers, each behind a stand-in.
//!
//! A handler may touch far memory, jump away or never return, so it must not run while its thread is in the runtime or in
//! a rewritten nest. Both are critical sections. There the stand-in sends the signal again, to arrive when the section has
//! ended. Anywhere else it jumps to the handler, and leaves no trace on the stack.
//!
//! Only the handler's address is swapped, and `SA_SIGINFO` added if [the queue is full](crate::signalling::signal_queue). Both are undone in
//! whatever the program reads.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::mem::{transmute, zeroed};
use std::ptr;
use std::sync::Once;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use farside_critical::FAULTS;
use farside_gate::{Call, Verdict};
use libc::{sighandler_t, siginfo_t};

use crate::c_library::glibc::{self, next};
use crate::c_library::{diversion, interruptions, usual_addresses};
use crate::job::{JOB, Job, core_dump, dormancy};
pub(crate) use crate::signalling::signal_queue::FIRST_QUEUED_SIGNAL;
use crate::signalling::{reporters, signal_queue};
use crate::state::mode::Mode;
use crate::state::thread::Thread;

/// On x86-64 every handler is given all three arguments, though `info` is filled only if it was asked for. It may unwind;
/// but under `panic = "abort"`, saying so here would make the compiler stop it.
pub(crate) type Handler = unsafe extern "C" fn(c_int, *mut siginfo_t, *mut c_void);

/// `SIG_DFL`, `SIG_IGN` and `SIG_HOLD` are below this.
const FIRST_HANDLER: sighandler_t = 3;
/// The signal by which glibc cancels a thread.
const SIGCANCEL: c_int = 32;
/// The signal by which glibc has every thread take part in `setuid`. It must never wait.
pub(crate) const SIGSETXID: c_int = 33;

/// By signal: the handler that the program set last.
static HANDLERS: [AtomicUsize; 65] = [const { AtomicUsize::new(0) }; 65];
/// By signal: whether its `SA_SIGINFO` is ours.
static HAS_ADDED_FLAG: [AtomicBool; 65] = [const { AtomicBool::new(false) }; 65];
/// What glibc has each handler return to, once it has been [diverted](divert_glibc). Otherwise 0.
static GLIBC_RESTORER: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// The signals for which Rust's standard library is about to set its handler, a bit for each.
    static LEFT_TO_RUST: Cell<u32> = const { Cell::new(0) };
}

/// The kernel's `struct sigaction`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Action {
    handler: sighandler_t,
    flags: c_int,
    high_flags: c_int,
    restorer: usize,
    mask: u64,
}

unsafe extern "C" {
    #[link_name = "__sigaction"]
    fn real_sigaction(signal: c_int, new: *const libc::sigaction, old: *mut libc::sigaction) -> c_int;
    fn pthread_setcancelstate(state: c_int, old_state: *mut c_int) -> c_int;
}

unsafe fn kernel_sigaction(signal: c_int, new: *const Action, old: *mut Action) -> bool {
    // SAFETY: the caller's pointers are null or valid.
    unsafe { libc::syscall(libc::SYS_rt_sigaction, signal, new, old, size_of::<u64>()) == 0 }
}

#[unsafe(naked)]
unsafe extern "C" fn stand_in(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    std::arch::naked_asm!(
        ".cfi_startproc",
        // The C library's threads have their own address here. Those of a Go program without cgo have nothing, and no variables of ours.
        "cmp qword ptr fs:[0], 0",
        "jne 2f",
        "lea rax, [rip + {handlers}]",
        "mov ecx, edi",
        "jmp [rax + 8 * rcx]",
        "2:",
        "push rdi", "push rsi", "push rdx", ".cfi_adjust_cfa_offset 24",
        "call {choose}",
        "pop rdx", "pop rsi", "pop rdi", ".cfi_adjust_cfa_offset -24",
        "jmp rax",
        ".cfi_endproc",
        choose = sym choose,
        handlers = sym HANDLERS,
    )
}

/// What is to handle a signal now.
unsafe extern "C" fn choose(signal: c_int, info: *mut siginfo_t, context: *mut c_void) -> Handler {
    // SAFETY: the kernel has called the stand-in with these arguments.
    unsafe {
        interruptions::undo(&mut (*context.cast::<libc::ucontext_t>()).uc_mcontext);
        if FAULTS.contains(&signal) {
            return if farside_critical::is_critical() { handle_fault } else { handler_of(signal) };
        }
        if farside_critical::postpone_signal(context.cast()) {
            return send_again;
        }
        if signal >= FIRST_QUEUED_SIGNAL && !signal_queue::restore_order(signal, &mut *info, has_info) {
            return ignore;
        }
        handler_of(signal)
    }
}

/// The program has set one for this signal.
unsafe fn handler_of(signal: c_int) -> Handler {
    // The handler may never return to the `fopen` that it has interrupted.
    Thread::current().end_locally();
    // It may have interrupted an `exec`, and may start a child.
    crate::c_library::environment::HANDOVER.get().inspect(|handover| handover.restore_stack_limit());
    // With `SA_RESETHAND` the kernel has just restored the default, and a crash handler will raise its signal again.
    replace_default(signal);
    // SAFETY: the caller's.
    unsafe { transmute::<usize, Handler>(HANDLERS[signal.unsigned_abs() as usize].load(SeqCst)) }
}

unsafe extern "C" fn handle_fault(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel has called the stand-in with these arguments.
    unsafe {
        farside_sections::run_fault_handler(context.cast(), || call_handler(signal, info, context, handler_of(signal)));
    }
}

/// Calls a handler from a frame that an exception may pass.
#[unsafe(naked)]
unsafe extern "C" fn call_handler(signal: c_int, info: *mut siginfo_t, context: *mut c_void, handler: Handler) {
    std::arch::naked_asm!(".cfi_startproc", "jmp {}", ".cfi_endproc", sym crate::c_library::caller::call_program)
}

unsafe extern "C" fn send_again(signal: c_int, info: *mut siginfo_t, _: *mut c_void) {
    let (errno, mut action) = (glibc::errno(), Action::default());
    // SAFETY: each call is given what it expects, and a thread may send itself any information.
    unsafe {
        kernel_sigaction(signal, ptr::null(), &raw mut action);
        if action.flags & libc::SA_RESETHAND != 0 && action.handler == libc::SIG_DFL {
            action.handler = stand_in as Handler as usize;
            kernel_sigaction(signal, &raw const action, ptr::null_mut());
        }
        let info = (action.flags & libc::SA_SIGINFO != 0).then(|| &mut *info);
        let ask_for_info = || {
            HAS_ADDED_FLAG[signal.unsigned_abs() as usize].store(true, SeqCst);
            kernel_sigaction(signal, &Action { flags: action.flags | libc::SA_SIGINFO, ..action }, ptr::null_mut());
        };
        if !signal_queue::send_again(signal, info, ask_for_info) {
            glibc::end_job(
                "two real-time signals had to wait at once, and `rt_tgsigqueueinfo` found the user's queue of signals full. Raise `ulimit -i`",
            );
        }
    }
    glibc::set_errno(errno);
}

/// Stands in for the default action of a signal that dumps core.
unsafe extern "C" fn dump_core(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel has called this as a handler, and the signal ends the process as soon as it returns.
    unsafe {
        if let Some(job) = JOB.get().filter(|job| job.is_this_process()) {
            farside_critical::run(|| {
                let mut action = Action::default();
                kernel_sigaction(signal, ptr::null(), &raw mut action);
                if core_dump::is_enabled() {
                    // A thread that touches what is about to be unmapped must stop here too, and not run the program's handler.
                    change_action(libc::SIGSEGV, |_| Some(dump_core as Handler as usize));
                    core_dump::trim(job);
                }
                let code = if action.flags & libc::SA_SIGINFO != 0 { (*info).si_code } else { libc::SI_USER };
                if core_dump::takes_the_agent_along(signal, code) {
                    crate::job::say_goodbye(|| true);
                }
            });
        }
        change_action(signal, |_| Some(libc::SIG_DFL));
        send_again(signal, info, context);
    }
}

/// Replaces the kernel's handler for good, if `choose` names another.
fn change_action(signal: c_int, choose: impl FnOnce(sighandler_t) -> Option<sighandler_t>) {
    let mut action = Action::default();
    // SAFETY: the action is ours, and has had a restorer since `stand_in_for_core_dumps`.
    unsafe {
        if kernel_sigaction(signal, ptr::null(), &raw mut action)
            && let Some(handler) = choose(action.handler)
        {
            action = Action { handler, flags: action.flags & !libc::SA_RESETHAND, ..action };
            kernel_sigaction(signal, &raw const action, ptr::null_mut());
        }
    }
}

fn replace_default(signal: c_int) {
    if core_dump::applies_to(signal) {
        change_action(signal, |handler| (handler == libc::SIG_DFL).then_some(dump_core as Handler as usize));
    }
}

/// Puts [`dump_core`] in the place of each default action that would write a core.
pub(crate) fn stand_in_for_core_dumps() {
    core_dump::prepare();
    for signal in core_dump::SIGNALS.into_iter().filter(|&signal| core_dump::applies_to(signal)) {
        // SAFETY: the action is ours, and zeros are one.
        unsafe {
            let mut action = zeroed::<libc::sigaction>();
            real_sigaction(signal, ptr::null(), &raw mut action);
            if action.sa_sigaction == libc::SIG_DFL {
                (action.sa_sigaction, action.sa_flags) =
                    (dump_core as Handler as usize, libc::SA_SIGINFO | libc::SA_ONSTACK);
            }
            real_sigaction(signal, &raw const action, ptr::null_mut());
        }
    }
}

/// Call it once all handlers have their stand-ins. These are the usual ways to end or stop a program, and write no core.
pub(crate) fn let_default_actions_through() {
    use libc::{SIGALRM, SIGHUP, SIGINT, SIGTERM, SIGTSTP, SIGUSR1, SIGUSR2};
    for signal in [SIGHUP, SIGINT, SIGUSR1, SIGUSR2, SIGALRM, SIGTERM, SIGTSTP] {
        if replace_action(signal, None).is_ok_and(|action| action.handler == libc::SIG_DFL) {
            farside_critical::note_unhandled(signal);
        }
    }
}

extern "C" fn ignore(_: c_int, _: *mut siginfo_t, _: *mut c_void) {}

fn has_info(signal: c_int) -> bool {
    let mut action = Action::default();
    // SAFETY: the action is ours.
    unsafe { kernel_sigaction(signal, ptr::null(), &raw mut action) && action.flags & libc::SA_SIGINFO != 0 }
}

/// The flags that the program has set, given those that the kernel had before a call which may have `replaced` them.
fn programs_flags(signal: c_int, kernels: c_int, replaced: bool) -> c_int {
    let is_added = HAS_ADDED_FLAG[signal.unsigned_abs() as usize].fetch_and(!replaced, SeqCst);
    if is_added { kernels & !libc::SA_SIGINFO } else { kernels }
}

/// A tuned Rust program calls this just before its standard library starts. That sets a handler for each of these signals
/// that has the default action. It only reports a stack's overflow and ends the process, so it need see no store.
#[unsafe(no_mangle)]
extern "C" fn farside_rust_starts() {
    let is_default = |&signal: &c_int| replace_action(signal, None).is_ok_and(|action| action.handler == libc::SIG_DFL);
    LEFT_TO_RUST.set([libc::SIGSEGV, libc::SIGBUS].into_iter().filter(is_default).map(|signal| 1 << signal).sum());
}

/// Whether the handler that is being set for a fault is that one.
fn is_left_to_rust(signal: c_int) -> bool {
    LEFT_TO_RUST.replace(LEFT_TO_RUST.get() & !(1 << signal)) & 1 << signal != 0
}

/// Calls `set` with what the kernel is to have in place of `handler`. It returns what the kernel had, and this returns
/// what the program thinks it had.
fn swap(
    signal: c_int,
    handler: sighandler_t,
    flags: c_int,
    set: impl FnOnce(sighandler_t) -> sighandler_t,
) -> sighandler_t {
    let ours = stand_in as Handler as usize;
    let Some(slot) = usize::try_from(signal).ok().and_then(|signal| HANDLERS.get(signal)) else { return set(handler) };
    let is_handler = (FIRST_HANDLER..libc::SIG_ERR).contains(&handler) && handler != ours && signal != SIGSETXID;
    if is_handler && signal > 0 {
        farside_critical::note_handled(signal);
    }
    // The child of a `vfork` has handlers of its own, but shares the table above with the job.
    let has_stand_ins = || match Mode::get() {
        Mode::Far | Mode::Profiling => JOB.get().is_none_or(Job::is_this_process),
        // A step's runtime may be starting on another thread.
        Mode::Forked => dormancy::is_this_process() || JOB.get().is_some_and(Job::is_this_process),
        Mode::Plain => false,
    };
    let (before, old) = if is_handler && has_stand_ins() {
        if FAULTS.contains(&signal) && !is_left_to_rust(signal) {
            Thread::current().inside(|| {
                // A forked child has no buffers, and may have inherited the dynamic linker's lock.
                if dormancy::has_been_forked() || !reporters::is_reporter(handler, flags) {
                    farside_sections::stop_buffering();
                }
            });
        }
        (slot.swap(handler, SeqCst), set(ours))
    } else if handler == libc::SIG_DFL && core_dump::applies_to(signal) {
        (slot.load(SeqCst), set(dump_core as Handler as usize))
    } else {
        (slot.load(SeqCst), set(handler))
    };
    match old {
        _ if old == ours => before,
        _ if old == dump_core as Handler as usize => libc::SIG_DFL,
        _ => old,
    }
}

/// Like [`swap`], for a `set` that calls glibc. If that has been [diverted](divert_glibc), the swap is made there.
fn swap_around_glibc(
    signal: c_int,
    handler: sighandler_t,
    flags: c_int,
    set: impl FnOnce(sighandler_t) -> sighandler_t,
) -> sighandler_t {
    if GLIBC_RESTORER.load(SeqCst) == 0 { swap(signal, handler, flags, set) } else { set(handler) }
}

/// Has every copy of glibc set its actions through us, and gives a stand-in to each handler that was set before the job started.
pub(crate) fn divert_glibc() {
    let [mut before, mut action] = [Action::default(); 2];
    // SAFETY: the actions are ours, and zeros are one. Setting the same action again only adds glibc's restorer.
    unsafe {
        let mut same = zeroed::<libc::sigaction>();
        kernel_sigaction(libc::SIGSEGV, ptr::null(), &raw mut before);
        // The gate stops each call of glibc's here, so that is not asked for the action too. The kernel's mask is the first word of glibc's.
        (same.sa_sigaction, same.sa_flags) = (before.handler, before.flags);
        (&raw mut same.sa_mask).cast::<u64>().write(before.mask);
        real_sigaction(libc::SIGSEGV, &raw const same, ptr::null_mut());
        kernel_sigaction(libc::SIGSEGV, &raw const before, &raw mut action);
    }
    if diversion::start(diverted_sigaction) {
        GLIBC_RESTORER.store(action.restorer, SeqCst);
    }
    adopt_handlers();
}

/// Gives stand-ins to the handlers that were set before this process had a heap.
pub(crate) fn adopt_handlers() {
    unseen_handlers().for_each(|(signal, action)| _ = replace_action(signal, Some(action)));
}

unsafe extern "C" fn diverted_sigaction(
    signal: c_int,
    new: *const libc::sigaction,
    old: *mut libc::sigaction,
    errno_location: extern "C" fn() -> *mut c_int,
) -> c_int {
    const SA_RESTORER: c_int = 0x0400_0000;
    // SAFETY: the caller's pointers are null or valid. The kernel's mask is the first word of glibc's.
    unsafe {
        let new = new.as_ref().map(|new| Action {
            handler: new.sa_sigaction,
            flags: new.sa_flags | SA_RESTORER,
            high_flags: 0,
            restorer: GLIBC_RESTORER.load(SeqCst),
            mask: (&raw const new.sa_mask).cast::<u64>().read(),
        });
        match replace_action(signal, new) {
            Ok(found) if !old.is_null() => {
                ((*old).sa_sigaction, (*old).sa_flags) = (found.handler, found.flags);
                (&raw mut (*old).sa_mask).cast::<u64>().write(found.mask);
                (&raw mut (*old).sa_restorer).cast::<usize>().write(found.restorer);
            }
            Ok(_) => {}
            Err(error) => return (errno_location().write(error), -1).1,
        }
    }
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sigaction(signal: c_int, new: *const libc::sigaction, old: *mut libc::sigaction) -> c_int {
    // SAFETY: the caller's pointers are null or valid, and zeros are an action.
    unsafe {
        let (mut new, mut found, mut result) = (new.as_ref().copied(), zeroed::<libc::sigaction>(), 0);
        let (handler, flags) = new.map_or((libc::SIG_DFL, 0), |new| (new.sa_sigaction, new.sa_flags));
        let handler = swap_around_glibc(signal, handler, flags, |handler| {
            new.iter_mut().for_each(|new| new.sa_sigaction = handler);
            result = real_sigaction(signal, new.as_ref().map_or(ptr::null(), ptr::from_ref), &raw mut found);
            found.sa_sigaction
        });
        if result == 0 {
            found.sa_flags = programs_flags(signal, found.sa_flags, new.is_some());
        }
        if result == 0 && !old.is_null() {
            old.write(libc::sigaction { sa_sigaction: handler, ..found });
        }
        result
    }
}

/// glibc's own versions of these reach the kernel without coming by `sigaction`.
macro_rules! handler_setters {
    ($($name:ident $symbol:literal),*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(signal: c_int, handler: sighandler_t) -> sighandler_t {
            // SAFETY: that is its signature.
            swap_around_glibc(signal, handler, 0, |handler| unsafe {
                next!($symbol as unsafe extern "C" fn(c_int, sighandler_t) -> sighandler_t)(signal, handler)
            })
        }
    )*};
}

handler_setters!(signal c"signal", bsd_signal c"bsd_signal", ssignal c"ssignal", sigset c"sigset");
handler_setters!(sysv_signal c"sysv_signal", __sysv_signal c"__sysv_signal");

/// Sets an action in the kernel's own form, with the stand-in for its handler. Returns the action that there was.
fn replace_action(signal: c_int, mut new: Option<Action>) -> Result<Action, c_int> {
    let (mut old, mut is_set) = (Action::default(), false);
    let (handler, flags) = new.map_or((libc::SIG_DFL, 0), |new| (new.handler, new.flags));
    let handler = swap(signal, handler, flags, |handler| {
        // A handler needs a restorer, which `SIG_DFL` may have come without.
        let can_take = |new: &&mut Action| new.handler != libc::SIG_DFL || new.restorer != 0;
        new.iter_mut().filter(can_take).for_each(|new| new.handler = handler);
        // SAFETY: both are ours.
        is_set = unsafe { kernel_sigaction(signal, new.as_ref().map_or(ptr::null(), ptr::from_ref), &raw mut old) };
        old.handler
    });
    if !is_set {
        return Err(glibc::errno());
    }
    Ok(Action { handler, flags: programs_flags(signal, old.flags, new.is_some()), ..old })
}

/// Puts `wrapper` in the place of glibc's handler for `setuid`, which goes to `wrapped`. glibc sets that with the second thread.
/// Says whether the wrapper is in place.
pub(crate) fn wrap_id_handler(wrapper: Handler, wrapped: &AtomicUsize) -> bool {
    replace_action(SIGSETXID, None).is_ok_and(|action| {
        action.handler == wrapper as usize
            || action.handler >= FIRST_HANDLER && {
                wrapped.store(action.handler, SeqCst);
                replace_action(SIGSETXID, Some(Action { handler: wrapper as usize, ..action })).is_ok()
            }
    })
}

/// Serves an `rt_sigaction` that has not come by the C library.
pub(crate) fn serve(call: &Call) -> Verdict {
    type Bytes = [u8; size_of::<Action>()];
    let ([_, new, old, set_bytes, ..], mut bytes) = (call.arguments, [0; _]);
    if set_bytes != size_of::<u64>() || new != 0 && glibc::read_memory(new, &mut bytes) != Some(size_of::<Action>()) {
        return Verdict::Proceed;
    }
    // SAFETY: an action is plain integers, with no padding.
    unsafe {
        let action = (new != 0).then(|| transmute::<Bytes, Action>(bytes));
        Verdict::Return(replace_action(call.int(0), action).and_then(|found| {
            // A program that takes the C library's own signal makes its threads by itself, and no handler of ours can run on those.
            if call.int(0) == SIGSETXID
                && action.is_some_and(|it| it.handler >= FIRST_HANDLER && it.handler != found.handler)
            {
                crate::c_library::small_stacks::note_stack(0);
                core_dump::do_without_stand_ins();
            }
            let is_told = old == 0 || glibc::write_memory(old, &transmute::<Action, Bytes>(found));
            if is_told { Ok(0) } else { Err(libc::EFAULT) }
        }))
    }
}

/// The signals whose handler has no stand-in.
fn unseen_handlers() -> impl Iterator<Item = (c_int, Action)> {
    // glibc keeps two signals for itself.
    (1..SIGCANCEL).chain(FIRST_QUEUED_SIGNAL..=libc::SIGRTMAX()).filter_map(|signal| {
        let mut action = Action::default();
        // SAFETY: the action is ours.
        let is_known = unsafe { kernel_sigaction(signal, ptr::null(), &raw mut action) };
        let is_ours = [stand_in as Handler as usize, dump_core as Handler as usize].contains(&action.handler);
        (is_known && action.handler >= FIRST_HANDLER && !is_ours).then_some((signal, action))
    })
}

const PLACED_CODE: &str = "the program has put code at an address where Farside cannot see it set a signal's handler, which tuned \
                           loops cannot allow for. Let the kernel choose that address, or run with `--without sections`";

/// Ends a job that has both rewritten loops and code at a usual address.
pub(crate) fn refuse_placed_code() -> ! {
    let _signals = farside_cache::SignalMask::block();
    glibc::end_job(PLACED_CODE)
}

/// Ends a job that has run rewritten loops while a handler had no stand-in, for that may have left one half way. That takes a
/// glibc that could not be [diverted](divert_glibc), or code that the program has put at [a usual address](usual_addresses).
/// A handler of that code's may have gone again, so the code itself is reason enough.
pub(crate) fn refuse_unseen_handlers() {
    find_unseen_handlers(|why| {
        let _signals = farside_cache::SignalMask::block();
        glibc::end_job(why)
    });
}

/// The same for the thread that ends the process. It neither locks nor allocates, as such a handler may be stuck above any lock's holder.
pub(crate) fn watch_for_unseen_handlers() {
    find_unseen_handlers(|why| farside_shelter::decide_ending(farside_abi::EXIT_REFUSED, why));
}

fn find_unseen_handlers(refuse: fn(std::fmt::Arguments)) {
    if !farside_sections::has_entered_a_nest() {
        return;
    }
    if usual_addresses::has_placed_code() {
        refuse(format_args!("{PLACED_CODE}"));
    } else if let Some((signal, _)) = unseen_handlers().next() {
        refuse(format_args!(
            "a library has set a handler for signal {signal} by a raw `rt_sigaction`, which tuned loops cannot allow \
             for. Have it call `sigaction`, or run the program untuned"
        ));
    }
}

/// An asynchronous cancellation is a signal, whose handler glibc sets by itself in the first `pthread_cancel`. So before
/// any thread can be cancelled that way, we make such a call, and put the stand-in in front of that handler too. A glibc that
/// has been diverted needs none of this.
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_setcanceltype(kind: c_int, old_kind: *mut c_int) -> c_int {
    const DEFERRED: c_int = 0;
    const DISABLED: c_int = 1;
    static STOOD_IN: Once = Once::new();

    fn stand_in_for_glibc() {
        let (done, is_done) = std::sync::mpsc::channel::<()>();
        let _ = std::thread::Builder::new().spawn(move || {
            // SAFETY: the old state may be null, and the thread is this one, which never acts on the request.
            unsafe {
                pthread_setcancelstate(DISABLED, ptr::null_mut());
                libc::pthread_cancel(libc::pthread_self());
            }
            drop(done);
        });
        let _ = is_done.recv();
        let _ = replace_action(SIGCANCEL, None).and_then(|action| replace_action(SIGCANCEL, Some(action)));
    }

    let is_diverted = GLIBC_RESTORER.load(SeqCst) != 0;
    if kind != DEFERRED
        && !is_diverted
        && matches!(Mode::get(), Mode::Far | Mode::Profiling)
        && !STOOD_IN.is_completed()
    {
        Thread::current().inside(|| STOOD_IN.call_once(stand_in_for_glibc));
    }
    // SAFETY: the caller's contract is passed on.
    unsafe { next!(c"pthread_setcanceltype" as unsafe extern "C" fn(c_int, *mut c_int) -> c_int)(kind, old_kind) }
}
