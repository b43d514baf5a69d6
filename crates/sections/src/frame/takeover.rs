//! Chooses which slice feeds a section: the section's own, or that of an inner loop which has turned out to be long.
//!
//! A slice starts only where its loop's iterations do, so it cannot help with the rest of an iteration that has
//! overflowed its batch, such as the neighbours of a hub in a graph. There the inner loop's slice *takes over* until
//! the outer loop's next iteration. So does the slice of a rehash, or of a walk along a list. A record is found only by
//! its address, so it does not matter which slice requested it.

use farside_abi::{SliceDescriptor, Takeover};

use super::Frame;

impl Frame {
    /// Called when a slice's countdown has run out. False if the slice is not needed, in which case its loop may run
    /// on.
    #[inline]
    pub(super) fn take_over(&mut self, runahead: usize, descriptor: &SliceDescriptor) -> bool {
        if descriptor.takeover == Takeover::Never {
            self.end_takeover(runahead);
            return true;
        }
        if self.sections.iter().any(|section| section.inner_slice == Some(runahead)) {
            return true;
        }
        let is_at_once = descriptor.takeover == Takeover::AtOnce;
        let slice = &mut self.runaheads.slices[runahead];
        slice.is_in_reserve = !is_at_once && !slice.has_stopped_standing_by();
        if slice.is_in_reserve {
            slice.stand_by();
            return false;
        }
        let outer = descriptor.outer as usize;
        self.end_takeover(outer);
        self.runaheads.slices[outer].give_up();
        let fed = self.sections.iter_mut().filter(|section| section.runahead() == Some(outer));
        fed.filter(|section| section.takes_rounds()).for_each(|section| section.inner_slice = Some(runahead));
        self.set_alarm();
        true
    }

    /// Gives a slice its own sections back.
    #[inline]
    fn end_takeover(&mut self, runahead: usize) {
        for section in self.sections.iter_mut().filter(|section| section.spec.runahead as usize == runahead) {
            if let Some(inner_slice) = section.inner_slice.take() {
                self.runaheads.slices[inner_slice].give_up();
                self.runaheads.slices[inner_slice].is_in_reserve = true;
            }
        }
        self.set_alarm();
    }
}
