//! What a forked child needs from the cache: far memory as it was at the fork.
//!
//! The kernel gives the child the pages that are mapped, copy-on-write, at the same instant as the rest of the process.
//! Every other page is on the lenders or on its way there, and is read for the child when it touches it. Lines keep
//! their [history](crate::lines::history) for that, until the fork's snapshot is released.

use std::io;
use std::ops::Range;

use farside_abi::{FAR_RANGE, LINE_BYTES};
use farside_critical::SpinWait;
use farside_governor::paging::victims::Rank;
use farside_store::{Class, Op};

use crate::address::{FAR_LINES, LineId, PAGE_BYTES, PageSet, addresses, lines_touched, narrow, page_range};
use crate::config::Config;
use crate::eviction::Evictor;
use crate::lanes::{FORK_READERS, Lanes};
use crate::lines::fork_clock::Fork;
use crate::lines::holes::zero_holes;
use crate::lines::{LineGuard, Lines};
use crate::pager::Pager;
use crate::protocol::State;
use crate::sharing::Sharing;
use crate::sys;
use crate::table::{Home, Table};

/// A child cannot give up what it reads of a line that it has inherited in part. Such lines may be this fraction of the budget.
const SPLIT_LINES_DIVISOR: usize = 2;

/// Prepares for `fork`, and serves the children's reads.
pub struct Forks {
    config: &'static Config,
    table: Table,
    lanes: &'static Lanes,
    lines: &'static Lines,
    evictor: &'static Evictor,
    sharing: &'static Sharing,
}

impl Forks {
    pub(crate) fn new(pager: &'static Pager) -> Self {
        let &Pager { config, table, lanes, lines, evictor, sharing, .. } = pager;
        Self { config, table, lanes, lines, evictor, sharing }
    }

    /// Starts the threads that may call [`read`](Self::read). Each has a lane of its own.
    pub fn start_readers(&self, reader: impl FnOnce() + Clone + Send + 'static) -> io::Result<()> {
        (0..FORK_READERS).try_for_each(|_| sys::spawn("farside-reader", reader.clone()))
    }

    /// Prepares for the kernel to copy the process. The fork's snapshot is kept until it is [released](Self::release).
    /// One thread at a time may be between this call and [`end_fork`](Self::end_fork).
    pub fn begin_fork(&self) -> Fork {
        self.evict_surplus_split_lines();
        let fork = self.lines.forks.begin_fork();
        self.sharing.recall_all();
        set_inherited(true);
        fork
    }

    /// Evicts whole dirty lines beyond `most_bytes`, as far as they will go. A child would keep them local for as long as it lives.
    pub fn lighten(&self, most_bytes: usize) {
        let is_due = |line: &LineGuard| line.state() == State::Dirty && !line.is_stuck;
        let mut lines = if self.is_wholly_inherited() { Vec::new() } else { self.lines.budget.all_lines() };
        lines.retain(|&id| is_due(&self.lines.line(id)));
        lines.truncate(lines.len().saturating_sub(most_bytes / LINE_BYTES));
        for id in lines {
            let mut wait = SpinWait::default();
            while self.evictor.is_window_full() {
                self.lanes.help_writes(&mut wait);
            }
            self.evictor.evict(id, is_due);
        }
    }

    fn evict_surplus_split_lines(&self) {
        let is_due = |line: &LineGuard| line.state() == State::DirtyPages && !line.is_stuck;
        let mut lines = self.lines.budget.lines(&[Rank::Split]);
        lines.retain(|&id| is_due(&self.lines.line(id)));
        lines.truncate(lines.len().saturating_sub(self.lines.budget.total_bytes() / SPLIT_LINES_DIVISOR / LINE_BYTES));
        for id in lines {
            let mut wait = SpinWait::default();
            while is_due(&self.lines.line(id)) && (self.evictor.is_window_full() || !self.evictor.evict(id, is_due)) {
                self.evictor.hurry(id);
                self.lanes.help_writes(&mut wait);
            }
        }
    }

    /// The kernel has copied the process, or failed to.
    pub fn end_fork(&self) {
        set_inherited(false);
        // SAFETY: it follows `begin_fork`.
        unsafe { self.lines.forks.end_fork() };
    }

    /// In the child: the time of its fork.
    pub fn time(&self) -> u64 {
        self.lines.forks.time()
    }

