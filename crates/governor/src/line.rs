//! How one 2 MiB line is served: by pages, whole, or by sectors.
//!
//! Pages are the default, as they are never much worse than the best. A line is fetched whole when a loop or a stream asks
//! for that; it is shared by sectors when rewritten code asks. Either choice can
//! be undone at once, by an eviction or by a recall, and then it was a waste. One [`Backoff`] guards both: a choice that keeps
//! being undone has to meet a condition that doubles each time.
//!
//! | Choice | A setback | The condition |
//! |---|---|---|
//! | whole | it is wanted again soon after the last whole fetch | enough of its pages are in use |
//! | sectors | it is recalled soon after it could be shared again | enough time has passed |

/// Setbacks in a row before a choice is made harder. A line that a few phases each use once is not thrashing.
const FREE_SETBACKS: u32 = 3;
/// The condition stops growing at half of a line's pages, where pages cost more than the line, and at 160 ms.
const MAX_DOUBLINGS: u32 = 3;
/// Budgets' worth of fetches. A line that is wanted again within this has come straight back.
const SOON_BUDGETS: u64 = 4;
/// Pages, the first condition for a whole fetch. 512 cursors in nine lines use 57 of each, and once hung a job.
const FIRST_PAGES_DUE: usize = 32;
/// Nanoseconds: both what is soon after for a recall, and the first wait before sharing again. It is hundreds of round trips,
/// of which a recall takes a few; journal/cache-structure.md has runs with it.
const SOON_NS: u64 = 20_000_000;

/// How far the job has got, by the measures that a line's history is compared with.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// All that has been fetched in order to be mapped.
    pub fetched_bytes: u64,
    /// The memory that lines may use.
    pub capacity_bytes: u64,
}

/// Setbacks in a row, on any clock.
#[derive(Clone, Copy, Debug, Default)]
struct Backoff {
    setbacks: u32,
    last: u64,
}

impl Backoff {
    /// How many times its first size the condition is, or 0 if there is none. Setbacks lapse after `horizon`.
    fn factor(self, now: u64, horizon: u64) -> u32 {
        let doublings = self.setbacks_at(now, horizon).checked_sub(FREE_SETBACKS);
        doublings.map_or(0, |doublings| 1 << doublings.min(MAX_DOUBLINGS))
    }

    fn note(&mut self, now: u64, horizon: u64) {
        *self = Self { setbacks: self.setbacks_at(now, horizon).saturating_add(1), last: now };
    }

    fn setbacks_at(self, now: u64, horizon: u64) -> u32 {
        if now.saturating_sub(self.last) < horizon { self.setbacks } else { 0 }
    }
}

/// One line's history.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinePolicy {
    /// The job's lone fault at which it will have had no more than its share of them.
    even_at: u64,
    /// On the clock of fetched bytes.
    whole: Backoff,
    /// On the clock of nanoseconds.
    shared: Backoff,
    /// Lone faults have wanted most of it since it was last fetched, so it is mapped whole.
    pub is_table: bool,
}

impl LinePolicy {
    /// Counts the job's `fault`th lone fault against this line, and says whether the line is used densely: whether it draws so
    /// large a share that all such lines would fit in half of the `frames`, and has had over `lead` faults more than that. A count
    /// alone would not do, since under random access to a large table every line reaches any count in the end.
    pub fn is_dense_after(&mut self, fault: u64, frames: usize, lead: usize) -> bool {
        let [share, lead] = [frames / 2, lead * frames / 2].map(|faults| faults as u64);
        let ahead = self.even_at.saturating_sub(fault);
        self.even_at = fault + ahead.min(2 * lead) + share;
        ahead > lead
    }

    /// Whether a fault that wants the line whole gets it, with `mapped_pages` in use.
    ///
    /// Lines that do not all fit push each other out for ever, although the pages that are used of them may fit many times
    /// over.
    pub fn may_fetch_whole(&self, mapped_pages: usize, job: Progress) -> bool {
        let factor = self.whole.factor(job.fetched_bytes, SOON_BUDGETS * job.capacity_bytes);
        mapped_pages >= FIRST_PAGES_DUE * factor as usize
    }

    /// Notes that a fault outside any stream fetches the line whole.
    pub fn note_whole_fetch(&mut self, job: Progress) {
        self.whole.note(job.fetched_bytes, SOON_BUDGETS * job.capacity_bytes);
    }

    /// Whether the line may be shared. A recall costs several faults, so sectors give way where the two keep meeting.
    pub fn may_share(&self, now_ns: u64) -> bool {
        now_ns.saturating_sub(self.shared.last) >= self.unshared_ns()
    }

    /// Notes that the line is recalled.
    pub fn note_recall(&mut self, now_ns: u64) {
        self.shared.note(now_ns, self.unshared_ns() + SOON_NS);
    }

    /// How long after its latest recall the line is left to faults.
    fn unshared_ns(&self) -> u64 {
        SOON_NS * u64::from(self.shared.factor(self.shared.last, SOON_NS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_that_keeps_coming_back_needs_more_pages_until_it_has_stayed_away() {
        let at = |fetched_bytes| Progress { fetched_bytes, capacity_bytes: 100 };
        let pages_due = |line: &LinePolicy, job| (0..).find(|&pages| line.may_fetch_whole(pages, job)).unwrap();
        let mut line = LinePolicy::default();
        let due = [0, 1, 2, 3, 4, 5, 6, 7].map(|turn| {
            line.note_whole_fetch(at(turn * 100));
            pages_due(&line, at(turn * 100 + 100))
        });
        assert_eq!(due, [0, 0, 32, 64, 128, 256, 256, 256]);
        assert_eq!(pages_due(&line, at(2000)), 0);
    }

    #[test]
    fn a_line_that_keeps_being_recalled_is_shared_ever_later_until_it_is_left_in_peace() {
        const MS: u64 = 1_000_000;
        let (mut line, mut now_ns) = (LinePolicy::default(), 0);
        let waits_ms = [(); 7].map(|()| {
            line.note_recall(now_ns);
            let wait_ms = (0..).find(|ms| line.may_share(now_ns + ms * MS)).unwrap();
            now_ns += (wait_ms + 1) * MS;
            wait_ms
        });
        assert_eq!(waits_ms, [0, 0, 20, 40, 80, 160, 160]);
        line.note_recall(now_ns + SOON_NS);
        assert!(line.may_share(now_ns + SOON_NS));
    }

    #[test]
    fn only_a_working_set_that_fits_counts_as_dense() {
        let dense_faults = |count: usize| {
            let mut lines = vec![LinePolicy::default(); count];
            (0..100_000).filter(|&fault| lines[fault % count].is_dense_after(fault as u64, 100, 1)).count()
        };
        assert!(dense_faults(40) > 0);
        assert_eq!(dense_faults(200), 0);
    }
}
