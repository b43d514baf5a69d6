//! Each line's locked record, and the one place where [`protocol`](crate::protocol)'s effects are carried out.

use std::io;
use std::ops::{Deref, DerefMut, Range};
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{Acquire, Release};

use farside_abi::LINE_BYTES;
use farside_store::Unreachable;

use crate::Cache;
use crate::address::{FAR_LINES, LINE_PAGES, LineId, PAGE_BYTES, PageSet, page_range};
use crate::budget::Frame;
use crate::lane::Ticket;
use crate::protocol::{Backing, Effect, Event, Intent, Line, State};
use crate::queue::{Rank, Standing};
use crate::readahead::{Churn, Heat};
use crate::recalls::Recalls;
use crate::stats::Counter;
use crate::sys::{self, Guard, Lock, ZeroedArray};
use crate::table::{Place, Summary};

const CHUNK_LINES: usize = 128;

/// The pages of a split line.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pages {
    pub mapped: PageSet,
    /// Writable, or being written back.
    pub dirty: PageSet,
}

/// All that is known of one line.
#[derive(Default)]
pub(crate) struct Record {
    line: Line,
    place: Option<Place>,
    standing: Option<Standing>,
    pages: Option<Box<Pages>>,
    /// Of its bytes, while it is clean or staged. A clean line always has one.
    fingerprint: Option<u64>,
    /// Its bytes, while it is staged or being written back.
    pub frame: Option<Frame>,
    /// Its latest fetch or write-back.
    pub ticket: Ticket,
    /// How many requests of its write-back are in flight.
    pub writes: u32,
    /// Why one of them failed.
    pub failure: Option<Box<Unreachable>>,
    pub holds: u32,
    pub bookings: u32,
    /// Threads that are waiting to map some of it. It takes no drain meanwhile, or they might wait for ever.
    pub waiters: u32,
    /// Those of them that want all of it.
    pub whole_waiters: u32,
    /// It was prefetched, and has not been used since.
    pub is_ahead: bool,
    /// It has been retired since it was last fetched.
    pub was_retired: bool,
    /// When it was last mapped whole, it was evicted although it was held: the tiles want more than there is.
    pub was_squeezed: bool,
    /// Its faults have turned a drain away since it was last fetched whole. Those stores were made in place, by faults
    /// that turn the next drain away, and so on for as long as the line stays in pages.
    pub is_contested: bool,
    /// While it has any, its dirty pages stay mapped.
    pub wires: u32,
    /// It would not move out when that was last tried.
    pub is_stuck: bool,
    /// By the clock of [forks](crate::forks): when it last got memory, when any of it was last mapped, and the time up to
    /// which forks can no longer read it from the lenders.
    filled_at: u64,
    pub mapped_at: u64,
    pub spoilt_until: u64,
    pub heat: Heat,
    pub churn: Churn,
    pub recalls: Recalls,
}

type Chunk = [Lock<Record>; CHUNK_LINES];

/// The records of all lines that were ever committed.
pub(crate) struct Records(ZeroedArray<AtomicPtr<Chunk>, { FAR_LINES / CHUNK_LINES }>);

impl Records {
    pub fn new() -> io::Result<Self> {
        ZeroedArray::new().map(Self)
    }

    fn get(&self, line: LineId) -> Option<&Lock<Record>> {
        // SAFETY: the pointer is null, or a chunk that `prepare` has leaked.
        let chunk = unsafe { self.0[line.index() / CHUNK_LINES].load(Acquire).as_ref() }?;
        Some(&chunk[line.index() % CHUNK_LINES])
    }

    /// Makes sure that a line has a record, and first tells `make_room` what that takes. The caller holds the space's lock.
    pub fn prepare(&self, line: LineId, make_room: impl FnOnce(usize)) {
        if self.get(line).is_none() {
            make_room(size_of::<Chunk>());
            let chunk = Box::new(std::array::from_fn(|_| Lock::default()));
            self.0[line.index() / CHUNK_LINES].store(Box::into_raw(chunk), Release);
        }
    }
}

