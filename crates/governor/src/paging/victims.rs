//! Which line gives up its memory next. This is pure policy: no choice here can make a program wrong.
//!
//! The kernel does not tell us which mapped lines are being used, so the clock is built from two queues. The oldest
//! ordinary line is unmapped, cleaned if need be, and then waits as a *spare*. If it is touched there, it is mapped
//! again without a fetch and starts afresh; if not, its frame is taken.
//!
//! A split line's pages have [ages of their own](super::ages). It is queued once for each heat, by its oldest
//! run of that heat. An ordinary line counts as one run.

use std::collections::BTreeSet;

use farside_abi::{LINE_BYTES, PAGE_BYTES};

use super::ages::{HEATS, Heat, Run};

/// A line that was just mapped stays this long, so that an instruction that needs several lines gets them all.
const GRACE_NS: u64 = 500_000;
/// A line counts as being in use for this long. Faults keep a few such lines, however greedy the hints are. An older hold yields to
/// a pinned object: a tile keeps its lines between its loop's batches, and so also after the last.
const IN_USE_NS: u64 = 50_000_000;
/// What was to pass soon is taken to last after this long. A prefetched line is then abandoned, unless it is reserved. A stuck
/// one is not just being read from a disk, and as nothing announces that a device has let go, it is tried again this often.
pub const LASTING_NS: u64 = 500_000_000;
const MAX_RESERVE_BYTES: usize = 64 * LINE_BYTES;
/// The line that a thread is waiting for, and the next.
const FEW_RESERVATIONS: usize = 2;
const MAX_FLOOR_BYTES: usize = 8 * LINE_BYTES;

/// What a line's memory is being used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rank {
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
    /// Every rank.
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
pub enum Need {
    /// A thread cannot go on without it: anything.
    Demand,
    /// A prefetch: nothing that is pinned, in use, or not used yet.
    Prefetch,
    /// Nobody needs it yet: as for a prefetch, but spares are left as they are, and faults that thrash get their floor.
    Cleaning,
}

/// Where a line is in the eviction queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QueueEntry {
    /// What its memory is used for.
    pub rank: Rank,
    /// Since when it has had that rank, or was last known to be used.
    pub since_ns: u64,
    /// What counts towards its rank.
    pub bytes: usize,
    /// What counts as being written back.
    pub writing_bytes: usize,
    /// Since when it has had a spare, beside its pages.
    pub spare_since_ns: Option<u64>,
    /// The oldest run of each heat, if runs may leave now.
    pub runs: [Option<Run>; HEATS],
}

impl QueueEntry {
    /// Each of its places in the queues.
    pub fn victims<L: Copy>(self, line: L) -> impl Iterator<Item = Victim<L>> {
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
pub enum Part {
    /// Everything.
    All,
    /// The oldest run of this heat, and those that go with it.
    Runs(Heat),
    /// The spare from which its runs are being copied.
    Spare,
}

/// A line that was chosen, as it stood then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Victim<L> {
    /// Since when the part has been as it is.
    pub since_ns: u64,
    /// The caller's name for the line.
    pub line: L,
    /// The size of the part.
    pub bytes: usize,
    /// What is to leave.
    pub part: Part,
}

/// Every line that uses memory, by rank and then by age.
pub struct Queues<L> {
    lines: [BTreeSet<Victim<L>>; RANKS],
    runs: [BTreeSet<Victim<L>>; HEATS],
    bytes: [usize; RANKS],
    split_writes: usize,
    /// Those that threads are evicting just now.
    taken: Vec<Victim<L>>,
}

impl<L> Default for Queues<L> {
    fn default() -> Self {
        let (lines, runs, bytes, split_writes, taken) = Default::default();
        Self { lines, runs, bytes, split_writes, taken }
    }
}

/// How much is kept free or spare, where all else is whole lines. It is also the most that a thread has on its way out.
pub fn reserve_bytes(capacity_bytes: usize) -> usize {
    (capacity_bytes / 16).clamp(LINE_BYTES, MAX_RESERVE_BYTES)
}

impl<L: Copy + Ord> Queues<L> {
    /// Whether to evict ahead of need, if `free_bytes` are used by nothing. That may be less than none.
    pub fn is_reserve_low(&self, capacity_bytes: usize, free_bytes: isize) -> bool {
        let leaving_bytes = self.bytes(Rank::Writing) + self.taken.iter().map(|victim| victim.bytes).sum::<usize>();
        let idle_bytes = (self.bytes(Rank::Spare) + leaving_bytes).saturating_add_signed(free_bytes);
        let unhinted_bytes = idle_bytes + self.bytes(Rank::Ordinary) + self.bytes(Rank::Split);
        // Runs leave no spare that could be taken back, so room that is made ahead for them lies unused.
        let whole_bytes = capacity_bytes.saturating_sub(self.bytes(Rank::Split) / 3 * 2);
        idle_bytes < reserve_bytes(whole_bytes.min(4 * unhinted_bytes))
    }

