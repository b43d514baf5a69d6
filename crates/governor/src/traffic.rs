//! Tells a loop that waits for a busy link from one whose sections are at fault.
//!
//! A loop that moves little more than the bytes that it uses cannot be served better in any other mode, however long it
//! waits. Trying one is worse than useless: mapped lines in place of selected fields move ten times the bytes, which
//! slows every other thread on that link, and the trial's own timing does not show that.

use crate::trials::MEMORY;

/// A loop is frugal if it moves at most this many bytes for each that it uses. A store goes to two lenders.
pub(crate) const FRUGAL_RATIO: f64 = 3.0;
/// The most processor cycles that a moved byte excuses: about 1 Gbit/s for each thread. Time beyond that has gone into
/// round trips.
const MAX_CYCLES_PER_BYTE: f64 = 24.0;
/// Of those, the most that the thread may have spent at work: copying, checksums and system calls. A buffer that takes more is
/// being used against its grain, as when records are not filled in order.
const WORKING_CYCLES_PER_BYTE: f64 = 4.0;

/// One thread's recent traffic in one nest. Transfers come in lumps, so older reports only fade.
#[derive(Default)]
pub struct Traffic {
    moved_bytes: f64,
    used_bytes: f64,
    cycles: f64,
    waited_cycles: f64,
}

impl Traffic {
    /// Takes in the bytes that sections have moved and that the loop may have used, the cycles that the sections took, and those
    /// for which the thread waited. Returns the share of the sections' cycles, in percent, for which they are to blame.
    pub fn blame_percent(&mut self, moved_bytes: u64, used_bytes: u64, cycles: u64, waited_cycles: u64) -> u64 {
        let fade = |sum: &mut f64, more: u64| *sum = MEMORY * *sum + more as f64;
        fade(&mut self.moved_bytes, moved_bytes);
        fade(&mut self.used_bytes, used_bytes);
        fade(&mut self.cycles, cycles);
        fade(&mut self.waited_cycles, waited_cycles.min(cycles));
        let excusable = (WORKING_CYCLES_PER_BYTE * self.moved_bytes + self.waited_cycles)
            .min(MAX_CYCLES_PER_BYTE * self.moved_bytes);
        let is_frugal = self.moved_bytes <= FRUGAL_RATIO * self.used_bytes;
        let excused = if is_frugal { excusable / self.cycles.max(1.0) } else { 0.0 };
        #[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "it is between 0 and 100")]
        let percent = (100.0 * (1.0 - excused.min(1.0))) as u64;
        percent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn blame_percent(moved_bytes: u64, used_bytes: u64, cycles: u64) -> u64 {
        Traffic::default().blame_percent(moved_bytes, used_bytes, cycles, cycles)
    }

    #[test]
    fn only_bytes_that_are_used_and_move_in_bulk_excuse_a_wait() {
        assert_eq!(blame_percent(1 << 20, 1 << 20, 10 << 20), 0);
        assert_eq!(blame_percent(1 << 20, 1 << 10, 10 << 20), 100, "most of each chunk is wasted");
        assert!(blame_percent(1 << 10, 1 << 10, 10 << 20) >= 99, "each access takes a round trip");
    }

    #[test]
    fn work_is_not_excused_as_waiting() {
        assert_eq!(Traffic::default().blame_percent(1 << 20, 1 << 20, 16 << 20, 0), 75);
        assert_eq!(Traffic::default().blame_percent(1 << 20, 1 << 20, 16 << 20, 12 << 20), 0);
    }
}
