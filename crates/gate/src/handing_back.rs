//! A small forked child has the runtime's code, but no thread of the runtime's to decide its stopped calls. So those that it must
//! know of are *handed back*: the caller is sent a signal and told to start its call again, and the handler makes it instead.
//!
//! The handler [says so](take_back). If a call comes again without that, the process has no such handler, and is treated like any other.
//!
//! A signal could overrun the program's stack. So none is sent for a call that only maps local memory. That is
//! [noted](crate::unseen) instead.

use std::collections::BTreeSet;
use std::ffi::{c_int, c_long};

use farside_abi::FAR_RANGE;
use libc::{siginfo_t, ucontext_t};

use crate::Call;
use crate::instructions::SYSCALL;
use crate::listener::Stopped;
use crate::messages::Request;
use crate::threads::{Mappings, Status};
use crate::unseen::Unseen;

/// glibc's `SIGSETXID`, which programs cannot block or handle.
pub const SIGNAL: c_int = 33;
const MARK: c_int = crate::REQUEST_ADVICE;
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
            libc::SYS_io_uring_setup => (true, false),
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
        let send = |status| send(thread, &status, call.number, stopped.return_address);
        let is_sent = !self.0.remove(&thread)
            && status.filter(|_| is_needed && mappings.is_some()).is_some_and(send)
            && self.0.insert(thread);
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
