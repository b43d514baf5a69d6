//! Which lines belong to the [shared cache](farside_shared_cache): sharing them, recalling them, and paying for its memory.
//!
//! A line is shared only when all of it is on the lenders, and is published as unsettled before its version moves. Whoever
//! wants a shared line in any other way, be it by a fault, a hint, a drain or a free, *recalls* it first.
//!
//! Beside a forked child's snapshot, a line is shared *read-only* until its first store. So only what is written costs a copy of old bytes.

pub mod lenders;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use farside_abi::{LINE_BYTES, Reach};
use farside_critical::SpinWait;
use farside_shared_cache::{Layout, Occupancy, Sectors};
use farside_store::lanes::Lanes;

use crate::address::{FAR_LINES, LineId, PAGE_BYTES};
use crate::budget::Budget;
use crate::eviction::Evictor;
use crate::lines::{LineGuard, Lines};
use crate::protocol::{Backing, Event, Intent, State};
use crate::sharing::lenders::SectorLanes;
use crate::sys::{self, Lock, Region, SignalMask, Zeroable, ZeroedArray};
use crate::table::{Home, Table};

/// Sectors take at most this fraction of the budget.
const BUDGET_DIVISOR: usize = 8;
/// How often the sectors' use is looked at.
const TICK: Duration = Duration::from_millis(25);
/// When this much has been fetched or evicted since a sector was last used, all lines are recalled, and the memory goes back to the budget.
/// Time alone says nothing, as the loop may be paused, kept from its cores, or waiting for a lender.
const IDLE_BYTES: u64 = 8 * LINE_BYTES as u64;
/// A page that a fault has mapped stays this long, so that the thread that faulted gets to use it.
const GRACE_NS: u64 = 200_000;
/// A line that others keep busy for this long is used in place.
const MAX_WAIT_NS: u64 = 20_000_000;

#[derive(Default)]
struct Ledger {
    /// Every line that is shared or being recalled, and some that were.
    lines: BTreeSet<LineId>,
    has_index: bool,
}

// SAFETY: an integer.
unsafe impl Zeroable for Occupancy {}
// SAFETY: zero is `false`.
unsafe impl Zeroable for AtomicBool {}

/// Shares lines and recalls them.
pub struct Sharing {
    pub(crate) sectors: Sectors<SectorLanes>,
    /// The memory of the shared cache's index, and that of its ways, which goes back to the budget when they are idle.
    index: Range<usize>,
    data: Range<usize>,
    /// The ways have their memory. It changes only under the lock below.
    is_open: AtomicBool,
    /// A sync has told the program that it could not save the sectors. They stay until they are needed, or another sync.
    is_unsaved: AtomicBool,
    /// This process is a forked child.
    is_forked: AtomicBool,
    /// Lines are shared only under this lock.
    ledger: Box<Lock<Ledger>>,
    /// Each is opened and closed under its line's lock.
    occupancies: &'static [Occupancy; FAR_LINES],
    /// Each changes under its line's lock, and means something only while that is shared.
    are_read_only: &'static [AtomicBool; FAR_LINES],
    /// Any of those has ever been set. Otherwise stores need not look there.
    has_had_read_only_lines: AtomicBool,
    table: Table,
    budget: &'static Budget,
    lanes: &'static Lanes,
    lines: &'static Lines,
    evictor: &'static Evictor,
}

