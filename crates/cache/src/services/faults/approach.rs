//! What the way by which a thread has come to a missing page says of where it will go on.

use farside_governor::paging::fetch::Direction;
use farside_governor::paging::sweeps::Credit;

use super::Faults;
use crate::address::LineId;
use crate::protocol::{Backing, State};

/// A stream over lines that come whole anyway may skip this many pages at their edge.
const EDGE_PAGES: usize = 16;

#[derive(Clone, Copy)]
pub(super) enum Approach {
    /// It is no sweep. If it is near its line's edge, this many pages in a row are mapped beyond that.
    Stream { pages: usize },
    /// A sweep that has come `pages` far enters the line, at its very edge or near that.
    Sweep { direction: Direction, pages: usize, is_at_edge: bool },
    /// The line is on [trial](farside_governor::paging::sweeps), and gets a single page.
    OnTrial,
    /// The line has just passed its trial.
    Proved(Direction),
}

impl Approach {
    /// The way that its sweep is going.
    pub fn sweep(self) -> Option<Direction> {
        match self {
            Self::Sweep { direction, .. } | Self::Proved(direction) => Some(direction),
            Self::Stream { .. } | Self::OnTrial => None,
        }
    }

    pub fn wants_whole_line(self) -> bool {
        matches!(self, Self::Sweep { is_at_edge: true, .. } | Self::Proved(_))
    }

    /// How many pages in a row lead up to the line.
    pub fn outside_pages(self) -> usize {
        match self {
            Self::Stream { pages } | Self::Sweep { pages, .. } => pages,
            Self::OnTrial | Self::Proved(_) => 0,
        }
    }
}

impl Faults {
    /// Judges a fault on a missing page, by a thread with this `credit`.
    pub(super) fn approach(&self, id: LineId, page: usize, credit: &Credit) -> Approach {
        let sweep_pages = self.sweep_pages();
        let entry = Direction::entering_at(page, EDGE_PAGES)
            .map(|direction| (direction, self.history(id, direction, sweep_pages)));
        let Some(mut line) = self.lines.line_at(id.start()) else { return Approach::Stream { pages: 0 } };
        if let Some(trial) = &mut line.trial {
            if !trial.passes_with_fault() {
                return Approach::OnTrial;
            }
            let direction = trial.direction;
            line.trial = None;
            credit.renew();
            return Approach::Proved(direction);
        }

        let Some((direction, pages)) = entry else { return Approach::Stream { pages: 0 } };
        if pages < sweep_pages {
            return Approach::Stream { pages };
        }
        // Fresh lines come whole anyway, and cost no fetch.
        if line.machine().backing != Backing::Stored || credit.spend() {
            return Approach::Sweep { direction, pages, is_at_edge: Direction::entering_at(page, 0).is_some() };
        }
        if matches!(line.state(), State::Absent | State::CleanPages) && !line.has_spare() {
            line.trial = Some(credit.begin_trial(direction));
            return Approach::OnTrial;
        }
        Approach::Stream { pages: 0 }
    }
}
