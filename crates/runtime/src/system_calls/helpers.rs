//! Keeps the job's *helpers*, which are its gatekeeper, agent and guardian, out of the way of a program that ends processes wholesale.
//!
//! A signal to all processes spares them. And where the job is a container's first process, they cannot but be its descendants,
//! so they are *hidden*: `/proc` does not list them, and `kill` does nothing to them. They block all signals but the two that matter here.

use std::ffi::{CStr, c_int, c_long};

use farside_gate::{Call, bypass};
use farside_shelter::{Newcomers, proc};
use rustix::fs::{Mode as FileMode, OFlags, RawDir};

use super::syscalls::returned;
use super::transfers::stand_ins;
use crate::c_library::glibc;
use crate::c_library::symbols::look_up;
use crate::state::thread::Thread;

/// For `kill`, every process that the caller may signal.
const ALL_PROCESSES: c_int = -1;
const MAX_SIGNAL: c_int = 64;

stand_ins! {
    kill c"kill": (target, signal) => serve(&Call::new(libc::SYS_kill, &[target, signal]));
    killpg c"killpg": (group, signal) => serve(&Call::new(libc::SYS_kill, &[group.wrapping_neg(), signal]));
}

/// The session that all helpers are in.
#[derive(Clone, Copy)]
pub(super) struct Helpers {
    session: c_int,
    are_hidden: bool,
}

impl Helpers {
    /// `None` if the gatekeeper is out of sight, or if a seccomp filter of the program's might forbid the search.
    fn find() -> Option<Self> {
        let gatekeeper = farside_gate::gatekeeper_id();
        if gatekeeper == 0 || crate::job::are_workers_forbidden() {
            return None;
        }
        let session = session_of(gatekeeper)?;
        Some(Self { session, are_hidden: session != gatekeeper })
    }

    /// Like [`find`](Self::find), if they are hidden.
    pub(super) fn hidden() -> Option<Self> {
        Self::find().filter(|helpers| helpers.are_hidden)
    }

    /// Whether `process` is one of them. Unless they [are confirmed](Self::are_confirmed), it may be a stranger.
    pub(super) fn include(self, process: c_int) -> bool {
        session_of(process) == Some(self.session)
    }

    /// False in another namespace of processes, where the gatekeeper's id is a stranger's.
    pub(super) fn are_confirmed() -> bool {
        let is_gatekeeper = || {
            let command = std::fs::read(format!("/proc/{}/cmdline", farside_gate::gatekeeper_id()));
            command.is_ok_and(|words| words.ends_with(b"\0gatekeeper\0"))
        };
        let errno = glibc::errno();
        let are_confirmed = proc::is_of_this_namespace() && Thread::current().inside(is_gatekeeper);
        glibc::set_errno(errno);
        are_confirmed
    }
}

fn session_of(process: c_int) -> Option<c_int> {
    // SAFETY: it takes no pointer.
    let session = unsafe { bypass(&Call::new(libc::SYS_getsid, &[process.cast_unsigned() as usize])) };
    session.ok()?.try_into().ok().filter(|&session| session > 0)
}

/// Makes a `kill` that would hit a helper.
fn serve(call: &Call) -> Option<c_long> {
    let (target, signal) = (call.int(0), call.int(1));
    let helpers = match (target, signal) {
        (0, _) => return None,
        (_, libc::SIGKILL | libc::SIGSTOP) => Helpers::find()?,
        // The signal would do them no harm, but the call must fail if only they are left.
        // Otherwise the kernel sends it, at one instant: a search would also reach the processes that its handlers start.
        (ALL_PROCESSES, 0..=MAX_SIGNAL) => {
            let helpers = Helpers::hidden().filter(|_| Helpers::are_confirmed())?;
            return signal_all_but(helpers, 0).filter(Result::is_err).map(returned);
        }
        _ => return None,
    };
    if target == ALL_PROCESSES {
        return Helpers::are_confirmed().then(|| signal_all_but(helpers, signal))?.map(returned);
    }
    // A group of helpers has its leader's id.
    let is_hidden = helpers.are_hidden && helpers.include(target.wrapping_abs()) && Helpers::are_confirmed();
    // It succeeds, as the job's file of children names one of them, and a child that has not been reaped can always be signalled.
    is_hidden.then_some(0)
}

/// Does what the kernel does for [`ALL_PROCESSES`]. `None` if they cannot be listed.
fn signal_all_but(helpers: Helpers, signal: c_int) -> Option<Result<usize, c_int>> {
    let newcomers = Newcomers::from_now_on();
    let folder = rustix::fs::open(c"/proc", OFlags::DIRECTORY | OFlags::CLOEXEC, FileMode::empty()).ok()?;
    let mut result = Err(libc::ESRCH);
    let mut send_to = |process: u32| {
        if process != 1 && process != std::process::id() && !helpers.include(process.cast_signed()) {
            // SAFETY: it takes no pointer.
            let sent =
                unsafe { bypass(&Call::new(libc::SYS_kill, &[process as usize, signal.cast_unsigned() as usize])) };
            // The kernel counts a process that refuses the signal, too.
            if sent != Err(libc::ESRCH) {
                result = Ok(0);
            }
        }
    };
    let mut buffer = [std::mem::MaybeUninit::uninit(); 512];
    let mut entries = RawDir::new(&folder, &mut buffer);
    while let Some(Ok(entry)) = entries.next() {
        if let Some(process) = entry.file_name().to_str().ok().and_then(|name| name.parse().ok()) {
            send_to(process);
        }
    }
    newcomers.for_each(&mut send_to);
    Some(result)
}
