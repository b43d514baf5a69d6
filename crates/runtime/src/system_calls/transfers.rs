//! The C library's functions that open, read and write, for the sake of [a few files](crate::mappings::proc_files).
//!
//! On any other file each makes a test or two, and jumps to the original.

use std::ffi::{CStr, OsStr, c_char, c_int, c_long, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use farside_cache::Intent;
use farside_gate::{Call, bypass};
use libc::FILE;

use crate::c_library::glibc::{errno, next, read_memory, set_errno};
use crate::c_library::symbols::look_up;
use crate::mappings::proc_files::{self, Buffers, POSITION, folder_of, is_far_offset, is_own_file, thread_counts};
use crate::state::mode::Mode;
use crate::state::thread::Thread;
use crate::system_calls::syscalls::returned;

/// Of `_fileno` and `_flags2`, in `<bits/types/struct_FILE.h>`.
const DESCRIPTOR_OFFSET: usize = 112;
const FLAGS_OFFSET: usize = 116;

/// The program has opened a `pagemap`, or has moved the position of one of these files to far memory.
pub(crate) static HAS_SOUGHT: AtomicBool = AtomicBool::new(false);

/// Each row says how to serve the call. If that gives `None`, the call is passed on. A row with `then` makes the call first, and
/// amends its result. Arguments are taken as whole registers.
macro_rules! stand_ins {
    ($($($name:ident $symbol:literal),*: $arguments:tt $how:tt $serve:expr;)*) => {
        $($(stand_ins!(@one $name $symbol $arguments $how $serve);)*)*

        /// They are not exported, or they would hide a program's own `read` in an archive from the linker.
        pub(crate) fn replacements() -> Vec<(&'static CStr, usize)> {
            vec![$($(($symbol, ($name as *const ()).addr())),*),*]
        }
    };
    (@one $name:ident $symbol:literal ($($argument:ident),*) then $amend:expr) => {
        unsafe extern "C" fn $name($($argument: usize),*) -> c_long {
            type Function = unsafe extern "C" fn($($argument: usize),*) -> c_long;
            // SAFETY: that is its signature, and the caller's contract is passed on.
            unsafe { $amend(look_up!(in_glibc, $symbol as Function)($($argument),*)) }
        }
    };
    (@one $name:ident $symbol:literal ($($argument:ident),*) => $serve:expr) => {
        unsafe extern "C" fn $name($($argument: usize),*) -> c_long {
            type Function = unsafe extern "C" fn($($argument: usize),*) -> c_long;
            // SAFETY: that is its signature, and the caller's contract is passed on.
            $serve.unwrap_or_else(|| unsafe { look_up!(in_glibc, $symbol as Function)($($argument),*) })
        }
    };
}
pub(super) use stand_ins;

stand_ins! {
    read c"read": (file, to, bytes) => transfer(Intent::Read, file, Buffers::One(to, bytes), POSITION);
    __read_chk c"__read_chk": (file, to, bytes, room) => read_checked(file, to, bytes, POSITION, room);
    pread c"pread", pread64 c"pread64": (file, to, bytes, at) => transfer(Intent::Read, file, Buffers::One(to, bytes), at);
    __pread_chk c"__pread_chk", __pread64_chk c"__pread64_chk":
        (file, to, bytes, at, room) => read_checked(file, to, bytes, at, room);
    readv c"readv": (file, to, count) => transfer(Intent::Read, file, Buffers::Many(to, count), POSITION);
    preadv c"preadv", preadv64 c"preadv64", preadv2 c"preadv2", preadv64v2 c"preadv64v2":
        (file, to, count, at, flags) => transfer(Intent::Read, file, Buffers::Many(to, count), at);

    write c"write": (file, from, bytes) => write_at_position(file, from, bytes);
    pwrite c"pwrite", pwrite64 c"pwrite64":
        (file, from, bytes, at) => transfer(Intent::Write, file, Buffers::One(from, bytes), at);
    writev c"writev": (file, from, count) => transfer(Intent::Write, file, Buffers::Many(from, count), POSITION);
    pwritev c"pwritev", pwritev64 c"pwritev64", pwritev2 c"pwritev2", pwritev64v2 c"pwritev64v2":
        (file, from, count, at, flags) => transfer(Intent::Write, file, Buffers::Many(from, count), at);

    lseek c"lseek", lseek64 c"lseek64": (file, offset, whence) => note_seek(file, offset);

    open c"open", open64 c"open64", __open_2 c"__open_2", __open64_2 c"__open64_2":
        (path, flags, mode) then |file| opened(file, libc::AT_FDCWD, path);
    openat c"openat", openat64 c"openat64", __openat_2 c"__openat_2", __openat64_2 c"__openat64_2":
        (folder, path, flags, mode) then |file| opened(file, descriptor_in(folder), path);
    freopen c"freopen", freopen64 c"freopen64": (path, mode, stream) then |result| reopened(result, path, stream);
}

/// Every stream on a file is filled by one function of the C library's. This [diverts](crate::c_library::diversion) it, for the
/// files that [count threads](thread_counts). Call it before the program runs.
pub(crate) fn prepare() {
    crate::c_library::diversion::replace(c"_IO_file_read", (fill_stream as *const ()).addr());
}

unsafe extern "C" fn fill_stream(stream: *mut FILE, to: usize, bytes: usize) -> c_long {
    const IS_NO_CANCELLATION_POINT: c_int = 2;
    type Read = unsafe extern "C" fn(usize, usize, usize) -> c_long;
    // SAFETY: the C library gives a stream and a buffer, and that is the signature of its `read`.
    unsafe {
        let [descriptor, flags] =
            [DESCRIPTOR_OFFSET, FLAGS_OFFSET].map(|at| stream.byte_add(at).cast::<c_int>().read());
        let file = descriptor.cast_unsigned() as usize;
        if thread_counts::is_suspect(descriptor)
            && !Thread::current().is_inside()
            && let Some(result) = transfer(Intent::Read, file, Buffers::One(to, bytes), POSITION)
        {
            return result;
        }
        if flags & IS_NO_CANCELLATION_POINT != 0 {
            return returned(bypass(&Call::new(libc::SYS_read, &[file, to, bytes])));
        }
        look_up!(in_glibc, c"read" as Read)(file, to, bytes)
    }
}

/// Amends the `result` of a call that is made through the C library's `syscall`.
///
/// # Safety
/// The call has just returned that.
pub(crate) unsafe fn amend(call: &Call, result: c_long) -> c_long {
    if let (libc::SYS_open, Ok(file @ 0..)) = (call.number, c_int::try_from(result)) {
        // SAFETY: passed on to the caller.
        unsafe { super::overcommit::deny(call, file) };
    }
    let (base, path) = match call.number {
        libc::SYS_open => (libc::AT_FDCWD, call.arguments[0]),
        libc::SYS_openat | libc::SYS_openat2 => (call.int(0), call.arguments[1]),
        _ => return result,
    };
    // SAFETY: passed on to the caller.
    unsafe { opened(result, base, path) }
}

#[inline]
fn descriptor_in(register: usize) -> c_int {
    Call::new(0, &[register]).int(0)
}

/// # Safety
/// An `open` of `path`, from the folder `base`, has just returned `file`, which is an `int`.
#[inline]
unsafe fn opened(file: c_long, base: c_int, path: usize) -> c_long {
    #[expect(clippy::cast_possible_truncation, reason = "the register's upper half holds garbage")]
    let descriptor = file as c_int;
    // SAFETY: the kernel has read that path.
    if descriptor < 0 || unsafe { guard_page_map(descriptor, base, path as _) } {
        return file;
    }
    let errno = errno();
    // SAFETY: the program has not been given it.
    unsafe { rustix::io::close(descriptor) };
    returned(Err(errno))
}

/// A stream that is reopened reads without our stand-ins, so it cannot read a `pagemap` at all.
///
/// # Safety
/// A `freopen` of `path` and `stream` has just returned `result`.
unsafe fn reopened(result: c_long, path: usize, stream: usize) -> c_long {
    // SAFETY: passed on to the caller.
    let is_safe =
        result == 0 || path == 0 || unsafe { guard_page_map(libc::fileno(stream as _), libc::AT_FDCWD, path as _) };
    if is_safe { result } else { 0 }
}

/// If a new descriptor is for a `pagemap`, [guards](proc_files::guard) it. If that fails, it sets `errno` and returns false.
///
/// # Safety
/// `path` is a C string.
#[inline]
unsafe fn guard_page_map(descriptor: c_int, base: c_int, path: *const c_char) -> bool {
    // SAFETY: passed on to the caller.
    let path = unsafe { CStr::from_ptr(path) }.to_bytes();
    thread_counts::note_opened(descriptor, path);
    let substitute = |descriptor| {
        let is_guarded = proc_files::guard(descriptor, base, Path::new(OsStr::from_bytes(path)));
        // Another process may get far memory later.
        HAS_SOUGHT.fetch_or(is_guarded == Ok(true) || path.ends_with(b"pagemap"), Relaxed);
        is_guarded.err().map(Err)
    };
    !proc_files::may_name_page_map(path) || in_job(descriptor.cast_unsigned() as usize, substitute).is_none()
}

/// The same for a call that is made through the C library's `syscall`.
pub(crate) fn serve(call: &Call) -> Option<c_long> {
    let [file, buffer, count, at, ..] = call.arguments;
    let (one, many) = (Buffers::One(buffer, count), Buffers::Many(buffer, count));
    match call.number {
        libc::SYS_lseek => note_seek(file, buffer),
        libc::SYS_read => transfer(Intent::Read, file, one, POSITION),
        libc::SYS_pread64 => transfer(Intent::Read, file, one, at),
        libc::SYS_readv => transfer(Intent::Read, file, many, POSITION),
        libc::SYS_preadv | libc::SYS_preadv2 => transfer(Intent::Read, file, many, at),
        libc::SYS_write => transfer(Intent::Write, file, one, POSITION),
        libc::SYS_writev => transfer(Intent::Write, file, many, POSITION),
        _ => None,
    }
}

/// Does `work` with a descriptor inside the runtime, if this is a job.
#[cold]
#[inline(never)]
fn in_job(file: usize, work: impl FnOnce(c_int) -> Option<Result<usize, c_int>>) -> Option<c_long> {
    let descriptor = descriptor_in(file);
    matches!(Mode::get(), Mode::Far | Mode::Forked)
        .then(|| Thread::current().inside(|| work(descriptor)))?
        .map(returned)
}

#[inline]
fn note_seek(file: usize, offset: usize) -> Option<c_long> {
    if !is_far_offset(offset) {
        return None;
    }
    in_job(file, move |descriptor| {
        HAS_SOUGHT.fetch_or(proc_files::is_served(descriptor, offset), Relaxed);
        None
    })
}

/// The C library reports an overflow.
#[inline]
fn read_checked(file: usize, to: usize, bytes: usize, at: usize, room_bytes: usize) -> Option<c_long> {
    (bytes <= room_bytes).then(|| transfer(Intent::Read, file, Buffers::One(to, bytes), at))?
}

#[inline]
fn write_at_position(file: usize, from: usize, bytes: usize) -> Option<c_long> {
    let keep_dirty = move |descriptor| {
        is_own_file(descriptor, "clear_refs").then(crate::c_library::soft_dirty::say_that_bits_stay).map(|()| Ok(bytes))
    };
    let may_be_far = || Mode::get() == Mode::Far || crate::job::dormancy::is_dormant();
    let may_clear = (1..=b"4\n\0".len()).contains(&bytes) && may_be_far() && first_byte(from) == b'4';
    let cleared = may_clear.then(|| in_job(file, keep_dirty)).flatten();
    cleared.or_else(|| transfer(Intent::Write, file, Buffers::One(from, bytes), POSITION))
}

#[inline(never)]
fn first_byte(address: usize) -> u8 {
    let mut byte = [0];
    read_memory(address, &mut byte);
    byte[0]
}

#[inline]
fn transfer(intent: Intent, file: usize, buffers: Buffers, at: usize) -> Option<c_long> {
    let is_suspect = intent == Intent::Read && thread_counts::is_suspect(descriptor_in(file));
    if !HAS_SOUGHT.load(Relaxed) && !is_far_offset(at) && !is_suspect {
        return None;
    }
    in_job(file, move |descriptor| proc_files::transfer(intent, descriptor, buffers, at))
}

/// A `FILE` is local, for the sake of forks.
macro_rules! open_locally {
    ($($name:ident $symbol:literal $file:ty, $path:expr);*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(file: $file, mode: *const c_char) -> *mut FILE {
            type Open = unsafe extern "C" fn($file, *const c_char) -> *mut FILE;
            // SAFETY: that is its signature, and the caller's contract is passed on.
            Thread::current().locally(|| unsafe { serve_stream(next!($symbol as Open)(file, mode), mode, $path(file)) })
        }
    )*};
}

