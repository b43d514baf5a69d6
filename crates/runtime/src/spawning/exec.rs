//! `exec` in a job: the new program is the job too, with a new heap. That is what makes wrapper scripts work.
//!
//! The job's first process stays the first if its next program can be far, and otherwise [steps down](stepping_down). All others are
//! served by [`children`], which allocates nothing and takes no lock, for the caller may be a child of `vfork`.

use std::arch::naked_asm;
use std::ffi::{CStr, CString, OsStr, c_char, c_int};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::{io, ptr};

use farside_gate::{Call, Verdict};
use farside_launch::{HANDOVER_VARIABLE, Handover, PRELOAD_VARIABLE};

use crate::c_library::environment::{self, HANDOVER, Strings, are_readable, is_readable};
use crate::c_library::glibc::{end_job, errno, next, say, set_errno};
use crate::c_library::limits;
use crate::fork;
use crate::job::{JOB, Job};
use crate::spawning::{children, stepping_down};
use crate::state::thread::Thread;

type Name = *const c_char;
type Exec = unsafe extern "C" fn(Name, Strings, Strings) -> c_int;

fn plain_exec() -> Exec {
    // SAFETY: that is its signature.
    unsafe { next!(c"execve" as Exec) }
}

fn searching_exec() -> Exec {
    // SAFETY: that is its signature.
    unsafe { next!(c"execvpe" as Exec) }
}

/// Calls `exec` with `environment`, to which a job adds its handover. `program` finds the file that is to run, by `name`.
unsafe fn replace(
    name: Name,
    arguments: Strings,
    environment: Strings,
    program: impl FnOnce() -> PathBuf,
    exec: impl FnOnce(Strings) -> c_int,
) -> c_int {
    crate::job::dormancy::await_start();
    // The kernel refuses what cannot be read.
    let Some(job) = JOB.get().filter(|job| job.is_this_process() && is_readable(name) && are_readable(environment))
    else {
        return exec(environment);
    };
    let thread = Thread::current();
    let Some(handover) = HANDOVER.get().filter(|_| job.place.is_first()) else {
        let turn = thread.inside(|| wind_up(job));
        // SAFETY: the caller gave a list of C strings, or null.
        let mut given = unsafe { environment::entries(environment) };
        job.place.slot.is_seceding.store(given.any(|it| environment::value(it, HANDOVER_VARIABLE).is_some()), SeqCst);
        job.place.slot.is_leaving.store(true, SeqCst);
        let (failure, error) = (exec(environment), errno());
        job.place.slot.is_leaving.store(false, SeqCst);
        drop(turn);
        set_errno(error);
        return failure;
    };
    // SAFETY: as above.
    let given = Vec::from_iter(unsafe { environment::entries(environment) }.map(CStr::to_owned));
    let program = program();
    let turn = thread.inside(|| wind_up(job));
    // A search of `PATH` tries files that are not there.
    let may_succeed = || {
        let is_a_program = |path: CString| farside_shelter::privately(|| farside_launch::is_a_program(&path));
        // Without `/proc`, nothing can be known of a file that is named by its descriptor.
        let is_unknown = program.starts_with("/proc/self/fd") && !Path::new("/proc/self/fd").exists();
        is_unknown || CString::new(program.as_os_str().as_bytes()).is_ok_and(is_a_program)
    };
    // SAFETY: the list has been found readable.
    let must_step_down = || unsafe { stepping_down::is_needed_for(job, &program, environment) };
    if thread.inside(|| !is_for_another_job(&given, handover) && may_succeed() && must_step_down()) {
        thread.inside(|| {
            stepping_down::begin(job);
            crate::job::container::release_reservation(|| true);
        });
        let (failure, error) = (exec(environment), errno());
        stepping_down::cancel(job);
        drop(turn);
        set_errno(error);
        return failure;
    }
    let entries = thread.inside(|| {
        with_handover(given, handover)
            .unwrap_or_else(|error| end_job(format_args!("cannot hand the job over: {error}")))
    });
    let pointers: Vec<Name> = entries.iter().map(|entry| entry.as_ptr()).chain([ptr::null()]).collect();
    if crate::threads::pthread::is_only_thread()
        && environment::fit_an_exec(program.as_os_str().len(), arguments, environment)
    {
        handover.raise_stack_limit();
    }
    let (failure, error) = (exec(pointers.as_ptr()), errno());
    // It cannot fail, as it has just succeeded.
    let _ = handover.withdraw();
    drop((pointers, entries, turn));
    set_errno(error);
    failure
}

/// What comes before any `exec` of a process with a heap. Nothing else can end the process while the result lives.
fn wind_up(job: &Job) -> impl Sized + use<> {
    let turn = crate::threads::halting::take_turn_to_end();
    crate::signalling::signals::refuse_unseen_handlers();
    crate::job::refuse_hidden_stores();
    let pause = crate::mappings::pins::Pause::begin();
    fork::take_leave();
    job.report(None);
    farside_shelter::yield_to_ending();
    (turn, pause)
}

/// Decides an `exec` that has not come through the C library's functions, and so carries no handover.
pub(crate) fn refuse_bare(call: &Call) -> Verdict {
    let job = JOB.get().filter(|job| job.is_this_process());
    if !job.is_some_and(|job| job.place.is_first()) {
        if let Some(job) = job {
            job.place.slot.is_leaving.store(true, SeqCst);
        }
        let [path, arguments, given, ..] = call.arguments.map(ptr::with_exposed_provenance::<c_char>);
        let is_by_path = call.number == libc::SYS_execve;
        let may_succeed = || !is_by_path || children::may_succeed(path, arguments.cast(), given.cast());
        limits::before_bare_exec(children::may_ask_for_limits(), may_succeed);
        return Verdict::Proceed;
    }
    say(
        "refused an `exec` by a bare system call, after which the job would ignore its budget. Put this wrapper before \
         `farside run`, or have it call the C library's `execve`",
    );
    Verdict::Return(Err(libc::EPERM))
}

