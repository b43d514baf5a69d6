//! Hides the runtime's descriptors from a program that closes or replaces descriptors that it did not open.

use std::ffi::{c_int, c_long, c_uint};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};

use farside_gate::{Call, Verdict, bypass};
use rustix::fs::OFlags;
use rustix::process::{Resource, getrlimit};

use crate::c_library::caller::{Caller, export_with_caller};
use crate::c_library::glibc::{next, set_errno};
use crate::job::{JOB, Job, dormancy, growth};
use crate::state::mode::Mode;

unsafe extern "C" {
    fn __close(descriptor: c_int) -> c_int;
    fn __dup2(from: c_int, onto: c_int) -> c_int;
}

/// Makes room for the job's sockets, above the program's own descriptors.
pub(crate) fn open_shelter() {
    farside_shelter::open(farside_shelter::floor_under(farside_shelter::file_limits()[1]));
}

/// Whether the hard limit leaves room for a connection to each of many lenders. False without `/proc`.
pub(crate) fn has_room_for_shelter() -> bool {
    let limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX).min(farside_shelter::LIMIT as u64);
    let room = libc::FD_SETSIZE as u64 / 2;
    // The folder's size is the number of open files.
    rustix::fs::stat(c"/proc/self/fd").is_ok_and(|folder| folder.st_size.cast_unsigned().max(room) + room <= limit)
}

/// Fills the standard descriptors that are closed, for the time of a late start. That opens files at the lowest free numbers,
/// which the program's other threads may be reading or writing. On a plug those calls fail as they do on a closed descriptor.
pub(crate) struct Plugs(Vec<OwnedFd>);

impl Plugs {
    pub(crate) fn insert() -> Self {
        let open = || rustix::fs::open(c"/", OFlags::PATH | OFlags::CLOEXEC, rustix::fs::Mode::empty()).ok();
        Self(std::iter::from_fn(open).take_while(|plug| is_standard(plug.as_raw_fd())).collect())
    }
}

impl Drop for Plugs {
    fn drop(&mut self) {
        // The program may have put a file of its own there.
        let is_replaced = |plug: &OwnedFd| !rustix::fs::fcntl_getfl(plug).is_ok_and(|it| it.contains(OFlags::PATH));
        self.0.drain(..).filter(is_replaced).for_each(std::mem::forget);
    }
}

fn is_standard(descriptor: c_int) -> bool {
    (0..=libc::STDERR_FILENO).contains(&descriptor)
}

/// A program that closes a standard descriptor counts on its next file to get that number, which no start must take meanwhile.
fn expect_close(descriptor: c_int) {
    if is_standard(descriptor) {
        growth::expect_change_beside_threads();
    }
}

/// A forked child must not hold its parent's connections open.
pub(crate) fn close_sheltered(except: &[RawFd]) {
    for descriptor in farside_shelter::all().filter(|descriptor| !except.contains(descriptor)) {
        farside_shelter::forget(descriptor);
        // SAFETY: the threads that owned it are not in this process.
        let _ = unsafe { bypass(&Call::new(libc::SYS_close, &[descriptor.cast_unsigned() as usize])) };
    }
}

/// Decides a `close`, `close_range`, `dup2` or `dup3` that has not come by the C library's wrapper.
pub(crate) fn serve(call: &Call) -> Verdict {
    match call.number {
        libc::SYS_close if farside_shelter::holds(call.int(0)) => Verdict::Return(Err(libc::EBADF)),
        libc::SYS_dup2 | libc::SYS_dup3 if farside_shelter::holds(call.int(1)) => Verdict::Return(Err(libc::EBUSY)),
        libc::SYS_close_range => {
            let [first, last] = [0, 1].map(|index| call.int(index).cast_unsigned());
            // SAFETY: the program has asked for it, and all of its threads have one table.
            Verdict::Return(unsafe { close_unsheltered(first, last, call.int(2)) }.map(|()| 0))
        }
        _ => Verdict::Proceed,
    }
}

/// The kernel's `close_range`, around the sheltered descriptors. The error is an `errno`.
unsafe fn close_unsheltered(mut first: c_uint, last: c_uint, flags: c_int) -> Result<(), c_int> {
    // A thread with a table of its own would not see the sockets that other threads open for it later.
    if flags & libc::CLOSE_RANGE_UNSHARE.cast_signed() != 0 && JOB.get().is_some_and(Job::is_this_process) {
        return Err(libc::EINVAL);
    }
    let close_plainly = |first: c_uint, last: c_uint| {
        let call = Call::new(libc::SYS_close_range, &[first, last, flags.cast_unsigned()].map(|word| word as usize));
        // SAFETY: the caller's contract is passed on.
        unsafe { bypass(&call) }.map(drop)
    };
    for sheltered in farside_shelter::all().map(c_int::cast_unsigned).filter(|&sheltered| sheltered <= last) {
        if first < sheltered {
            close_plainly(first, sheltered - 1)?;
        }
        if first <= sheltered && sheltered == last {
            return Ok(());
        }
        first = first.max(sheltered + 1);
    }
    close_plainly(first, last)
}

export_with_caller!(close(descriptor: c_int) -> c_int, "rsi" => close_for);

unsafe extern "C" fn close_for(descriptor: c_int, caller: Caller) -> c_int {
    if farside_shelter::holds(descriptor) {
        if !caller.is_runtime() {
            return fail(libc::EBADF);
        }
        farside_shelter::forget(descriptor);
    }
    if caller.is_runtime() {
        // SAFETY: the caller's contract is passed on. Unlike glibc's `close`, this is no cancellation point.
        return if unsafe { libc::syscall(libc::SYS_close, descriptor) } == 0 { 0 } else { -1 };
    }
    expect_close(descriptor);
    // SAFETY: the caller's contract is passed on.
    unsafe { __close(descriptor) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn dup2(from: c_int, onto: c_int) -> c_int {
    // SAFETY: the caller's contract is passed on.
    objection_to_copy(from, onto).map_or_else(|| unsafe { __dup2(from, onto) }, fail)
}

/// An `errno`, if either descriptor is the runtime's.
fn objection_to_copy(from: c_int, onto: c_int) -> Option<c_int> {
    // A start that is under way may have a descriptor there for the moment.
    dormancy::await_start();
    [(from, libc::EBADF), (onto, libc::EBUSY)]
        .into_iter()
        .find_map(|(it, error)| farside_shelter::holds(it).then_some(error))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn dup3(from: c_int, onto: c_int, flags: c_int) -> c_int {
    if let Some(error) = objection_to_copy(from, onto) {
        return fail(error);
    }
    // SAFETY: the caller's contract is passed on.
    let returned =
        unsafe { libc::syscall(libc::SYS_dup3, c_long::from(from), c_long::from(onto), c_long::from(flags)) };
    if returned < 0 { -1 } else { onto }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn close_range(first: c_uint, last: c_uint, flags: c_int) -> c_int {
    expect_close(first.cast_signed());
    dormancy::await_start();
    // SAFETY: the caller's contract is passed on.
    unsafe { close_unsheltered(first, last, flags) }.map_or_else(fail, |()| 0)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn closefrom(first: c_int) {
    // SAFETY: the caller's contract is passed on. Outside a job the kernel may be too old for `close_range`.
    unsafe {
        if matches!(Mode::get(), Mode::Far | Mode::Forked) {
            close_range(first.max(0).cast_unsigned(), c_uint::MAX, 0);
        } else {
            next!(c"closefrom" as unsafe extern "C" fn(c_int))(first);
        }
    }
}

fn fail(error: c_int) -> c_int {
    set_errno(error);
    -1
}
