//! A small forked child has the runtime's code, but no thread of the runtime's to decide its stopped calls. So those that it must
//! know of are *handed back*: the gatekeeper borrows the caller by `ptrace`, and has it run that code on a stack made for the call.
//!
//! **Invariant: nothing is written to the program's stack,** which may be a fiber's with no room left. That rules out a signal.
//!
//! A child that cannot be traced, as under a debugger, is treated like any other process. So is a call that only maps local memory.
//! What those may map is [noted](crate::unseen).

use std::ffi::c_int;
use std::io;
use std::ops::Range;
use std::sync::{Arc, LazyLock, OnceLock, mpsc};

use farside_abi::FAR_RANGE;
use libc::user_regs_struct;

use crate::c_library::CLibrary;
use crate::listener::{Listener, Stopped};
use crate::threads::{self, Mappings, Status};
use crate::tracee::{Context, Tracee};
use crate::unseen::Unseen;
use crate::{CHILDRENS_SIGNAL, Call, Verdict, bypass};

/// The runtime reserves more than this, even under the lowest hard limit.
const MIN_RUNTIME_ADDRESS_BYTES: usize = 512 << 20;
/// Only the pages that are touched take memory.
const STACK_BYTES: usize = 512 << 10;
/// The stack goes here if it can. The kernel might choose the very addresses to which the call moves a mapping.
const STACK_HINT: usize = bypass::PAGE + STACK_BYTES;
/// The signals that an instruction raises cannot wait. Nor can the C library's own, which a worker's threads would inherit blocked.
const URGENT_SIGNALS: [c_int; 7] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGTRAP, libc::SIGSYS, CHILDRENS_SIGNAL];

/// Makes a call that has been handed back, given the address that it returns to. Its result is the kernel's: a value, or minus an `errno`.
pub type Handler = fn(&Call, usize) -> i64;

static HANDLER: OnceLock<Handler> = OnceLock::new();

/// Has `handler` make the calls that are handed back to this process's forked children.
pub fn take_calls_back(handler: Handler) {
    HANDLER.get_or_init(|| handler);
}

/// The gatekeeper's part. Says whether the call has been handed back; otherwise it has yet to be answered.
pub(crate) fn hand_back(listener: &Arc<Listener>, stopped: &Stopped, unseen: &mut Unseen) -> bool {
    let (call, thread) = (stopped.call(), stopped.thread);
    let is_far = FAR_RANGE.contains(&call.arguments[0]);
    let (is_needed, maps_heap) = match call.number {
        libc::SYS_mmap if call.int(3) & (libc::MAP_ANONYMOUS | libc::MAP_FIXED) == libc::MAP_ANONYMOUS => (false, true),
        // The dynamic linker may be loading another copy of the C library, whose forks the runtime must see.
        libc::SYS_mmap if maps_code(&call) => (true, false),
        libc::SYS_mmap if is_far => (false, false),
        libc::SYS_setrlimit | libc::SYS_prlimit64 => (false, false),
        libc::SYS_mremap if is_far || call.arguments[2] >= crate::MIN_FAR_BYTES => (is_far, true),
        libc::SYS_pkey_mprotect | libc::SYS_mlock | libc::SYS_mlock2 if is_far => (true, false),
        libc::SYS_io_uring_setup => (true, false),
        number if crate::sets_user(number) => (true, false),
        _ => return false,
    };
    // Every new program comes here, and its list of mappings takes longer to read.
    if threads::address_bytes(thread).is_some_and(|bytes| bytes < MIN_RUNTIME_ADDRESS_BYTES) {
        return false;
    }
    let mappings = Mappings::of(thread);
    // Every forked child that has inherited a heap has that handler.
    let may_have_runtime = || Status::of(thread).is_none_or(|status| status.handles(CHILDRENS_SIGNAL));
    if !mappings.as_ref().map_or_else(may_have_runtime, Mappings::have_runtime) {
        return false;
    }
    // A dormant step must hear of all these, as each may make it grow, or concern the addresses that it has reserved.
    let is_needed = mappings.as_ref().is_some_and(|mappings| is_needed || mappings.are_dormant());
    let trace = |status: Status| start_tracer(Arc::clone(listener), stopped.clone(), status.handled_signals());
    let is_handed_back = is_needed && Status::of(thread).is_some_and(trace);
    if maps_heap && !is_handed_back {
        unseen.note(thread, mappings.as_ref());
    }
    is_handed_back
}

/// Whether the dynamic linker maps a library's code.
fn maps_code(call: &Call) -> bool {
    let is_loaders = call.number == libc::SYS_mmap && call.int(3) & libc::MAP_DENYWRITE != 0;
    is_loaders && call.int(2) & libc::PROT_EXEC != 0
}

