//! Starts again the C library's calls that a signal has interrupted at the gate.
//!
//! Until the gatekeeper has taken a stopped call, a handler without `SA_RESTART` makes it fail with `EINTR`, which no program
//! expects of a `prctl`, say. The call has then done nothing. So the handler's stand-in winds it back, as if the signal had come
//! just before it. The kernel has overwritten the call's number by then, but the C library's code tells what it was. Other code
//! may compute its numbers, so its calls still fail, unless their arguments bear the guess out.

use std::ffi::c_long;
use std::os::fd::BorrowedFd;

use farside_gate::{CLibrary, Call};
use libc::{REG_R8, REG_R9, REG_R10, REG_RAX, REG_RDI, REG_RDX, REG_RIP, REG_RSI};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::fs::{FileType, OFlags};

use crate::c_library::caller::C_LIBRARY;

const INSTRUCTION_BYTES: i64 = 2;

/// The calls that the gate stops although the C library makes them, and that wait for nothing when it does.
const BRIEF: [c_long; 12] = [
    libc::SYS_open,
    libc::SYS_openat,
    libc::SYS_fcntl,
    libc::SYS_ioctl,
    libc::SYS_prctl,
    libc::SYS_unshare,
    libc::SYS_mmap,
    libc::SYS_munmap,
    libc::SYS_mprotect,
    libc::SYS_madvise,
    libc::SYS_msync,
    libc::SYS_process_madvise,
];
/// Those that may wait for their descriptor, and are then interrupted in any process.
const WAITING: [c_long; 4] = [libc::SYS_vmsplice, libc::SYS_sendto, libc::SYS_sendmsg, libc::SYS_sendmmsg];

/// Call it in a handler, with the context that the signal has interrupted.
#[inline]
pub(crate) fn undo(context: &mut libc::mcontext_t) {
    if context.gregs[REG_RAX as usize] == -c_long::from(libc::EINTR) {
        wind_back(&mut context.gregs);
    }
}

#[inline(never)]
fn wind_back(registers: &mut [i64; 23]) {
    #[expect(clippy::cast_possible_truncation, reason = "addresses are 64 bits wide")]
    let word = |register: i32| registers[register.unsigned_abs() as usize].cast_unsigned() as usize;
    let arguments = [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9].map(word);
    let was_stopped = |&number: &c_long| {
        let call = Call::new(number, &arguments);
        call.matches_a_rule(false) && (BRIEF.contains(&number) || WAITING.contains(&number) && !would_wait(&call))
    };
    let number = match C_LIBRARY.get().filter(|library| library.contains(word(REG_RIP))) {
        Some(library) => library.number_of_call_before(word(REG_RIP)).filter(was_stopped),
        None => {
            (word(libc::REG_RCX) == word(REG_RIP)).then(|| bare_call_on_a_file(word(REG_RIP), &arguments)).flatten()
        }
    };
    if let Some(number) = number {
        registers[REG_RAX as usize] = number;
        registers[REG_RIP as usize] -= INSTRUCTION_BYTES;
    }
}

/// The number of a read or a seek that was stopped only because `pagemap` has such offsets too.
#[inline(never)]
fn bare_call_on_a_file(return_address: usize, arguments: &[usize]) -> Option<c_long> {
    const CALLS: [c_long; 4] = [libc::SYS_lseek, libc::SYS_pread64, libc::SYS_preadv, libc::SYS_preadv2];
    let matches = |number: &c_long| Call::new(*number, arguments).matches_a_rule(true);
    let file = Some(Call::new(0, arguments).int(0)).filter(|&file| file >= 0 && CALLS.iter().any(matches))?;
    let mut code = [0; 64];
    crate::c_library::glibc::read_memory(return_address - code.len(), &mut code)?;
    let number = CLibrary::number_of_last_call(&code).filter(|number| CALLS.contains(number) && matches(number))?;
    // SAFETY: the kernel checks its number.
    let kind = FileType::from_raw_mode(rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw(file) }).ok()?.st_mode);
    (kind.is_file() || kind.is_block_device()).then_some(number)
}

fn would_wait(call: &Call) -> bool {
    let is_impatient = match call.number {
        libc::SYS_vmsplice => call.int(3).cast_unsigned() & libc::SPLICE_F_NONBLOCK != 0,
        libc::SYS_sendmsg => call.int(2) & libc::MSG_DONTWAIT != 0,
        _ => call.int(3) & libc::MSG_DONTWAIT != 0,
    };
    if is_impatient || call.int(0) < 0 {
        return false;
    }
    // SAFETY: the kernel checks its number, and neither call changes anything.
    let file = unsafe { BorrowedFd::borrow_raw(call.int(0)) };
    // `vmsplice` pays no heed to the descriptor's flag.
    let is_blocking = call.number == libc::SYS_vmsplice
        || rustix::fs::fcntl_getfl(file).is_ok_and(|flags| !flags.contains(OFlags::NONBLOCK));
    let awaited = if call.number == libc::SYS_vmsplice { PollFlags::IN | PollFlags::OUT } else { PollFlags::OUT };
    is_blocking && rustix::event::poll(&mut [PollFd::new(&file, awaited)], Some(&Timespec::default())) != Ok(1)
}
