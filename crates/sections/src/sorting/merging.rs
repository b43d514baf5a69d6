//! An external merge sort that knows nothing of its elements but their width.
//!
//! It moves bytes between far memory and a private area, and has the program's own sort do all the comparing there. Like that
//! sort, it has a far buffer of only half the array's size:
//!
//! 1. The second half is sorted into runs in the buffer, and those are merged back into the second half.
//! 2. The first half is sorted into runs in the buffer, and those are merged with the second half into the whole array.
//!
//! So each byte is read and written two and a half times. A merge keeps a *window* on each run. The least of the windows' last
//! elements bounds what can be put out; each window's *piece* up to that bound is gathered, and the pieces are merged.
//!
//! **Invariant: the program compares only copies.** Far memory changes only between its steps, and every element is then either
//! in the output or in the unread rest of a run. So a sort that is dropped at any step can put them all back, with equal
//! elements still in their first order.

use std::ops::Range;

use farside_abi::SortStep;

/// Neighbours that are compared, to see whether the array is in order already.
const SAMPLES: usize = 32;
/// Rust's sort needs scratch for 48 elements, however few it sorts.
const LEAST_PIECES_ELEMENTS: usize = 128;

/// Far memory, and the program. Addresses and lengths are in bytes.
pub(super) trait Host {
    /// Starts to copy far bytes to the area.
    fn fetch(&mut self, far: Range<usize>, into: usize);
    /// Starts to copy bytes of the area to far memory.
    fn drain(&mut self, far: Range<usize>, from: usize);
    /// Completes those copies.
    fn wait(&mut self);
    /// Has the program do a step.
    async fn ask(&mut self, step: SortStep);
}

/// What is to be sorted.
#[derive(Clone, Copy)]
pub(super) struct Array {
    pub start: usize,
    pub count: usize,
    pub width: usize,
    /// It has room for half of the elements, rounded up.
    pub buffer: usize,
    /// The program's sort finds the runs that its input has, and is not asked to merge.
    pub finds_runs: bool,
}

/// A sorted run in far memory, and its window in the area.
struct Run {
    /// The elements that have not been put out.
    rest: Range<usize>,
    room: Range<usize>,
    /// The copies of the first of `rest`.
    window: Range<usize>,
}

/// One sort. The area begins with the program's scratch; then comes either one run, or the pieces and the windows.
pub(super) struct Sorter<H: Host> {
    host: H,
    array: Array,
    area: usize,
    run_bytes: usize,
    pieces_bytes: usize,
    /// The merge that is under way: its runs that are in the buffer, then perhaps the second half.
    runs: Vec<Run>,
    /// Where its next element goes.
    output: usize,
}

impl<H: Host> Sorter<H> {
    /// `None` if the area is too small for such an array.
    ///
    /// # Safety
    ///
    /// The area and the array must be this sort's alone while it lives.
    pub unsafe fn new(host: H, array: Array, area: Range<usize>) -> Option<Self> {
        let room = area.len() / array.width;
        let (run, pieces) = (room / 3 * 2, room / 5 * 2);
        (pieces >= LEAST_PIECES_ELEMENTS && pieces >= 2 * (array.count.div_ceil(2 * run) + 1)).then(|| Self {
            host,
            array,
            area: area.start,
            run_bytes: run * array.width,
            pieces_bytes: pieces * array.width,
            runs: Vec::new(),
            output: 0,
        })
    }

    /// False if the program is to sort the array itself.
    pub async fn sort(&mut self) -> bool {
        let Array { start, count, width, finds_runs, .. } = self.array;
        let (middle, end) = (start + count / 2 * width, start + count * width);
        if finds_runs && self.seems_ordered().await {
            return false;
        }
        for (half, behind) in [(middle..end, end..end), (start..middle, middle..end)] {
            let mut runs = self.make_runs(half.clone()).await;
            runs.push(behind);
            self.merge(runs, half.start).await;
        }
        true
    }

    /// Whether all of some neighbours are in order, or none. The program's sort may then need only one sweep.
    async fn seems_ordered(&mut self) -> bool {
        let Array { start, count, width, .. } = self.array;
        let (copies, mut descents) = (self.pieces() + self.pieces_bytes, 0);
        for sample in 0..SAMPLES {
            let pair = start + (count - 2) / (SAMPLES - 1) * sample * width;
            self.host.fetch(pair..pair + 2 * width, copies + 2 * sample * width);
        }
        self.host.wait();
        for pair in (0..SAMPLES).map(|sample| copies + 2 * sample * width) {
            descents += usize::from(self.is_descent(pair, pair + width).await);
        }
        descents.is_multiple_of(SAMPLES)
    }

