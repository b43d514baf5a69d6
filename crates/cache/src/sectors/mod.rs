//! Sectors: small lines that all threads share, for random accesses that can be neither pinned nor buffered.
//!
//! While a line is [shared](State::Shared) none of it is mapped, and the home of each of its bytes is its sector if that
//! knows the byte, else the lenders. Rewritten code reaches those bytes by [`access`] instead of by their address. As
//! sectors are a home and not a buffer, nothing drains at a release, and atomics and locks work on them.
//!
//! Whoever wants a shared line in any other way, be it by a fault, a hint, a drain or a free, *recalls* it first.
//! Only a reader that needs no version may do without: see [`Cache::is_between_sectors`].
//!
//! # Why an access always sees the latest write
//!
//! - A line is shared only when all of it is on the lenders, and is published as unsettled before its version moves.
//! - A sector is given a way only under its set's lock in the [`index`], and is written only under that way's lock in the
//!   [`ring`], by a thread that has then seen its line to be shared.
//! - A recall first publishes that the line is not, and then visits every set. So no sector comes after it has passed,
//!   and it ends only when all are gone, which they do only when they are clean. See [`way`] for one sector's life.
//! - An access in place is always right: if its line is shared, it faults, and the fault recalls the line.

mod access;
mod foresight;
mod index;
mod memo;
mod ring;
mod runs;
mod table;
mod traffic;
mod way;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farside_abi::{LINE_BYTES, Reach};

pub use self::access::own_sector_misses;
pub use self::foresight::{Outlook, Want};
use self::index::Set;
pub use self::runs::BlockAround;
use self::table::Table;
use crate::Cache;
use crate::address::{LineId, PAGE_BYTES, narrow};
use crate::patience::Patience;
use crate::protocol::{Backing, Event, Intent, State};
use crate::sys::{self, Lock, SignalMask};
use crate::table::Home;
use crate::transition::LineGuard;

/// Sectors take at most this fraction of the budget.
const BUDGET_DIVISOR: usize = 8;
/// When no sector has been used for this long, all lines are recalled, and the memory goes back to the budget.
const IDLE: Duration = Duration::from_millis(25);
/// A page that a fault has mapped stays this long, so that the thread that faulted gets to use it.
const GRACE_NS: u64 = 200_000;
/// A line that others keep busy for this long is used in place.
const PATIENCE_NS: u64 = 20_000_000;

pub(crate) struct Sectors {
    table: Table,
    block_around: OnceLock<BlockAround>,
    /// The table has its memory. It changes only under the lock below.
    is_open: AtomicBool,
    was_used: AtomicBool,
    /// Lines are shared only under this lock.
    ledger: Box<Lock<Ledger>>,
}

#[derive(Default)]
struct Ledger {
    /// Every line that is shared or being recalled, and some that were.
    lines: BTreeSet<LineId>,
    has_index: bool,
}

impl Sectors {
    pub fn new(budget_bytes: usize, cores: usize) -> io::Result<Self> {
        let (block_around, is_open, was_used, ledger) = Default::default();
        Ok(Self { table: Table::new(budget_bytes / BUDGET_DIVISOR, cores)?, block_around, is_open, was_used, ledger })
    }
}

/// Starts the thread that notices when a phase has ended.
pub(crate) fn start(cache: &'static Cache) -> io::Result<()> {
    sys::spawn("farside-sectors", move || {
        loop {
            std::thread::sleep(IDLE);
            if !cache.sectors.was_used.swap(false, Relaxed) {
                cache.recall_all();
            }
        }
    })
}

impl Cache {
    /// Whether any line may be shared now.
    #[inline]
    fn has_sectors(&self) -> bool {
        self.sectors.is_open.load(Relaxed)
    }

    /// The address of an array that has a [`Reach`] for each far line.
    pub fn reaches(&self) -> *const u8 {
        self.table.reaches()
    }

    /// Whether an address is in a shared line.
    #[inline]
    pub fn is_shared(&self, address: usize) -> bool {
        self.table.reach(address) == Reach::Shared
    }

    #[inline]
    fn note_use(&self) {
        if !self.sectors.was_used.load(Relaxed) {
            self.sectors.was_used.store(true, Relaxed);
        }
    }

    /// Shares the line of an address, unless the address is better used in place. Says whether it was shared for a moment.
    #[inline]
    fn share(&self, address: usize) -> bool {
        match self.table.reach(address) {
            Reach::Shared => true,
            Reach::Mapped => false,
            Reach::Elsewhere => self.may_share(address) && self.share_anew(address),
        }
    }

    /// A line that was never written is mapped for nothing, and is often about to be filled.
    #[inline]
    fn may_share(&self, address: usize) -> bool {
        self.home(address) != Home::Zero
            && !self.is_roomy()
            && !self.is_restricted(address, Intent::Write)
            && self.object_at(address).is_some_and(|object| !object.is_pinned())
    }

