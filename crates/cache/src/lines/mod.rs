//! Each line's locked record, and the one place where [`protocol`](crate::protocol)'s effects are carried out.
//! Nothing here waits for memory or uses the network.

mod copying;
mod effects;
pub mod footprint;
pub mod fork_clock;
pub mod history;
pub mod holes;
mod moves;
pub mod passthrough;
mod protected_copies;
pub mod references;
mod runs;
mod shortfall;
pub mod turns;
mod zeros;

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::io;
use std::ops::{Deref, DerefMut, Range};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use farside_abi::LINE_BYTES;
use farside_governor::line::LinePolicy;
use farside_governor::paging::ages::{Heat, Run, Runs};
use farside_governor::paging::extents::Extents;
use farside_governor::paging::ghosts::Ghosts;
use farside_governor::paging::sweeps::Trial;
use farside_governor::paging::victims::{QueueEntry, Rank};
use farside_store::Unreachable;
use farside_store::lanes::Ticket;

use crate::address::{FAR_LINES, LineId, PAGE_BYTES, PageSet, page_range};
use crate::budget::{Budget, Frame};
use crate::lines::fork_clock::ForkClock;
use crate::lines::history::{History, KeeperWork};
use crate::lines::shortfall::Demand;
use crate::lines::turns::Turns;
use crate::protocol::{Backing, Effect, Event, Intent, Line, State};
use crate::restrictions::Restrictions;
use crate::stats::{Counter, Counters};
use crate::sys::{self, Guard, Lock, PageMap, SetOnce, Userfault, ZeroedArray};
use crate::table::{Home, Place, Summary, Table};

const CHUNK_LINES: usize = 128;

/// The pages of a split line.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pages {
    pub mapped: PageSet,
    /// Mapped and writable.
    pub dirty: PageSet,
    /// In the line's frame, on their way to the lenders.
    pub writing: PageSet,
    /// While the line's last missing pages are being mapped: the address of their last byte that is not zero. By that a forked child
    /// tells whether they had arrived.
    pub arriving_byte: Option<usize>,
}

/// All that is known of one line.
#[derive(Default)]
pub(crate) struct Record {
    line: Line,
    place: Option<Place>,
    queue_entry: Option<QueueEntry>,
    pages: Option<Box<Pages>>,
    /// The ages of a split line's mapped pages.
    pub runs: Runs,
    /// What the lenders hold in this epoch, and since when: see [`LineGuard::split_spare`].
    spare: Option<(Frame, u64)>,
    /// Pages that a handler of faults is fetching, or a thread that has asked for them.
    pub incoming: PageSet,
    pub extents: Extents,
    pub ghosts: Ghosts,
    /// It ends with the line's last mapped page, if not before.
    pub trial: Option<Trial>,
    demand: Demand,
    /// See [`zeros`].
    zeros: PageSet,
    /// A loop has asked for it since it was last fetched.
    pub is_hinted: bool,
    holes: Option<Box<PageSet>>,
    /// A checksum of its bytes, while it is clean or staged. A clean line has one, unless it is a [protected copy](protected_copies).
    fingerprint: Option<u64>,
    /// Its bytes, while it is staged or being written back.
    pub frame: Option<Frame>,
    /// When its dirty pages last moved there.
    pub moved_at: sys::Moment,
    /// While those are parked: how much the job had evicted by then.
    pub parked_at: Option<usize>,
    /// The ticket of its latest fetch or write-back.
    pub ticket: Ticket,
    /// How many requests of its write-back are in flight.
    pub writes: u32,
    /// Why one of those requests failed.
    pub failure: Option<Box<Unreachable>>,
    /// The drains that are in flight, or about to be.
    pub turns: Turns,
    /// Loops that are using it, and loops that are on their way to it.
    pub holds: u32,
    pub reservations: u32,
    /// Threads that are waiting to map some of it. It takes no drain meanwhile, or they might wait for ever.
    pub waiters: u32,
    /// Those waiters that want the whole line.
    pub whole_waiters: u32,
    /// It was prefetched, and has not been used since.
    pub is_prefetched: bool,
    /// It has been retired since it was last fetched.
    pub was_retired: bool,
    /// When it was last mapped whole, it was evicted although it was held: the tiles want more than there is.
    pub was_evicted_in_use: bool,
    /// While it has [wires](references::Wire), its dirty pages stay mapped.
    pub wires: u32,
    /// It would not move out when that was last tried.
    pub is_stuck: bool,
    /// Its pages were all small when we last knew: see [`moves`].
    pub is_small: bool,
    /// The kernel has been told not to join them.
    is_kept_small: bool,
    /// The phase of the [forks](fork_clock) in which it last got memory.
    filled_in: u64,
    /// By their clock: since when it has been mapped whole.
    mapped_at: u64,
    history: Option<Box<History>>,
    /// Of the line as a whole: it rises when a fault takes the line back before its frame has gone.
    pub heat: Heat,
    /// What decides whether it is served by pages, whole or by sectors.
    pub policy: LinePolicy,
}