/// A locked line.
pub(crate) struct LineGuard<'a> {
    cache: &'a Cache,
    pub id: LineId,
    record: Guard<'a, Record>,
}

impl Cache {
    /// Locks a line that has been committed at some time.
    pub(crate) fn line(&self, id: LineId) -> LineGuard<'_> {
        LineGuard { cache: self, id, record: self.records.get(id).expect("the line was never committed").lock() }
    }

    pub(crate) fn line_if_ever_committed(&self, id: LineId) -> Option<LineGuard<'_>> {
        Some(LineGuard { cache: self, id, record: self.records.get(id)?.lock() })
    }

    /// The same without waiting, as a forked child must: whoever held the lock is not in that process.
    pub(crate) fn try_line(&self, id: LineId) -> Option<LineGuard<'_>> {
        Some(LineGuard { cache: self, id, record: self.records.get(id)?.try_lock()? })
    }

    /// Locks the line that holds an address, if it is committed.
    pub(crate) fn line_at(&self, address: usize) -> Option<LineGuard<'_>> {
        self.line_if_ever_committed(LineId::of(address)?).filter(|line| line.state() != State::Vacant)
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

    pub fn standing(&self) -> Option<Standing> {
        self.standing
    }

    pub fn is_pinned(&self) -> bool {
        self.place.is_some_and(|place| self.cache.objects.get(place.object).is_pinned())
    }

    /// Which pages are mapped and which are dirty, whether the line is whole or split.
    pub fn pages(&self) -> Pages {
        match self.state() {
            State::Clean => Pages { mapped: PageSet::ALL, dirty: PageSet::default() },
            State::Dirty => Pages { mapped: PageSet::ALL, dirty: PageSet::ALL },
            State::WritingLine => Pages { mapped: PageSet::default(), dirty: PageSet::ALL },
            _ => self.pages.as_deref().copied().unwrap_or_default(),
        }
    }

    /// Commits a vacant line to a place that holds `backing`.
    pub fn commit(&mut self, place: Place, backing: Backing) {
        self.place = Some(place);
        self.line.backing = backing;
        self.must(Event::Commit);
    }

    /// Fires an event that the caller has seen to be possible.
    pub fn must(&mut self, event: Event) {
        assert!(self.fire(event), "{event:?} cannot happen to {:?}", self.line);
    }

    /// Fires an event. Returns false if it cannot happen now, or if one of its effects failed.
    pub fn fire(&mut self, event: Event) -> bool {
        self.fire_on(event, 0..LINE_PAGES, &[])
    }

    /// Fires an event that concerns only some pages. To map them, the caller has charged them and passes their bytes.
    pub fn fire_on(&mut self, event: Event, pages: Range<usize>, bytes: &[u8]) -> bool {
        if matches!(event, Event::Evict | Event::Pin) {
            self.dirty_pages_that_devices_may_read();
        }
        let Some((next, effects)) = self.line.on(event) else { return false };
        let (cache, range) = (self.cache, page_range(self.id.start(), &pages));
        let (was_whole, pins) = (matches!(self.state(), State::Clean | State::Dirty), self.line.pins);
        let spoils = if next.epoch == self.line.epoch { 0 } else { self.spoils(event, cache.forks.now()) };
        if !cache.forks.may_spoil(spoils) {
            return false;
        }
        if self.standing.is_none() {
            self.filled_at = cache.forks.now();
        }
        for &effect in effects {
            match effect {
                Effect::Publish => self.publish(next),
                Effect::Bump => self.bump(),
                Effect::Admit => cache.table.admit_sectors(self.id),
                Effect::MoveIn => self.move_in(),
                Effect::MoveInChecked => {
                    self.take_fingerprint();
                    self.move_in();
                }
                Effect::Protect => cache.userfault.set_protected(&range, true),
                Effect::Verify | Effect::MoveOutClean => {
                    if !(if effect == Effect::Verify { self.verify() } else { self.move_out_clean() }) {
                        self.fire(Event::Write);
                        return false;
                    }
                }
                Effect::CopyIn(intent) => self.copy_in(&pages, bytes, intent),
                Effect::Unprotect => {
                    if let Some(split) = &mut self.record.pages {
                        split.dirty.insert(pages.clone());
                    }
                    cache.userfault.set_protected(&range, false);
                }
                Effect::MoveOutDirty => {
                    if !self.move_out_dirty() {
                        return false;
                    }
                }
                Effect::Unmap if was_whole => self.unmap_whole(),
                Effect::Unmap => self.unmap_pages(next.state),
                Effect::DropFrame => self.drop_frame(),
            }
        }
        // A failed write-back may have reached the lenders in any part.
        let spoils = if event == Event::WriteFailed { cache.forks.now() } else { spoils };
        self.spoilt_until = self.spoilt_until.max(spoils);
        if next.pins != pins {
            cache.objects.get(self.place().object).count_pins(pins, next.pins);
        }
        self.line = next;
        true
    }

    /// Makes sure that a staged line has a fingerprint. That costs a third as much just after its bytes have arrived.
    pub fn take_fingerprint(&mut self) {
        let start = self.frame.as_ref().expect("a staged line has a frame").start();
        // SAFETY: a staged line's frame is full, and nobody else knows it.
        self.fingerprint.get_or_insert_with(|| unsafe { fingerprint_of(start) });
    }

    fn publish(&mut self, next: Line) {
        self.fingerprint.take_if(|_| !matches!(next.state, State::Staged | State::Clean));
        self.is_stuck &= matches!(next.state, State::Dirty | State::DirtyPages);
        self.line = next;
        let place = self.place.filter(|_| next.state != State::Vacant);
        self.cache.table.publish(self.id, Summary::new(place, next.home()));
        // Before any byte is writable, so that a sync that follows a write finds the line in the queues.
        self.requeue(None);
    }

    pub fn bump(&self) {
        self.cache.table.bump(self.id);
        self.cache.objects.get(self.place().object).bump();
    }

    /// Makes the line the newest of its rank.
    pub fn touch(&mut self) {
        self.requeue(Some(sys::now_ns()));
    }

    /// Brings the line's place in the queues up to date. Unless told its age, it is new if its rank is.
    pub fn requeue(&mut self, since_ns: Option<u64>) {
        let old = self.standing;
        let new = self.rank().map(|rank| {
            let unchanged_ns = old.filter(|old| old.rank == rank).map(|old| old.since_ns);
            Standing { rank, since_ns: since_ns.or(unchanged_ns).unwrap_or_else(sys::now_ns), bytes: self.bytes() }
        });
        if new != old {
            self.cache.budget.requeue(self.id, old, new);
            self.standing = new;
        }
    }

    fn rank(&self) -> Option<Rank> {
        Some(match self.state() {
            State::Vacant | State::Absent | State::Shared | State::Recalling => return None,
            _ if self.is_ceded() => return None,
            State::Fetching => Rank::Fetching,
            State::WritingLine | State::WritingPages => Rank::Writing,
            State::Staged if self.waiters > 0 => Rank::Held,
            State::Staged if self.is_ahead && self.bookings + self.holds > 0 => Rank::Booked,
            State::Staged if self.is_ahead => Rank::Ahead,
            State::Staged => Rank::Spare,
            State::Dirty | State::DirtyPages if self.is_stuck => Rank::Stuck,
            State::CleanPages | State::DirtyPages => Rank::Split,
            State::Clean | State::Dirty if self.holds > 0 => Rank::Held,
            State::Clean | State::Dirty if self.is_pinned() => Rank::Pinned,
            State::Clean | State::Dirty => Rank::Ordinary,
        })
    }

    fn bytes(&self) -> usize {
        match self.state() {
            State::CleanPages | State::DirtyPages => self.pages().mapped.bytes(),
            State::WritingPages => self.pages().dirty.bytes(),
            _ => LINE_BYTES,
        }
    }

    fn move_in(&mut self) {
        let frame = self.frame.take().expect("the line is in a frame");
        let split = self.record.pages.as_mut().map(|split| {
            split.mapped = split.dirty;
            split.dirty
        });
        for run in split.unwrap_or(PageSet::ALL).runs() {
            // SAFETY: nothing of a line is mapped while it is in a frame.
            unsafe {
                self.cache.move_or_copy(&page_range(frame.start(), &run), page_range(self.id.start(), &run).start)
            };
        }
        self.mapped_at = self.cache.forks.now();
        self.cache.budget.return_slot(frame);
    }

    fn copy_in(&mut self, pages: &Range<usize>, bytes: &[u8], intent: Intent) {
        assert_eq!(bytes.len(), pages.len() * PAGE_BYTES);
        let split = self.record.pages.get_or_insert_default();
        split.mapped.insert(pages.clone());
        if intent == Intent::Write {
            split.dirty.insert(pages.clone());
        }
        self.touch();
        let range = page_range(self.id.start(), pages);
        // SAFETY: the pages are this line's, and `bytes` is as long as they are.
        unsafe { self.cache.userfault.copy(bytes.as_ptr() as usize, &range, intent == Intent::Write) };
        self.mapped_at = self.cache.forks.now();
    }

    /// Whether a forked child has shared its memory. That will not move as it is, and may no longer be one huge page.
    fn was_inherited(&self) -> bool {
        self.cache.forks.any_since(self.filled_at)
    }

    /// Moves some of the line's pages to the same offsets from `to`. The error is the number of bytes that did move.
    ///
    /// # Safety
    /// The pages are mapped, and dirty or in a whole line. Nothing is mapped at their destination.
    unsafe fn try_move(&self, pages: &Range<usize>, to: usize) -> Result<(), usize> {
        let (from, to) = (page_range(self.id.start(), pages), page_range(to, pages).start);
        let (mut moved_bytes, mut tried_at, mut failures) = (0, 0, 0);
        loop {
            let rest = from.start + moved_bytes..from.end;
            // SAFETY: passed on to the caller.
            let Err(bytes) = (unsafe { self.cache.userfault.try_move(&rest, to + moved_bytes) }) else { return Ok(()) };
            moved_bytes += bytes;
            // Each tick of the clock copies the process once at most, so two failures in a row may be its doing.
            let now = self.cache.forks.now();
            failures = if std::mem::replace(&mut tried_at, now) == now { failures + 1 } else { 1 };
            if !self.was_inherited() || failures > 2 {
                return Err(moved_bytes);
            }
            // A write fault makes a page ours alone again. It must not come to our own handlers, which need this lock.
            // As when a line is mapped, its fingerprint catches a store that slips past the protection.
            self.cache.userfault.set_protected(&(from.start + moved_bytes..from.end), false);
            let holes = PageSet::ALL.without(&sys::resident_pages(self.id));
            for run in PageSet::from(pages.clone()).without(&holes).runs() {
                let _ = sys::populate(&page_range(self.id.start(), &run));
            }
        }
    }

    /// Notes that bytes which the lenders lack have been unmapped for a moment, from `time` on. A fork may have missed them.
    pub fn note_absence(&mut self, time: u64) {
        if self.cache.forks.any_since(time) {
            self.spoilt_until = self.cache.forks.now();
        }
    }

    fn move_out_dirty(&mut self) -> bool {
        self.is_stuck = self.wires > 0 || !self.move_out(self.pages().dirty);
        if self.is_stuck {
            self.requeue(None);
        }
        !self.is_stuck
    }

    /// Only a move tells us that no device is still writing to the pages, so writable ones are never just copied.
    fn move_out(&mut self, all_pages: PageSet) -> bool {
        let frozen = self.cache.frozen(self.id);
        if self.is_ceded() || frozen.is_pinned {
            return false;
        }
        let (cache, start, frame) = (self.cache, self.id.start(), self.cache.budget.slot());
        let began_at = cache.forks.now();
        let pages = all_pages.without(&frozen.pages);
        for run in pages.runs() {
            // SAFETY: the pages are this line's, and the slot is empty.
            let Err(moved_bytes) = (unsafe { self.try_move(&run, frame.start()) }) else { continue };
            let unmoved = PageSet::from(run.start + moved_bytes / PAGE_BYTES..LINE_PAGES);
            for run in pages.without(&unmoved).runs() {
                // SAFETY: these pages have just left, and nothing else maps a locked line.
                unsafe { cache.move_or_copy(&page_range(frame.start(), &run), page_range(start, &run).start) };
                self.note_absence(began_at);
            }
            cache.budget.release(frame, 0);
            return false;
        }
        // SAFETY: those pages are mapped, and nothing has moved to their places in the slot.
        unsafe { frozen.move_to_frame(all_pages, frame.start()) };
        if all_pages == PageSet::ALL {
            self.drop_page_table();
        }
        self.frame = Some(frame);
        true
    }

    /// A huge page takes its page table along when it moves, but small pages leave an empty one behind. That would take
    /// memory, and split the next huge page.
    fn drop_page_table(&self) {
        // SAFETY: all of the line's pages have just been moved away, and nothing else maps a locked line.
        unsafe { sys::drop_pages(&self.id.range()) };
    }

    /// Whether none of these dirty pages is pinned. They are moved out and back again to find out.
    pub fn would_move(&mut self, pages: PageSet) -> bool {
        let began_at = self.cache.forks.now();
        // A move also fails if a stray read has mapped zeros in the empty frame, and the failure clears those away.
        if !(0..2).any(|_| self.move_out(pages)) {
            return false;
        }
        let frame = self.frame.take().expect("moved out");
        for run in pages.runs() {
            // SAFETY: these pages have just left, and nothing else maps a locked line.
            unsafe {
                self.cache.move_or_copy(&page_range(frame.start(), &run), page_range(self.id.start(), &run).start)
            };
        }
        self.note_absence(began_at);
        self.cache.budget.release(frame, 0);
        true
    }

    fn move_out_clean(&mut self) -> bool {
        let began_at = self.cache.forks.now();
        if !self.move_out(PageSet::ALL) {
            return false;
        }
        // SAFETY: the line is in its frame, which nobody else knows.
        let is_clean =
            Some(unsafe { fingerprint_of(self.frame.as_ref().expect("moved out").start()) }) == self.fingerprint;
        if !is_clean {
            self.move_in();
            self.note_absence(began_at);
        }
        is_clean
    }

    fn verify(&mut self) -> bool {
        self.mend(PageSet::ALL);
        let frozen = self.cache.frozen(self.id);
        if frozen.hidden != PageSet::default() {
            return false;
        }
        // SAFETY: the line is mapped, without holes, and stays so while it is locked. If it is still clean it is
        // write-protected; a device's write that races with the reading came after the sync began.
        self.state() == State::Clean && Some(unsafe { fingerprint_of(self.id.start()) }) == self.fingerprint
    }

    /// Frees a whole line's bytes, and keeps its huge page for another line if it can.
    fn unmap_whole(&mut self) {
        if self.is_ceded() {
            // SAFETY: the line's bytes are dead.
            return unsafe { sys::drop_pages(&self.id.range()) };
        }
        let (cache, frame) = (self.cache, self.cache.budget.slot());
        // SAFETY: the slot is empty, and the line's bytes are dead.
        unsafe {
            if cache.is_watching()
                && !self.was_inherited()
                && cache.userfault.try_move(&self.id.range(), frame.start()).is_ok()
            {
                self.drop_page_table();
                return cache.budget.recycle(frame);
            }
            sys::drop_pages(&self.id.range());
        }
        cache.budget.release(frame, LINE_BYTES);
    }

    fn unmap_pages(&mut self, next: State) {
        let Some(split) = self.record.pages.take() else { return };
        // SAFETY: the pages are clean, or dead; dirty ones have been moved out. Dropping the whole line frees its page
        // table too, which would split the next huge page moved here.
        unsafe { sys::drop_pages(&self.id.range()) };
        let moved = if next == State::WritingPages { split.dirty } else { PageSet::default() };
        self.cache.budget.refund(split.mapped.without(&moved).bytes());
        self.record.pages =
            (next == State::WritingPages).then(|| Box::new(Pages { mapped: PageSet::default(), ..*split }));
    }

    fn drop_frame(&mut self) {
        self.was_retired = false;
        if std::mem::take(&mut self.is_ahead) {
            self.cache.counters.add(Counter::PrefetchWasted, LINE_BYTES);
        }
        match (self.frame.take(), self.record.pages.take()) {
            (Some(frame), Some(split)) => self.cache.budget.release(frame, split.dirty.bytes()),
            (Some(frame), None) if self.was_inherited() => self.cache.budget.release(frame, LINE_BYTES),
            (Some(frame), None) => self.cache.budget.recycle(frame),
            (None, _) => {}
        }
    }

    /// Fills with zeros the mapped pages among `pages` that the program has dropped behind our back, as the kernel
    /// would have.
    pub fn mend(&mut self, pages: PageSet) {
        for hole in pages.without(&sys::resident_pages(self.id)).runs() {
            let whole = self.state() == State::Clean;
            self.fire_on(Event::Write, if whole { 0..LINE_PAGES } else { hole.clone() }, &[]);
            for page in page_range(self.id.start(), &hole).step_by(PAGE_BYTES) {
                // SAFETY: the page is this line's, and counts as dirty.
                unsafe { self.cache.userfault.map_zeros(page) };
            }
        }
    }

    /// Gives this line's bytes and place to the vacant line `to`, for `realloc`. The line is whole or absent, with
    /// nothing in flight, and the program knows neither address at the moment.
    pub fn relocate(&mut self, to: &mut Self) {
        let line = self.line;
        assert!(matches!(line.state, State::Absent | State::Staged | State::Clean | State::Dirty) && line.pins == 0);
        if matches!(line.state, State::Clean | State::Dirty) {
            // SAFETY: nothing is mapped in a vacant line, and nobody writes to an object while it is reallocated.
            unsafe { self.cache.move_or_copy(&self.id.range(), to.id.start()) };
        }
        if line.state == State::Clean {
            self.cache.userfault.set_protected(&to.id.range(), true);
        }
        (to.place, to.frame, to.is_ahead) = (self.place, self.frame.take(), std::mem::take(&mut self.is_ahead));
        (to.fingerprint, to.filled_at) = (self.fingerprint, self.filled_at);
        let now = self.cache.forks.now();
        (to.mapped_at, to.spoilt_until, self.spoilt_until) = (now, now, now);
        let next_epoch = |side: &Self| side.line.epoch.wrapping_add(1);
        to.publish(Line { epoch: next_epoch(to), ..line });
        self.publish(Line { epoch: next_epoch(self), ..Line::default() });
        to.bump();
        self.bump();
    }
}

impl Cache {
    /// Moves pages, and copies those that will not move. Afterwards nothing is mapped at `from`.
    ///
    /// # Safety
    /// Both ranges are the cache's, nothing is mapped at `to`, and nothing writes to `from`.
    unsafe fn move_or_copy(&self, from: &Range<usize>, to: usize) {
        // SAFETY: passed on to the caller.
        unsafe {
            if let Err(moved) = self.userfault.try_move(from, to) {
                self.userfault.copy(from.start + moved, &(to + moved..to + from.len()), true);
                sys::drop_pages(from);
            }
        }
    }
}

/// A CRC-64 of a line: it changes with any write within eight bytes, and misses one in 2^64 of the others.
///
/// # Safety
/// A whole line at `start` is mapped, and does not change meanwhile.
unsafe fn fingerprint_of(start: usize) -> u64 {
    // SAFETY: passed on to the caller.
    let bytes = unsafe { std::slice::from_raw_parts(start as *const u8, LINE_BYTES) };
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes)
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