    /// Dirty pages that have been unmapped are sent once so much more has been evicted. A bound on the waiting pages themselves would let
    /// them keep their room for ever in a job that has gone on to reading.
    pub fn parking_bytes(&self) -> usize {
        (self.bytes(Rank::Ordinary) + self.bytes(Rank::Split)) / 8
    }

    /// Whether a thread that has so many `reservations` may prefetch another line.
    ///
    /// A third of the budget may be on its way. A thread that has a few lines of that gets more only while as many are left
    /// for the others: their lines would become demands, which go before the prefetches of every job.
    pub fn has_room_ahead(&self, capacity_bytes: usize, reservations: usize) -> bool {
        let ahead_bytes = [Rank::Prefetched, Rank::Reserved, Rank::Fetching].map(|rank| self.bytes(rank)).iter().sum();
        let left_lines = (capacity_bytes / 3).saturating_sub(ahead_bytes).div_ceil(LINE_BYTES);
        left_lines > 0 && reservations <= left_lines.max(FEW_RESERVATIONS)
    }

    /// Moves a line from its `old` places to its `new` ones.
    pub fn update(&mut self, line: L, old: Option<QueueEntry>, new: Option<QueueEntry>) {
        self.taken.retain(|victim| victim.line != line);
        for (entry, other, sign) in [(old, new, -1), (new, old, 1)] {
            let Some(entry) = entry else { continue };
            // A victim does not name its rank, and a coarse clock may give two ranks the same time.
            let other = other.filter(|other| other.rank == entry.rank);
            let changes = |victim: &Victim<L>| other.is_none_or(|other| other.victims(line).all(|it| it != *victim));
            let count =
                |total: &mut usize, amount: usize| *total = total.strict_add_signed(sign * amount.cast_signed());
            count(&mut self.bytes[entry.rank as usize], entry.bytes);
            count(&mut self.bytes[Rank::Writing as usize], entry.writing_bytes);
            count(&mut self.bytes[Rank::Spare as usize], entry.spare_since_ns.map_or(0, |_| LINE_BYTES));
            count(&mut self.split_writes, (1..LINE_BYTES).contains(&entry.writing_bytes).into());
            for victim in entry.victims(line).filter(changes) {
                let queue = match victim.part {
                    Part::All => &mut self.lines[entry.rank as usize],
                    Part::Spare => &mut self.lines[Rank::Spare as usize],
                    Part::Runs(heat) => &mut self.runs[heat.index()],
                };
                _ = if sign < 0 { queue.remove(&victim) } else { queue.insert(victim) };
            }
        }
    }

    /// Notes that a thread is about to evict `victim`. Until its line next moves in the queues, others are given other lines if there
    /// are any. A line keeps its place while its pages are being unmapped, so they would all wait for that one, and evict in turn.
    pub fn take(&mut self, victim: Victim<L>) {
        if !self.is_taken(&victim) {
            self.taken.push(victim);
        }
    }

    /// Undoes [`Self::take`], for an eviction that has changed nothing.
    pub fn put_back(&mut self, victim: Victim<L>) {
        self.taken.retain(|taken| *taken != victim);
    }

    fn is_taken(&self, victim: &Victim<L>) -> bool {
        self.taken.iter().any(|taken| taken.line == victim.line)
    }

    /// The oldest of a queue that is `is_due`, and if possible not taken.
    fn first(&self, queue: &BTreeSet<Victim<L>>, is_due: impl Fn(&Victim<L>) -> bool) -> Option<Victim<L>> {
        let due = || queue.iter().copied().take_while(&is_due);
        due().find(|victim| !self.is_taken(victim)).or_else(|| due().next())
    }

    /// The memory of a rank.
    pub fn bytes(&self, rank: Rank) -> usize {
        self.bytes[rank as usize]
    }

