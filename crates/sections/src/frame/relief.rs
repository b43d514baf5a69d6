//! Which of two scouts feeds a gather: its own, or that of an inner loop which has turned out to be long.
//!
//! A scout starts only where its loop's iterations do, so it cannot help with the rest of one that has overflowed its
//! window: a hub's neighbours, or the rows of a very large group. There the inner loop's scout *relieves* it, until the
//! outer loop's next iteration. So does that of a rehash or of a walk along a list, and for slivers too.
//! A line is found only by its address, so it does not matter who has asked for it.

use farside_abi::{Kind, NO_SCOUT, Route};

use super::Frame;

impl Frame {
    /// A scout's loop has run out of credit. False if the scout is not needed, and has been given more.
    #[inline]
    pub(super) fn take_charge(&mut self, scout: usize, route: &Route) -> bool {
        if route.relieves == NO_SCOUT {
            self.end_relief(scout);
            return true;
        }
        if self.sections.iter().any(|section| section.relief == Some(scout)) {
            return true;
        }
        let is_apart = route.is_apart != 0;
        if !is_apart && !self.scouts.leads[scout].is_summoned() {
            self.scouts.leads[scout].stand_by();
            return false;
        }
        let outer = route.relieves as usize;
        self.end_relief(outer);
        self.scouts.leads[outer].give_up();
        let fed = self.sections.iter_mut().filter(|section| section.scout() == Some(outer));
        fed.filter(|section| section.spec.kind == Kind::Gather || is_apart && section.spec.kind == Kind::Shared)
            .for_each(|section| section.relief = Some(scout));
        self.set_alarm();
        true
    }

    /// Gives a scout its own gathers back.
    #[inline]
    fn end_relief(&mut self, scout: usize) {
        for section in self.sections.iter_mut().filter(|section| section.spec.scout as usize == scout) {
            section.relief.take().into_iter().for_each(|relief| self.scouts.leads[relief].give_up());
        }
        self.set_alarm();
    }
}
