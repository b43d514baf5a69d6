//! An index of all the lists in an arena or an array. Its addresses are cut into *cells*, the first node in each is a
//! *splitter*, and the index says which splitter comes after which.
//!
//! It is made by walking from thousands of splitters at once, each as far as the next. Slots that are free, or in no
//! list, are walked from too, and nobody ever arrives at them. Threads share an index and the work of making it, and
//! none waits for another's part: from a splitter that is not known yet, links are followed one at a time.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::sync::{Arc, Weak};

use farside_cache::BlockAround;
use parking_lot::Mutex;

use super::links::{Links, is_link};
use crate::buffers::{BufferMemory, narrow, span};
use crate::job::Job;

/// With fewer nodes in a cell, a walk along the splitters would cost as much as one along the list.
pub const MIN_CELL_SLOTS: usize = 8;
/// An index takes at most this fraction of the budget. Beyond that its cells grow.
const BUDGET_DIVISOR: usize = 16;
/// A walker gives up after this many cells' worth of nodes. About one sublist in ten million is longer.
const LONGEST_SUBLIST_CELLS: usize = 16;
/// The most splitters that a thread walks from at once, and so the links in one round trip.
pub const WALKERS: usize = 8 << 10;

/// In the table: nothing is known of the splitter, or its list ends before the next. Cells are numbered after these.
const UNKNOWN: u32 = 0;
const LAST: u32 = 1;
const FIRST_CELL: u32 = 2;

/// Every index that some thread still uses, the newest last.
static INDEXES: Mutex<Vec<Weak<SplitterIndex>>> = Mutex::new(Vec::new());

/// Where lists of one kind keep their links: in one object, at one place in slots of one size.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct NodeLayout {
    start: usize,
    slot_bytes: usize,
    within: usize,
    /// Its slots are the elements of an array, and not the allocator's.
    is_array: bool,
}

impl NodeLayout {
    /// The layout of the last of some links, and how many bytes of its object may hold nodes.
    pub fn of(job: &Job, links: &[usize]) -> Option<(Self, usize)> {
        let (&link, earlier) = links.split_last()?;
        let object = job.cache.object_at(link)?;
        let start = object.range().start;
        let layout = if let Some(slot) = (job.config.block_around)(link, 0) {
            Self { start, slot_bytes: slot.len(), within: link - slot.start, is_array: false }
        } else {
            let neighbours = earlier.iter().filter(|&other| object.range().contains(other));
            let slot_bytes = neighbours.map(|other| other.abs_diff(link)).fold(0, common_divisor);
            Self { start, slot_bytes, within: (link - start).checked_rem(slot_bytes)?, is_array: true }
        };
        Some((layout, object.spanned_bytes()))
    }

    /// About how many round trips an index of this many bytes takes to make. The longest sublist takes some, however few there are.
    pub fn rounds_to_index(self, bytes: usize) -> usize {
        (self.slots(bytes) / WALKERS).max(LONGEST_SUBLIST_CELLS * MIN_CELL_SLOTS)
    }

    /// How many nodes this many bytes can hold.
    fn slots(self, bytes: usize) -> usize {
        bytes / self.slot_bytes
    }
}

fn common_divisor(left: usize, right: usize) -> usize {
    if right == 0 { left } else { common_divisor(right, left % right) }
}

/// What comes after a splitter.
#[derive(Clone, Copy)]
pub enum Onward {
    Splitter(usize),
    End,
}

impl Onward {
    #[inline]
    pub fn link(self) -> Option<usize> {
        if let Self::Splitter(link) = self { Some(link) } else { None }
    }
}

pub struct SplitterIndex {
    layout: NodeLayout,
    block_around: BlockAround,
    cell_bytes: usize,
    cells: usize,
    table: BufferMemory,
    /// The first cell that no thread has begun on.
    unbegun: AtomicUsize,
    /// How many sublists have ended at a splitter, and their steps.
    sublists: AtomicUsize,
    steps: AtomicUsize,
}

// SAFETY: the memory is used only through atomics.
unsafe impl Sync for SplitterIndex {}

impl SplitterIndex {
    /// The newest index of the nodes with this layout.
    pub fn newest(layout: NodeLayout) -> Option<Arc<Self>> {
        let all: Vec<_> = INDEXES.lock().iter().rev().filter_map(Weak::upgrade).collect();
        all.into_iter().find(|index| index.layout == layout)
    }

