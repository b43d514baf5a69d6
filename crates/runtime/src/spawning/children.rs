//! Starting a program in one of a job's children, so that it joins the job.
//!
//! All of the C library's ways to start a program end in its `execve`, which is [diverted](crate::c_library::diversion) here. The caller may be the
//! child of a `vfork`, on a small stack and liable to be killed. So nothing here allocates or takes a lock.

use std::cell::LazyCell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::io::Write;
use std::ptr::{self, NonNull};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;

use farside_abi::FAR_RANGE;
use farside_gate::{Call, bypass};
use farside_launch::{CHILDREN_VARIABLE, HANDOVER_VARIABLE, Invitation, PADDING_VARIABLE, PRELOAD_VARIABLE};
use rustix::mm::{MapFlags, ProtFlags};
use rustix::process::{Resource, getrlimit};

use crate::c_library::environment::{self, Strings};
use crate::c_library::limits::{self, LowerHardLimits};
use crate::job::{JOB, Job, dormancy};
use crate::state::thread::ExitKey;

/// For the variables' names, and the invitation.
const OWN_TEXT_BYTES: usize = 256 + LowerHardLimits::MAX_TEXT_BYTES;

/// Holds each thread's latest [`Sheet`]. The child of a `vfork` cannot unmap that once its `exec` has succeeded.
static SHEETS: OnceLock<ExitKey> = OnceLock::new();

/// Call it before the program runs.
pub(crate) fn prepare() {
    unsafe extern "C" fn execve(name: *const c_char, arguments: Strings, given: Strings) -> c_int {
        let call = |list: Strings| Call::new(libc::SYS_execve, &[name.addr(), arguments.addr(), list.addr()]);
        // SAFETY: the caller's contract is passed on.
        unsafe {
            start(name, arguments, given, |list| _ = bypass(&call(list)).map_err(crate::c_library::glibc::set_errno))
        };
        -1
    }
    SHEETS.get_or_init(|| ExitKey::new(Sheet::unmap));
    crate::c_library::diversion::replace(c"execve", (execve as *const ()).addr());
}

/// Calls `exec`, which runs the file at `path`, with the `given` environment; and with an invitation, if this is a child that may join.
///
/// # Safety
/// They are what `execve` takes.
pub(crate) unsafe fn start(path: *const c_char, arguments: Strings, given: Strings, exec: impl Fn(Strings)) {
    let Some(job_state) = dormancy::job_state() else { return exec(given) };
    let is_this_process = JOB.get().map_or_else(dormancy::is_this_process, Job::is_this_process);
    let exec = |list| farside_cache::passing_on_huge_page_switch(|| !is_this_process, || exec(list));
    if is_this_process && JOB.get().is_some_and(|job| job.place.is_first() && !job.place.slot.is_leaving.load(SeqCst)) {
        return limits::around_exec(|| exec(given));
    }
    job_state.note_spawn();
    // SAFETY: both have been found readable.
    let extend = |invitation| unsafe {
        let is_possible = environment::is_readable(path) && environment::are_readable(given) && has_addresses();
        let is_wanted = is_possible && !environment::entries(given).any(keeps_local) && !preloads_sanitizer(given);
        (is_wanted && farside_launch::suits_a_child(CStr::from_ptr(path)))
            .then(|| with_invitation(given, invitation))?
    };
    let stay_local = || {
        let (may_ask, may_succeed) = (may_ask_for_limits(), LazyCell::new(|| may_succeed(path, arguments, given)));
        if (!may_ask || *may_succeed) && !announce_local_program() {
            return crate::c_library::glibc::set_errno(libc::ENOSYS);
        }
        warn_of_lost_privileges(path);
        crate::job::container::release_reservation(|| *may_succeed);
        limits::around_stock_exec(may_ask, || *may_succeed, || exec(given));
    };
    let Some(list) = invitation().filter(|_| has_far_children()).and_then(extend) else {
        return stay_local();
    };
    // SAFETY: it has been found readable.
    let fits = environment::fit_an_exec(unsafe { CStr::from_ptr(path) }.count_bytes(), arguments, given);
    let exec = |list| limits::around_exec(|| exec(list));
    if !fits || is_this_process && !crate::threads::pthread::is_only_thread() {
        exec(list);
    } else {
        farside_launch::with_own_addresses(|| exec(list));
    }
    // There may have been room for all but the invitation.
    if crate::c_library::glibc::errno() == libc::E2BIG && fits {
        stay_local();
    }
}

