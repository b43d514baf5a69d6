//! Which line gives up its memory next. This is pure policy: no choice here can make a program wrong.
//!
//! The kernel does not tell us which mapped lines are being used, so the clock is built from two queues. The oldest
//! ordinary line is unmapped, cleaned if need be, and then waits as a *spare*. If it is touched there, it is mapped
//! again without a fetch and starts afresh; if not, its frame is taken.
//!
//! A split line's pages have [ages of their own](farside_governor::paging::ages). It is queued once for each heat, by its oldest
//! run of that heat. An ordinary line counts as one run.

use std::collections::BTreeSet;

use farside_abi::{LINE_BYTES, PAGE_BYTES};
use farside_governor::paging::ages::{HEATS, Heat, Run};

use crate::address::LineId;

/// A line that was just mapped stays this long, so that an instruction that needs several lines gets them all.
const GRACE_NS: u64 = 500_000;
/// A prefetched line that is still unused after this long was abandoned, unless it is reserved.
const ABANDONED_NS: u64 = 500_000_000;
/// A tile keeps its lines between its loop's batches, and so also after the last. A hold this old yields to a pinned object.
const LAPSED_NS: u64 = 100_000_000;
/// The newest ordinary lines are spared for this long at the cost of all others: faults must have some room,
/// however greedy the hints are.
const FLOOR_NS: u64 = 50_000_000;
/// Nothing announces that a device has let go of a page. A stuck line is tried again this often, and sooner when there is
/// no other.
const RETRY_NS: u64 = 1_000_000_000;
const MAX_FLOOR_BYTES: usize = 8 * LINE_BYTES;

/// What a line's memory is being used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rank {
    /// Clean and unmapped: free for the taking.
    Spare,
    /// Mapped whole.
    Ordinary,
    /// Mapped in part.
    Split,
    /// It has only a spare that runs may be copied from.
    Unmapped,
    /// Prefetched, and not used yet.
    Prefetched,
    /// Prefetched and unused, but a loop has reserved it.
    Reserved,
    /// Part of a pinned object.
    Pinned,
    /// In use.
    Held,
    /// Being filled.
    Fetching,
    /// Being written back.
    Writing,
    /// It would not move out when that was last tried: the kernel or a device is using it.
    Stuck,
}

impl Rank {
    pub const ALL: [Self; 11] = [
        Self::Spare,
        Self::Ordinary,
        Self::Split,
        Self::Unmapped,
        Self::Prefetched,
        Self::Reserved,
        Self::Pinned,
        Self::Held,
        Self::Fetching,
        Self::Writing,
        Self::Stuck,
    ];
}

const RANKS: usize = Rank::ALL.len();

/// Why memory is wanted, which decides what may be evicted for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    /// A thread cannot go on without it: anything.
    Demand,
    /// A prefetch: nothing that is pinned, in use, or not used yet.
    Prefetch,
    /// Nobody needs it yet: as for a prefetch, but spares are left as they are.
    Cleaning,
}

/// Where a line is in the eviction queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct QueueEntry {
    pub rank: Rank,
    pub since_ns: u64,
    /// What counts towards its rank. The memory below counts as being written back, and as spare.
    pub bytes: usize,
    pub writing_bytes: usize,
    pub spare_since_ns: Option<u64>,
    /// The oldest run of each heat, if runs may leave now.
    pub runs: [Option<Run>; HEATS],
}

impl QueueEntry {
    /// Each of its places in the queues.
    pub fn victims(self, line: LineId) -> impl Iterator<Item = Victim> {
        let victim = move |part, since_ns, bytes| Victim { since_ns, line, bytes, part };
        let run = move |(run, heat): (Option<Run>, _)| {
            Some(victim(Part::Runs(heat), run?.since, run?.pages().len() * PAGE_BYTES))
        };
        let spare = self.spare_since_ns.map(|since_ns| victim(Part::Spare, since_ns, LINE_BYTES));
        let runs = self.runs.into_iter().zip(Heat::ALL).filter_map(run);
        runs.chain(spare).chain([victim(Part::All, self.since_ns, self.bytes)])
    }
}

