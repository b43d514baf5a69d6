//! The system calls after which the kernel refers to far memory, and the forks that the C library does not announce.
//!
//! `journal/system-calls-that-keep-references.md` has the table of them all.

use std::ffi::c_int;

use farside_cache::Cache;
use farside_gate::{Call, Verdict, bypass};

use crate::c_library::glibc::{read_memory, say};
use crate::fork;
use crate::job::JOB;
use crate::job::direct_io;
use crate::job::wires::{self, Purpose};
use crate::state::mode::Mode;

/// The futex operations in which the kernel writes to a word, as a bit for each. They fail with `EFAULT` unless the
/// word is mapped and writable, whereas those that only read wait for the fault.
pub(crate) const WRITING_FUTEX_OPERATIONS: u32 = FIRST_WORD_WRITERS | SECOND_WORD_WRITERS;
const FIRST_WORD_WRITERS: u32 =
    1 << libc::FUTEX_LOCK_PI | 1 << libc::FUTEX_LOCK_PI2 | 1 << libc::FUTEX_TRYLOCK_PI | 1 << libc::FUTEX_UNLOCK_PI;
const SECOND_WORD_WRITERS: u32 =
    1 << libc::FUTEX_WAKE_OP | 1 << libc::FUTEX_WAIT_REQUEUE_PI | 1 << libc::FUTEX_CMP_REQUEUE_PI;
const RSEQ_FLAG_UNREGISTER: c_int = 1;

/// Decides a call that has matched a rule, if it is one of this module's.
pub(crate) fn serve(call: &Call) -> Option<Verdict> {
    let cache = JOB.get().filter(|_| Mode::get() == Mode::Far)?.cache;
    let [first, _, _, fourth, ..] = call.arguments;
    let thread = || call.thread.unwrap_or_else(wires::this_thread);
    match call.number {
        libc::SYS_sendto | libc::SYS_sendmsg | libc::SYS_sendmmsg | libc::SYS_vmsplice => cache.lines.expect_splices(),
        // What is submitted to a ring cannot be seen, and may be a zero-copy send.
        libc::SYS_io_uring_setup => {
            cache.lines.expect_references();
            return None;
        }
        libc::SYS_ioctl if farside_gate::DEVICE_MAPPINGS.contains(&call.int(1)) => cache.lines.expect_devices(),

        libc::SYS_open | libc::SYS_openat | libc::SYS_openat2 | libc::SYS_fcntl => return Some(direct_io::serve(call)),

        libc::SYS_rseq if call.int(2) & RSEQ_FLAG_UNREGISTER != 0 => {
            wires::clear(thread(), Purpose::RestartableSequences)
        }
        libc::SYS_rseq => wires::set(cache, thread(), Purpose::RestartableSequences, first),
        libc::SYS_set_tid_address => wires::set(cache, thread(), Purpose::ThreadId(0), first),
        libc::SYS_clone if call.int(0) & libc::CLONE_VM != 0 => wire_new_thread_id(cache, fourth),
        libc::SYS_clone3 => match CloneArguments::at(first) {
            Some(arguments) if !has(arguments.flags, libc::CLONE_VM) => return Some(refuse_bare_fork("clone3")),
            Some(arguments) if has(arguments.flags, libc::CLONE_CHILD_CLEARTID) => {
                wire_new_thread_id(cache, arguments.child_id);
            }
            _ => {}
        },
        libc::SYS_set_robust_list => {
            say(
                "refused `set_robust_list`: when a thread dies, the kernel cannot reach locks of the program's own making \
                 in far memory. Use robust pthread mutexes",
            );
            return Some(Verdict::Return(Err(libc::ENOSYS)));
        }
        libc::SYS_fork => return Some(refuse_bare_fork("fork")),
        libc::SYS_clone => return Some(refuse_bare_fork("clone")),
        _ => return None,
    }
    Some(Verdict::Proceed)
}

/// Makes a call on the program's own thread, if it is one that needs something done after it as well as before.
///
/// # Safety
/// Whatever the call itself requires.
pub(crate) unsafe fn make(call: &Call) -> Option<Result<usize, c_int>> {
    // SAFETY: passed on to the caller.
    let proceed = || unsafe { bypass(call) };
    let [first, second, third, _, fifth, _] = call.arguments;
    let (flags, stack, words) = match call.number {
        libc::SYS_futex => {
            let word = if FIRST_WORD_WRITERS >> (second % 32) & 1 == 1 { first } else { fifth };
            wires::on_this_thread(|cache, thread| wires::set(cache, thread, Purpose::Futex(word), word));
            if Mode::get() == Mode::Forked {
                drop(wires::keep_writable(word));
            }
            let result = proceed();
            wires::on_this_thread(|_, thread| wires::clear(thread, Purpose::Futex(word)));
            return Some(result);
        }
        libc::SYS_fork => (0, 0, [0; 4]),
        libc::SYS_clone => (first as u64, second as u64, [third, 0, 0, 0]),
        libc::SYS_clone3 => CloneArguments::at(first).map(|it| {
            (it.flags, it.stack, [first, first.wrapping_add(second).wrapping_sub(1), it.handle, it.parent_id])
        })?,
        _ => return None,
    };
    (!has(flags, libc::CLONE_VM)).then(|| fork::by_system_call(flags, stack != 0, words, proceed))
}

fn refuse_bare_fork(name: &str) -> Verdict {
    if crate::spawning::retreat::retreat_to_allow() {
        return Verdict::Proceed;
    }
    say(format_args!(
        "refused a `{name}` that was made by a bare instruction: its child could not reach far memory. Use the C \
         library's `fork`, `_Fork`, `clone` or `syscall`"
    ));
    Verdict::Return(Err(libc::ENOSYS))
}

/// What matters here of the kernel's `struct clone_args`.
struct CloneArguments {
    flags: u64,
    handle: usize,
    child_id: usize,
    parent_id: usize,
    stack: u64,
}

impl CloneArguments {
    /// `None` if they cannot be read, which the kernel will then say.
    fn at(address: usize) -> Option<Self> {
        let mut fields = [0; 6 * 8];
        read_memory(address, &mut fields).filter(|&bytes| bytes == fields.len())?;
        let field = |index: usize| u64::from_ne_bytes(std::array::from_fn(|byte| fields[index * 8 + byte]));
        let [handle, child_id, parent_id] = [1, 2, 3].map(|index| field(index).try_into().unwrap_or(0));
        Some(Self { flags: field(0), handle, child_id, parent_id, stack: field(5) })
    }
}

fn has(flags: u64, flag: c_int) -> bool {
    flags & u64::from(flag.cast_unsigned()) != 0
}

/// The new thread has no id yet, so the wire belongs to the main thread, and lasts as long as the job.
fn wire_new_thread_id(cache: &Cache, address: usize) {
    wires::set(cache, rustix::process::getpid().as_raw_pid(), Purpose::ThreadId(address), address);
}
