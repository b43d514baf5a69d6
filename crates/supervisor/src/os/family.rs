//! Finding a process's descendants.

use farside_shelter::Newcomers;
use farside_shelter::proc::{self, Stat};
use rustix::process::{Pid, Signal, kill_process};

/// Every process of this machine; or none if /proc is another namespace's, whose ids would here be those of strangers.
pub fn all() -> impl Iterator<Item = u32> {
    let entries =
        std::fs::read_dir("/proc").ok().filter(|_| proc::is_of_this_namespace()).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

/// Like [`all`], and then the [newcomers](Newcomers), of which some may come twice. Act on each before taking the next.
pub fn all_and_newcomers() -> impl Iterator<Item = u32> {
    let newcomers = proc::is_of_this_namespace().then(Newcomers::from_now_on);
    all().chain(newcomers.into_iter().flatten())
}

/// `None` once the process has gone.
pub fn parent_of(pid: u32) -> Option<u32> {
    Stat::Parent.in_text(&std::fs::read(format!("/proc/{pid}/stat")).ok()?)
}

/// Puts each process after its ancestors.
pub fn sort_by_descent(pids: &mut [u32]) {
    pids.sort_by_cached_key(|&pid| std::iter::successors(Some(pid), |&pid| parent_of(pid)).count());
}

/// The process group that `leader` has founded.
pub fn group_of(leader: u32) -> Vec<u32> {
    // SAFETY: it takes and returns integers.
    all().filter(|pid| unsafe { libc::getpgid(pid.cast_signed()) } == leader.cast_signed()).collect()
}

/// The processes that descend from `roots`, after those. It leaves out each that `belongs` denies, with its descendants.
pub fn family_of(roots: Vec<u32>, belongs: impl Fn(u32) -> bool) -> Vec<u32> {
    let all = all().filter_map(|pid| Some((pid, parent_of(pid)?)));
    let mut others: Vec<_> = all.filter(|(pid, _)| !roots.contains(pid)).collect();
    let mut family = roots;
    while let Some(at) = others.iter().position(|(_, parent)| family.contains(parent)) {
        family.extend(Some(others.swap_remove(at).0).filter(|&pid| belongs(pid)));
    }
    family
}

/// Whether a process runs this same program.
pub fn runs_farside(pid: u32) -> bool {
    std::fs::read_link(format!("/proc/{pid}/exe")).ok() == std::env::current_exe().ok()
}

/// Any of them may have just ended.
pub fn signal(pids: &[u32], signal: Signal) {
    pids.iter().filter_map(|pid| Pid::from_raw(pid.cast_signed())).for_each(|pid| _ = kill_process(pid, signal));
}