/// What a line is to give up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Part {
    All,
    /// The oldest run of this heat, and those that go with it.
    Runs(Heat),
    Spare,
}

/// A line that was chosen, as it stood then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Victim {
    pub since_ns: u64,
    pub line: LineId,
    pub bytes: usize,
    pub part: Part,
}

/// Every line that uses memory, by rank and then by age.
#[derive(Default)]
pub(crate) struct Queues {
    lines: [BTreeSet<Victim>; RANKS],
    runs: [BTreeSet<Victim>; HEATS],
    bytes: [usize; RANKS],
    split_writes: usize,
}

impl Queues {
    pub fn update(&mut self, line: LineId, old: Option<QueueEntry>, new: Option<QueueEntry>) {
        for (entry, sign) in [(old, -1), (new, 1)].into_iter().filter_map(|(entry, sign)| Some((entry?, sign))) {
            let count =
                |total: &mut usize, amount: usize| *total = total.strict_add_signed(sign * amount.cast_signed());
            count(&mut self.bytes[entry.rank as usize], entry.bytes);
            count(&mut self.bytes[Rank::Writing as usize], entry.writing_bytes);
            count(&mut self.bytes[Rank::Spare as usize], entry.spare_since_ns.map_or(0, |_| LINE_BYTES));
            count(&mut self.split_writes, (1..LINE_BYTES).contains(&entry.writing_bytes).into());
            for victim in entry.victims(line) {
                let queue = match victim.part {
                    Part::All => &mut self.lines[entry.rank as usize],
                    Part::Spare => &mut self.lines[Rank::Spare as usize],
                    Part::Runs(heat) => &mut self.runs[heat.index()],
                };
                _ = if sign < 0 { queue.remove(&victim) } else { queue.insert(victim) };
            }
        }
    }

    pub fn bytes(&self, rank: Rank) -> usize {
        self.bytes[rank as usize]
    }

    pub fn split_writes(&self) -> usize {
        self.split_writes
    }

    pub fn surplus_split_line(&self, most_lines: usize) -> Option<Victim> {
        let lines = &self.lines[Rank::Split as usize];
        lines.first().copied().filter(|_| lines.len() >= most_lines)
    }

    /// The lines of some ranks, each oldest first.
    pub fn lines(&self, ranks: &[Rank]) -> Vec<LineId> {
        let victims = ranks.iter().flat_map(|&rank| &self.lines[rank as usize]);
        victims.filter(|victim| victim.part == Part::All).map(|victim| victim.line).collect()
    }

    /// The line to evict for `need`. `None` means that waiting is better, or all that is allowed.
    pub fn victim(&self, need: Need, capacity_bytes: usize, now_ns: u64) -> Option<Victim> {
        let age_of = |victim: &Victim| now_ns.saturating_sub(victim.since_ns);
        let first = |queue: &BTreeSet<Victim>, age_ns| queue.first().copied().filter(|victim| age_of(victim) >= age_ns);
        let oldest = |rank: Rank, age_ns: u64| first(&self.lines[rank as usize], age_ns);
        let ordinary = |age_ns| {
            let turn = |(queue, heat): (_, Heat)| first(queue, age_ns).map(|it| (heat.weigh(age_of(&it)), it));
            self.runs.iter().zip(Heat::ALL).filter_map(turn).max().map(|(_, victim)| victim)
        };
        let above_floor =
            self.bytes(Rank::Ordinary) + self.bytes(Rank::Split) > (capacity_bytes / 4).min(MAX_FLOOR_BYTES);

        let cheap = (oldest(Rank::Spare, 0).filter(|_| need != Need::Cleaning))
            .or_else(|| oldest(Rank::Prefetched, ABANDONED_NS))
            .or_else(|| oldest(Rank::Stuck, RETRY_NS))
            .or_else(|| ordinary(if above_floor { GRACE_NS } else { FLOOR_NS }));
        // A write-back in flight, or the end of a grace, will soon give room at less cost than any of the rest.
        if cheap.is_some() || need != Need::Demand || above_floor || self.bytes(Rank::Writing) > 0 {
            return cheap;
        }
        (oldest(Rank::Prefetched, GRACE_NS))
            .or_else(|| oldest(Rank::Reserved, GRACE_NS))
            .or_else(|| oldest(Rank::Held, LAPSED_NS))
            .or_else(|| oldest(Rank::Pinned, GRACE_NS))
            .or_else(|| ordinary(GRACE_NS))
            .or_else(|| oldest(Rank::Held, GRACE_NS))
            .or_else(|| oldest(Rank::Stuck, GRACE_NS))
    }
}

