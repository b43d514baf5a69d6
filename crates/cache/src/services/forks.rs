//! What a forked child needs from the cache: far memory as it was at the fork.
//!
//! The kernel gives the child the pages that are mapped, copy-on-write, at the same instant as the rest of the process.
//! Every other page is on the lenders, and a [snapshot](Forks::take_snapshot) lists where, so that another process can read it.
//! Lines keep their [history](crate::lines::history) for that reader, until the snapshot is released.

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use farside_abi::{FAR_RANGE, LINE_BYTES};
use farside_critical::SpinWait;
use farside_governor::paging::victims::Rank;
use farside_store::lanes::Lanes;
use farside_store::{Store, StoredLine};

use crate::address::{FAR_LINES, LINE_PAGES, LineId, PAGE_BYTES, PageSet, addresses, lines_touched, page_range};
use crate::config::Config;
use crate::eviction::Evictor;
use crate::lines::fork_clock::Fork;
use crate::lines::{LineGuard, Lines};
use crate::pager::Pager;
use crate::protocol::State;
use crate::sharing::Sharing;
use crate::sys::{self, PageMap};
use crate::table::{Home, Table};

/// A child cannot give up what it reads of a line that it has inherited in part. Such lines may be this fraction of the budget.
const SPLIT_LINES_DIVISOR: usize = 2;
/// What a child can take before the job's agent has seen it: its least window, and its first blocks.
const NEW_CHILD_BYTES: usize = 32 << 20;

/// Prepares for `fork`, and keeps the children's snapshots.
pub struct Forks {
    config: &'static Config,
    table: Table,
    lanes: &'static Lanes,
    lines: &'static Lines,
    evictor: &'static Evictor,
    sharing: &'static Sharing,
    store: Arc<Store>,
}

impl Forks {
    pub(crate) fn new(pager: &'static Pager, store: Arc<Store>) -> Self {
        let &Pager { config, table, lanes, lines, evictor, sharing, .. } = pager;
        Self { config, table, lanes, lines, evictor, sharing, store }
    }

    /// Prepares for the kernel to copy the process. One thread at a time may be between this call and [`end_fork`](Self::end_fork).
    pub fn begin_fork(&self) {
        self.evict_surplus_split_lines();
        self.leave_room_for_children();
        self.lines.forks.begin_fork();
        self.sharing.recall_all();
        set_inherited(true);
    }

    /// Fixes what the child of the fork that has begun will lack, and says whether that may be anything but zeros.
    ///
    /// No dirty page can be evicted from now until [`end_fork`](Self::end_fork). So the caller must not touch far memory
    /// meanwhile, nor wait for a thread that does.
    pub fn freeze(&self) -> bool {
        self.lines.forks.freeze();
        !self.is_wholly_inherited()
    }

    /// Keeps what the child of a frozen heap will lack, until that is [released](Self::release), and says where it is. Take all of
    /// the lines before the kernel copies the process: it waits for their write-backs.
    pub fn take_snapshot(&self) -> (Fork, impl Iterator<Item = StoredLine>) {
        let at_rest = |id| {
            let mut wait = SpinWait::default();
            loop {
                if let Some(line) = Some(self.lines.line(id)).filter(LineGuard::is_at_rest) {
                    return line;
                }
                self.evictor.hurry(id);
                self.lanes.help_writes(&mut wait);
            }
        };
        let describe = |mut line: LineGuard| line.place_for_snapshot().map(|place| line.stored_at(place, &self.store));
        (self.lines.forks.add_snapshot(), self.lines.recorded().map(at_rest).filter_map(describe))
    }

    /// The size of the lines that a child would inherit whole and that hold any page.
    pub fn touched_bytes(&self) -> usize {
        let is_touched = |id: &&LineId| self.lines.present_pages(id.start()) != PageSet::default();
        self.lines.budget.all_lines().iter().filter(is_touched).count() * LINE_BYTES
    }

    /// From now on far memory can leave the machine, although it fits there. So no child [inherits it wholly](Self::is_wholly_inherited).
    pub fn begin_paging(&self) {
        self.lines.start_intercepting(&self.lines.lock_layout());
    }

    /// Runs `work` if far memory has never left the machine, and keeps that so meanwhile.
    pub fn while_wholly_inherited<T>(&self, work: impl FnOnce() -> Option<T>) -> Option<T> {
        let _layout = self.lines.lock_layout();
        self.is_wholly_inherited().then(work)?
    }

