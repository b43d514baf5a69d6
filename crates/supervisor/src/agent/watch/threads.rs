//! How long the job's threads have run the program's own code, and how many have lived side by side.
//!
//! The sampler knows when a thread is outside Farside, but not whether it is working there or asleep at a barrier. The
//! kernel knows how long it was runnable, but not in whose code. The lesser of the two is the estimate.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use farside_launch::{Sample, ThreadTime};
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
    /// The threads that lived at the last look.
    last: BTreeMap<u32, Clocks>,
    looked_at_ns: u64,
}

/// What the threads have done between two looks.
pub struct Use {
    /// In the program, summed over threads.
    pub program_ns: u64,
    /// Of those that used far memory, the most that are known to have lived at one time.
    pub far_threads: usize,
}

impl Threads {
    pub fn new(pid: u32) -> Self {
        Self { folder: format!("/proc/{pid}/task").into(), last: BTreeMap::new(), looked_at_ns: 0 }
    }

    /// Their use since the last call, given what the sampler saw meanwhile.
    pub fn look(&mut self, sampled: &BTreeMap<u32, ThreadTime>) -> Use {
        let began_at_ns = Sample::now_ns();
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
        let program_ns = living.chain(ended).sum();
        let lives = sampled.iter().filter_map(|(id, time)| {
            let (first_ns, last_ns) = time.far_span_ns?;
            let first_ns = if self.last.contains_key(id) { first_ns.min(self.looked_at_ns) } else { first_ns };
            Some((first_ns, if now.contains_key(id) { last_ns.max(began_at_ns) } else { last_ns }))
        });
        let far_threads = most_at_once(lives);
        (self.last, self.looked_at_ns) = (now, Sample::now_ns());
        Use { program_ns, far_threads }
    }
}

/// The largest number of these spans that have a moment in common. Each includes both its ends.
fn most_at_once(spans: impl Iterator<Item = (u64, u64)>) -> usize {
    let (mut starts, mut ends): (Vec<_>, Vec<_>) = spans.unzip();
    starts.sort_unstable();
    ends.sort_unstable();
    let open_at = |(index, &start): (usize, &u64)| index + 1 - ends.partition_point(|&end| end < start);
    starts.iter().enumerate().map(open_at).max().unwrap_or(0)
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

#[cfg(test)]
mod tests {
    use super::*;

    /// No thread has an id from here on.
    const ENDED: u32 = 1 << 30;

    fn far_threads(threads: &mut Threads, spans: impl IntoIterator<Item = (u32, (u64, u64))>) -> usize {
        let time = |(id, span)| (id, ThreadTime { far_span_ns: Some(span), ..ThreadTime::default() });
        threads.look(&spans.into_iter().map(time).collect()).far_threads
    }

    #[test]
    fn threads_that_follow_each_other_count_as_one() {
        let batches =
            (0..20).map(|thread| (ENDED + thread, (u64::from(thread / 2) * 10, u64::from(thread / 2) * 10 + 9)));
        assert_eq!(far_threads(&mut Threads::new(std::process::id()), batches), 2);
    }

    #[test]
    fn threads_that_live_count_while_they_sleep_and_until_they_end() {
        let mut threads = Threads::new(std::process::id());
        let both_live = std::sync::Barrier::new(2);
        let (sender, ids) = std::sync::mpsc::channel();
        let mut both = Vec::new();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                sender.send(rustix::thread::gettid()).unwrap();
                both_live.wait();
            });
            both.extend([ids.recv().unwrap(), rustix::thread::gettid()].map(|id| id.as_raw_pid().cast_unsigned()));
            let count = far_threads(&mut threads, [(both[0], (1, 1)), (both[1], (2, 2))]);
            both_live.wait();
            assert_eq!(count, 2);
        });
        let now_ns = Sample::now_ns();
        assert_eq!(far_threads(&mut threads, [(both[0], (now_ns, now_ns)), (both[1], (now_ns + 1, now_ns + 1))]), 2);
    }
}
