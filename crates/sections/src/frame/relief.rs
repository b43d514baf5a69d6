//! Which of two runahead slices feeds a gather: its own, or that of an inner loop which has turned out to be long.
//!
//! A slice starts only where its loop's iterations do, so it cannot help with the rest of one that has overflowed its
//! window: a hub's neighbours, or the rows of a very large group. There the inner loop's slice *relieves* it, until the
//! outer loop's next iteration. So does that of a rehash or of a walk along a list, and for sectors too.
//! A line is found only by its address, so it does not matter who has asked for it.

use farside_abi::{Kind, NO_RUNAHEAD, Route};

use super::Frame;

impl Frame {
    /// A slice's loop has run out of credit. False if the slice is not needed, and has been given more.
    #[inline]
    pub(super) fn take_charge(&mut self, runahead: usize, route: &Route) -> bool {
        if route.relieves == NO_RUNAHEAD {
            self.end_relief(runahead);
            return true;
        }
        if self.sections.iter().any(|section| section.relief == Some(runahead)) {
            return true;
        }
        let is_apart = route.is_apart != 0;
        if !is_apart && !self.runaheads.leads[runahead].is_summoned() {
            self.runaheads.leads[runahead].stand_by();
            return false;
        }
        let outer = route.relieves as usize;
        self.end_relief(outer);
        self.runaheads.leads[outer].give_up();
        let fed = self.sections.iter_mut().filter(|section| section.runahead() == Some(outer));
        fed.filter(|section| section.spec.kind == Kind::Gather || is_apart && section.spec.kind == Kind::Shared)
            .for_each(|section| section.relief = Some(runahead));
        self.set_alarm();
        true
    }

    /// Gives a slice its own gathers back.
    #[inline]
    fn end_relief(&mut self, runahead: usize) {
        for section in self.sections.iter_mut().filter(|section| section.spec.runahead as usize == runahead) {
            section.relief.take().into_iter().for_each(|relief| self.runaheads.leads[relief].give_up());
        }
        self.set_alarm();
    }
}