    /// Evicts what a child would inherit beyond `most_bytes`, as far as that will go. Whole lines go first, as the pages of split ones
    /// were asked for one by one.
    pub fn lighten(&self, most_bytes: usize) {
        let is_due = |line: &LineGuard| {
            matches!(line.state(), State::Clean | State::Dirty | State::DirtyPages) && !line.is_stuck
        };
        let all = if self.is_wholly_inherited() { Vec::new() } else { self.lines.budget.all_lines() };
        let due = all.into_iter().map(|id| self.lines.line(id)).filter(is_due);
        let mut lines: Vec<_> = due.map(|line| (line.id, line.pages().mapped.bytes())).collect();
        lines.sort_by_key(|&(_, bytes)| bytes < LINE_BYTES);
        let mut kept_bytes: usize = lines.iter().map(|(_, bytes)| bytes).sum();
        for (id, bytes) in lines {
            if kept_bytes <= most_bytes {
                return;
            }
            kept_bytes -= bytes;
            let mut wait = SpinWait::default();
            while self.evictor.is_window_full() {
                self.lanes.help_writes(&mut wait);
            }
            self.evictor.evict(id, is_due);
        }
    }

    /// Frees memory that no line uses, until the coming child and its living siblings have room. That takes no traffic.
    fn leave_room_for_children(&self) {
        let (budget, children) = (self.lines.budget, self.lines.forks.snapshot_count() + 1);
        let room_bytes = (children * NEW_CHILD_BYTES).min(budget.capacity_bytes() / 2);
        let lacks_room = |_: &LineId| budget.charged_bytes() + room_bytes > budget.capacity_bytes();
        for id in budget.lines(&[Rank::Spare]).into_iter().take_while(lacks_room) {
            self.evictor.evict(id, |line| line.state() == State::Staged);
            while budget.trim_pool(room_bytes) {}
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

    /// Nobody will read this fork's snapshot any more.
    pub fn release(&self, fork: Fork) {
        self.lines.forks.forget(fork);
        self.lines.keeper_work.ask_for_sweep();
    }

    /// Nobody will read these lines of the fork's snapshot any more.
    pub fn release_lines(&self, fork: Fork, lines: Range<usize>) {
        self.lines.forks.forget_lines(fork, lines);
        self.lines.keeper_work.ask_for_sweep();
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
        self.visit_adopted_lines_if(is_saved, &mut visit);
        // A line that was never committed may be protected all the same.
        let all = (0..if knows_protections { 0 } else { FAR_LINES }).map(LineId::new);
        let lines = all.chain(self.lines.recorded().take_while(|_| knows_protections));
        let unsaved = lines.filter(|id| !is_saved(id) || restrictions.is_ceded(*id));
        let mut start = FAR_RANGE.start;
        for gap in unsaved.map(LineId::range).chain(std::iter::once(FAR_RANGE.end..FAR_RANGE.end)) {
            let run =
                crate::address::overlap(&(std::mem::replace(&mut start, gap.end)..gap.start), &self.config.addresses);
            if !run.is_empty() {
                visit(run);
            }
        }
    }

    /// In the child: visits the runs of lines that the cache has [adopted](crate::Adoption). It takes no lock and allocates nothing.
    pub fn visit_adopted_lines(&self, visit: impl FnMut(Range<usize>)) {
        self.visit_adopted_lines_if(|_| true, visit);
    }

    fn visit_adopted_lines_if(&self, is_meant: impl Fn(&LineId) -> bool, mut visit: impl FnMut(Range<usize>)) {
        let inherited = self.lines.recorded().take_while(|id| id.start() < self.config.addresses.start);
        let is_adopted =
            |id: &LineId| self.table.object_at(id.start()).is_some() && !self.lines.restrictions.is_ceded(*id);
        let mut lines = inherited.filter(is_adopted).filter(is_meant).map(LineId::range).peekable();
        while let Some(mut run) = lines.next() {
            while let Some(next) = lines.next_if(|next| next.start == run.end) {
                run.end = next.end;
            }
            visit(run);
        }
    }

    /// Whether a child has inherited all of far memory, because none had ever left the machine.
    pub fn is_wholly_inherited(&self) -> bool {
        !self.lines.is_intercepting()
    }

    /// In the child: unmaps the pages that the kernel has filled with zeros before they could be fetched, because the child has touched them or
    /// to make a huge page. It reports those that the child may have used: all if it `has_run`, or else those of lines that are not whole.
    /// It also reports a huge page whose zeros cannot be told from the program's bytes.
    pub fn unmap_premature_pages(&self, has_run: bool, mut report: impl FnMut(Range<usize>)) {
        self.unmap_premature_pages_in(&self.config.addresses, has_run, &mut report);
        self.visit_adopted_lines(|lines| self.unmap_premature_pages_in(&lines, has_run, &mut report));
    }

    fn unmap_premature_pages_in(&self, range: &Range<usize>, has_run: bool, report: &mut impl FnMut(Range<usize>)) {
        let may_lack_pages = |id: &LineId| self.table.home(id.start()) != Home::Mapped;
        let scanned = sys::visit_present(range, |present| {
            for id in lines_touched(&present).map(LineId::new).filter(may_lack_pages) {
                let (start, end) = (id.start(), id.range().end);
                let pages =
                    (present.start.max(start) - start) / PAGE_BYTES..(present.end.min(end) - start) / PAGE_BYTES;
                self.unmap_premature_pages_of(id, pages.into(), has_run, report);
            }
        });
        // The child has no `/proc`, or is not dumpable. What the kernel has only just filled is not in swap.
        if scanned.is_err() {
            for id in self.lines.recorded().filter(|id| range.contains(&id.start())).filter(may_lack_pages) {
                self.unmap_premature_pages_of(id, resident_pages(id), has_run, report);
            }
        }
    }

    fn unmap_premature_pages_of(
        &self,
        id: LineId,
        present: PageSet,
        has_run: bool,
        report: &mut impl FnMut(Range<usize>),
    ) {
        let is_whole = present == PageSet::ALL;
        let (premature, may_be_lost) = match self.lines.try_line(id) {
            Some(line) if line.state() == State::Vacant => return,
            Some(line) => (present.without(&line.pages().mapped), has_run || !is_whole),
            // Another thread was changing the line.
            None if !is_whole || self.lines.restrictions.is_ceded(id) => return,
            None if self.table.home(id.start()) != Home::Unsettled => (PageSet::ALL, false),
            None => {
                // SAFETY: this is the child, and the line is locked.
                let Some(pages) = (unsafe { self.lines.pages_at_fork(id) }) else { return };
                let unlisted = PageSet::ALL.without(&pages.mapped);
                // A collapse has also filled the pages that were listed but not there yet, and nobody knows which those are.
                if self.seems_collapsed(id, unlisted, pages.arriving_byte) {
                    (PageSet::ALL, true)
                } else {
                    (unlisted, false)
                }
            }
        };
        for pages in premature.runs().map(|run| page_range(id.start(), &run)) {
            // SAFETY: these are not the program's bytes, or the snapshot has them, or they are reported.
            unsafe { sys::drop_pages(&pages) };
            if may_be_lost {
                report(pages);
            }
        }
    }

    /// In the child: whether a collapse may have filled the `unlisted` pages of a line that is all there. Otherwise they are clean ones
    /// that were about to be dropped. If there are none, it may have filled the last ones, which have the `arriving_byte`.
    fn seems_collapsed(&self, id: LineId, unlisted: PageSet, arriving_byte: Option<usize>) -> bool {
        let is_zero = |range: Range<usize>| {
            // SAFETY: the pages are there, and nothing protects or changes them.
            unsafe { std::slice::from_raw_parts(range.start as *const u8, range.len()) }.iter().all(|&byte| byte == 0)
        };
        // The cache's own map is its parent's.
        let may_be_huge = || File::open("/proc/self/pagemap").map_or(true, |file| PageMap(file).is_huge(&id.range()));
        let mut doubtful =
            unlisted.runs().map(|run| page_range(id.start(), &run)).chain(arriving_byte.map(|it| it..it + 1));
        let mut may_be_zeros = || !self.lines.restrictions.is_plain(&id.range()) || doubtful.all(is_zero);
        (!unlisted.is_empty() || arriving_byte.is_some()) && may_be_zeros() && may_be_huge()
    }
}

/// The pages of a line that are in memory. None if it is not all mapped, which rules out a huge page.
fn resident_pages(id: LineId) -> PageSet {
    let (mut flags, mut pages) = ([0_u8; LINE_PAGES], PageSet::default());
    // SAFETY: the kernel writes a byte for each page.
    if unsafe { libc::syscall(libc::SYS_mincore, id.start(), LINE_BYTES, flags.as_mut_ptr()) } == 0 {
        (0..LINE_PAGES).filter(|&page| flags[page] & 1 == 1).for_each(|page| pages.insert(page..page + 1));
    }
    pages
}

/// Says whether the children of `fork` get the far range. One that nobody prepares for must not: it would read zeros
/// wherever nothing is mapped.
pub fn set_inherited(is_inherited: bool) {
    sys::set_inherited(&addresses(&(0..FAR_LINES)), is_inherited);
}
