//! Finding a job's other processes by their mark, from inside one of them. Nothing here locks or allocates.

use std::ffi::CStr;
use std::io::Write;
use std::mem::MaybeUninit;
use std::ops::ControlFlow;
use std::sync::atomic::Ordering::SeqCst;

use rustix::fs::{Mode, OFlags, RawDir};
use rustix::process::{Pid, Resource, Signal, kill_process};

use crate::Ending;
use crate::newcomers::Newcomers;
use crate::proc::{self, number};

/// The soft limits that carry marks, with their lines in `/proc/PID/limits`. Linux ignores the first, and no thread could reach a
/// mark's value of the second. Either is enough, as a site or a script may need the other.
pub const MARKED_LIMITS: [(Resource, &str); 2] =
    [(Resource::Locks, "Max file locks"), (Resource::Rttime, "Max realtime timeout")];

/// The values of a process's [`MARKED_LIMITS`], with `u64::MAX` for no limit. `prlimit` would not tell of another user's.
pub fn marked_limits(pid: u32) -> Option<[u64; 2]> {
    let (mut path, mut text) = ([0; 32], [0; 1536]);
    write!(&mut path[..], "/proc/{pid}/limits").ok()?;
    let file = rustix::fs::open(CStr::from_bytes_until_nul(&path).ok()?, OFlags::CLOEXEC, Mode::empty()).ok()?;
    let bytes = rustix::io::read(file, &mut text).ok()?;
    let text = str::from_utf8(&text[..bytes]).ok()?;
    let [first, second] = MARKED_LIMITS.map(|(_, name)| {
        let soft = text.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?;
        Some(soft.parse().unwrap_or(u64::MAX))
    });
    Some([first?, second?])
}

/// Whether a limit is some job's mark. No site sets one so vast.
pub fn is_mark(limit: u64) -> bool {
    limit >> 62 == 1
}

/// Whether the caller is certainly the last of its job's processes. It gives up as soon as `may_go_on` is false.
pub fn is_last_process(ending: &Ending, mut may_go_on: impl FnMut() -> bool) -> bool {
    let look =
        |_, is_marked| if is_marked || !may_go_on() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    visit_others(ending, look).is_some()
}

/// Signals all that have the job's mark, but for this process and the first. It goes round until no more have come.
pub(crate) fn signal(ending: &Ending, signal: Signal) {
    let mut before = None;
    while let Some(count) = signal_once(ending, signal).filter(|&count| before.is_none_or(|before| count > before)) {
        before = Some(count);
    }
}

fn signal_once(ending: &Ending, signal: Signal) -> Option<usize> {
    let mut count = 0;
    visit_others(ending, |pid, is_marked| {
        let is_meant = is_marked && pid.as_raw_pid().cast_unsigned() != ending.first_pid.load(SeqCst);
        count += usize::from(is_meant && kill_process(pid, signal).is_ok());
        ControlFlow::Continue(())
    })?;
    Some(count)
}

/// Gives `visit` each of the machine's other processes, and whether that has the job's mark. `None` unless it has had all.
fn visit_others(ending: &Ending, mut visit: impl FnMut(Pid, bool) -> ControlFlow<()>) -> Option<()> {
    let (own, mark, mut buffer) = (std::process::id(), ending.mark.load(SeqCst), [MaybeUninit::uninit(); 1024]);
    proc::is_of_this_namespace().then_some(())?;
    let folder = rustix::fs::open(c"/proc", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()).ok()?;
    // Any of the job's processes could have written the mark, so it must be no limit that strangers have.
    let is_marked = |pid| is_mark(mark) && marked_limits(pid).is_some_and(|limits| limits.contains(&mark));
    // This also shows that a descriptor is left for those files.
    if !is_marked(own) {
        return None;
    }
    let mut visit = |pid: u32| match pid == own {
        true => Some(()),
        false => visit(Pid::from_raw(pid.cast_signed())?, is_marked(pid)).continue_value(),
    };
    let (mut newcomers, mut entries) = (Newcomers::from_now_on(), RawDir::new(folder, &mut buffer));
    while let Some(entry) = entries.next() {
        if let Some(pid) = number(entry.ok()?.file_name().to_bytes()) {
            visit(pid)?;
        }
    }
    newcomers.try_for_each(visit)
}
