//! A frame's polls: it reports to its nest's governor, and puts the governor's choices into effect.

use std::time::Duration;

use farside_governor::congestion::Transfers;
use farside_governor::trials::PERIOD;

use super::Frame;
use crate::counters::take_own_moved_bytes;
use crate::governing::meter;
use crate::governing::modes::{SHARING, VERSION};
use crate::mapped::pinned::PINNED;

/// A thread begins the original version only if this many chances to switch came within this many iterations. Should the
/// original then fault at every access, it is stopped within about a tenth of a second.
const CHANCES: u32 = 4;
const MAX_WAITED_ITERATIONS: usize = 4096;

/// One long inner loop, such as a hub's list of neighbours, must not keep the other threads from the general version.
const LONGEST_WAIT_FOR_GENERAL: Duration = Duration::from_secs(1);

/// A frame that has claimed more objects than this asks for their pins in turns.
const MAX_RECONSIDERED: usize = 256;

/// About what it takes to enter a frame and leave it. To time each such pair would double that.
const ENTRY_CYCLES: u64 = 120;

/// A frame's wait for the moment at which its thread can switch to the original version.
#[derive(Default)]
pub(super) struct Departure {
    iterations: usize,
    chances: u32,
    began: Option<Duration>,
}

impl Frame {
    /// The loop has used up its allowance, at a place where it `may_switch` versions or not. True if it is to switch.
    pub fn poll(&mut self, may_switch: bool) -> bool {
        self.heed_restrictions();
        // A strip counts its iterations only as it ends.
        let beyond = usize::try_from(-1 - self.header().countdown).unwrap_or(0);
        if !self.meter.is_outdated()
            && !self.meter.modes.is_original()
            && self.meter.count(self.meter.allowance + beyond)
        {
            self.report();
            self.renew();
        }
        if self.meter.is_outdated() {
            self.adopt_modes();
        }
        if self.meter.modes.is_original() {
            self.header().countdown = 0;
            return self.depart(may_switch, beyond + 1);
        }
        self.header().countdown = self.meter.allowance.cast_signed() as i64 - 1;
        false
    }

    /// The nest is entered from outside, which is a chance to switch too.
    #[inline]
    pub fn note_entry(&mut self) {
        if self.tangle.is_due() {
            self.set_tangle(0..0);
        }
        self.meter.has_left = true;
        self.departure.chances = self.departure.chances.saturating_add(1);
        if self.meter.is_outdated() {
            self.header().countdown = 0;
        }
    }

    fn depart(&mut self, may_switch: bool, iterations: usize) -> bool {
        self.departure.iterations += iterations;
        self.departure.chances += u32::from(may_switch);
        // No other mode is tried meanwhile, and the planned version may be hopeless.
        let now = self.job.now();
        let waited = now - *self.departure.began.get_or_insert(now);
        let is_late = self.departure.iterations >= MAX_WAITED_ITERATIONS
            || waited > CHANCES * PERIOD && self.departure.chances < 2;
        // To be caught in the general version costs a bounded factor, so the first chance will do.
        if self.meter.modes.is_general() {
            if !may_switch && waited > LONGEST_WAIT_FOR_GENERAL {
                self.meter.governed.refuse_general();
            }
            return may_switch;
        }
        let is_ready = self.departure.chances >= CHANCES && !is_late;
        if is_ready || is_late {
            self.meter.governed.note_switches(is_ready);
            self.departure = Departure::default();
        }
        is_ready && may_switch
    }