impl Sharing {
    pub(crate) fn new(evictor: &'static Evictor, bytes: usize, cores: usize) -> io::Result<Self> {
        let &Evictor { table, budget, lanes, lines, .. } = evictor;
        let layout = Layout::new(bytes / BUDGET_DIVISOR, cores);
        let reserve = |bytes| Region::aligned(bytes).and_then(Region::for_sectors).map(Region::leak);
        let (index, data) = (reserve(layout.index_bytes())?, reserve(layout.data_bytes())?);
        let lenders = SectorLanes { table, lanes, evictor, counters: evictor.counters };
        // SAFETY: both regions are fresh, as large as the layout says, and never unmapped.
        let sectors = unsafe { Sectors::new(layout, index.start, data.start, lenders) };
        Ok(Self {
            sectors,
            index,
            data,
            is_open: AtomicBool::new(false),
            is_unsaved: AtomicBool::new(false),
            is_forked: AtomicBool::new(false),
            ledger: Box::default(),
            occupancies: ZeroedArray::new()?.leak(),
            are_read_only: ZeroedArray::new()?.leak(),
            has_had_read_only_lines: AtomicBool::new(false),
            table,
            budget,
            lanes,
            lines,
            evictor,
        })
    }

    /// Starts the thread that notices when a phase has ended.
    pub(crate) fn start(&'static self) -> io::Result<()> {
        sys::spawn("farside-sectors", move || {
            let mut idle_since = None;
            loop {
                std::thread::sleep(TICK);
                self.announce_unsent_stores();
                if self.sectors.take_was_used() || !self.has_sectors() || self.is_unsaved.load(Relaxed) {
                    idle_since = None;
                    continue;
                }
                let moved_bytes = self.lanes.fetched_bytes() + self.evictor.evicted_bytes.load(Relaxed) as u64;
                let idle_bytes = moved_bytes.saturating_sub(*idle_since.get_or_insert(moved_bytes));
                if idle_bytes >= IDLE_BYTES || self.budget.overflows() {
                    self.try_recall_all(sys::now_ns());
                }
            }
        })
    }

    /// Calls [`before_write`](crate::Config::before_write) if sectors may hold stores. Every other store is in a mapped page,
    /// or was announced when it was sent.
    pub fn announce_unsent_stores(&self) {
        if self.has_sectors() {
            (self.evictor.config.before_write)();
        }
    }

    /// Whether any line may be shared now.
    #[inline]
    pub fn has_sectors(&self) -> bool {
        self.is_open.load(Relaxed)
    }

    /// In a forked child. If a signal's handler has forked, the child may return into the middle of an access. All lines were recalled
    /// before the fork, so that finds every way vacant, and must then go on in place.
    pub fn note_forked(&self) {
        self.is_forked.store(true, Relaxed);
    }

    /// A line that was never written is mapped for nothing, and is often about to be filled.
    #[inline]
    fn may_share(&self, address: usize) -> bool {
        self.table.home(address) != Home::Zero
            && !self.is_forked.load(Relaxed)
            && !self.budget.is_roomy()
            && !self.lines.restrictions.is_restricted(address, Intent::Write)
            && self.table.object_at(address).is_some_and(|object| !object.is_pinned())
    }

