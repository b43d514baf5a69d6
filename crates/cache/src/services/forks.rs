//! What a forked child needs from the cache: far memory as it was at the fork.
//!
//! The kernel gives the child the pages that are mapped, copy-on-write, at the same instant as the rest of the process.
//! Every other page is on the lenders or on its way there, and the child asks for it when it first touches it. So the
//! cache only has to know whether the lenders still hold what they held at the fork, which the
//! [fork clock](crate::lines::fork_clock) says.

use std::ops::Range;
use std::time::Duration;

use farside_critical::SpinWait;
use farside_store::{Class, Op};

use crate::address::{FAR_LINES, LineId, PAGE_BYTES, PageSet, addresses, lines_touched, page_range};
use crate::lanes::Lanes;
use crate::lines::holes::zero_holes;
use crate::lines::{LineGuard, Lines};
use crate::pager::Pager;
use crate::protocol::{Backing, State};
use crate::sharing::Sharing;
use crate::sys;
use crate::table::{Home, Table};

/// What threads that were held up by one fork get before the next begins. They look again every millisecond.
const TURN: Duration = Duration::from_millis(3);

/// One `fork`, by the time at which it began. It is never 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fork(pub u64);

/// Prepares for `fork`, and serves the children's reads.
pub struct Forks {
    table: Table,
    lanes: &'static Lanes,
    lines: &'static Lines,
    sharing: &'static Sharing,
}

impl Forks {
    pub(crate) fn new(pager: &'static Pager) -> Self {
        let &Pager { table, lanes, lines, sharing, .. } = pager;
        Self { table, lanes, lines, sharing }
    }

    /// Prepares for the kernel to copy the process, and protects that fork. One thread at a time may be between this
    /// call and [`end_fork`](Self::end_fork).
    pub fn begin_fork(&self) -> Fork {
        // Protections that overlap for ever would starve whoever needs to write back.
        if self.lines.forks.has_refused() {
            self.await_children();
            self.lines.forks.forget_refusals();
            std::thread::sleep(TURN);
        }
        self.lines.forks.shut_out_exclusions();
        let fork = Fork(self.lines.forks.now() + 1);
        self.protect_fork(fork);
        self.lines.forks.tick();
        self.sharing.recall_all();
        set_inherited(true);
        fork
    }

    /// The kernel has copied the process, or failed to.
    pub fn end_fork(&self) {
        set_inherited(false);
        self.lines.forks.tick();
        // SAFETY: `begin_fork` has shut them out.
        unsafe { self.lines.forks.admit_exclusions() };
    }

    /// In the child: whether it has inherited all of far memory, because none had ever left the machine.
    pub fn is_wholly_inherited(&self) -> bool {
        !self.lines.is_intercepting()
    }

    /// In the child: unmaps and reports the pages that it has touched before it could fetch them. The kernel has filled
    /// them with zeros. Without `/proc` nothing is found.
    pub fn unmap_premature_pages(&self, mut report: impl FnMut(Range<usize>)) {
        let _ = sys::visit_present(&addresses(&(0..FAR_LINES)), |present| {
            let lines =
                lines_touched(&present).map(LineId::new).filter(|id| self.table.home(id.start()) != Home::Mapped);
            for line in lines.filter_map(|id| self.lines.try_line(id)).filter(|line| line.state() != State::Vacant) {
                let (start, end) = (line.id.start(), line.id.range().end);
                let pages =
                    (present.start.max(start) - start) / PAGE_BYTES..(present.end.min(end) - start) / PAGE_BYTES;
                for run in PageSet::from(pages).without(&line.pages().mapped).runs() {
                    // SAFETY: these are not the program's bytes.
                    unsafe { sys::drop_pages(&page_range(start, &run)) };
                    report(page_range(start, &run));
                }
            }
        });
    }

    /// Keeps what is left of a fork's memory on the lenders, until a matching [`release_fork`](Self::release_fork).
    pub fn protect_fork(&self, fork: Fork) {
        self.lines.forks.change_protections(|protected| protected.push(fork.0));
    }

    /// Ends one protection of a fork.
    pub fn release_fork(&self, fork: Fork) {
        self.lines.forks.change_protections(|protected| {
            protected.iter().position(|&time| time == fork.0).map(|index| protected.swap_remove(index));
        });
    }

    /// Returns when no fork is protected.
    pub fn await_children(&self) {
        let mut wait = SpinWait::default();
        while self.lines.forks.is_any_protected() {
            wait.pause();
        }
    }

    /// Reads part of one line as it was at a fork, or returns false if that is gone. Of the pages that were mapped
    /// then, it may read anything.
    pub fn read_at_fork(&self, fork: Fork, address: usize, into: &mut [u8]) -> bool {
        let Some(id) = LineId::of(address) else { return false };
        let mut wait = SpinWait::default();
        loop {
            let mut lane = self.lanes.own().lock();
            let line = self.lines.line_if_ever_committed(id);
            if line.as_ref().is_some_and(|line| line.invalidated_until >= fork.0) {
                return false;
            }
            let is_changing = |line: &LineGuard| {
                line.machine().drains > 0 || matches!(line.state(), State::WritingLine | State::WritingPages)
            };
            if line.as_ref().is_some_and(is_changing) {
                drop((line, lane));
                self.lanes.help_writes(&mut wait);
                continue;
            }
            let Some(line) = line.filter(|line| line.machine().backing == Backing::Stored) else {
                into.fill(0);
                return true;
            };
            let op = Op::Read { offset: line.place().offset_of(address), into };
            // SAFETY: the buffer is borrowed until the ticket is done.
            let ticket = unsafe { lane.read(line.place().slab, Class::Demand, op) };
            let holes = line.holes();
            drop((line, lane));
            ticket.finish();
            zero_holes(holes, address, into);
            return self.lines.line(id).invalidated_until < fork.0;
        }
    }
}

/// Says whether the children of `fork` get the far range. One that nobody prepares for must not: it would read zeros
/// wherever nothing is mapped.
pub fn set_inherited(is_inherited: bool) {
    sys::set_inherited(&addresses(&(0..FAR_LINES)), is_inherited);
}
