//! Which loop's iterations become strands: the outermost that makes several in a window.
//!
//! A strand ends at that loop's header, so it follows inner loops to their ends, whatever those carry from one iteration to the next.

/// Fewer strands than this leave too much to their tails.
const MIN_ITERATIONS: usize = 8;

#[derive(Default)]
pub(super) struct Boundaries {
    /// Levels depend on the twin that a pass starts in. These are the addresses of those twins, each with its boundary.
    chosen: Vec<(usize, usize)>,
    /// The levels that this spine has crossed, and how often.
    crossed: Vec<(usize, usize)>,
}

impl Boundaries {
    /// The boundary for a spine that starts in this twin. Until one is chosen, every loop's header is one.
    pub fn begin(&mut self, twin: usize) -> usize {
        self.crossed.clear();
        self.chosen.iter().position(|one| one.0 == twin).map_or(0, |at| self.chosen.swap_remove(at).1)
    }

    #[inline]
    pub fn cross(&mut self, level: usize) {
        match self.crossed.iter_mut().find(|one| one.0 == level) {
            Some((_, count)) => *count += 1,
            None => self.crossed.push((level, 1)),
        }
    }

    /// Chooses the twin's next boundary, and returns that. It is at least `least`: a spine that ended early is no reason to go further in.
    pub fn end(&mut self, twin: usize, least: usize) -> usize {
        let busy = self.crossed.iter().filter(|one| one.1 >= MIN_ITERATIONS);
        let level = busy.map(|one| one.0).fold(least, usize::max);
        self.chosen.push((twin, level));
        level
    }
}
