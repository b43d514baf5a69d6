//! Double buffering: a gather's slice fills one half with the next batch, while the loop uses the other.

use std::ops::{Deref, DerefMut};

/// It dereferences to the half that is selected, which is the one that the access slots point to.
pub(crate) struct DoubleBuffer<T> {
    selected: T,
    /// Made when it is first needed.
    other: Option<T>,
    /// The selected half is the next batch's, not the loop's.
    is_next: bool,
}

impl<T> DoubleBuffer<T> {
    pub fn new(first: T) -> Self {
        Self { selected: first, other: None, is_next: false }
    }

    /// Selects the next batch's half, or else the loop's. If the halves change places, `show` is to point the access slots
    /// at the selected one. False if there is no second half and `make`, given the first, returns none.
    pub fn select(&mut self, is_next: bool, make: impl FnOnce(&T) -> Option<T>, show: impl FnOnce(&T)) -> bool {
        if is_next == self.is_next {
            return true;
        }
        if self.other.is_none() {
            self.other = make(&self.selected);
        }
        let Some(other) = &mut self.other else { return false };
        std::mem::swap(&mut self.selected, other);
        self.is_next = is_next;
        show(&self.selected);
        true
    }

    /// Makes the selected half the loop's.
    pub fn give_to_loop(&mut self) {
        self.is_next = false;
    }

    /// The loop's half.
    pub fn of_loop(&self) -> &T {
        self.other.as_ref().filter(|_| self.is_next).unwrap_or(&self.selected)
    }

    pub fn halves(&self) -> impl Iterator<Item = &T> {
        std::iter::once(&self.selected).chain(&self.other)
    }

    pub fn halves_mut(&mut self) -> impl Iterator<Item = &mut T> {
        std::iter::once(&mut self.selected).chain(&mut self.other)
    }
}

impl<T> Deref for DoubleBuffer<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        &self.selected
    }
}

impl<T> DerefMut for DoubleBuffer<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        &mut self.selected
    }
}
