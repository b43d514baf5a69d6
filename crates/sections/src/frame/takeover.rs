//! Which of two runahead slices feeds a gather: its own, or that of an inner loop which has turned out to be long.
//!
//! A slice starts only where its loop's iterations do, so it cannot help with the rest of one that has overflowed its
//! batch: a hub's neighbours, or the rows of a very large group. There the inner loop's slice *relieves* it, until the
//! outer loop's next iteration. So does that of a rehash or of a walk along a list, and for sectors too.
//! A line is found only by its address, so it does not matter who has asked for it.

use farside_abi::{Kind, SliceDescriptor, Takeover};

use super::Frame;

impl Frame {
    /// A slice's loop has run out of credit. False if the slice is not needed, and has been given more.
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
        if !is_at_once && !self.runaheads.slices[runahead].has_stopped_standing_by() {
            self.runaheads.slices[runahead].stand_by();
            return false;
        }
        let outer = descriptor.outer as usize;
        self.end_takeover(outer);
        self.runaheads.slices[outer].give_up();
        let fed = self.sections.iter_mut().filter(|section| section.runahead() == Some(outer));
        fed.filter(|section| section.spec.kind == Kind::Gather || is_at_once && section.spec.kind == Kind::Shared)
            .for_each(|section| section.inner_slice = Some(runahead));
        self.set_alarm();
        true
    }

    /// Gives a slice its own gathers back.
    #[inline]
    fn end_takeover(&mut self, runahead: usize) {
        for section in self.sections.iter_mut().filter(|section| section.spec.runahead as usize == runahead) {
            section.inner_slice.take().into_iter().for_each(|inner_slice| self.runaheads.slices[inner_slice].give_up());
        }
        self.set_alarm();
    }
}