/// By which a child calls the agent. `None` if no child can.
pub(crate) fn invitation() -> Option<&'static Invitation> {
    JOB.get().map_or_else(|| Some(&dormancy::welcome()?.invitation), |job| job.place.invitation.as_ref())
}

/// A step is invited only if that is so.
fn has_far_children() -> bool {
    JOB.get().map_or_else(dormancy::is_dormant, |job| job.place.has_far_children)
}

/// Call it before the `exec` of a program that will not join the job, as a rerun would not see that. False if the gatekeeper is dead;
/// the `exec` then fails with `ENOSYS`, as the loading of any other program does.
pub(crate) fn announce_local_program() -> bool {
    match dormancy::job_state().map(|job_state| &job_state.unseen).filter(|unseen| unseen.is_heard()) {
        Some(unseen) => unseen.announce(farside_gate::is_behind_gate),
        None => dormancy::job_state().is_none() || farside_gate::announce_local_program(),
    }
}

/// False if a filter of the program's might forbid that, and nothing else needs the call.
pub(crate) fn may_ask_for_limits() -> bool {
    has_far_children() || !crate::job::are_workers_forbidden()
}

/// False if the kernel is sure to refuse an `exec`, after which the process goes on. A search of `PATH` tries files that are not there,
/// and `xargs` lists that are too long.
pub(crate) fn may_succeed(path: *const c_char, arguments: Strings, given: Strings) -> bool {
    // SAFETY: it is read only once it has been found readable.
    let is_a_program = || farside_launch::is_a_program(unsafe { CStr::from_ptr(path) });
    environment::is_readable(path) && is_a_program() && environment::fit_an_exec(0, arguments, given)
}

/// Whether a variable says that the program is to be local, to be another job, or to be profiled.
fn keeps_local(entry: &CStr) -> bool {
    asks_for_local(entry)
        || [HANDOVER_VARIABLE, "FARSIDE_PROFILE"].iter().any(|name| environment::value(entry, name).is_some())
}

pub(super) fn asks_for_local(entry: &CStr) -> bool {
    environment::value(entry, CHILDREN_VARIABLE).is_some_and(|value| value == "local")
}

/// Whether an environment has a sanitizer loaded that needs far memory's addresses.
///
/// # Safety
/// The list is readable.
pub(super) unsafe fn preloads_sanitizer(given: Strings) -> bool {
    // SAFETY: passed on to the caller.
    let preload = unsafe { environment::entries(given) }.find_map(|entry| environment::value(entry, PRELOAD_VARIABLE));
    preload.is_some_and(|libraries| farside_launch::names_sanitizer(libraries.as_encoded_bytes()))
}

/// The gate's filter takes `no_new_privs` unless the job has `CAP_SYS_ADMIN`, and the kernel then ignores a file's privileges in silence.
fn warn_of_lost_privileges(path: *const c_char) {
    if !environment::is_readable(path) || !may_ask_for_limits() {
        return;
    }
    // SAFETY: it has been found readable.
    let path = unsafe { CStr::from_ptr(path) };
    if farside_launch::grants_privileges(path) && rustix::thread::no_new_privs() == Ok(true) {
        let text: [&[u8]; 3] = [
            b"farside: ",
            path.to_bytes(),
            b" is setuid or setgid, or has file capabilities, but gains no privileges in a job without CAP_SYS_ADMIN. \
              If it needs them, run it before or after `farside run`\n",
        ];
        // The program's own complaint will go to the same place.
        let _ = rustix::io::writev(std::io::stderr(), &text.map(std::io::IoSlice::new));
    }
}