type Chunk = [Lock<Record>; CHUNK_LINES];

/// The proof that a thread holds [`Lines::lock_layout`].
pub(crate) struct Layout(());

/// A locked line.
pub(crate) struct LineGuard<'a> {
    lines: &'a Lines,
    pub id: LineId,
    record: Guard<'a, Record>,
}

/// The state of every line, and its mapping.
pub struct Lines {
    /// The records of all lines that were ever committed.
    chunks: ZeroedArray<SetOnce<Chunk>, { FAR_LINES / CHUNK_LINES }>,
    layout: Box<Lock<Layout>>,
    /// Missing pages are ours to fill: see [`passthrough`].
    intercepting: AtomicBool,
    /// A device may be holding clean pages, to read them.
    has_devices: AtomicBool,
    /// The program has handed pages to a pipe or a socket, which may refer to them for long.
    has_spliced: AtomicBool,
    needs_reference_test: OnceLock<fn() -> bool>,
    /// Otherwise pages leave by [`copying`].
    may_move: bool,
    /// Held while a collapse takes 2 MiB that are not charged. The budget's slack has room for one such at a time.
    growing_by_a_line: Box<Lock<()>>,
    without_huge_pages: std::sync::Once,
    /// How many lines are [kept small](Record::is_kept_small).
    kept_small: AtomicUsize,
    /// The lines that are [in demand](shortfall), or were when that was last measured.
    in_demand: Box<Lock<Vec<LineId>>>,
    page_map: PageMap,
    /// No chunk from this one on has been made.
    end_chunk: AtomicUsize,
    pub(crate) forks: ForkClock,
    pub(crate) keeper_work: KeeperWork,
    pub(crate) counters: &'static Counters,
    pub(crate) table: Table,
    pub(crate) budget: &'static Budget,
    pub(crate) restrictions: &'static Restrictions,
    pub(crate) userfault: &'static Userfault,
}

impl Lines {
    pub(crate) fn new(
        counters: &'static Counters,
        table: Table,
        budget: &'static Budget,
        restrictions: &'static Restrictions,
        userfault: &'static Userfault,
        may_move: bool,
    ) -> io::Result<Self> {
        Ok(Self {
            chunks: ZeroedArray::new()?,
            layout: Box::new(Lock::new(Layout(()))),
            intercepting: AtomicBool::new(false),
            has_devices: AtomicBool::new(false),
            has_spliced: AtomicBool::new(false),
            needs_reference_test: OnceLock::new(),
            may_move,
            growing_by_a_line: Box::new(Lock::new(())),
            without_huge_pages: std::sync::Once::new(),
            kept_small: AtomicUsize::new(0),
            in_demand: Box::default(),
            page_map: PageMap::open()?,
            end_chunk: AtomicUsize::new(0),
            forks: ForkClock::default(),
            keeper_work: KeeperWork::default(),
            counters,
            table,
            budget,
            restrictions,
            userfault,
        })
    }

