//! Sync points: getting every earlier write onto two lenders.
//!
//! A write that happened before the call is in a line that is dirty, is parked or fails its audit, or in a write-back or a drain in flight, or is saved
//! already, or is in a sector, in the local pool or in other local memory. So it is enough to recall all sectors, to send each line that is dirty
//! now, once, to copy those two, and then to wait for all that is in flight.

mod pieces;
mod pool_copy;
mod scattered_copy;

use std::collections::BTreeSet;
use std::ops::Range;
use std::ptr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use farside_abi::LINE_BYTES;
use farside_critical::SpinWait;
use farside_governor::paging::victims::Need;
use farside_store::lanes::{LaneGuard, Lanes, Purpose, Ticket};
use farside_store::{Class, Op, Placement, Refused, Slab, Store};
use rangemap::RangeSet;

use self::pieces::{PIECE_BYTES, pack, send_changed};
use self::pool_copy::PoolCopy;
use self::scattered_copy::ScatteredCopy;
use crate::address::{LineId, PageSet, narrow, page_range};
use crate::budget::{Budget, Frame};
use crate::eviction::Evictor;
use crate::eviction::failures::SyncError;
use crate::lines::history::PATIENCE;
use crate::lines::{LineGuard, Lines};
use crate::pager::Pager;
use crate::protocol::{Event, State};
use crate::sharing::Sharing;
use crate::space::pool_room::PoolRoom;
use crate::stats::Counters;
use crate::sys::{self, Lock};

/// Between a sync's tries to replace a slab, for which there may be no room yet.
const REPLACING_PAUSE: Duration = Duration::from_millis(100);

/// The most that a sync's copy of these local ranges takes.
pub fn copy_bytes(ranges: &[Range<usize>]) -> usize {
    ranges.iter().map(|range| (range.end.div_ceil(PIECE_BYTES) - range.start / PIECE_BYTES) * PIECE_BYTES).sum()
}

fn is_dirty(line: &LineGuard) -> bool {
    matches!(line.state(), State::Dirty | State::DirtyPages)
}

/// Whether a sync has to send it. A line that is all a file's is no part of the heap.
fn is_due(line: &LineGuard, lines: &Lines) -> bool {
    line.parked_at.is_some()
        || is_dirty(line) && !(line.is_ceded() && lines.restrictions.frozen(line.id).overlaid == PageSet::ALL)
}

/// Serves `farside_sync`.
pub(crate) struct Saver {
    counters: &'static Counters,
    budget: &'static Budget,
    lanes: &'static Lanes,
    lines: &'static Lines,
    evictor: &'static Evictor,
    sharing: &'static Sharing,
    pool_room: &'static PoolRoom,
    pool_copy: PoolCopy,
    /// By address.
    local_copy: Lock<ScatteredCopy<usize>>,
    /// How many slabs of those copies have been replaced.
    replacements: Lock<u64>,
    store: Arc<Store>,
}

impl Saver {
    pub(crate) fn new(pager: &'static Pager, pool_room: &'static PoolRoom, store: &Arc<Store>) -> Self {
        let &Pager { counters, budget, lanes, lines, evictor, sharing, .. } = pager;
        let pool_copy = PoolCopy::new(evictor);
        let local_copy = Lock::new(ScatteredCopy::new(Arc::clone(store)));
        let (replacements, store) = (Lock::default(), Arc::clone(store));
        Self { counters, budget, lanes, lines, evictor, sharing, pool_room, pool_copy, local_copy, replacements, store }
    }

    pub fn sync(&self, local: impl Fn() -> Vec<Range<usize>>) -> Result<(), SyncError> {
        let _stall = self.counters.stall();
        // Only a job that has had no far memory can be refused.
        let pool = self.pool_room.keep()?;
        self.save(|since_ns| {
            self.sharing.try_recall_all(since_ns);
            self.send_dirty_lines(since_ns)?;
            self.pool_room.lend(|rooms, further| {
                self.pool_copy.update(&pool, rooms, since_ns);
                further.iter().flatten().filter(|it| it.is_new).for_each(|it| self.local_copy.lock().add_room(it.slab));
            });
            self.copy_local(&local, since_ns)
        })
    }

    /// Says whether the lenders have all of the adopted line at `start`. If so, it drops what syncs had copied of that.
    pub fn settle_adopted_line(&self, start: usize) -> bool {
        let line = self.lines.line(LineId::of(start).expect("inherited lines are far"));
        let is_saved = matches!(line.state(), State::Absent | State::Staged | State::Clean | State::CleanPages)
            && line.is_at_rest()
            && line.parked_at.is_none();
        drop(line);
        if is_saved {
            self.local_copy.lock().forget(start..start + LINE_BYTES);
        }
        is_saved
    }

