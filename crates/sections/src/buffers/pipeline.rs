//! One item for each batch in flight: a slice fills the later ones, while the loop uses the first.

use std::ops::{Deref, DerefMut};

/// A batch's *stage* says how far it is ahead of the loop's, whose stage is this.
pub(crate) const LOOP_STAGE: usize = 0;

/// It dereferences to the item that is selected, which is the one that the access slots point to.
pub(crate) struct Pipeline<T> {
    /// By stage. Each is made when it is first needed, and there is always the loop's.
    items: Vec<T>,
    selected: usize,
}

impl<T> Pipeline<T> {
    pub fn new(first: T) -> Self {
        Self { items: vec![first], selected: LOOP_STAGE }
    }

    /// Selects a stage's item. If that is a change, `show` is to point the access slots at it. False if the item does not exist,
    /// and `make`, given the loop's, returns none.
    pub fn select(&mut self, stage: usize, mut make: impl FnMut(&T) -> Option<T>, show: impl FnOnce(&T)) -> bool {
        while self.items.len() <= stage {
            let Some(item) = make(&self.items[LOOP_STAGE]) else { return false };
            self.items.push(item);
        }
        if std::mem::replace(&mut self.selected, stage) != stage {
            show(&self.items[stage]);
        }
        true
    }

    /// Moves each item one stage closer to the loop. The loop's becomes the last. `show` is as for `select`.
    pub fn promote(&mut self, show: impl FnOnce(&T)) {
        debug_assert_eq!(self.selected, LOOP_STAGE);
        self.items.rotate_left(1);
        show(&self.items[LOOP_STAGE]);
    }

    pub fn selected(&self) -> usize {
        self.selected
    }

    pub fn of_loop(&self) -> &T {
        &self.items[LOOP_STAGE]
    }

    /// The items, by stage.
    pub fn stages(&self) -> &[T] {
        &self.items
    }

    pub fn stages_mut(&mut self) -> &mut [T] {
        &mut self.items
    }
}

impl<T: Default> Default for Pipeline<T> {
    fn default() -> Self {
        Self::new(T::default())
    }
}

impl<T> Deref for Pipeline<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        &self.items[self.selected]
    }
}

impl<T> DerefMut for Pipeline<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        &mut self.items[self.selected]
    }
}