    #[cold]
    fn share_anew(&self, address: usize) -> bool {
        let (_signals, mut wait) = (SignalMask::block(), SpinWait::default());
        while wait.waited_ns() < MAX_WAIT_NS {
            let Some(line) = self.lines.line_at(address) else { break };
            let (id, machine, is_wanted) = (line.id, line.machine(), line.waiters > 0);
            let is_taken = line.holds > 0 || line.is_prefetched || !line.policy.may_share(sys::now_ns());
            // Its stores could never be sent, and whoever has recalled it for one must not find it shared again.
            let is_taken = is_taken || line.refusal_of_copy().is_some();
            if is_taken || line.pages().mapped.contains(address % LINE_BYTES / PAGE_BYTES) {
                break;
            }
            let is_fresh =
                line.queue_entry().is_some_and(|queue_entry| sys::now_ns() - queue_entry.since_ns < GRACE_NS);
            drop(line);
            let is_unchanged = |line: &LineGuard| line.state() == machine.state && line.waiters == 0;
            match machine.state {
                State::Shared => return true,
                State::Recalling => self.recall(id),
                State::Fetching => break,
                _ if machine.has_holes => break,
                State::Absent if machine.backing != Backing::Stored => break,
                // Evicting pages for sectors that cannot be had would make every access fault.
                _ if !self.has_sectors() && !self.open(&mut self.ledger.lock()) => break,
                _ if is_wanted || machine.drains > 0 => self.lanes.help_writes(&mut wait),
                State::Absent => {
                    (self.evictor.config.before_write)();
                    let mut ledger = self.ledger.lock();
                    if !self.open(&mut ledger) {
                        break;
                    }
                    self.sectors.note_use();
                    let mut line = self.lines.line(id);
                    // Whoever restricts the line after this test finds it shared, and recalls it.
                    if self.lines.restrictions.is_restricted(address, Intent::Write) {
                        break;
                    }
                    if !is_unchanged(&line) {
                        continue;
                    }
                    // No fork gets past the ledger's lock.
                    self.set_read_only(id, self.lines.forks.has_snapshots());
                    if line.fire(Event::Share) {
                        self.occupancies[id.index()].open();
                        ledger.lines.insert(id);
                        return true;
                    }
                }
                State::Staged => _ = self.evictor.evict(id, is_unchanged),
                State::CleanPages | State::DirtyPages if !is_fresh && self.evictor.evict(id, is_unchanged) => {}
                _ => {
                    self.evictor.hurry(id);
                    self.lanes.help_writes(&mut wait);
                }
            }
        }
        false
    }

    fn set_read_only(&self, id: LineId, is_read_only: bool) {
        if is_read_only || self.has_had_read_only_lines.load(SeqCst) {
            self.has_had_read_only_lines.store(true, SeqCst);
            self.are_read_only[id.index()].store(is_read_only, SeqCst);
        }
    }

    #[inline]
    fn is_read_only(&self, address: usize) -> bool {
        self.has_had_read_only_lines.load(SeqCst)
            && LineId::of(address).is_some_and(|id| self.are_read_only[id.index()].load(SeqCst))
    }

    /// Waits until the forked children have their copy of a read-only line. If there is no room for that, it recalls the line.
    #[cold]
    fn end_read_only(&self, address: usize) {
        let (_signals, mut wait) = (SignalMask::block(), SpinWait::default());
        while let Some(mut line) = self.lines.line_at(address) {
            let id = line.id;
            if line.state() != State::Shared || !self.is_read_only(address) {
                return;
            }
            if line.fire(Event::AllowStores) {
                return self.set_read_only(id, false);
            }
            let is_refused = line.refusal_of_copy().is_some();
            drop(line);
            if is_refused {
                return self.recall(id);
            }
            self.lanes.help_writes(&mut wait);
        }
    }

    /// Gives the table its memory, if the budget has it.
    fn open(&self, ledger: &mut Ledger) -> bool {
        ledger.has_index = ledger.has_index || self.borrow_range(&self.index);
        let is_open = self.has_sectors() || ledger.has_index && self.borrow_range(&self.data);
        self.is_open.store(is_open, Relaxed);
        is_open
    }

    fn borrow_range(&self, range: &Range<usize>) -> bool {
        let is_lent = self.budget.begin_vital_loan(range.len());
        for start in range.clone().step_by(LINE_BYTES).filter(|_| is_lent) {
            let part = start..(start + LINE_BYTES).min(range.end);
            self.evictor.charge(part.len());
            sys::populate(&part).unwrap_or_else(|error| sys::broken("get local memory", &error));
        }
        is_lent
    }

    /// If a line is shared, returns when its bytes have all been on the lenders for a moment. Any number may help.
    pub(crate) fn recall(&self, id: LineId) {
        let Some(epoch) = self.begin_recall(id) else { return };
        let since_ns = sys::now_ns();
        let is_due = || {
            self.end_if_failed(since_ns);
            self.lines.line(id).machine().on(Event::Recalled(epoch)).is_some()
        };
        self.sectors.flush_line(id.range(), &self.occupancies[id.index()], is_due);
        self.lines.line(id).fire(Event::Recalled(epoch));
    }