    /// Calls `send`, and waits until all has two copies. It begins again if a copy of local memory is lost meanwhile.
    fn save(&self, send: impl Fn(u64) -> Result<(), Refused>) -> Result<(), SyncError> {
        let mut waited = Duration::ZERO;
        loop {
            let (replacements, withdrawals) = (self.replace_lost_slabs(), self.evictor.withdrawals());
            let written = self.await_writes(&send);
            if written.is_ok() && self.evictor.withdrawals() != withdrawals {
                // A line that was on its way is dirty again.
                continue;
            }
            match written.and_then(|()| Ok(self.store.sync()?)) {
                Err(SyncError::Unreachable(error))
                    if error.is_replaceable && waited < self.store.unreachable_timeout() =>
                {
                    std::thread::sleep(REPLACING_PAUSE);
                    waited += REPLACING_PAUSE;
                }
                // Another sync has replaced a slab that this one had filled.
                Ok(()) if *self.replacements.lock() != replacements => {}
                result => return result,
            }
        }
    }

    /// Returns how many have been replaced so far.
    fn replace_lost_slabs(&self) -> u64 {
        let mut replacements = self.replacements.lock();
        let mut lost = Vec::new();
        let mut replace = |slab| self.successor_if_out_of_reach(slab).inspect(|_| lost.push(slab));
        if self.store.has_replaceable_slabs() {
            self.pool_room.replace_slabs(&mut replace);
            self.local_copy.lock().replace_slabs(&mut replace);
            *replacements += lost.len() as u64;
            self.store.release(&lost);
        }
        *replacements
    }

    /// A copy of local memory can be made again, so a sync need not wait for lenders that may never return.
    fn successor_if_out_of_reach(&self, slab: Slab) -> Option<Slab> {
        let reserve = || self.store.reserve_spare(&[LINE_BYTES as u64], &mut Placement::expendable()).ok()?.pop();
        self.store.is_out_of_reach(slab).then(reserve)?
    }

    /// Calls `send` with the time, and then waits for all writes. Any that fails meanwhile fails the sync, and not the job.
    fn await_writes(&self, send: impl FnOnce(u64) -> Result<(), Refused>) -> Result<(), SyncError> {
        let since_ns = sys::now_ns();
        self.evictor.failures.begin_sync();
        let sent = send(since_ns);
        self.lanes.finish_writes();
        if self.evictor.failures.any_since(since_ns) {
            // Their failure would end the job. Whoever still needs one asks again.
            self.lines.keeper_work.to_copy.lock().clear();
        }
        self.evictor.failures.end_sync(since_ns)?;
        Ok(sent?)
    }

    /// The ranges are listed under the lock, or a sync with an older list could drop what another has just saved.
    fn copy_local(&self, ranges: impl FnOnce() -> Vec<Range<usize>>, since_ns: u64) -> Result<(), Refused> {
        let mut copy = self.local_copy.lock();
        if self.evictor.failures.any_since(since_ns) {
            return Ok(());
        }
        let mut pages = RangeSet::new();
        for range in ranges() {
            self.lines.visit_private_pages(&range, |run| pages.insert(run));
        }
        let read = |(_, runs): &(usize, Vec<Range<usize>>), piece: &mut [u8]| {
            let mut offset = 0;
            for run in runs {
                self.lines.restrictions.read_local(run.start, &mut piece[offset..][..run.len()]);
                offset += run.len();
            }
        };
        send_changed(self.evictor, copy.arrange(pack(&pages))?, read, since_ns);
        Ok(())
    }

    /// Gives up at the first failure since `since_ns`, and if a line's old bytes find no room although the children have had time to go.
    fn send_dirty_lines(&self, since_ns: u64) -> Result<(), Refused> {
        let began = Instant::now();
        // No line moves to another address while the layout is locked.
        let layout = self.lines.lock_layout();
        // Interception would make forked children depend on a process that has no far memory.
        if !self.lines.is_intercepting() && self.budget.all_lines().is_empty() {
            return Ok(());
        }
        self.lines.start_intercepting(&layout);
        // Ceded lines are in no queue, and lines pass between the two kinds meanwhile.
        let mut ceded: BTreeSet<_> = self.lines.restrictions.ceded_lines().collect();
        let mut queued = self.budget.all_lines();
        ceded.extend(self.lines.restrictions.ceded_lines());
        queued.retain(|id| !ceded.contains(id));
        for id in queued.into_iter().chain(ceded) {
            self.lines.line(id).fire(Event::Audit);
            let mut wait = SpinWait::default();
            while is_due(&self.lines.line(id), self.lines) {
                let is_window_full = self.evictor.is_window_full();
                if self.evictor.failures.any_since(since_ns) {
                    return Ok(());
                }
                if began.elapsed() >= PATIENCE
                    && let Some(refused) = self.lines.line(id).refusal_of_copy()
                {
                    return Err(refused);
                }
                let may_leave = |line: &LineGuard| is_dirty(line) && !line.is_ceded();
                if !is_window_full && (self.evictor.evict(id, may_leave) || self.send_snapshot(id)) {
                    break;
                }
                self.evictor.hurry(id);
                self.lanes.help_writes(&mut wait);
            }
        }
        Ok(())
    }