    /// Takes the [time](Self::time) that a fork's child has found.
    pub fn set_time(&self, fork: Fork, time: u64) {
        self.lines.forks.narrow(fork, time..time.saturating_add(1));
    }

    /// Nobody will read this fork's snapshot any more.
    pub fn release(&self, fork: Fork) {
        self.lines.forks.forget(fork);
        self.lines.errands.ask_for_sweep();
    }

    /// Ends the job with status 78.
    pub fn end_job(&self, why: &str) -> ! {
        self.config.end_with(farside_abi::EXIT_REFUSED, why)
    }

    /// In the child: visits the runs of lines of which it has inherited nothing that its snapshot lacks, in order. It takes
    /// no lock and allocates nothing.
    pub fn visit_saved_lines(&self, mut visit: impl FnMut(Range<usize>)) {
        let restrictions = self.lines.restrictions;
        let knows_protections = restrictions.visit_protections(&(0..0), |_, _| ());
        // A line's home says that it may have unsaved bytes before it has any.
        let is_saved = |id: &LineId| match self.table.home(id.start()) {
            _ if !knows_protections && !restrictions.is_plain(&id.range()) => false,
            Home::Lenders { .. } | Home::Zero => true,
            Home::Mapped => false,
            Home::Unsettled => self.lines.try_line(*id).is_some_and(|line| line.state() != State::DirtyPages),
        };
        // A line that was never committed may be protected all the same.
        let all = (0..if knows_protections { 0 } else { FAR_LINES }).map(LineId::new);
        let lines = all.chain(self.lines.recorded().take_while(|_| knows_protections));
        let unsaved = lines.filter(|id| !is_saved(id) || restrictions.is_ceded(*id));
        let mut start = FAR_RANGE.start;
        for gap in unsaved.map(LineId::range).chain(std::iter::once(FAR_RANGE.end..FAR_RANGE.end)) {
            let run = std::mem::replace(&mut start, gap.end).max(self.config.addresses.start)..gap.start;
            if !run.is_empty() {
                visit(run);
            }
        }
    }

    /// Whether a child has inherited all of far memory, because none had ever left the machine.
    pub fn is_wholly_inherited(&self) -> bool {
        !self.lines.is_intercepting()
    }

    /// In the child: unmaps and reports the pages that it has touched before it could fetch them. The kernel has filled
    /// them with zeros. Without `/proc` nothing is found.
    pub fn unmap_premature_pages(&self, mut report: impl FnMut(Range<usize>)) {
        let _ = sys::visit_present(&self.config.addresses, |present| {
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

    /// The starts of the lines in which the child of a fork at `time` may lack anything but zeros.
    pub fn lines_to_read(&self, time: u64) -> Vec<usize> {
        self.lines.recorded().filter(|&id| self.lines.line(id).has_bytes_for(time)).map(LineId::start).collect()
    }

    /// Reads whole pages of one line as they were at the time of a fork that has not been released. Of the pages that were
    /// mapped and writable then, it may read anything.
    pub fn read(&self, time: u64, address: usize, into: &mut [u8]) {
        let id = LineId::of(address).expect("only far memory has snapshots");
        let mut wait = SpinWait::default();
        loop {
            let Some(line) = self.lines.line_if_ever_committed(id) else { return into.fill(0) };
            let (version, current) = (line.version_at(time), line.current_source());
            drop(line);
            let Some(source) = version.or(current) else {
                self.evictor.hurry(id);
                self.lanes.help_writes(&mut wait);
                continue;
            };
            match source.place {
                None => into.fill(0),
                Some((slab, offset)) => {
                    let op = Op::Read { offset: offset + narrow(address - id.start()), into };
                    // SAFETY: the buffer is borrowed until the ticket is done.
                    unsafe { self.lanes.own().read(slab, Class::Demand, op) }.finish();
                    zero_holes(source.holes, address, into);
                }
            }
            // A change that has begun meanwhile has left a version.
            let line = self.lines.line(id);
            if version.is_some() || line.version_at(time).is_none() {
                return line.add_absent_pages(time, address, into);
            }
        }
    }
}

/// Says whether the children of `fork` get the far range. One that nobody prepares for must not: it would read zeros
/// wherever nothing is mapped.
pub fn set_inherited(is_inherited: bool) {
    sys::set_inherited(&addresses(&(0..FAR_LINES)), is_inherited);
}