    async fn make_runs(&mut self, half: Range<usize>) -> Vec<Range<usize>> {
        let (scratch, mut runs) = (self.area..self.area + self.run_bytes / 2, Vec::new());
        for start in half.clone().step_by(self.run_bytes) {
            let (bytes, place) = (self.run_bytes.min(half.end - start), self.array.buffer + (start - half.start));
            self.host.fetch(start..start + bytes, scratch.end);
            self.host.wait();
            self.host.ask(SortStep::sort(scratch.end..scratch.end + bytes, scratch.clone(), self.array.width)).await;
            self.host.drain(place..place + bytes, scratch.end);
            self.host.wait();
            runs.push(place..place + bytes);
        }
        runs
    }

    /// Where the pieces are gathered, after their scratch.
    fn pieces(&self) -> usize {
        self.area + self.pieces_bytes / 2
    }

    /// The last of the runs is in place, at the output's end. It may be empty.
    async fn merge(&mut self, runs: Vec<Range<usize>>, output: usize) {
        let (width, total_bytes) = (self.array.width, runs.iter().map(Range::len).sum::<usize>());
        let (shared, mut next) = (self.pieces_bytes / width - runs.len(), self.pieces() + self.pieces_bytes);
        let open = |rest: Range<usize>| {
            let (start, elements) = (next, 1 + rest.len() / total_bytes.div_ceil(shared));
            next += elements * width;
            Run { rest, room: start..next, window: start..start }
        };
        (self.runs, self.output) = (runs.into_iter().map(open).collect(), output);
        self.refill();
        self.host.wait();
        while self.in_buffer().any(|rest| !rest.is_empty()) {
            let lengths = self.cut().await;
            let mut edges = vec![self.pieces()];
            for (run, &bytes) in self.runs.iter().zip(&lengths).filter(|(_, bytes)| **bytes > 0) {
                let edge = edges[edges.len() - 1];
                copy(run.window.start, edge, bytes);
                edges.push(edge + bytes);
            }
            let merged_bytes = edges[edges.len() - 1] - edges[0];
            self.merge_pieces(edges).await;
            for (run, bytes) in self.runs.iter_mut().zip(lengths) {
                (run.rest.start, run.window.start) = (run.rest.start + bytes, run.window.start + bytes);
            }
            self.refill();
            self.host.drain(self.output..self.output + merged_bytes, self.pieces());
            self.output += merged_bytes;
            self.host.wait();
        }
        self.runs.clear();
    }

    fn in_buffer(&self) -> impl Iterator<Item = Range<usize>> {
        self.runs.split_last().into_iter().flat_map(|(_, others)| others).map(|run| run.rest.clone())
    }

    fn refill(&mut self) {
        for Run { rest, room, window } in &mut self.runs {
            let (kept_bytes, wanted_bytes) = (window.len(), rest.len().min(room.len()));
            if kept_bytes < wanted_bytes {
                copy(window.start, room.start, kept_bytes);
                self.host.fetch(rest.start + kept_bytes..rest.start + wanted_bytes, room.start + kept_bytes);
                *window = room.start..room.start + wanted_bytes;
            }
        }
    }

    /// The length of each window's piece. One is a whole window, whatever the comparator says.
    async fn cut(&mut self) -> Vec<usize> {
        let (width, windows) = (self.array.width, Vec::from_iter(self.runs.iter().map(|run| run.window.clone())));
        let mut least = None::<(usize, usize)>;
        for (index, window) in windows.iter().enumerate() {
            let last = window.end - width;
            let is_partial = window.len() < self.runs[index].rest.len();
            if is_partial && (least.is_none() || self.is_descent(least.map_or(0, |it| it.1), last).await) {
                least = Some((index, last));
            }
        }
        let mut lengths = Vec::from_iter(windows.iter().map(Range::len));
        let Some((bounding, bound)) = least else { return lengths };
        for (index, window) in windows.iter().enumerate().filter(|&(index, _)| index != bounding) {
            // The first element is tried first: runs often do not overlap at all.
            let (mut low, mut high, mut tried) = (0, window.len() / width, 0);
            while low < high {
                let element = window.start + tried * width;
                // Of equal elements, those of earlier runs go first.
                let goes_before = match index < bounding {
                    true => !self.is_descent(element, bound).await,
                    false => self.is_descent(bound, element).await,
                };
                (low, high) = if goes_before { (tried + 1, high) } else { (low, tried) };
                tried = low.midpoint(high);
            }
            lengths[index] = low * width;
        }
        lengths
    }

