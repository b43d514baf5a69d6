//! What the governor may choose for one nest, and what it has chosen.
//!
//! The governor knows only numbered choices with numbered modes. This file gives the numbers their meaning. A nest's
//! choices are, in order: its version, its use of the shared cache, its use of the general tier, one for each section, and one for each runahead slice.

use std::fs::File;
use std::io::Write;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use farside_abi::{Access, Kind, Section, Switching};
use farside_governor::trials::{Choice, Curiosity, Excuse, Governor, Report};
use farside_launch::Governing;
use parking_lot::Mutex;

/// The choice of version. Its modes are the planned version and the original.
pub(crate) const VERSION: usize = 0;
/// The choice of whether accesses use the shared cache, or fault. It covers the code that the nest calls or that calls it.
pub(crate) const SHARING: usize = 1;
/// The choice of whether to run the general version. If so, no other choice matters.
pub(crate) const GENERAL: usize = 2;

/// How a section serves what is not pinned. Later modes rely less on the plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mode {
    /// From its buffers, or from the shared cache.
    Buffered,
    /// In place, in whole lines that it fetches ahead and retires behind.
    Mapped,
    /// In place, by page faults.
    Faulting,
}

impl Mode {
    /// The modes of a kind of section, the plan's first.
    pub fn all(kind: Kind) -> &'static [Self] {
        match kind {
            Kind::Guard => &[Self::Faulting],
            Kind::Tile => &[Self::Mapped, Self::Faulting],
            Kind::Shared | Kind::ListRanking => &[Self::Buffered],
            // Faults map a line whole if it is hot. Otherwise a random access would waste nearly all of it.
            Kind::Gather | Kind::Scatter | Kind::Growth => &[Self::Buffered, Self::Faulting],
            _ => &[Self::Buffered, Self::Mapped, Self::Faulting],
        }
    }
}

/// A copy of one nest's modes.
#[derive(Clone)]
pub(crate) struct Modes {
    pub generation: u32,
    sections: usize,
    modes: Vec<u8>,
}

impl Modes {
    pub fn choices(&self) -> usize {
        self.modes.len()
    }

    pub fn choice_of_section(&self, section: usize) -> usize {
        GENERAL + 1 + section
    }

    pub fn choice_of_runahead(&self, runahead: usize) -> usize {
        self.choice_of_section(self.sections) + runahead
    }

    /// Whether a version without a frame is to run: the original, or the general one.
    pub fn is_original(&self) -> bool {
        self.modes[VERSION] != 0 || self.is_general()
    }

    pub fn is_general(&self) -> bool {
        self.modes[GENERAL] != 0
    }

    pub fn shares(&self) -> bool {
        self.modes[SHARING] == 0 || self.is_general()
    }

    pub fn of_section(&self, section: usize, kind: Kind) -> Mode {
        match kind {
            Kind::Shared if self.modes[SHARING] != 0 => Mode::Faulting,
            _ => Mode::all(kind)[usize::from(self.modes[self.choice_of_section(section)])],
        }
    }

    /// Whether a slice does the work that its own loop could do without: processor prefetches, and forecasts.
    pub fn prefetches(&self, runahead: usize) -> bool {
        self.modes[self.choice_of_runahead(runahead)] == 0
    }
}

/// One nest's governor, for all threads and the whole job.
pub(crate) struct Governed {
    /// Where the nest is, for recordings.
    site: String,
    sections: usize,
    pub has_shared_sections: bool,
    governor: Mutex<Governor>,
    /// Copies of the governor's, which threads read without its lock.
    generation: AtomicU32,
    wants_original: AtomicBool,
    /// The nest is to run without a frame, however seldom it could switch back.
    needs_no_frame: AtomicBool,
    pub has_plan: bool,
    /// A thread has seen that the nest offers frequent chances to switch. Otherwise a thread that began the original
    /// version might be caught in it for a long time.
    switches_often: AtomicBool,
}

impl Governed {
    pub fn new(
        site: String,
        (sections, accesses): (&[Section], &[Access]),
        runaheads: u32,
        switching: Switching,
        age: Duration,
    ) -> Self {
        let has_shared_sections = sections.iter().any(|section| section.kind == Kind::Shared);
        let choice = |modes: usize, family: u8| Choice {
            modes: modes.try_into().unwrap_or(1),
            curiosity: Curiosity::None,
            family,
        };
        let has_plan = switching != Switching::OnlyToGeneral;
        let has_general = matches!(switching, Switching::WithGeneral | Switching::OnlyToGeneral);
        // A nest that walks long lists has no general version to relieve its original inside an inner loop. If a list has
        // outgrown the budget, each of millions of links would cost a page fault.
        let has_original = has_plan && sections.iter().all(|section| section.kind != Kind::ListRanking);
        let mut choices = vec![
            Choice { curiosity: Curiosity::Idle, ..choice(1 + usize::from(has_original), u8::MAX) },
            choice(1 + usize::from(has_plan), u8::MAX - 1),
            Choice { curiosity: Curiosity::Patient, ..choice(1 + usize::from(has_general), u8::MAX - 3) },
        ];
        choices.extend(sections.iter().map(|section| choice(Mode::all(section.kind).len(), section.kind as u8)));
        // Switching forecasts off and on again wastes what they have fetched.
        let forecasts = |runahead| accesses.iter().any(|access| access.forecaster == runahead);
        let curiosity = |runahead| if forecasts(runahead) { Curiosity::None } else { Curiosity::Keen };
        choices
            .extend((0..runaheads).map(|runahead| Choice { curiosity: curiosity(runahead), ..choice(2, u8::MAX - 2) }));
        Self {
            site,
            sections: sections.len(),
            has_shared_sections,
            governor: Mutex::new(Governor::new(choices, age)),
            generation: AtomicU32::new(0),
            wants_original: AtomicBool::new(false),
            needs_no_frame: AtomicBool::new(!has_plan),
            has_plan,
            switches_often: AtomicBool::new(false),
        }
    }