    /// Locks a line that has been committed at some time.
    pub(crate) fn line(&self, id: LineId) -> LineGuard<'_> {
        LineGuard { lines: self, id, record: self.record(id).expect("the line was never committed").lock() }
    }

    pub(crate) fn line_if_ever_committed(&self, id: LineId) -> Option<LineGuard<'_>> {
        Some(LineGuard { lines: self, id, record: self.record(id)?.lock() })
    }

    /// Locks a line without waiting, as a forked child must: whoever held the lock is not in that process.
    pub(crate) fn try_line(&self, id: LineId) -> Option<LineGuard<'_>> {
        Some(LineGuard { lines: self, id, record: self.record(id)?.try_lock()? })
    }

    /// The pages that a split line had at the fork. Those listed as mapped include all dirty ones, and any that were just about to be.
    ///
    /// # Safety
    /// This is a forked child, in which [`try_line`](Self::try_line) has failed.
    pub(crate) unsafe fn pages_at_fork(&self, id: LineId) -> Option<Pages> {
        // SAFETY: passed on to the caller. The pages are plain bits, which leave the record before they are freed.
        unsafe { self.record(id)?.peek_after_fork(|record| record.pages.as_deref().copied()) }
    }

    /// Locks the line that holds an address, if it is committed.
    pub(crate) fn line_at(&self, address: usize) -> Option<LineGuard<'_>> {
        self.line_if_ever_committed(LineId::of(address)?).filter(|line| line.state() != State::Vacant)
    }

    /// The line or the page around an address, if it is mapped at the moment. Otherwise an empty range.
    pub fn mapped_around(&self, address: usize) -> Range<usize> {
        let around = |bytes: usize| address & !(bytes - 1)..(address | (bytes - 1)) + 1;
        let has_page = |line: LineGuard| line.pages().mapped.contains(address % LINE_BYTES / PAGE_BYTES);
        match self.table.home(address) {
            Home::Mapped => around(LINE_BYTES),
            _ if self.line_at(address).is_some_and(has_page) => around(PAGE_BYTES),
            _ => address..address,
        }
    }

    /// See [`visit_unshared`](crate::visit_unshared).
    pub fn visit_unshared(&self, lines: &Range<usize>, visit: impl FnMut(usize, usize)) {
        let _ = sys::visit_unshared(&self.page_map.0, lines, visit);
    }

    /// Keeps lines from being committed, freed or moved while the guard lives.
    pub(crate) fn lock_layout(&self) -> Guard<'_, Layout> {
        self.layout.lock()
    }

    /// Makes sure that a line has a record, and first tells `make_room` what that takes.
    pub(crate) fn prepare(&self, _: &Layout, id: LineId, make_room: impl FnOnce(usize)) {
        let chunk = &self.chunks[id.index() / CHUNK_LINES];
        if chunk.get().is_none() {
            make_room(size_of::<Chunk>());
            self.end_chunk.fetch_max(id.index() / CHUNK_LINES + 1, SeqCst);
            chunk.set(Box::new(std::array::from_fn(|_| Lock::default())));
        }
    }

    /// In order, every line that has ever been committed, and their neighbours. It takes no lock.
    pub(crate) fn recorded(&self) -> impl Iterator<Item = LineId> {
        let chunks = (0..self.end_chunk.load(SeqCst)).filter(|&chunk| self.chunks[chunk].get().is_some());
        chunks.flat_map(|chunk| chunk * CHUNK_LINES..(chunk + 1) * CHUNK_LINES).map(LineId::new)
    }

    /// Asks the processor for a line's record, which is about to be locked.
    pub(crate) fn prefetch_record(&self, id: LineId) {
        let Some(record) = self.record(id) else { return };
        for offset in (0..size_of_val(record)).step_by(farside_abi::SECTOR_BYTES) {
            // SAFETY: a prefetch changes nothing.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(record).byte_add(offset).cast()) };
        }
    }

    fn record(&self, id: LineId) -> Option<&Lock<Record>> {
        Some(&self.chunks[id.index() / CHUNK_LINES].get()?[id.index() % CHUNK_LINES])
    }
}