    /// Whether the later of two elements is the lesser: whether the program moves the earlier, when it merges copies of them.
    ///
    /// A C++ comparator can change the copies too, through a `mutable` member. But that merge takes the earlier element to its
    /// scratch, compares it there, and only then copies the lesser back. So whatever was written, the first is then like the
    /// scratch unless they have moved. Rust's sort is taken over only for elements without a cell.
    async fn is_descent(&mut self, earlier: usize, later: usize) -> bool {
        let (width, pair) = (self.array.width, self.pieces());
        copy(earlier, pair, width);
        copy(later, pair + width, width);
        // An element that goes to the scratch field by field, and comes back whole, must find its own padding there.
        copy(earlier, self.area, width);
        self.merge_neighbours(pair, pair + width, pair + 2 * width).await;
        let compared = if self.array.finds_runs { earlier } else { self.area };
        // SAFETY: both are elements in the area.
        unsafe { libc::memcmp(compared as *const _, pair as *const _, width) != 0 }
    }

    /// Merges the pieces between `edges`, always the two neighbours that are shortest together.
    async fn merge_pieces(&mut self, mut edges: Vec<usize>) {
        if self.array.finds_runs && edges.len() > 3 {
            edges.drain(2..edges.len() - 1);
        }
        while let Some(at) = (2..edges.len()).min_by_key(|&at| edges[at] - edges[at - 2]) {
            self.merge_neighbours(edges[at - 2], edges[at - 1], edges[at]).await;
            edges.remove(at - 1);
        }
    }

    async fn merge_neighbours(&mut self, first: usize, middle: usize, last: usize) {
        let (scratch, width) = (self.area..self.pieces(), self.array.width);
        let middle = if self.array.finds_runs { last } else { middle };
        self.host.ask(SortStep::merge(first, middle, last, scratch, width)).await;
    }
}

impl<H: Host> Drop for Sorter<H> {
    /// If the comparator has thrown, what is still in the buffer goes into the gap that it has left in the array.
    fn drop(&mut self) {
        for rest in Vec::from_iter(self.in_buffer()) {
            self.host.fetch(rest.clone(), self.area);
            self.host.wait();
            self.host.drain(self.output..self.output + rest.len(), self.area);
            self.host.wait();
            self.output += rest.len();
        }
    }
}