    /// Recalls the lines that start in a range.
    pub fn recall_within(&self, range: &Range<usize>) {
        if self.has_sectors() {
            let _signals = SignalMask::block();
            let lines: Vec<_> = self.ledger.lock().lines.iter().copied().collect();
            let is_meant = |id: &LineId| range.contains(&id.start()) && self.table.reach(id.start()) == Reach::Shared;
            lines.into_iter().filter(is_meant).for_each(|id| self.recall(id));
        }
    }

    fn begin_recall(&self, id: LineId) -> Option<u32> {
        let mut line = self.lines.line(id);
        self.occupancies[id.index()].close();
        if line.fire(Event::Recall) {
            line.policy.note_recall(sys::now_ns());
        }
        (line.state() == State::Recalling).then_some(line.machine().epoch)
    }

    /// Recalls every line in one sweep, and gives the ways' memory back.
    pub fn recall_all(&self) {
        let since_ns = sys::now_ns();
        if !self.try_recall_all(since_ns) {
            self.end_if_failed(since_ns);
        }
    }

    /// For a caller that cannot go on without its recall. A sync that would report the failure may be waiting for that caller.
    fn end_if_failed(&self, since_ns: u64) {
        self.evictor
            .failures
            .since(since_ns)
            .inspect(|error| self.evictor.config.end_with(farside_abi::EXIT_UNREACHABLE, error));
    }

    /// Gives up, and returns false, if a sync is told of a failure after `since_ns`. Whoever next wants one of the lines then ends its recall.
    pub(crate) fn try_recall_all(&self, since_ns: u64) -> bool {
        if !self.has_sectors() {
            return true;
        }
        let mut ledger = self.ledger.lock();
        if !self.has_sectors() {
            return true;
        }
        let lines = std::mem::take(&mut ledger.lines).into_iter();
        let recalls: Vec<_> = lines.filter_map(|id| Some((id, self.begin_recall(id)?))).collect();
        let is_flushed = self.sectors.flush_all(|| !self.evictor.failures.any_since(since_ns));
        self.is_unsaved.store(!is_flushed, Relaxed);
        if !is_flushed {
            ledger.lines.extend(recalls.into_iter().map(|(id, _)| id));
            return false;
        }
        recalls.into_iter().for_each(|(id, epoch)| _ = self.lines.line(id).fire(Event::Recalled(epoch)));
        self.is_open.store(false, Relaxed);
        // SAFETY: every way is vacant, and stays so until a line is shared.
        unsafe { sys::drop_pages(&self.data) };
        self.budget.refund(self.data.len());
        self.budget.end_loan(self.data.len());
        true
    }
}

impl farside_shared_cache::Lines for &Sharing {
    #[inline]
    fn is_shared(&self, address: usize) -> bool {
        self.table.reach(address) == Reach::Shared
    }

    #[inline]
    fn takes_stores(&self, address: usize) -> bool {
        self.is_shared(address) && !self.is_read_only(address)
    }

    #[inline]
    fn allow_stores(&self, address: usize) {
        if self.is_read_only(address) && self.is_shared(address) {
            self.end_read_only(address);
        }
    }

    #[inline]
    fn occupancy(&self, address: usize) -> &Occupancy {
        &self.occupancies[address / LINE_BYTES % FAR_LINES]
    }

    #[inline]
    fn would_share(&self, address: usize) -> bool {
        match self.table.reach(address) {
            Reach::Shared => true,
            Reach::Mapped => false,
            Reach::Elsewhere => self.may_share(address),
        }
    }

    #[inline]
    fn share(&self, address: usize) -> bool {
        self.is_shared(address)
            || self.would_share(address) && !self.table.is_in_split_page(address) && self.share_anew(address)
    }
}
