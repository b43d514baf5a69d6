//! A small forked child has the runtime's code, but no thread of the runtime's to decide its stopped calls. So those that it must
//! know of are *handed back*: the caller is sent a signal and told to start its call again, and the handler makes it instead.
//!
//! The handler [says so](take_back). If a call comes again without that, the process has no such handler, and is treated like any other.

use std::collections::BTreeSet;
use std::ffi::{c_int, c_long};

use farside_abi::FAR_RANGE;
use libc::{siginfo_t, ucontext_t};

use crate::Call;
use crate::instructions::SYSCALL;
use crate::listener::Stopped;
use crate::messages::Request;

/// glibc's `SIGSETXID`, which programs cannot block or handle.
const SIGNAL: c_int = 33;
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

/// The gatekeeper's part: the threads that have been sent the signal.
#[derive(Default)]
pub(crate) struct Unanswered(BTreeSet<i32>);

impl Unanswered {
    /// Says whether the signal has been sent. If so, the call must be told to start again.
    pub fn hand_back(&mut self, stopped: &Stopped) -> bool {
        let call = stopped.call();
        let is_wanted = match call.number {
            libc::SYS_mmap => call.int(3) & (libc::MAP_ANONYMOUS | libc::MAP_FIXED) == libc::MAP_ANONYMOUS,
            libc::SYS_mremap | libc::SYS_mprotect | libc::SYS_pkey_mprotect | libc::SYS_mlock | libc::SYS_mlock2 => {
                FAR_RANGE.contains(&call.arguments[0])
                    || call.number == libc::SYS_mremap && call.arguments[2] >= crate::MIN_FAR_BYTES
            }
            number => number == libc::SYS_io_uring_setup,
        };
        if self.0.len() > MOST_UNANSWERED {
            self.0.clear();
        }
        is_wanted && !self.0.remove(&stopped.thread) && send(stopped).is_some() && self.0.insert(stopped.thread)
    }

    pub fn hear(&mut self, thread: i32) {
        self.0.remove(&thread);
    }
}

/// The path of one of a thread's files. `None` under another namespace's `/proc`, which would speak of other threads.
pub(crate) fn file_of(thread: i32, name: &str) -> Option<String> {
    let is_ours = std::fs::read_link("/proc/self").is_ok_and(|id| id.as_os_str() == &*std::process::id().to_string());
    is_ours.then(|| format!("/proc/{thread}/task/{thread}/{name}"))
}

/// The thread is stopped, so its mask cannot change meanwhile.
fn send(stopped: &Stopped) -> Option<()> {
    let read = |name| Some(String::from_utf8_lossy(&std::fs::read(file_of(stopped.thread, name)?).ok()?).into_owned());
    let status = read("status")?;
    let field = |key| status.lines().find_map(|line| line.strip_prefix(key)).map(str::trim);
    let has_signal = |key| Some(u64::from_str_radix(field(key)?, 16).ok()? >> (SIGNAL - 1) & 1 == 1);
    let has_runtime = || Some(read("maps")?.contains(&format!("\n{:x}-", crate::bypass::PAGE)));
    let process: i32 =
        (has_signal("SigCgt:")? && !has_signal("SigBlk:")? && has_runtime()?).then(|| field("Tgid:"))??.parse().ok()?;
    let (number, return_address) = (stopped.call().number, stopped.return_address);
    let note = Note { signal: SIGNAL, mark: MARK, code: libc::SI_QUEUE, number, return_address, ..Note::default() };
    // SAFETY: the kernel only reads the note.
    (unsafe { libc::syscall(libc::SYS_rt_tgsigqueueinfo, process, stopped.thread, SIGNAL, &raw const note) } == 0)
        .then_some(())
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
    // SAFETY: both are 128 bytes of integers.
    let note = unsafe { &*std::ptr::from_ref(info).cast::<Note>() };
    if (note.code, note.mark) != (libc::SI_QUEUE, MARK) {
        return false;
    }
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