    #[cold]
    fn share_anew(&self, address: usize) -> bool {
        let (_signals, mut patience) = (SignalMask::block(), Patience::default());
        while patience.waited_ns() < PATIENCE_NS {
            let Some(line) = self.line_at(address) else { break };
            let (id, machine, is_wanted) = (line.id, line.machine(), line.waiters > 0);
            let is_taken = line.holds > 0 || line.is_ahead || line.recalls.is_contested(sys::now_ns());
            if is_taken || line.pages().mapped.contains(address % LINE_BYTES / PAGE_BYTES) {
                break;
            }
            let is_fresh = line.standing().is_some_and(|standing| sys::now_ns() - standing.since_ns < GRACE_NS);
            drop(line);
            let is_unchanged = |line: &LineGuard| line.state() == machine.state && line.waiters == 0;
            match machine.state {
                State::Shared => return true,
                State::Recalling => self.recall(id),
                State::Fetching => break,
                State::Absent if machine.backing != Backing::Stored => break,
                // Evicting pages for sectors that cannot be had would make every access fault.
                _ if !self.has_sectors() && !self.open(&mut self.sectors.ledger.lock()) => break,
                _ if is_wanted || machine.pins > 0 => self.help_writes(&mut patience),
                State::Absent => {
                    let mut ledger = self.sectors.ledger.lock();
                    if !self.open(&mut ledger) {
                        break;
                    }
                    self.note_use();
                    let mut line = self.line(id);
                    // Whoever restricts the line after this test finds it shared, and recalls it.
                    if self.is_restricted(address, Intent::Write) {
                        break;
                    }
                    if is_unchanged(&line) && line.fire(Event::Share) {
                        ledger.lines.insert(id);
                        return true;
                    }
                }
                State::Staged => _ = self.evict(id, is_unchanged),
                State::CleanPages | State::DirtyPages if !is_fresh && self.evict(id, is_unchanged) => {}
                _ => self.help_writes(&mut patience),
            }
        }
        false
    }

    /// Gives the table its memory, if the budget has it.
    fn open(&self, ledger: &mut Ledger) -> bool {
        let table = &self.sectors.table;
        ledger.has_index = ledger.has_index || self.borrow_range(&table.index.memory());
        let is_open = self.has_sectors() || ledger.has_index && self.borrow_range(&table.bodies());
        self.sectors.is_open.store(is_open, Relaxed);
        is_open
    }

    fn borrow_range(&self, range: &Range<usize>) -> bool {
        let is_lent = self.budget.begin_vital_loan(range.len());
        for start in range.clone().step_by(LINE_BYTES).filter(|_| is_lent) {
            let part = start..(start + LINE_BYTES).min(range.end);
            self.charge(part.len());
            sys::populate(&part).unwrap_or_else(|error| sys::broken("get local memory", &error));
        }
        is_lent
    }

    /// If a line is shared, returns when its bytes have all been on the lenders for a moment. Any number may help.
    pub(crate) fn recall(&self, id: LineId) {
        let Some(epoch) = self.begin_recall(id) else { return };
        let is_due = || self.line(id).machine().on(Event::Recalled(epoch)).is_some();
        let sets = self.sectors.table.index.sets_of_line(id.start()).inspect(|set| set.quiet());
        let ways = sets.flat_map(|set| set.candidates(id.start())).collect();
        self.empty_ways(ways, |address| id.range().contains(&address), is_due);
        self.line(id).fire(Event::Recalled(epoch));
    }

    /// Recalls the lines that start in a range.
    pub fn recall_within(&self, range: &Range<usize>) {
        if self.has_sectors() {
            let _signals = SignalMask::block();
            let lines: Vec<_> = self.sectors.ledger.lock().lines.iter().copied().collect();
            let is_meant = |id: &LineId| range.contains(&id.start()) && self.is_shared(id.start());
            lines.into_iter().filter(is_meant).for_each(|id| self.recall(id));
        }
    }

    fn begin_recall(&self, id: LineId) -> Option<u32> {
        let mut line = self.line(id);
        if line.fire(Event::Recall) {
            line.recalls.note(sys::now_ns());
        }
        (line.state() == State::Recalling).then_some(line.machine().epoch)
    }

    /// Recalls every line in one sweep, and gives the ways' memory back.
    pub(crate) fn recall_all(&self) {
        if !self.has_sectors() {
            return;
        }
        let (mut ledger, table) = (self.sectors.ledger.lock(), &self.sectors.table);
        if !self.has_sectors() {
            return;
        }
        let lines = std::mem::take(&mut ledger.lines).into_iter();
        let recalls: Vec<_> = lines.filter_map(|id| Some((id, self.begin_recall(id)?))).collect();
        table.index.all().iter().for_each(Set::quiet);
        self.empty_ways((0..narrow(table.ring.len())).collect(), |_| true, || true);
        recalls.into_iter().for_each(|(id, epoch)| _ = self.line(id).fire(Event::Recalled(epoch)));
        self.sectors.is_open.store(false, Relaxed);
        // SAFETY: every way is vacant, and stays so until a line is shared.
        unsafe { sys::drop_pages(&table.bodies()) };
        self.budget.refund(table.bodies().len());
        self.budget.end_loan(table.bodies().len());
    }
}