/// Copies within the area.
fn copy(from: usize, to: usize, bytes: usize) {
    // SAFETY: the area is the sort's own, and no transfer is under way in those parts of it.
    unsafe { std::ptr::copy(from as *const u8, to as *mut u8, bytes) }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;

    /// A key, and its first place.
    type Element = [u32; 2];
    const WIDTH: usize = size_of::<Element>();

    struct Program<'a> {
        compare: &'a mut dyn FnMut(&Element, &Element) -> bool,
        /// It stands still for ever after so many steps, as if it had thrown.
        steps: usize,
        moved_bytes: &'a mut usize,
        copies: Vec<(usize, usize, usize)>,
    }

    impl Host for Program<'_> {
        fn fetch(&mut self, far: Range<usize>, into: usize) {
            self.copies.push((far.start, into, far.len()));
        }

        fn drain(&mut self, far: Range<usize>, from: usize) {
            self.copies.push((from, far.start, far.len()));
        }

        fn wait(&mut self) {
            // Any order must do.
            while let Some((from, to, bytes)) = self.copies.pop() {
                copy(from, to, bytes);
                *self.moved_bytes += bytes;
            }
        }

        async fn ask(&mut self, step: SortStep) {
            assert!(self.copies.is_empty() && 2 * step.scratch_count >= step.left_count + step.right_count);
            // SAFETY: they lie in the test's vectors, and are apart.
            let (elements, scratch) = unsafe {
                let slice = |start: usize, count| std::slice::from_raw_parts_mut(start as *mut Element, count);
                (slice(step.first, step.left_count + step.right_count), slice(step.scratch, step.scratch_count))
            };
            scratch.fill([u32::MAX; 2]);
            if self.steps == 0 {
                elements.fill([u32::MAX; 2]);
                return std::future::pending().await;
            }
            self.steps -= 1;
            if step.right_count == 0 {
                sort(elements, self.compare);
            } else {
                // As in the library, the shorter part goes through the scratch.
                let (left, right) = elements.split_at(step.left_count);
                let shorter = if left.len() <= right.len() { left } else { right };
                scratch[..shorter.len()].copy_from_slice(shorter);
                merge(elements, step.left_count, self.compare);
            }
        }
    }

    fn sort(elements: &mut [Element], less: &mut dyn FnMut(&Element, &Element) -> bool) {
        let middle = elements.len() / 2;
        if middle > 0 {
            sort(&mut elements[..middle], less);
            sort(&mut elements[middle..], less);
            merge(elements, middle, less);
        }
    }

    fn merge(elements: &mut [Element], middle: usize, less: &mut dyn FnMut(&Element, &Element) -> bool) {
        let copy = elements.to_vec();
        let (mut left, mut right) = copy.split_at(middle);
        for place in elements {
            let is_right = left.is_empty() || !right.is_empty() && less(&right[0], &left[0]);
            *place = *if is_right { &mut right } else { &mut left }.split_off_first().unwrap();
        }
    }

    /// Returns the input, the output, and the bytes that were moved.
    fn run(seed: u64, steps: usize, is_valid: bool) -> (Vec<Element>, Vec<Element>, usize) {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (count, keys) = (rng.u32(700..9000), rng.choice([1, 2, 7, 300, 1 << 18]).unwrap());
        // A sort that finds runs is left alone with input that seems to be in order.
        let finds_runs = rng.bool() && keys > 7;
        let shape = rng.u8(if finds_runs { 0..2 } else { 0..4 });
        let key = |row: u32| match shape {
            0 => [rng.u32(..keys), row],
            1 => [rng.u32(..keys) + row / 64, row],
            2 => [row * keys / count, row],
            _ => [(count - row) * keys / count, row],
        };
        let input: Vec<Element> = (0..count).map(key).collect();
        let (mut output, mut moved_bytes) = (input.clone(), 0);
        let [mut buffer, mut area] = [input.len().div_ceil(2), rng.usize(320..900)].map(|count| vec![[0; 2]; count]);
        let address = |elements: &mut Vec<Element>| elements.as_mut_ptr() as usize;
        let (start, buffer) = (address(&mut output), address(&mut buffer));
        let area = address(&mut area)..address(&mut area) + area.len() * WIDTH;
        let compare = &mut |a: &Element, b: &Element| if is_valid { a[0] < b[0] } else { rng.bool() };
        let program = Program { compare, steps, moved_bytes: &mut moved_bytes, copies: Vec::new() };
        let array = Array { start, count: input.len(), width: WIDTH, buffer, finds_runs };
        // SAFETY: the vectors outlive it.
        let mut sorter = unsafe { Sorter::new(program, array, area) }.unwrap();
        _ = pin!(async move { sorter.sort().await }).poll(&mut Context::from_waker(Waker::noop()));
        (input, output, moved_bytes)
    }

    #[test]
    fn the_result_is_the_stable_one_after_two_and_a_half_sweeps() {
        for seed in 0..300 {
            let (mut input, output, moved_bytes) = run(seed, usize::MAX, true);
            input.sort_by_key(|element| element[0]);
            assert!(input == output, "seed {seed}");
            assert!(moved_bytes <= (5 * input.len() + 1 + 2 * SAMPLES) * WIDTH, "seed {seed}");
        }
    }

    #[test]
    fn no_element_is_lost_if_the_comparator_throws_or_is_no_order() {
        for seed in 0..300 {
            let steps =
                if seed % 3 == 0 { usize::MAX } else { fastrand::Rng::with_seed(!seed).usize(..4 << (seed % 12)) };
            let (input, mut output, _) = run(seed, steps, seed % 3 == 1);
            output.sort_by_key(|element| element[1]);
            assert!(input == output, "seed {seed}");
        }
    }
}
