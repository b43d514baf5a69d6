//! One thread's free slots: a stack of addresses for each site and size class.

use crate::Tag;
use crate::class::{COARSE_COUNT, Class};
use crate::plot::Plot;

struct Stacks {
    coarse: [Vec<usize>; COARSE_COUNT],
    /// As far as they have been used.
    fine: Vec<Vec<usize>>,
}

impl Stacks {
    #[inline]
    fn get(&mut self, class: Class) -> Option<&mut Vec<usize>> {
        self.coarse.get_mut(class.index()).or_else(|| self.fine.get_mut(class.index() - COARSE_COUNT))
    }

    fn get_or_add(&mut self, class: Class) -> &mut Vec<usize> {
        self.fine.resize_with(self.fine.len().max((class.index() + 1).saturating_sub(COARSE_COUNT)), Vec::new);
        let stack = self.get(class).expect("the class has a stack now");
        stack.reserve_exact(class.cached_slots().saturating_sub(stack.len()));
        stack
    }
}

/// Free slots that one thread may use without a lock. Hand it to [`Heap::flush`](crate::Heap::flush) before dropping it.
///
/// A stack's capacity is its limit, and is 0 until the slow path first uses it.
pub struct ThreadCache {
    untagged: Stacks,
    tagged: Vec<Stacks>,
    /// By tag.
    plots: Vec<Plot>,
}

impl Default for ThreadCache {
    fn default() -> Self {
        Self { untagged: no_stacks(), tagged: Vec::new(), plots: Vec::new() }
    }
}

fn no_stacks() -> Stacks {
    Stacks { coarse: [const { Vec::new() }; COARSE_COUNT], fine: Vec::new() }
}

impl ThreadCache {
    /// The fast path of `malloc`: a table look-up and a pop. `None` sends the caller to the heap.
    #[inline]
    pub fn allocate(&mut self, tag: Tag, bytes: usize) -> Option<usize> {
        self.existing(tag, Class::of(bytes)?)?.pop().or_else(|| self.existing(tag, Class::fine(bytes)?)?.pop())
    }

    /// Keeps a slot, if there is room.
    #[inline]
    pub(crate) fn keep(&mut self, tag: Tag, class: Class, slot: usize) -> bool {
        let stack = self.existing(tag, class).filter(|stack| stack.len() < stack.capacity());
        stack.map(|stack| stack.push(slot)).is_some()
    }

    #[inline]
    fn existing(&mut self, tag: Tag, class: Class) -> Option<&mut Vec<usize>> {
        let stacks = if tag == 0 { &mut self.untagged } else { self.tagged.get_mut(tag as usize - 1)? };
        stacks.get(class)
    }

    pub(crate) fn stack(&mut self, tag: Tag, class: Class) -> &mut Vec<usize> {
        self.stack_and_plot(tag, class).0
    }

    /// A stack, and the plot that it is refilled from.
    pub(crate) fn stack_and_plot(&mut self, tag: Tag, class: Class) -> (&mut Vec<usize>, &mut Plot) {
        self.tagged.resize_with(self.tagged.len().max(tag as usize), no_stacks);
        self.plots.resize_with(self.plots.len().max(tag as usize + 1), Plot::default);
        let stacks = if tag == 0 { &mut self.untagged } else { &mut self.tagged[tag as usize - 1] };
        (stacks.get_or_add(class), &mut self.plots[tag as usize])
    }

    pub(crate) fn take_plots(&mut self) -> impl Iterator<Item = (Tag, Plot)> + use<> {
        (0..).zip(std::mem::take(&mut self.plots))
    }

    pub(crate) fn stacks(&mut self) -> impl Iterator<Item = &mut Vec<usize>> {
        let all = std::iter::once(&mut self.untagged).chain(&mut self.tagged);
        all.flat_map(|stacks| stacks.coarse.iter_mut().chain(&mut stacks.fine))
    }
}