    /// An empty index of this many bytes of nodes.
    pub fn begin(job: &Job, layout: NodeLayout, bytes: usize) -> Option<Arc<Self>> {
        let most_cells = (job.cache.budget_bytes() / BUDGET_DIVISOR / size_of::<u32>()).clamp(1, i32::MAX as usize);
        let cell_bytes = (MIN_CELL_SLOTS * layout.slot_bytes).max(bytes / most_cells).next_power_of_two();
        let (cells, [unbegun, sublists, steps]) = (bytes.div_ceil(cell_bytes), Default::default());
        let (table, block_around) = (BufferMemory::zeroed(job, cells * size_of::<u32>())?, job.config.block_around);
        let index = Arc::new(Self { layout, block_around, cell_bytes, cells, table, unbegun, sublists, steps });
        let mut indexes = INDEXES.lock();
        indexes.retain(|other| other.strong_count() > 0);
        indexes.push(Arc::downgrade(&index));
        Some(index)
    }

    #[inline]
    fn table(&self) -> &[AtomicU32] {
        // SAFETY: the memory is zeroed, aligned to a page, and holds this many.
        unsafe { &*span(self.table.address(), self.cells) }
    }

    /// The first link in a cell, if that has slots of the right size.
    #[inline]
    fn splitter(&self, cell: usize) -> Option<usize> {
        let (NodeLayout { slot_bytes, within, is_array, .. }, distance) = (self.layout, cell * self.cell_bytes);
        let start = self.layout.start + distance;
        let allocated = || (self.block_around)(start, 0).filter(|slot| slot.len() == slot_bytes);
        let link = within + if is_array { start - distance % slot_bytes } else { allocated()?.start };
        Some(if link < start { link + slot_bytes } else { link })
    }

    /// The cell whose splitter a link is.
    #[inline]
    fn cell_of(&self, link: usize) -> Option<usize> {
        let distance = link.wrapping_sub(self.layout.start);
        let cell = distance >> self.cell_bytes.ilog2();
        let may_be = distance & (self.cell_bytes - 1) < self.layout.slot_bytes && cell < self.cells;
        (may_be && self.splitter(cell) == Some(link)).then_some(cell)
    }

    /// What comes after a link, then after that, and so on, for as long as they are splitters that are known.
    pub fn onward(&self, link: usize) -> impl Iterator<Item = Onward> {
        let mut cell = self.cell_of(link);
        std::iter::from_fn(move || match self.table()[cell.take()?].load(Relaxed) {
            UNKNOWN => None,
            LAST => Some(Onward::End),
            next => self.splitter(*cell.insert((next - FIRST_CELL) as usize)).map(Onward::Splitter),
        })
    }

    /// How many steps lead from one splitter to the next, on average.
    pub fn usual_steps(&self) -> usize {
        (self.steps.load(Relaxed) / self.sublists.load(Relaxed).max(1)).max(self.layout.slots(self.cell_bytes))
    }

    /// After this many steps a walker has gone astray.
    pub fn most_steps(&self) -> usize {
        LONGEST_SUBLIST_CELLS * self.layout.slots(self.cell_bytes)
    }

    /// Walks from the splitters that no other thread has begun on.
    pub fn complete(&self, links: &mut Links) {
        // Where each walker is; and its cell, with the round in which it set out.
        let (mut walkers, mut origins) = (Vec::new(), Vec::new());
        let (mut sublists, mut steps, most_steps) = (0, 0, self.most_steps());
        for round in 0.. {
            while walkers.len() < WALKERS / 2 && self.unbegun.load(Relaxed) < self.cells {
                let first = self.unbegun.fetch_add(WALKERS / 2, Relaxed);
                for cell in first..self.cells.min(first + WALKERS / 2) {
                    let Some(splitter) = self.splitter(cell) else { continue };
                    walkers.push(splitter);
                    origins.push((cell, round));
                }
            }
            if walkers.is_empty() {
                break;
            }
            links.follow(&mut walkers);
            let mut kept = 0;
            for index in 0..walkers.len() {
                let (link, (cell, first_round)) = (walkers[index], origins[index]);
                if let Some(next) = self.cell_of(link) {
                    self.table()[cell].store(FIRST_CELL + narrow(next), Relaxed);
                    (sublists, steps) = (sublists + 1, steps + round + 1 - first_round);
                } else if !is_link(link) {
                    self.table()[cell].store(LAST, Relaxed);
                } else if round - first_round < most_steps {
                    (walkers[kept], origins[kept]) = (link, (cell, first_round));
                    kept += 1;
                }
            }
            walkers.truncate(kept);
            origins.truncate(kept);
        }
        self.steps.fetch_add(steps, Relaxed);
        self.sublists.fetch_add(sublists, Relaxed);
    }
}
