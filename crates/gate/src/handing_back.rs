//! A small forked child has the runtime's code, but no thread of the runtime's to decide its stopped calls. So those that it must
//! know of are *handed back*: the caller is sent a signal and told to start its call again, and the handler makes it instead.
//!
//! The handler [says so](take_back). If a call comes again without that, the process has no such handler, and is treated like any other.
//!
//! A signal could overrun the program's stack. So a thread without a [landing](crate::landing) is sent one only for a call that could
//! not be made otherwise. What its other calls map is [noted](crate::unseen).

use std::collections::BTreeSet;
use std::ffi::{c_int, c_long};

use farside_abi::FAR_RANGE;
use libc::{siginfo_t, ucontext_t};

use crate::Call;
use crate::instructions::SYSCALL;
use crate::landing::has_landing;
use crate::listener::Stopped;
use crate::messages::Request;
use crate::threads::{self, Mappings, Status};
use crate::unseen::Unseen;

/// glibc's `SIGSETXID`, which programs cannot block or handle.
pub const SIGNAL: c_int = 33;
const MARK: c_int = crate::REQUEST_ADVICE;
/// In the place of a call's number.
const NUDGE: c_long = -1;
/// A child is nudged again when it has grown by this much.
const NUDGE_STEP_KIB: u64 = 4 << 10;
/// A thread that is killed before its handler has run is never heard of again.
const MOST_UNANSWERED: usize = 4096;

/// A `siginfo_t` of the kind that `sigqueue` sends.
#[derive(Default)]
#[repr(C)]
struct Note {
    signal: c_int,
    mark: c_int,
    code: c_int,
    number: c_long,
    return_address: usize,
    rest: [usize; 12],
}

impl Note {
    fn of(info: &siginfo_t) -> Option<&Self> {
        // SAFETY: both are 128 bytes of integers.
        Some(unsafe { &*std::ptr::from_ref(info).cast::<Self>() })
            .filter(|it| (it.code, it.mark) == (libc::SI_QUEUE, MARK))
    }
}

/// The gatekeeper's part: the threads that have been sent the signal.
#[derive(Default)]
pub(crate) struct Unanswered(BTreeSet<i32>);

impl Unanswered {
    /// Says whether the signal has been sent. If so, the call must be told to start again.
    pub fn hand_back(&mut self, stopped: &Stopped, unseen: &mut Unseen) -> bool {
        let (call, thread) = (stopped.call(), stopped.thread);
        let is_far = FAR_RANGE.contains(&call.arguments[0]);
        let (is_needed, maps_heap) = match call.number {
            libc::SYS_mmap if call.int(3) & (libc::MAP_ANONYMOUS | libc::MAP_FIXED) == libc::MAP_ANONYMOUS => {
                (false, true)
            }
            libc::SYS_mremap if is_far || call.arguments[2] >= crate::MIN_FAR_BYTES => (is_far, true),
            libc::SYS_pkey_mprotect | libc::SYS_mlock | libc::SYS_mlock2 if is_far => (true, false),
            libc::SYS_mprotect if is_far => (false, false),
            libc::SYS_io_uring_setup => (false, false),
            _ => return false,
        };
        if self.0.len() > MOST_UNANSWERED {
            self.0.clear();
        }
        let status = Status::of(thread);
        // Every child that has the runtime's code has the handler.
        if status.as_ref().is_some_and(|status| !status.handles(SIGNAL)) {
            return false;
        }
        let mappings = Mappings::of(thread);
        if mappings.as_ref().is_some_and(|mappings| !mappings.have_runtime()) {
            return false;
        }
        let may_send = |status: &Status| mappings.is_some() && (is_needed || has_landing(thread, status));
        let send = |status| send(thread, &status, call.number, stopped.return_address);
        let is_sent = !self.0.remove(&thread) && status.filter(may_send).is_some_and(send) && self.0.insert(thread);
        if maps_heap && !is_sent {
            unseen.note(thread, mappings.as_ref());
        }
        is_sent
    }

    pub fn hear(&mut self, thread: i32) {
        self.0.remove(&thread);
    }
}

/// The thread is stopped, so its mask cannot change meanwhile.
fn send(thread: i32, status: &Status, number: c_long, return_address: usize) -> bool {
    let note = Note { signal: SIGNAL, mark: MARK, code: libc::SI_QUEUE, number, return_address, ..Note::default() };
    // SAFETY: the kernel only reads the note.
    let queue =
        |process: i32| unsafe { libc::syscall(libc::SYS_rt_tgsigqueueinfo, process, thread, SIGNAL, &raw const note) };
    status.handles(SIGNAL) && !status.blocks(SIGNAL) && status.process().map(queue) == Some(0)
}

/// Has a small child look at its size, if it has grown since it had `nudged_at_kib`. Only the guardian may call it, while the child waits
/// for a page. The signal is sent only if an instruction of the child's own has faulted, so it interrupts no system call.
pub fn nudge(process: i32, nudged_at_kib: &mut u64) {
    let Some(status) = Status::of(process) else { return };
    let [kib, threads, tracer] = ["RssAnon:", "Threads:", "TracerPid:"].map(|key| status.number(key).unwrap_or(0));
    let is_in_no_call = || threads::read(process, "syscall").is_some_and(|call| call.starts_with("-1 "));
    let is_due = kib >= *nudged_at_kib + NUDGE_STEP_KIB && (threads, tracer) == (1, 0);
    if is_due && is_in_no_call() && has_landing(process, &status) && send(process, &status, NUDGE, 0) {
        *nudged_at_kib = kib;
    }
}

/// Whether a signal is from [`nudge`].
pub fn is_nudge(info: &siginfo_t) -> bool {
    Note::of(info).is_some_and(|note| note.number == NUDGE)
}

/// The handler's part. If the signal hands a call back, `make` is given that and the address that it returns to.
/// Says whether the signal was such.
#[expect(clippy::cast_possible_truncation, reason = "addresses are 64 bits wide")]
pub fn take_back(
    info: &siginfo_t,
    context: &mut ucontext_t,
    make: impl FnOnce(&Call, usize) -> Result<usize, c_int>,
) -> bool {
    use libc::{REG_R8, REG_R9, REG_R10, REG_RAX, REG_RDI, REG_RDX, REG_RIP, REG_RSI};
    let Some(note) = Note::of(info) else { return false };
    let _ = crate::job::ask(Request::TakenBack);
    let registers = &mut context.uc_mcontext.gregs;
    let word = |name: c_int| registers[name.cast_unsigned() as usize].cast_unsigned() as usize;
    // Otherwise another signal's handler has come between, and the call will be stopped again.
    if word(REG_RIP) + SYSCALL.len() == note.return_address && registers[REG_RAX as usize] == note.number {
        let call = Call::new(note.number, &[REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9].map(word));
        let result = make(&call, note.return_address);
        registers[REG_RAX as usize] =
            result.map_or_else(|error| -i64::from(error), |value| (value as u64).cast_signed());
        registers[REG_RIP as usize] = (note.return_address as u64).cast_signed();
    }
    true
}
