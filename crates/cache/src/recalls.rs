//! When a line that is recalled again and again stops being shared. This is pure policy.

/// A line that is recalled this often, with at most this long in between, is left to faults for a while.
const MOST_RECALLS: u32 = 4;
const RECALL_GAP_NS: u64 = 20_000_000;
const TRUCE_NS: u64 = 100_000_000;

/// How a line has lately been fought over. A recall costs several faults, so the sectors give way.
#[derive(Default)]
pub(crate) struct Recalls {
    streak: u32,
    last_ns: u64,
}

impl Recalls {
    pub fn note(&mut self, now_ns: u64) {
        self.streak = if now_ns - self.last_ns < RECALL_GAP_NS { self.streak + 1 } else { 1 };
        self.last_ns = now_ns;
    }

    pub fn is_contested(&self, now_ns: u64) -> bool {
        self.streak >= MOST_RECALLS && now_ns - self.last_ns < TRUCE_NS
    }
}