    /// Saves a copy of a line whose dirty pages cannot be moved. It stays dirty. Returns false if it is not, or if an
    /// earlier copy or a fault is still under way.
    fn send_snapshot(&self, id: LineId) -> bool {
        if self.lines.line(id).machine().on(Event::Snapshot).is_none() {
            return false;
        }
        let frame = self.evictor.take_frame(Need::Demand).expect("a demand is never declined");
        let tickets = self.snapshot(id, &frame);
        tickets.iter().copied().for_each(Ticket::finish);
        self.budget.recycle(frame);
        !tickets.is_empty()
    }

    fn snapshot(&self, id: LineId, frame: &Frame) -> Vec<Ticket> {
        let mut lane = self.lanes.own().lock();
        let mut line = self.lines.line(id);
        // Each copy turns away the pages that are on their way to the line, so syncs in a row would starve its faults.
        if line.waiters > 0 || !line.fire(Event::Snapshot) {
            return Vec::new();
        }
        if line.is_ceded() {
            return vec![self.send_ceded(&mut lane, &line, frame)];
        }
        let (dirty, place) = (line.pages().dirty, line.place());
        line.fill_holes(dirty);
        let (runs, frozen) = (dirty.runs().collect::<Vec<_>>(), self.lines.restrictions.frozen(id));
        let (lines, evictor, sent_ns) = (self.lines, self.evictor, sys::now_ns());
        let send = |(pages, unfinished): (&Range<usize>, Arc<()>)| {
            let run = page_range(0, pages);
            let copy = (frame.start() + run.start) as *mut u8;
            let op = Op::Write {
                offset: place.offset + narrow(run.start),
                from: ptr::slice_from_raw_parts(copy, run.len()),
            };
            let purpose = Purpose::fallible_write(move |result| {
                // The pages stay dirty, so a failure is only the sync's.
                if let Err(error) = result {
                    evictor.failures.report(&error, sent_ns);
                }
                if Arc::into_inner(unfinished).is_some() {
                    lines.line(id).must(Event::EndDrain);
                }
            });
            // SAFETY: the pages stay mapped while the line is locked; a write that races with the copy came after the
            // sync began. The caller keeps the frame until the tickets are done.
            unsafe {
                frozen.read(pages, std::slice::from_raw_parts_mut(copy, run.len()));
                lane.submit(place.slab, Class::WriteBack, op, purpose)
            }
        };
        runs.iter().zip(std::iter::repeat_n(Arc::new(()), runs.len())).map(send).collect()
    }

    /// Sends the snapshot of a ceded line. It stays dirty as a whole, so a failure is only the sync's.
    fn send_ceded(&self, lane: &mut LaneGuard, line: &LineGuard, frame: &Frame) -> Ticket {
        let (id, place, lines, evictor, sent_ns) = (line.id, line.place(), self.lines, self.evictor, sys::now_ns());
        // SAFETY: the frame is full, and the caller's.
        let copy = unsafe { std::slice::from_raw_parts_mut(frame.start() as *mut u8, LINE_BYTES) };
        copy.fill(0);
        let frozen = lines.restrictions.frozen(id);
        for run in lines.present_pages(id.start()).without(&frozen.overlaid).runs() {
            lines.restrictions.read_local(page_range(id.start(), &run).start, &mut copy[page_range(0, &run)]);
        }
        drop(frozen);
        let purpose = Purpose::write_back(LINE_BYTES, move |result| {
            if let Err(error) = result {
                evictor.failures.report(&error, sent_ns);
            }
            lines.line(id).must(Event::EndDrain);
        });
        let op = Op::Write { offset: place.offset, from: ptr::from_ref(copy) };
        // SAFETY: the caller keeps the frame until the ticket is done.
        unsafe { lane.submit(place.slab, Class::WriteBack, op, purpose) }
    }
}