/// Whether the dynamic linker maps a copy of the C library's code, by the filter's own test.
pub(crate) fn maps_c_library(call: &Call) -> bool {
    static CODE: LazyLock<Range<usize>> = LazyLock::new(|| CLibrary::locate().code_in_file());
    maps_code(call) && call.arguments[1] == CODE.len() && call.arguments[5] == CODE.start
}

/// Says whether a new thread has seized the caller, and so sees to its call. That may take long, as it may need far memory.
fn start_tracer(listener: Arc<Listener>, stopped: Stopped, handled_signals: u64) -> bool {
    let (seized, is_seized) = mpsc::channel();
    let trace = move || -> io::Result<()> {
        let tracee = Tracee::seize(stopped.thread)?;
        let _ = seized.send(());
        // The caller stops only once it has an answer. This one stands if it cannot make the call.
        listener.answer(stopped.id, Verdict::Return(Err(libc::ENOMEM)));
        let mut context = tracee.await_context()?;
        // The caller may have been killed, and its id given to a stranger.
        if context.registers.rip == stopped.return_address as u64
            && let Some(result) = make_in_tracee(&tracee, &context, handled_signals)?
        {
            context.registers.rax = result;
            context.registers.orig_rax = u64::MAX;
        }
        tracee.release(context)
    };
    std::thread::Builder::new().name("hand-back".into()).spawn(trace).is_ok() && is_seized.recv().is_ok()
}

/// Has a thread make the call from which it is about to return, by the runtime's code. `None` if it cannot.
fn make_in_tracee(tracee: &Tracee, context: &Context, handled_signals: u64) -> io::Result<Option<u64>> {
    let (program, entry) = (context.registers, tracee.peek(bypass::ENTRY_SLOT)?);
    // A job of an older release, inside one of ours, has no entry.
    if entry == 0 {
        return Ok(None);
    }
    // The program's handlers wait for the call's end, as they do for the kernel.
    let urgent_signals: u64 = URGENT_SIGNALS.iter().map(|signal| 1 << (signal - 1)).sum();
    tracee.set_blocked_signals((context.blocked_signals | handled_signals) & !urgent_signals)?;

    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | libc::MAP_STACK;
    let map_stack = user_regs_struct {
        rip: bypass::PAGE as u64,
        rax: libc::SYS_mmap.cast_unsigned(),
        rdi: STACK_HINT as u64,
        rsi: STACK_BYTES as u64,
        rdx: (libc::PROT_READ | libc::PROT_WRITE).cast_unsigned().into(),
        r10: flags.cast_unsigned().into(),
        r8: u64::MAX,
        r9: 0,
        ..program
    };
    let stack = tracee.run(map_stack, bypass::RETURN_ADDRESS)?.rax;
    if stack.cast_signed() < 0 {
        return Ok(None);
    }
    let top = stack + STACK_BYTES as u64;
    let make_call = user_regs_struct { rip: entry, rsp: top, rax: program.orig_rax, rcx: program.rip, ..program };
    Ok(Some(tracee.run(make_call, bypass::RETURN_ADDRESS)?.rbx))
}

/// Where a borrowed thread begins, with the registers of its `syscall` instruction, at the top of a new stack. It ends by unmapping
/// that stack, with the call's result in `rbx`. Its tracer then takes over.
#[unsafe(naked)]
pub(crate) unsafe extern "C" fn entry() {
    #[repr(C)]
    struct Pushed {
        arguments: [usize; 6],
        number: libc::c_long,
        return_address: usize,
    }

    extern "C" fn make(call: &Pushed) -> i64 {
        let Some(handler) = HANDLER.get() else { return -i64::from(libc::ENOMEM) };
        handler(&Call::new(call.number, &call.arguments), call.return_address)
    }

    std::arch::naked_asm!(
        ".cfi_startproc",
        ".cfi_undefined rip",
        "push rcx", "push rax", "push r9", "push r8", "push r10", "push rdx", "push rsi", "push rdi",
        "mov rdi, rsp",
        "cld",
        "call {make}",
        "mov rbx, rax",
        "add rsp, {pushed_bytes}",
        "lea rdi, [rsp - {stack_bytes}]",
        "mov esi, {stack_bytes}",
        "mov eax, {munmap}",
        "movabs rcx, {bypass}",
        "jmp rcx",
        ".cfi_endproc",
        make = sym make,
        pushed_bytes = const size_of::<Pushed>(),
        stack_bytes = const STACK_BYTES,
        munmap = const libc::SYS_munmap,
        bypass = const bypass::PAGE,
    )
}
