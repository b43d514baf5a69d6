//! One thread's free slots: a stack of addresses for each site and size class.

use crate::Tag;
use crate::class::{CLASS_COUNT, Class};
use crate::plot::Plot;

type Stacks = [Vec<usize>; CLASS_COUNT];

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
    [const { Vec::new() }; CLASS_COUNT]
}

impl ThreadCache {
    /// The fast path of `malloc`: a table look-up and a pop. `None` sends the caller to the heap.
    #[inline]
    pub fn allocate(&mut self, tag: Tag, bytes: usize) -> Option<usize> {
        self.existing(tag, Class::of(bytes)?)?.pop()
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
        stacks.get_mut(class.index())
    }

    pub(crate) fn stack(&mut self, tag: Tag, class: Class) -> &mut Vec<usize> {
        if self.tagged.len() < tag as usize {
            self.tagged.resize_with(tag as usize, no_stacks);
        }
        let stack = self.existing(tag, class).expect("the site has stacks now");
        stack.reserve_exact(class.cached_slots().saturating_sub(stack.len()));
        stack
    }

    /// A stack, and the plot that it is refilled from.
    pub(crate) fn stack_and_plot(&mut self, tag: Tag, class: Class) -> (&mut Vec<usize>, &mut Plot) {
        self.stack(tag, class);
        self.plots.resize_with(self.plots.len().max(tag as usize + 1), Plot::default);
        let stacks = if tag == 0 { &mut self.untagged } else { &mut self.tagged[tag as usize - 1] };
        (&mut stacks[class.index()], &mut self.plots[tag as usize])
    }

    pub(crate) fn take_plots(&mut self) -> impl Iterator<Item = (Tag, Plot)> + use<> {
        (0..).zip(std::mem::take(&mut self.plots))
    }

    pub(crate) fn stacks(&mut self) -> impl Iterator<Item = &mut Vec<usize>> {
        self.untagged.iter_mut().chain(self.tagged.iter_mut().flatten())
    }
}
