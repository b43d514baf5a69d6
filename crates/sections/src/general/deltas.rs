//! Keeps a strand's stack as its differences from the first strand's. Most of a large twin's frame is the same in all iterations.

/// Stacks are cut into these, from their base down.
pub(super) type Chunk = [u64; 4];

#[derive(Default)]
pub(super) struct Delta {
    /// Those that differ, from the base down.
    pub chunks: Vec<Chunk>,
    /// A bit for each of the first that is as in the reference; and how many there are in all.
    same: u128,
    count: usize,
}

#[derive(Default)]
pub(super) struct Deltas {
    /// From the base down. It only grows while deltas refer to it.
    reference: Vec<Chunk>,
    restored: Vec<Chunk>,
}

impl Deltas {
    /// No delta that was saved before may be restored.
    pub fn clear(&mut self) {
        self.reference.clear();
    }

    #[inline]
    pub fn save(&mut self, stack: &[Chunk], delta: &mut Delta) {
        if self.reference.len() < stack.len() {
            self.reference.extend(stack.iter().rev().skip(self.reference.len()));
        }
        delta.chunks.clear();
        let (mut same, mut bit) = (0, 1);
        for (chunk, usual) in stack.iter().rev().zip(&self.reference) {
            if chunk == usual && bit != 0 {
                same |= bit;
            } else {
                delta.chunks.push(*chunk);
            }
            bit <<= 1;
        }
        (delta.same, delta.count) = (same, stack.len());
    }

    #[inline]
    pub fn restore(&mut self, delta: &Delta) -> &[Chunk] {
        self.restored.resize(self.restored.len().max(delta.count), Chunk::default());
        let (mut same, mut own) = (delta.same, delta.chunks.iter());
        for (chunk, usual) in self.restored[..delta.count].iter_mut().rev().zip(&self.reference) {
            *chunk = if same & 1 != 0 { *usual } else { *own.next().expect("it was saved") };
            same >>= 1;
        }
        &self.restored[..delta.count]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stacks_of_any_depth_come_back_as_they_were() {
        let stack = |depth: u64| -> Vec<Chunk> { (0..depth).rev().map(|at| [at, 0, 0, at % 3 * depth]).collect() };
        let (mut deltas, mut saved) =
            (Deltas::default(), [9, 300, 0, 128, 129, 300].map(|depth| (depth, Delta::default())));
        saved.iter_mut().for_each(|(depth, delta)| deltas.save(&stack(*depth), delta));
        saved.iter().for_each(|(depth, delta)| assert_eq!(deltas.restore(delta), stack(*depth)));
        assert!(saved[0].1.chunks.is_empty());
    }
}
