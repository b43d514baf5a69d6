//! A frame's polls: it reports to its nest's governor, and puts the governor's choices into effect.

use farside_governor::escape::Way;

use super::Frame;
use crate::governing::meter::RENEWAL;
use crate::governing::resizing::is_another_budget;
use crate::mapped::pinned::{MANY_PINS, PINNED};

impl Frame {
    /// The loop has used up its allowance, at a place where it `may_switch` versions or not. True if it is to switch.
    pub fn poll(&mut self, may_switch: bool) -> bool {
        self.heed_restrictions();
        // A strip counts its iterations only as it ends.
        let beyond = usize::try_from(-1 - self.header().countdown).unwrap_or(0);
        if !self.meter.is_outdated()
            && self.meter.way != Way::General
            && self.meter.count(self.meter.allowance + beyond)
        {
            self.report();
            self.fit_budget();
            self.renew();
        }
        if self.meter.is_outdated() {
            self.adopt_way();
        }
        // With all its sections on page faults, a frame stands in for the original version. But it takes the first chance to
        // leave for the general one.
        let allowance = if self.meter.way == Way::General { 1 } else { self.meter.allowance };
        self.header().countdown = allowance.cast_signed() as i64 - 1;
        may_switch && self.meter.governed.runs_original()
    }

    /// The nest is entered from outside.
    #[inline]
    pub fn note_entry(&mut self) {
        if self.tangle.is_due() {
            self.set_tangle(0..0);
        }
        if self.meter.is_outdated() {
            self.header().countdown = 0;
        }
    }

    /// Gives back the buffers once the budget has fallen far below the one that they were sized for. They would leave no room for
    /// the other threads' buffers, nor for lines, so the nest would crawl in any way.
    fn fit_budget(&mut self) {
        let budget_bytes = self.job.cache.budget_bytes();
        self.sized_for_bytes = self.sized_for_bytes.max(budget_bytes);
        if is_another_budget(self.sized_for_bytes, budget_bytes) {
            self.rest();
            // Until the other threads have done likewise it may get no buffers, so its next polls must come soon.
            self.adopt_way();
        }
    }

    fn report(&mut self) {
        let all_have_bid = !self.sections.iter().any(|section| section.is_yet_to_bid);
        for section in &mut self.sections {
            section.earn_pins(self.meter.iterations, all_have_bid);
        }
        self.meter.report();
    }

    #[cold]
    pub(super) fn adopt_way(&mut self) {
        self.meter.adopt();
        let is_paged = self.meter.way == Way::Paged;
        for index in 0..self.sections.len() {
            if self.sections[index].is_paged != is_paged {
                self.clear(index);
                self.sections[index].set_paged(is_paged);
                if let Some(runahead) = self.sections[index].runahead() {
                    self.runaheads.slices[runahead].start_over();
                }
            }
        }
    }

    /// Says that the pinned objects are still in use, and lets sections ask again for what they were refused.
    fn renew(&mut self) {
        let (job, now) = (self.job, self.job.now());
        self.sections.iter_mut().for_each(|section| section.renew(job.cache, now));
        PINNED.expire(job.cache, now);
        if self.may_hold_stores() {
            crate::buffer_policy::look_for_debugger(now);
        }
        // A frame that has claimed many objects asks for their pins in turns.
        let turns = self.claims.iter().count().div_ceil(MANY_PINS) as u128;
        let due = self.claims.iter().zip(now.as_nanos() / RENEWAL.as_nanos()..).filter_map(|(claim, turn)| {
            (turn % turns == 0 || claim.range == self.sections[claim.section].claimed).then_some(claim)
        });
        let mut due: Vec<_> = due.map(|claim| (claim.section, claim.object)).collect();
        // An object that is always refused must not always come first.
        fastrand::shuffle(&mut due);
        for (section, object) in due {
            if self.sections[section].reconsider(job, object, now) {
                self.clear(section);
            }
        }
    }
}
