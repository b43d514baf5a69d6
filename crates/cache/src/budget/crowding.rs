//! When *stuck* lines, which a device or the kernel holds, may take a process over its budget.
//!
//! Most are let go within milliseconds, as after a direct read, so others wait for their room. Those that stay are like stacks:
//! the cache gets its least size beside them, and the job says that it has exceeded its budget.

/// How long stuck lines must have left too little room, with none let go.
pub(crate) const PATIENCE_NS: u64 = 10_000_000_000;

#[derive(Default)]
pub(crate) struct Crowding {
    /// At the last look.
    stuck_bytes: usize,
    /// When there was last room, or a line was let go.
    since_ns: u64,
    is_lasting: bool,
}

impl Crowding {
    /// Takes in one look, which has found `room_bytes` for stuck lines beside the least cache.
    pub fn observe(&mut self, now_ns: u64, stuck_bytes: usize, room_bytes: usize) {
        let is_crowded = stuck_bytes > room_bytes;
        if !is_crowded || stuck_bytes < self.stuck_bytes {
            self.since_ns = now_ns;
        }
        self.stuck_bytes = stuck_bytes;
        self.is_lasting = is_crowded && (self.is_lasting || now_ns.saturating_sub(self.since_ns) >= PATIENCE_NS);
    }

    /// A thread has waited for room for all of the patience.
    pub fn note_starvation(&mut self) {
        self.is_lasting = true;
    }

    /// What the capacity must have for stuck lines, whatever the budget is.
    pub fn conceded_bytes(&self) -> usize {
        if self.is_lasting { self.stuck_bytes } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is conceded after each look, one a second, with room for 10 bytes.
    fn conceded(looks: impl IntoIterator<Item = usize>) -> Vec<usize> {
        let (mut crowding, mut all) = (Crowding::default(), Vec::new());
        for (second, stuck_bytes) in (0..).zip(looks) {
            crowding.observe(second * 1_000_000_000, stuck_bytes, 10);
            all.push(crowding.conceded_bytes());
        }
        all
    }

    #[test]
    fn lines_that_stay_stuck_are_conceded_until_they_leave_room() {
        let looks = [20; 11].into_iter().chain([30, 25, 5, 20]);
        assert_eq!(conceded(looks)[9..], [0, 20, 30, 25, 0, 0]);
    }

    #[test]
    fn lines_that_keep_being_let_go_are_never_conceded() {
        assert_eq!(conceded([20, 30].repeat(50)), [0; 100]);
    }
}
