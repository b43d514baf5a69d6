//! Bringing in the lines that lie ahead of a sweep.
//!
//! A thread may pass through a line several times as fast as one handler can receive it and evict another. So a fault only lists the
//! lines, and any handlers that have no fault to serve take one each.

use std::collections::VecDeque;
use std::io;

use farside_abi::LINE_BYTES;
use farside_governor::paging::victims::Need;

use super::{Access, Faults};
use crate::address::LineId;
use crate::pager::{Cause, Prefetch};
use crate::protocol::{Backing, Intent, State};
use crate::sys::{Bell, Lock};
use crate::table::Home;
use farside_governor::paging::fetch::Direction;

#[derive(Clone, Copy)]
struct Wanted {
    line: LineId,
    intent: Intent,
    /// It stays unmapped. The sweep faults again when it gets there, which is how we learn that it goes on.
    is_marker: bool,
}

#[derive(Default)]
struct List {
    waiting: VecDeque<Wanted>,
    taken: Vec<LineId>,
}

pub(super) struct LinesAhead {
    list: Lock<List>,
    pub bell: Bell,
}

impl LinesAhead {
    pub fn new() -> io::Result<Self> {
        Ok(Self { list: Lock::default(), bell: Bell::new()? })
    }
}

impl Faults {
    /// Lists the next lines of a sweep that has just entered one, which `was_ready` or not.
    pub(super) fn want_lines_ahead(&self, access: &Access, direction: Direction, was_ready: bool) {
        let object = self.table.object_at(access.line.start());
        // A tile does its own reading ahead.
        let is_held = self.lines.line_at(access.line.start()).is_some_and(|line| line.holds > 0);
        if !self.config.prefetch || is_held {
            return;
        }
        let walk = |sign: isize| {
            let lines = (1..).map_while(move |steps| access.line.step(sign * steps * direction as isize));
            lines.take_while(move |line| self.table.object_at(line.start()) == object)
        };
        let is_mapped = |line: &LineId| self.table.home(line.start()) == Home::Mapped;
        let frames = self.budget.capacity_bytes() / LINE_BYTES;
        let depth = access.habits.lines_ahead(was_ready, frames);
        let depth = walk(-1).take(depth).take_while(is_mapped).count().max(1);
        let mut list = self.ahead.list.lock();
        for line in walk(1).take(depth).filter(|line| !is_mapped(line)) {
            if !list.taken.contains(&line) && list.waiting.iter().all(|other| other.line != line) {
                let is_marker = line.index().is_multiple_of((depth / 2 + 1).next_power_of_two().div_ceil(2));
                list.waiting.push_back(Wanted { line, intent: access.intent, is_marker });
            }
        }
        // If handlers have been held up, the sweeps have long passed the oldest.
        let stale = list.waiting.len().saturating_sub(frames / 2);
        list.waiting.drain(..stale);
    }

    /// Brings in one line, unless none is wanted. Half of the handlers stay free for faults.
    pub(super) fn bring_line_ahead(&self) -> bool {
        let may_take = |list: &List| !list.waiting.is_empty() && list.taken.len() < self.handlers / 2;
        let mut list = self.ahead.list.lock();
        let Some(wanted) = may_take(&list).then(|| list.waiting.pop_front()).flatten() else { return false };
        list.taken.push(wanted.line);
        let wants_help = may_take(&list);
        drop(list);
        if wants_help {
            self.ahead.bell.ring();
        }
        self.bring(wanted);
        self.ahead.list.lock().taken.retain(|&line| line != wanted.line);
        true
    }

    fn bring(&self, Wanted { line: id, intent, is_marker }: Wanted) {
        let Some(machine) = self.lines.line_at(id.start()).map(|line| line.machine()) else { return };
        // Somebody is using its pages, which would have to leave first.
        if machine.state == State::DirtyPages {
            return;
        }
        if machine.state == State::Absent && machine.backing != Backing::Stored && intent == Intent::Write {
            let Some(frame) = self.evictor.take_frame(Need::Prefetch) else { return };
            self.pager.stage_zeros(id, frame);
        }
        if self.pager.prefetch_line(id, intent, Cause::Fault) == Prefetch::Started {
            let ticket = self.lines.line(id).ticket;
            ticket.finish();
        }
        let mut line = self.lines.line(id);
        if line.state() == State::Staged && !is_marker {
            line.try_map(intent);
        }
        drop(line);
        self.evictor.clean_ahead();
    }
}