    /// How many write-backs of parts of lines are in flight.
    pub fn split_writes(&self) -> usize {
        self.split_writes
    }

    /// How many lines are mapped in part.
    pub fn split_lines(&self) -> usize {
        self.lines[Rank::Split as usize].len()
    }

    /// The one of those that has gone longest without a fault.
    pub fn oldest_split_line(&self) -> Option<Victim<L>> {
        self.first(&self.lines[Rank::Split as usize], |_| true)
    }

    /// The lines of some ranks, each oldest first.
    pub fn lines(&self, ranks: &[Rank]) -> Vec<L> {
        let victims = ranks.iter().flat_map(|&rank| &self.lines[rank as usize]);
        victims.filter(|victim| victim.part == Part::All).map(|victim| victim.line).collect()
    }

    /// The line to evict for `need`. `None` means that waiting is better, or all that is allowed.
    pub fn victim(&self, need: Need, capacity_bytes: usize, now_ns: u64) -> Option<Victim<L>> {
        let age_of = |victim: &Victim<L>| now_ns.saturating_sub(victim.since_ns);
        let first = |queue, age_ns| self.first(queue, |victim| age_of(victim) >= age_ns);
        let oldest = |rank: Rank, age_ns: u64| first(&self.lines[rank as usize], age_ns);
        let ordinary = |age_ns| {
            let turn = |(queue, heat): (_, Heat)| first(queue, age_ns).map(|it| (heat.weigh(age_of(&it)), it));
            self.runs.iter().zip(Heat::ALL).filter_map(turn).max().map(|(_, victim)| victim)
        };
        let above_floor =
            self.bytes(Rank::Ordinary) + self.bytes(Rank::Split) > (capacity_bytes / 4).min(MAX_FLOOR_BYTES);
        // Slow faults make pages that are in use look idle. If they keep coming back, an old hint's line goes in their place.
        let or_old_hint = |victim: Victim<L>| {
            let is_starved = !above_floor && need != Need::Prefetch && victim.part != Part::Runs(Heat::default());
            let hint = oldest(Rank::Reserved, LASTING_NS).or_else(|| oldest(Rank::Held, LASTING_NS));
            hint.filter(|_| is_starved).unwrap_or(victim)
        };

        let cheap = (oldest(Rank::Spare, 0).filter(|_| need != Need::Cleaning))
            .or_else(|| oldest(Rank::Prefetched, LASTING_NS))
            .or_else(|| oldest(Rank::Stuck, LASTING_NS))
            .or_else(|| ordinary(if above_floor { GRACE_NS } else { IN_USE_NS }).map(or_old_hint));
        // A write-back in flight, or the end of a grace, will soon give room at less cost than any of the rest.
        if cheap.is_some() || need != Need::Demand || above_floor || self.bytes(Rank::Writing) > 0 {
            return cheap;
        }
        (oldest(Rank::Prefetched, GRACE_NS))
            .or_else(|| oldest(Rank::Reserved, GRACE_NS))
            .or_else(|| oldest(Rank::Held, IN_USE_NS))
            .or_else(|| oldest(Rank::Pinned, GRACE_NS))
            .or_else(|| ordinary(GRACE_NS))
            .or_else(|| oldest(Rank::Held, GRACE_NS))
            .or_else(|| oldest(Rank::Stuck, GRACE_NS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::paging::ages::Runs;

    const CAPACITY_BYTES: usize = 16 * LINE_BYTES;
    const SOON_NS: u64 = 2 * GRACE_NS;

    /// Line `i` has the `i`th rank, and all are equally old.
    fn queues(ranks: &[Rank]) -> Queues<usize> {
        let mut queues = Queues::default();
        for (index, &rank) in ranks.iter().enumerate() {
            let mut runs = Runs::default();
            if matches!(rank, Rank::Split | Rank::Ordinary) {
                runs.push(0..1, Heat::default(), 0);
            }
            let (bytes, runs) = (LINE_BYTES, runs.oldest());
            let entry = QueueEntry { rank, since_ns: 0, bytes, writing_bytes: 0, spare_since_ns: None, runs };
            queues.update(index, None, Some(entry));
        }
        queues
    }

    fn victim(ranks: &[Rank], need: Need, now_ns: u64) -> Option<Rank> {
        queues(ranks).victim(need, CAPACITY_BYTES, now_ns).map(|victim| ranks[victim.line])
    }

    #[test]
    fn a_line_may_change_its_rank_within_one_tick_of_the_clock() {
        let (bytes, runs) = (LINE_BYTES, Default::default());
        let entry = |rank| Some(QueueEntry { rank, since_ns: 0, bytes, writing_bytes: 0, spare_since_ns: None, runs });
        let mut queues = queues(&[Rank::Spare]);
        queues.update(0, entry(Rank::Spare), entry(Rank::Held));
        assert_eq!([Rank::Spare, Rank::Held].map(|rank| queues.lines(&[rank])), [vec![], vec![0]]);
        queues.update(0, entry(Rank::Held), None);
        assert_eq!(queues.victim(Need::Demand, CAPACITY_BYTES, LASTING_NS), None);
    }

    #[test]
    fn threads_that_evict_at_once_get_different_lines_while_there_are_any() {
        let mut queues = queues(&[Rank::Ordinary, Rank::Split, Rank::Pinned]);
        let take = |queues: &mut Queues<usize>| {
            queues.victim(Need::Demand, CAPACITY_BYTES, IN_USE_NS).inspect(|&victim| queues.take(victim)).unwrap()
        };
        let victims = [(); 3].map(|()| take(&mut queues));
        assert_eq!(victims.map(|victim| victim.line), [0, 1, 0]);
        queues.put_back(victims[1]);
        assert_eq!(take(&mut queues), victims[1]);
    }

    #[test]
    fn spares_go_first_but_cleaning_makes_more() {
        let ranks = [Rank::Ordinary, Rank::Spare];
        assert_eq!(victim(&ranks, Need::Demand, IN_USE_NS), Some(Rank::Spare));
        assert_eq!(victim(&ranks, Need::Cleaning, IN_USE_NS), Some(Rank::Ordinary));
    }

    #[test]
    fn a_prefetch_takes_nothing_in_use_or_not_yet_used() {
        let ranks = [Rank::Held, Rank::Pinned, Rank::Prefetched, Rank::Fetching];
        assert_eq!(victim(&ranks, Need::Prefetch, SOON_NS), None);
        assert_eq!(victim(&ranks, Need::Prefetch, LASTING_NS), Some(Rank::Prefetched));
    }

    #[test]
    fn a_reserved_line_is_never_taken_for_abandoned() {
        assert_eq!(victim(&[Rank::Reserved], Need::Prefetch, 100 * LASTING_NS), None);
        assert_eq!(victim(&[Rank::Reserved, Rank::Ordinary], Need::Demand, LASTING_NS), Some(Rank::Ordinary));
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
        assert_eq!(victim(&[Rank::Pinned, Rank::Held], Need::Demand, IN_USE_NS), Some(Rank::Held));
        assert_eq!(victim(&[Rank::Pinned, Rank::Held], Need::Prefetch, IN_USE_NS), None);
    }

    #[test]
    fn pages_that_keep_coming_back_win_their_floor_from_old_hints() {
        let victim = |rank, need, lines: usize, now_ns| {
            let mut queues = queues(&[rank]);
            let (since_ns, bytes) = (now_ns - IN_USE_NS, lines * LINE_BYTES);
            let runs = Run::whole(Heat::ALL[1], since_ns);
            let entry = QueueEntry { rank: Rank::Split, since_ns, bytes, writing_bytes: 0, spare_since_ns: None, runs };
            queues.update(1, None, Some(entry));
            queues.victim(need, CAPACITY_BYTES, now_ns).map(|victim| [rank, Rank::Split][victim.line])
        };
        for rank in [Rank::Held, Rank::Reserved] {
            for need in [Need::Demand, Need::Cleaning] {
                assert_eq!(victim(rank, need, 1, LASTING_NS), Some(rank));
                assert_eq!(victim(rank, need, 1, LASTING_NS - 1), Some(Rank::Split));
                assert_eq!(victim(rank, need, 5, LASTING_NS), Some(Rank::Split));
            }
            assert_eq!(victim(rank, Need::Prefetch, 1, LASTING_NS), Some(Rank::Split));
        }
    }

    #[test]
    fn faults_keep_a_little_room_from_pinned_lines_while_they_use_it() {
        let ranks = [Rank::Pinned, Rank::Split];
        assert_eq!(victim(&ranks, Need::Demand, SOON_NS), Some(Rank::Pinned));
        assert_eq!(victim(&ranks, Need::Demand, IN_USE_NS), Some(Rank::Split));
    }
}