open_locally!(fopen c"fopen" *const c_char, Some; fopen64 c"fopen64" *const c_char, Some; fdopen c"fdopen" c_int, |_| None);

/// A stream seeks and writes without our stand-ins. So if `stream` is one of the files about memory, the program gets one that uses them.
///
/// # Safety
/// It has just been opened with this `mode`, and by this `path` if there is one.
unsafe fn serve_stream(stream: *mut FILE, mode: *const c_char, path: Option<*const c_char>) -> *mut FILE {
    #[repr(C)]
    struct Callbacks([*const c_void; 4]);
    type Open = unsafe extern "C" fn(*mut FILE, *const c_char, Callbacks) -> *mut FILE;

    unsafe fn file_of(stream: *mut FILE) -> usize {
        // SAFETY: passed on to the caller.
        unsafe { libc::fileno(stream) }.cast_unsigned() as usize
    }
    unsafe extern "C" fn on_read(stream: *mut FILE, to: usize, bytes: usize) -> c_long {
        // SAFETY: the C library gives a buffer, and the stream below.
        unsafe { read(file_of(stream), to, bytes) }
    }
    unsafe extern "C" fn on_write(stream: *mut FILE, from: usize, bytes: usize) -> c_long {
        // SAFETY: likewise.
        unsafe { write(file_of(stream), from, bytes) }.max(0)
    }
    unsafe extern "C" fn on_seek(stream: *mut FILE, offset: &mut usize, whence: usize) -> c_int {
        // SAFETY: likewise.
        let position = unsafe { lseek(file_of(stream), *offset, whence) };
        usize::try_from(position).map(|position| *offset = position).map_or(-1, |()| 0)
    }

    // SAFETY: the caller's. The new stream owns the old one.
    unsafe {
        if stream.is_null() || !matches!(Mode::get(), Mode::Far | Mode::Forked) {
            return stream;
        }
        let descriptor = libc::fileno(stream);
        if path.is_some_and(|path| !guard_page_map(descriptor, libc::AT_FDCWD, path)) {
            let errno = errno();
            libc::fclose(stream);
            set_errno(errno);
            return std::ptr::null_mut();
        }
        let path = path.map(|path| CStr::from_ptr(path).to_bytes());
        let is_served = path.is_none_or(proc_files::may_name_page_map)
            && Thread::current().inside(|| proc_files::is_page_map(descriptor));
        let is_open_on = |name: &str| {
            path.is_none_or(|path| path.ends_with(name.as_bytes()))
                && Thread::current().inside(|| folder_of(descriptor, name).is_some())
        };
        if !is_served && !is_open_on("mem") && !is_open_on("clear_refs") {
            return stream;
        }
        let callbacks = Callbacks([on_read as _, on_write as _, on_seek as _, libc::fclose as _]);
        let served = look_up!(in_glibc, c"fopencookie" as Open)(stream, mode, callbacks);
        if served.is_null() {
            libc::fclose(stream);
        } else {
            served.byte_add(DESCRIPTOR_OFFSET).cast::<c_int>().write(descriptor);
        }
        served
    }
}