#[cfg(test)]
mod tests {
    use farside_governor::paging::ages::Runs;

    use super::*;

    const CAPACITY_BYTES: usize = 16 * LINE_BYTES;
    const SOON_NS: u64 = 2 * GRACE_NS;

    /// Line `i` has the `i`th rank, and all are equally old.
    fn queues(ranks: &[Rank]) -> Queues {
        let mut queues = Queues::default();
        for (index, &rank) in ranks.iter().enumerate() {
            let mut runs = Runs::default();
            if matches!(rank, Rank::Split | Rank::Ordinary) {
                runs.push(0..1, Heat::default(), 0);
            }
            let (bytes, runs) = (LINE_BYTES, runs.oldest());
            let entry = QueueEntry { rank, since_ns: 0, bytes, writing_bytes: 0, spare_since_ns: None, runs };
            queues.update(LineId::new(index), None, Some(entry));
        }
        queues
    }

    fn victim(ranks: &[Rank], need: Need, now_ns: u64) -> Option<Rank> {
        queues(ranks).victim(need, CAPACITY_BYTES, now_ns).map(|victim| ranks[victim.line.index()])
    }

    #[test]
    fn spares_go_first_but_cleaning_makes_more() {
        let ranks = [Rank::Ordinary, Rank::Spare];
        assert_eq!(victim(&ranks, Need::Demand, FLOOR_NS), Some(Rank::Spare));
        assert_eq!(victim(&ranks, Need::Cleaning, FLOOR_NS), Some(Rank::Ordinary));
    }

    #[test]
    fn a_prefetch_takes_nothing_in_use_or_not_yet_used() {
        let ranks = [Rank::Held, Rank::Pinned, Rank::Prefetched, Rank::Fetching];
        assert_eq!(victim(&ranks, Need::Prefetch, SOON_NS), None);
        assert_eq!(victim(&ranks, Need::Prefetch, ABANDONED_NS), Some(Rank::Prefetched));
    }

    #[test]
    fn a_reserved_line_is_never_taken_for_abandoned() {
        assert_eq!(victim(&[Rank::Reserved], Need::Prefetch, 100 * ABANDONED_NS), None);
        assert_eq!(victim(&[Rank::Reserved, Rank::Ordinary], Need::Demand, ABANDONED_NS), Some(Rank::Ordinary));
        assert_eq!(victim(&[Rank::Reserved, Rank::Held], Need::Demand, SOON_NS), Some(Rank::Reserved));
    }

    #[test]
    fn a_demand_takes_a_held_line_last_and_never_within_its_grace() {
        assert_eq!(victim(&[Rank::Held, Rank::Pinned], Need::Demand, SOON_NS), Some(Rank::Pinned));
        assert_eq!(victim(&[Rank::Held, Rank::Writing], Need::Demand, SOON_NS), None);
        assert_eq!(victim(&[Rank::Held], Need::Demand, SOON_NS), Some(Rank::Held));
        assert_eq!(victim(&[Rank::Held], Need::Demand, GRACE_NS - 1), None);
    }

    #[test]
    fn an_old_hold_yields_to_a_pinned_object() {
        assert_eq!(victim(&[Rank::Pinned, Rank::Held], Need::Demand, LAPSED_NS), Some(Rank::Held));
        assert_eq!(victim(&[Rank::Pinned, Rank::Held], Need::Prefetch, LAPSED_NS), None);
    }

    #[test]
    fn faults_keep_a_little_room_from_pinned_lines_while_they_use_it() {
        let ranks = [Rank::Pinned, Rank::Split];
        assert_eq!(victim(&ranks, Need::Demand, SOON_NS), Some(Rank::Pinned));
        assert_eq!(victim(&ranks, Need::Demand, FLOOR_NS), Some(Rank::Split));
    }
}