    #[inline]
    pub fn generation(&self) -> u32 {
        self.generation.load(Relaxed)
    }

    pub fn modes(&self) -> Modes {
        let governor = self.governor.lock();
        Modes { generation: governor.generation(), sections: self.sections, modes: governor.modes().to_vec() }
    }

    /// Whether a thread that enters the nest now is to run the original version.
    #[inline]
    pub fn runs_original(&self) -> bool {
        self.needs_no_frame.load(Relaxed) || self.wants_original.load(Relaxed) && self.switches_often.load(Relaxed)
    }

    /// Says whether the nest offers frequent chances to switch. If not, the governor must do without the original.
    pub fn note_switches(&self, are_frequent: bool) {
        self.switches_often.store(are_frequent, Relaxed);
        if !are_frequent {
            self.change(|governor| governor.refuse(VERSION));
        }
    }

    /// For a planned nest, whether the general version has been chosen.
    #[inline]
    pub fn needs_no_frame(&self) -> bool {
        self.needs_no_frame.load(Relaxed)
    }

    /// Starts in the general version, if there is one.
    pub fn begin_general(&self) {
        self.change(|governor| governor.set([(GENERAL, 1)]));
    }

    /// Says that a thread has found no chance to switch to the general version.
    pub fn refuse_general(&self) {
        self.change(|governor| governor.refuse(GENERAL));
    }

    /// Hands in a report that was measured in `modes`, unless they have changed meanwhile.
    pub fn report(&self, governing: &Governing, modes: &Modes, report: &Report, excuse: Option<Excuse>) {
        self.change(|governor| match governing {
            _ if governor.generation() != modes.generation => {}
            _ if excuse.is_some_and(|excuse| governor.passes_over(report, excuse)) => {}
            Governing::Off => {}
            // A loop that has no general version is governed as usual.
            Governing::General if modes.is_general() => {}
            Governing::Restless => {
                let choice = fastrand::usize(..modes.choices());
                governor.set([(choice, fastrand::u8(..6)), (fastrand::usize(..modes.choices()), 0), (VERSION, 0)]);
                governor.set([(GENERAL, u8::from(fastrand::u8(..3) == 0))]);
                governor.set((choice == VERSION).then_some((VERSION, 1)));
            }
            Governing::Measured | Governing::General => governor.report(report),
            Governing::Recorded(path) => {
                static FILE: OnceLock<Option<File>> = OnceLock::new();
                let line = (&self.site, governor.choices(), governor.modes(), report);
                if let Some(mut file) = FILE
                    .get_or_init(|| farside_shelter::make(|| Ok(File::create(path)?.into())).ok().map(File::from))
                    .as_ref()
                    && let Ok(line) = serde_json::to_string(&line)
                {
                    _ = file.write_all((line + "\n").as_bytes());
                }
                governor.report(report);
            }
        });
    }

    fn change(&self, change: impl FnOnce(&mut Governor)) {
        let mut governor = self.governor.lock();
        change(&mut governor);
        if governor.generation() != self.generation() {
            self.wants_original.store(governor.modes()[VERSION] != 0, Relaxed);
            self.needs_no_frame.store(!self.has_plan || governor.modes()[GENERAL] != 0, Relaxed);
            self.generation.store(governor.generation(), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn nest(kind: Kind, switching: Switching) -> Governed {
        // SAFETY: zero is valid for each field.
        let sections = [Section { kind, ..unsafe { std::mem::zeroed() } }];
        Governed::new(String::new(), (&sections, &[]), 0, switching, Duration::ZERO)
    }

    #[test]
    fn a_loop_that_is_not_general_is_governed_as_usual() {
        let (nest, time) = (nest(Kind::Tile, Switching::OnEntry), Duration::from_millis(10));
        nest.begin_general();
        let gives_up_tile = |number: u32| {
            let modes = nest.modes();
            let mut overheads = vec![None; modes.choices()];
            overheads[modes.choice_of_section(0)] = Some(time);
            let report = Report { now: number * time, time, work: 1, own_time: Duration::from_nanos(10), overheads };
            nest.report(&Governing::General, &modes, &report, None);
            nest.modes().of_section(0, Kind::Tile) == Mode::Faulting
        };
        assert!((1..1000).any(gives_up_tile));
    }

    #[test]
    fn a_nest_that_walks_long_lists_is_never_given_its_original_version() {
        let versions = |kind| nest(kind, Switching::BetweenIterations).governor.lock().choices()[VERSION].modes;
        assert_eq!([Kind::Shared, Kind::ListRanking].map(versions), [2, 1]);
    }
}
