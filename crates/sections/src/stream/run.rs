//! How far ahead a stream dares to fetch.
//!
//! A *run* is what a loop reads between two jumps. Nobody says how long it will be, so runahead grows with the run,
//! which bounds the waste at a jump by what was used. Runs of one loop tend to be alike, so the length of the last ones
//! is fetched at once, and nothing beyond it until the loop goes there.

/// Lengths are in rows.
pub(crate) struct Run {
    fewest_rows: usize,
    most_rows: usize,
    expected_rows: usize,
    last_rows: usize,
    /// Requested so far.
    planned_rows: usize,
    /// Up to the end of the chunk that the loop is in.
    reached_rows: usize,
}

impl Run {
    /// For chunks of `fewest_rows..=most_rows`.
    pub fn new(fewest_rows: usize, most_rows: usize) -> Self {
        Self { fewest_rows, most_rows, expected_rows: 0, last_rows: 0, planned_rows: 0, reached_rows: 0 }
    }

    /// How far the loop has come in this run.
    pub fn reached_rows(&self) -> usize {
        self.reached_rows
    }

    /// Starts a new run.
    pub fn restart(&mut self) {
        let rows = std::mem::take(&mut self.reached_rows);
        if rows > 0 {
            self.expected_rows = rows.min(self.last_rows);
            self.last_rows = rows;
        }
        self.planned_rows = 0;
    }

    /// The size of the next chunk.
    pub fn next_rows(&self) -> usize {
        match self.expected_rows.checked_sub(self.planned_rows) {
            Some(left @ 1..) => left,
            _ => self.planned_rows - self.expected_rows,
        }
        .clamp(self.fewest_rows, self.most_rows)
    }

    /// The size of the next chunk if it is fetched ahead, for a loop that needs `lead_rows` ahead of it.
    pub fn next_rows_of(&self, lead_rows: usize) -> usize {
        self.next_rows().min(lead_rows.max(self.fewest_rows))
    }

    pub fn planned(&mut self, rows: usize) {
        self.planned_rows += rows;
    }

    pub fn reached(&mut self, rows: usize) {
        self.reached_rows += rows;
    }

    /// Whether another chunk should be fetched ahead, for such a loop.
    pub fn wants_more(&self, lead_rows: usize) -> bool {
        // Runs that are alike still differ a little, so one small chunk more than expected is no surprise.
        let usual_rows = self.expected_rows + self.fewest_rows.min(self.expected_rows);
        let surprise_rows = self.reached_rows.saturating_sub(usual_rows);
        self.planned_rows < self.expected_rows.max(self.reached_rows + 2 * surprise_rows)
            && self.planned_rows - self.reached_rows <= lead_rows
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads a run of `rows` with unlimited buffers, and returns how many were fetched.
    fn fetched(run: &mut Run, rows: usize) -> usize {
        run.restart();
        let mut chunks = std::collections::VecDeque::new();
        while run.reached_rows < rows {
            while chunks.is_empty() || (run.wants_more(usize::MAX) && chunks.len() < 6) {
                chunks.push_back(run.next_rows());
                run.planned(run.next_rows());
            }
            run.reached(chunks.pop_front().unwrap());
        }
        run.planned_rows
    }

    #[test]
    fn waste_is_bounded_and_ends_once_runs_repeat() {
        let mut run = Run::new(16, 256);
        assert!(fetched(&mut run, 100) <= 400);
        fetched(&mut run, 100);
        assert!(fetched(&mut run, 100) <= 128);
        assert!(fetched(&mut run, 100_000) <= 102_000);
    }

    #[test]
    fn a_run_that_is_slightly_longer_than_expected_fetches_no_unused_chunk() {
        let mut run = Run::new(16, 256);
        (0..3).for_each(|_| _ = fetched(&mut run, 100));
        let rows = fetched(&mut run, 100) + 1;
        assert!(fetched(&mut run, rows) < rows + 16);
    }
}
