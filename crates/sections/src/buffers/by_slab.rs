//! A counting sort by slab: it turns a window's scattered addresses into one request for each slab.

use std::ops::Range;

use farside_cache::Slab;

/// Call `count` for each element, `assign`, `position` for each element again, and then `finish`.
#[derive(Default)]
pub(crate) struct BySlab {
    /// By slab: first its count, then its next position.
    cells: Vec<usize>,
    groups: Vec<(Slab, Range<usize>)>,
}

impl BySlab {
    #[inline]
    pub fn count(&mut self, slab: Slab) {
        let index = slab.0 as usize;
        if index >= self.cells.len() {
            self.cells.resize(index + 1, 0);
        }
        if self.cells[index] == 0 {
            self.groups.push((slab, 0..0));
        }
        self.cells[index] += 1;
    }

    /// Gives each slab a range of positions from `first` on. Returns the end of the last.
    pub fn assign(&mut self, first: usize) -> usize {
        self.groups.iter_mut().fold(first, |start, (slab, positions)| {
            let count = std::mem::replace(&mut self.cells[slab.0 as usize], start);
            *positions = start..start + count;
            positions.end
        })
    }

    /// The next position of a slab. Its elements keep their order.
    #[inline]
    pub fn position(&mut self, slab: Slab) -> usize {
        self.cells[slab.0 as usize] += 1;
        self.cells[slab.0 as usize] - 1
    }

    /// Each slab with its positions.
    pub fn finish(&mut self) -> Vec<(Slab, Range<usize>)> {
        self.groups.iter().for_each(|(slab, _)| self.cells[slab.0 as usize] = 0);
        std::mem::take(&mut self.groups)
    }
}