impl LineGuard<'_> {
    pub fn machine(&self) -> Line {
        self.line
    }

    pub fn state(&self) -> State {
        self.line.state
    }

    pub fn place(&self) -> Place {
        self.place.expect("a line that is not vacant has a place")
    }

    pub fn queue_entry(&self) -> Option<QueueEntry> {
        self.queue_entry
    }

    pub fn is_pinned(&self) -> bool {
        self.place.is_some_and(|place| self.lines.table.object(place.object).is_pinned())
    }

    /// Which pages are mapped and which are dirty, whether the line is whole or split.
    pub fn pages(&self) -> Pages {
        match self.state() {
            State::Clean => Pages { mapped: PageSet::ALL, ..Pages::default() },
            State::Dirty => Pages { mapped: PageSet::ALL, dirty: PageSet::ALL, ..Pages::default() },
            State::WritingLine => Pages { writing: PageSet::ALL, ..Pages::default() },
            _ => self.pages.as_deref().copied().unwrap_or_default(),
        }
    }

    pub fn is_ceded(&self) -> bool {
        self.lines.restrictions.is_ceded(self.id)
    }

    /// Maps the line whole, if that takes no memory and no waiting, and says whether it now is.
    pub fn try_map(&mut self, intent: Intent) -> bool {
        match (self.state(), intent) {
            (State::Staged, _) => {
                self.end_prefetch(Counter::PrefetchUsed);
                let as_copy = intent == Intent::Read && self.suits_protected_copy();
                self.fire(if as_copy { Event::MapCopy } else { Event::Map(intent) })
            }
            (State::Clean, Intent::Write) => self.fire(Event::Write),
            (state, _) => matches!(state, State::Clean | State::Dirty),
        }
    }

    /// Counts what has become of the line, if it was prefetched, and says whether it was.
    pub fn end_prefetch(&mut self, outcome: Counter) -> bool {
        if self.is_prefetched && self.line.backing == Backing::Stored {
            self.lines.counters.add(outcome, LINE_BYTES);
        }
        std::mem::take(&mut self.is_prefetched)
    }

    /// Commits a vacant line to a place that holds `backing`.
    pub fn commit(&mut self, place: Place, backing: Backing) {
        self.place = Some(place);
        self.line.backing = backing;
        self.must(Event::Commit);
        self.is_small = self.lines.expects_references() && !self.is_ceded();
    }

    /// Fires an event that the caller has seen to be possible.
    pub fn must(&mut self, event: Event) {
        assert!(self.fire(event), "{event:?} cannot happen to {:?}", self.line);
    }

    /// Fires an event. Returns false if it cannot happen now, or if one of its effects failed.
    pub fn fire(&mut self, event: Event) -> bool {
        self.fire_with(event, PageSet::ALL, &[], Heat::default())
    }

    /// Fires an event that concerns only some pages.
    pub fn fire_on(&mut self, event: Event, pages: Range<usize>) -> bool {
        self.fire_with(event, pages.into(), &[], Heat::default())
    }

    /// Maps pages that were requested in `epoch`, and that the caller has charged.
    pub fn map_pages(&mut self, intent: Intent, epoch: u32, pages: Range<usize>, bytes: &[u8], heat: Heat) -> bool {
        self.fire_with(Event::MapPages(intent, epoch), pages.into(), bytes, heat)
    }

    fn fire_with(&mut self, event: Event, pages: PageSet, bytes: &[u8], heat: Heat) -> bool {
        if matches!(event, Event::Evict | Event::BeginDrain) {
            self.dirty_pages_that_devices_may_read();
        }
        if matches!(event, Event::Evict | Event::Audit) {
            self.dirty_protected_copy_if_in_doubt();
        }
        let Some((next, effects)) = self.line.on(event) else { return false };
        let (lines, start) = (self.lines, self.id.start());
        let protect =
            |is_on| pages.runs().for_each(|run| lines.userfault.set_protected(&page_range(start, &run), is_on));
        let was_whole = matches!(self.state(), State::Clean | State::Dirty);
        let (drains, was_writing) = (self.line.drains, self.line.is_writing);
        // A line that is mapped clean may turn out to be dirty. One that is hollowed reads as zeros before and after.
        let is_seen_by_a_fork =
            next.epoch != self.line.epoch && event != Event::Hollow || was_whole && event == Event::Evict;
        if is_seen_by_a_fork && lines.forks.is_frozen() {
            return false;
        }
        // Sectors are written without an event, so none may be there at a fork.
        if event == Event::Share && lines.forks.is_forking() {
            return false;
        }
        if next.epoch != self.line.epoch && !self.prepare_history_for(event) {
            return false;
        }
        if next.epoch != self.line.epoch || !next.may_fetch_pages() {
            self.drop_spare();
        }
        if event.forgets_zeros() {
            self.zeros = PageSet::default();
        }
        if self.queue_entry.is_none() {
            self.filled_in = lines.forks.phase();
        }
        for &effect in effects {
            match effect {
                Effect::Publish => self.publish(next),
                Effect::Bump => self.bump(),
                Effect::Admit => lines.table.admit_sectors(self.id),
                Effect::MoveIn => self.move_in(pages, heat),
                Effect::MoveInChecked => {
                    self.take_fingerprint();
                    self.move_in(pages, heat);
                }
                Effect::CopyFrameIn => self.copy_frame_in(Intent::Read),
                Effect::Protect => protect(true),
                Effect::Verify | Effect::MoveOutClean => {
                    if !(if effect == Effect::Verify { self.verify() } else { self.move_out_clean() }) {
                        self.fire(Event::Write);
                        return false;
                    }
                }
                Effect::CopyIn(intent) => pages.runs().for_each(|run| self.copy_in(&run, bytes, intent, heat)),
                Effect::Unprotect => {
                    self.note_dirty(pages);
                    protect(false);
                }
                Effect::MoveOutDirty => {
                    if !self.move_out_dirty(pages) {
                        return false;
                    }
                }
                Effect::Unmap if was_whole => self.unmap_whole(),
                Effect::Unmap => self.unmap_pages(pages),
                Effect::DropFrame => self.drop_frame(),
            }
        }
        if next.drains != drains {
            lines.table.object(self.place().object).count_drains(drains, next.drains);
        }
        self.line = next;
        self.update_holes(next.is_writing && !was_writing);
        let is_split = matches!(next.state, State::CleanPages | State::DirtyPages);
        lines.table.publish_split_pages(self.id, &if is_split { self.pages().mapped } else { PageSet::default() });
        true
    }

    fn publish(&mut self, next: Line) {
        self.fingerprint.take_if(|_| !matches!(next.state, State::Staged | State::Clean));
        self.is_stuck &= matches!(next.state, State::Dirty | State::DirtyPages);
        if next.state == State::Vacant {
            (self.extents, self.ghosts) = Default::default();
        }
        self.is_small &= next.state != State::Vacant;
        self.trial.take_if(|_| !matches!(next.state, State::CleanPages | State::DirtyPages));
        if !matches!(next.state, State::Clean | State::Dirty | State::DirtyPages) {
            self.stop_keeping_small();
        }
        self.line = next;
        let place = self.place.filter(|_| next.state != State::Vacant);
        self.lines.table.publish(self.id, Summary::new(place, next.home()));
        // Before any byte is writable, so that a sync that follows a write finds the line in the queues.
        self.requeue(None);
    }

    pub fn bump(&self) {
        self.lines.table.bump(self.id);
        self.lines.table.object(self.place().object).bump();
    }

    /// Makes the line the newest of its rank.
    pub fn touch(&mut self) {
        self.requeue(Some(sys::now_ns()));
    }

    /// Brings the line's place in the queues up to date. Unless told its age, it is new if its rank is.
    pub fn requeue(&mut self, since_ns: Option<u64>) {
        let old = self.queue_entry;
        let new = self.rank().map(|rank| {
            let unchanged_ns = old.filter(|old| old.rank == rank).map(|old| old.since_ns);
            let (since_ns, pages) = (since_ns.or(unchanged_ns).unwrap_or_else(sys::now_ns), self.pages());
            let (bytes, writing_bytes) = match self.state() {
                State::CleanPages | State::DirtyPages => (pages.mapped.bytes(), pages.writing.bytes()),
                State::WritingLine | State::WritingPages | State::Absent => (0, pages.writing.bytes()),
                _ => (LINE_BYTES, 0),
            };
            // Its dirty pages could not leave before its write-back has completed.
            let runs = match rank {
                Rank::Split if !self.line.is_writing => self.runs.oldest(),
                Rank::Ordinary => Run::whole(self.heat, since_ns),
                _ => Default::default(),
            };
            let spare_since_ns = self.spare.as_ref().map(|&(_, since_ns)| since_ns);
            QueueEntry { rank, since_ns, bytes, writing_bytes, runs, spare_since_ns }
        });
        if new != old {
            self.lines.budget.requeue(self.id, old, new);
            self.queue_entry = new;
        }
    }

    fn rank(&self) -> Option<Rank> {
        Some(match self.state() {
            State::Absent if self.spare.is_some() => Rank::Unmapped,
            State::Vacant | State::Absent | State::Shared | State::Recalling => return None,
            _ if self.is_ceded() => return None,
            State::Fetching => Rank::Fetching,
            State::WritingLine | State::WritingPages => Rank::Writing,
            State::Staged if self.waiters > 0 => Rank::Held,
            State::Staged if self.is_prefetched && self.reservations + self.holds > 0 => Rank::Reserved,
            State::Staged if self.is_prefetched => Rank::Prefetched,
            State::Staged => Rank::Spare,
            State::Dirty | State::DirtyPages if self.is_stuck => Rank::Stuck,
            State::CleanPages | State::DirtyPages => Rank::Split,
            State::Clean | State::Dirty if self.holds > 0 => Rank::Held,
            State::Clean | State::Dirty if self.is_pinned() => Rank::Pinned,
            State::Clean | State::Dirty => Rank::Ordinary,
        })
    }

    /// Gives this line's bytes and place to the vacant line `to` of `object`, for `realloc`. The line is whole or absent, with
    /// nothing in flight, and the program knows neither address at the moment. Both have [left a version](Self::leave_version).
    pub fn relocate(&mut self, to: &mut Self, object: u32) {
        // It is writable for a moment at its new address.
        if self.line.is_protected_copy {
            self.must(Event::Write);
        }
        let line = self.line;
        assert!(matches!(line.state, State::Absent | State::Staged | State::Clean | State::Dirty) && line.drains == 0);
        self.drop_spare();
        (to.extents, to.zeros) = (std::mem::take(&mut self.extents), std::mem::take(&mut self.zeros));
        if matches!(line.state, State::Clean | State::Dirty) {
            // SAFETY: nothing is mapped in a vacant line, and nobody writes to an object while it is reallocated.
            unsafe { self.move_to_line(to.id) };
            to.is_small = !to.is_huge();
        }
        if line.state == State::Clean {
            self.lines.userfault.set_protected(&to.id.range(), true);
        }
        to.place = Some(Place { object, ..self.place() });
        (to.frame, to.is_prefetched) = (self.frame.take(), std::mem::take(&mut self.is_prefetched));
        (to.fingerprint, to.filled_in, to.holes) = (self.fingerprint, self.filled_in, self.holes.take());
        let next_epoch = |side: &Self| side.line.epoch.wrapping_add(1);
        to.publish(Line { epoch: next_epoch(to), ..line });
        self.publish(Line { epoch: next_epoch(self), ..Line::default() });
        to.mapped_at = self.lines.forks.tick();
        to.bump();
        self.bump();
    }
}

impl Deref for LineGuard<'_> {
    type Target = Record;

    fn deref(&self) -> &Record {
        &self.record
    }
}

impl DerefMut for LineGuard<'_> {
    fn deref_mut(&mut self) -> &mut Record {
        &mut self.record
    }
}