    fn report(&mut self) {
        let modes = &self.meter.modes;
        let mut cycles = vec![None; modes.choices()];
        let entry_cycles = ENTRY_CYCLES * std::mem::take(&mut self.entries);
        meter::add_overhead(entry_cycles);
        let section_cycles = self.sections.iter().map(|section| section.cycles).sum::<u64>();
        let used_bytes = self.meter.iterations * self.handles.iter().map(|handle| handle.width()).sum::<usize>();
        let (moved_bytes, used_bytes) = (take_own_moved_bytes(), used_bytes as u64);
        let blame_percent =
            self.traffic.blame_percent(moved_bytes, used_bytes, section_cycles, self.meter.stalled_cycles());
        let mut all_cycles = entry_cycles + section_cycles * blame_percent / 100;
        let all_have_bid = !self.sections.iter().any(|section| section.is_yet_to_bid);
        for (index, section) in self.sections.iter_mut().enumerate() {
            section.earn_pins(self.meter.iterations, all_have_bid);
            let own_cycles = std::mem::take(&mut section.cycles);
            cycles[modes.choice_of_section(index)] =
                section.is_in_use(own_cycles).then_some(own_cycles * blame_percent / 100);
        }
        let mut sharing_cycles = 0;
        for (runahead, slice) in self.runaheads.slices.iter_mut().enumerate() {
            let own_cycles = std::mem::take(&mut slice.cycles);
            let forecasts = self.sections.iter().any(|section| section.forecaster == Some(runahead));
            // The slice would take nearly as long without its forecasts, so they are to blame only if they go unused.
            let forecasting = self.sections.iter_mut().filter(|section| section.forecaster == Some(runahead));
            let mut forecasting = forecasting.filter_map(|section| section.buffers.as_mut()?.forecast());
            let is_blameless = forecasts && !slice.is_local && forecasting.all(|forecast| forecast.is_right());
            cycles[modes.choice_of_runahead(runahead)] =
                (slice.is_local || forecasts && own_cycles > 0).then_some(if is_blameless { 0 } else { own_cycles });
            if self.is_sharing
                && self.sharing.is_some_and(|section| self.sections[section].runahead() == Some(runahead))
            {
                sharing_cycles = own_cycles;
            }
            all_cycles += own_cycles;
        }
        (cycles[VERSION], cycles[SHARING]) = (Some(all_cycles), Some(sharing_cycles));
        self.meter.report(cycles, Transfers { moved_bytes, used_bytes, waits: meter::take_waits() });
    }

    #[cold]
    pub(super) fn adopt_modes(&mut self) {
        self.meter.adopt();
        let modes = self.meter.modes.clone();
        for index in 0..self.sections.len() {
            let section = &self.sections[index];
            let mode = modes.of_section(index, section.spec.kind);
            let takes_forecasts = section.forecaster.is_some_and(|runahead| modes.prefetches(runahead));
            if (mode, takes_forecasts) != (section.mode, section.takes_forecasts) {
                self.clear(index);
                self.sections[index].set_mode(mode, takes_forecasts);
                self.sections[index]
                    .runahead()
                    .into_iter()
                    .for_each(|runahead| self.runaheads.slices[runahead].start_over());
            }
            self.sections[index].cycles = 0;
        }
        for (runahead, slice) in self.runaheads.slices.iter_mut().enumerate() {
            if std::mem::replace(&mut slice.prefetches, modes.prefetches(runahead)) != slice.prefetches
                && slice.is_local
            {
                slice.give_up();
            }
            slice.cycles = 0;
        }
        (self.departure, self.entries) = (Departure::default(), 0);
        self.meter.restart();
    }

    /// Says that the pinned objects are still in use, and lets sections ask again for what they were refused.
    fn renew(&mut self) {
        let (job, now) = (self.job, self.job.now());
        self.sections.iter_mut().for_each(|section| section.renew(job.cache, now));
        PINNED.expire(job.cache, now);
        if self.may_hold_stores() {
            crate::buffer_policy::look_for_debugger(now);
        }
        let turns = self.claims.iter().count().div_ceil(MAX_RECONSIDERED) as u128;
        let due = self.claims.iter().zip(now.as_nanos() / PERIOD.as_nanos()..).filter_map(|(claim, turn)| {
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
