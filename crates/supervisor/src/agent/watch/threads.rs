//! How long the job's threads have run the program's own code.
//!
//! The sampler knows when a thread is outside Farside, but not whether it is working there or asleep at a barrier. The
//! kernel knows how long it was runnable, but not in whose code. The lesser of the two is the estimate.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use farside_launch::ThreadTime;
use farside_shelter::proc::Stat;

/// The kernel's figures for a thread.
#[derive(Clone, Copy, Default)]
struct Clocks {
    /// On a core or waiting for one, so that a crowded machine does not look like a slow runtime.
    runnable_ns: u64,
    user_ns: u64,
}

pub struct Threads {
    folder: PathBuf,
    last: BTreeMap<u32, Clocks>,
}

impl Threads {
    pub fn new(pid: u32) -> Self {
        Self { folder: format!("/proc/{pid}/task").into(), last: BTreeMap::new() }
    }

    /// The program's time since the last call, summed over threads, given what the sampler saw meanwhile.
    pub fn program_ns(&mut self, sampled: &BTreeMap<u32, ThreadTime>) -> u64 {
        let read = |entry: std::fs::DirEntry| {
            let id = entry.file_name().to_str()?.parse().ok()?;
            Some((id, read_clocks(&entry.path(), sampled.contains_key(&id))?))
        };
        let now: BTreeMap<_, _> = self.folder.read_dir().into_iter().flatten().flatten().filter_map(read).collect();
        let living = now.iter().map(|(id, now)| {
            let last = self.last.get(id).copied().unwrap_or_default();
            let runnable_ns = now.runnable_ns.saturating_sub(last.runnable_ns);
            program_part(Clocks { runnable_ns, user_ns: now.user_ns.saturating_sub(last.user_ns) }, sampled.get(id))
        });
        let ended = sampled.iter().filter(|(id, _)| !now.contains_key(id)).map(|(_, time)| time.outside_ns);
        let total = living.chain(ended).sum();
        self.last = now;
        total
    }
}

fn program_part(spent: Clocks, sampled: Option<&ThreadTime>) -> u64 {
    let Some(sampled) = sampled else { return spent.runnable_ns };
    // Entering a fault and being woken from it happen outside the handler, and take about as long as serving it.
    let runnable_ns = spent.runnable_ns.saturating_sub(sampled.fault_ns).max(spent.user_ns);
    // A thread that only ever faults has never been seen outside.
    if sampled.outside_ns + sampled.inside_ns == 0 { runnable_ns } else { runnable_ns.min(sampled.outside_ns) }
}

/// `None` for one of the runtime's own threads, and for one that has ended.
fn read_clocks(folder: &Path, is_programs: bool) -> Option<Clocks> {
    let status = std::fs::read(folder.join("stat")).ok()?;
    if !is_programs && String::from_utf8_lossy(&status).contains("(farside-") {
        return None;
    }
    let ns_a_tick = 1_000_000_000 / rustix::param::clock_ticks_per_second();
    let ns = |field: Stat| Some(field.in_text::<u64>(&status)? * ns_a_tick);
    let (user_ns, system_ns) = (ns(Stat::UserTicks)?, ns(Stat::SystemTicks)?);
    let schedule = std::fs::read_to_string(folder.join("schedstat")).unwrap_or_default();
    let runnable_ns: u64 = schedule.split_whitespace().take(2).filter_map(|ns| ns.parse::<u64>().ok()).sum();
    Some(Clocks { runnable_ns: runnable_ns.max(user_ns + system_ns), user_ns })
}