/// Whether the environment is that of a nested `farside run`.
fn is_for_another_job(entries: &[CString], handover: &Handover) -> bool {
    let value = entries.iter().find_map(|entry| environment::value(entry, HANDOVER_VARIABLE));
    value.and_then(OsStr::to_str).is_some_and(|value| handover.is_superseded_by(value))
}

fn with_handover(mut entries: Vec<CString>, handover: &Handover) -> io::Result<Vec<CString>> {
    if is_for_another_job(&entries, handover) {
        return Ok(entries);
    }
    let preload = entries.iter().find_map(|entry| environment::value(entry, PRELOAD_VARIABLE));
    for (name, mut value) in handover.offer(preload)? {
        if name == HANDOVER_VARIABLE {
            value.push(limits::LowerHardLimits.to_string());
        }
        entries.retain(|entry| environment::value(entry, name).is_none());
        entries.push(CString::new([name.as_bytes(), b"=", value.as_bytes()].concat())?);
    }
    Ok(entries)
}

unsafe fn path<'a>(name: Name) -> &'a Path {
    // SAFETY: the caller gave a C string.
    Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr(name) }.to_bytes()))
}

/// The file that `execvp` would choose.
fn search(name: &Path) -> PathBuf {
    if name.as_os_str().as_bytes().contains(&b'/') {
        return name.into();
    }
    let folders = environment::get("PATH").unwrap_or("/bin:/usr/bin".as_ref());
    let mut candidates = std::env::split_paths(folders).map(|folder| folder.join(name));
    candidates.find(|path| farside_launch::is_executable(path.as_path())).unwrap_or_default()
}

/// The path of what `name` is in `folder`, unless that is the name itself. The `buffer` holds zeros.
fn whole_path<'a>(folder: c_int, name: &CStr, buffer: &'a mut [u8]) -> Option<&'a CStr> {
    let mut rest = (folder != libc::AT_FDCWD && !name.to_bytes().starts_with(b"/")).then_some(&mut *buffer)?;
    write!(rest, "/proc/self/fd/{folder}{}", if name.is_empty() { "" } else { "/" }).ok()?;
    rest.write_all(name.to_bytes()).ok()?;
    CStr::from_bytes_until_nul(buffer).ok()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn execveat(folder: c_int, name: Name, arguments: Strings, given: Strings, flags: c_int) -> c_int {
    // SAFETY: the caller's contract is passed on.
    unsafe {
        let mut buffer = [0; libc::PATH_MAX as usize];
        let whole = is_readable(name).then(|| whole_path(folder, CStr::from_ptr(name), &mut buffer)).flatten();
        let whole = whole.map_or(name, CStr::as_ptr);
        replace(
            name,
            arguments,
            given,
            || path(whole).into(),
            |environment| {
                children::start(whole, arguments, environment, |list| {
                    libc::syscall(libc::SYS_execveat, folder, name, arguments, list, flags);
                });
                -1
            },
        )
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn execve(name: Name, arguments: Strings, given: Strings) -> c_int {
    // SAFETY: the caller's contract is passed on.
    unsafe {
        replace(name, arguments, given, || path(name).into(), |environment| plain_exec()(name, arguments, environment))
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn execvpe(name: Name, arguments: Strings, given: Strings) -> c_int {
    // SAFETY: the caller's contract is passed on.
    unsafe {
        replace(
            name,
            arguments,
            given,
            || search(path(name)),
            |environment| searching_exec()(name, arguments, environment),
        )
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fexecve(file: c_int, arguments: Strings, environment: Strings) -> c_int {
    if file < 0 || arguments.is_null() || environment.is_null() {
        set_errno(libc::EINVAL);
        return -1;
    }
    // SAFETY: the caller's contract is passed on.
    unsafe { execveat(file, c"".as_ptr(), arguments, environment, libc::AT_EMPTY_PATH) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn execv(name: Name, arguments: Strings) -> c_int {
    // SAFETY: the caller's contract is passed on.
    unsafe { execve(name, arguments, environment::current()) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn execvp(name: Name, arguments: Strings) -> c_int {
    // SAFETY: the caller's contract is passed on.
    unsafe { execvpe(name, arguments, environment::current()) }
}

/// In `execle` the environment follows the null that ends the arguments.
unsafe extern "C" fn execle_with_list(name: Name, arguments: Strings) -> c_int {
    // SAFETY: the caller's contract is passed on.
    unsafe { execve(name, arguments, arguments.add(environment::entries(arguments).count() + 1).read().cast()) }
}

/// Exports a variadic function. Its five arguments in registers are pushed just below those on the stack, in place of
/// the return address, so that all form one list.
macro_rules! export_variadic {
    ($name:ident => $with_list:path) => {
        #[unsafe(no_mangle)]
        #[unsafe(naked)]
        unsafe extern "C" fn $name() {
            naked_asm!(
                "pop rax",
                "push r9", "push r8", "push rcx", "push rdx", "push rsi",
                "mov rsi, rsp",
                "push rax",
                "call {}",
                "pop rcx",
                "add rsp, 40",
                "push rcx",
                "ret",
                sym $with_list,
            )
        }
    };
}

export_variadic!(execl => execv);
export_variadic!(execlp => execvp);
export_variadic!(execle => execle_with_list);