/// Not once this thread's children are to be in another namespace of processes.
pub(crate) fn can_have_threads() -> bool {
    let namespace = |path| rustix::fs::stat(path).map(|status| status.st_ino);
    namespace(c"/proc/thread-self/ns/pid") == namespace(c"/proc/thread-self/ns/pid_for_children")
}

/// Whether the limits leave room for far memory's addresses.
pub(crate) fn has_addresses() -> bool {
    if limits::has_ceiling() {
        return limits::allow_a_start();
    }
    let is_ample = |resource| getrlimit(resource).current.is_none_or(|bytes| bytes >= FAR_RANGE.len() as u64);
    // A dormant process's reservation does not count as data, so its soft limit on that is raised only when a runtime starts.
    is_ample(Resource::As) && (is_ample(Resource::Data) || dormancy::is_dormant() && limits::allow_a_start())
}

/// The result lasts until this thread's next call.
unsafe fn with_invitation(given: Strings, invitation: &Invitation) -> Option<Strings> {
    // SAFETY: the caller has found the list readable.
    let entries = || unsafe { environment::entries(given) };
    let (runtime, users) =
        (invitation.runtime_path()?, entries().find_map(|it| environment::value(it, PRELOAD_VARIABLE)));
    let text_bytes = OWN_TEXT_BYTES + runtime.count_bytes() + users.unwrap_or_default().len();
    let (list, text) = Sheet::renew(entries().count() + 4, text_bytes)?;
    let mut rest = &mut *text;
    write!(rest, "{HANDOVER_VARIABLE}=").and_then(|()| invitation.write(&mut rest)).ok()?;
    write!(rest, "{LowerHardLimits}").ok()?;
    if users.is_some() {
        write!(rest, "\0{PADDING_VARIABLE}=").ok()?;
    }
    write!(rest, "\0{PRELOAD_VARIABLE}=").ok()?;
    let preload = users.into_iter().flat_map(|users| [users.as_encoded_bytes(), b":"]).chain([runtime.to_bytes()]);
    preload.into_iter().try_for_each(|piece| rest.write_all(piece)).ok()?;

    let theirs = entries().filter(|entry| environment::value(entry, PRELOAD_VARIABLE).is_none()).map(CStr::as_ptr);
    let ours = text.split(|&byte| byte == 0).take_while(|entry| !entry.is_empty()).map(|entry| entry.as_ptr().cast());
    list.iter_mut().zip(theirs.chain(ours)).for_each(|(place, entry)| *place = entry);
    Some(list.as_ptr())
}

/// A mapping that begins with its size.
struct Sheet;

impl Sheet {
    /// Replaces this thread's by one with so many nulls and zeros.
    fn renew(pointers: usize, text_bytes: usize) -> Option<(&'static mut [*const c_char], &'static mut [u8])> {
        let (key, bytes) = (SHEETS.get()?, (1 + pointers) * size_of::<usize>() + text_bytes);
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the new mapping is that large, and no `exec` of this thread's is using the old one.
        unsafe {
            let sheet = rustix::mm::mmap_anonymous(ptr::null_mut(), bytes, access, MapFlags::PRIVATE).ok()?;
            sheet.cast::<usize>().write(bytes);
            key.replace(NonNull::new(sheet)?).into_iter().for_each(|old| Self::unmap(old.as_ptr()));
            let list = sheet.cast::<*const c_char>().add(1);
            let text = list.add(pointers).cast();
            Some((std::slice::from_raw_parts_mut(list, pointers), std::slice::from_raw_parts_mut(text, text_bytes)))
        }
    }

    unsafe extern "C" fn unmap(sheet: *mut c_void) {
        // SAFETY: the caller gives it up.
        let _ = unsafe { bypass(&Call::new(libc::SYS_munmap, &[sheet.addr(), sheet.cast::<usize>().read()])) };
    }
}
