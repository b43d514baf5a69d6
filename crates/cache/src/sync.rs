//! Sync points: getting every earlier write onto two lenders.
//!
//! A write that happened before the call is in a line that is dirty or fails its audit, or in a write-back or a drain in flight, or is saved
//! already, or is in a sector. So it is enough to recall all sectors, to send each line that is dirty now, once, and then to wait for all that is in flight.

use std::ops::Range;
use std::ptr;

use farside_store::{Class, Op, Unreachable};

use crate::Cache;
use crate::address::{LineId, narrow, page_range};
use crate::budget::Frame;
use crate::lane::{Purpose, Ticket};
use crate::patience::Patience;
use crate::protocol::{Event, State};
use crate::queue::Need;
use crate::sys;
use crate::transition::LineGuard;

/// The syncs in progress, and the failures that they are to report.
#[derive(Default)]
pub(crate) struct Syncs {
    running: usize,
    /// The latest failed write-back, and when it failed.
    failure: Option<(Unreachable, u64)>,
    /// When a sync last returned an error.
    reported_ns: u64,
}

impl Syncs {
    fn failure_since(&self, since_ns: u64) -> Option<Unreachable> {
        self.failure.as_ref().filter(|(_, failed_ns)| *failed_ns >= since_ns).map(|(error, _)| error.clone())
    }
}

fn is_dirty(line: &LineGuard) -> bool {
    matches!(line.state(), State::Dirty | State::DirtyPages) && !line.is_ceded()
}

impl Cache {
    /// Returns once every write that happened before the call is on two lenders. If it fails, the lines that it could
    /// not save are dirty again, and the job may go on until it needs their room.
    pub fn sync(&self) -> Result<(), Unreachable> {
        let _stall = self.counters.stall();
        let since_ns = sys::now_ns();
        self.recall_all();
        self.syncs.lock().running += 1;
        self.send_dirty_lines(since_ns);
        let writes: Vec<_> = self.lanes.iter().flat_map(|lane| lane.lock().writes().collect::<Vec<_>>()).collect();
        writes.into_iter().for_each(Ticket::finish);
        let mut syncs = self.syncs.lock();
        syncs.running -= 1;
        let Some(error) = syncs.failure_since(since_ns) else { return Ok(()) };
        syncs.reported_ns = sys::now_ns();
        Err(error)
    }

    /// Hands the failure of a write-back to the running syncs. Returns false if the program would not hear of it, as
    /// no sync is running and none has failed since the write was sent.
    pub(crate) fn fail_syncs(&self, error: &Unreachable, sent_ns: u64) -> bool {
        let mut syncs = self.syncs.lock();
        syncs.failure = Some((error.clone(), sys::now_ns()));
        syncs.running > 0 || sent_ns < syncs.reported_ns
    }

    /// Gives up at the first failure since `since_ns`.
    fn send_dirty_lines(&self, since_ns: u64) {
        // No line moves to another address while the space is held.
        let space = self.space.lock();
        self.watch(&space);
        for id in self.budget.all_lines() {
            self.line(id).fire(Event::Audit);
            let mut patience = Patience::default();
            while is_dirty(&self.line(id)) {
                let is_window_full = self.is_window_full();
                if self.syncs.lock().failure_since(since_ns).is_some() {
                    return;
                }
                if !is_window_full && (self.evict(id, is_dirty) || self.send_snapshot(id)) {
                    break;
                }
                self.help_writes(&mut patience);
            }
        }
    }

    /// Saves a copy of a line whose dirty pages cannot be moved. It stays dirty. Returns false if it is not, or if an
    /// earlier copy or a fault is still under way.
    fn send_snapshot(&self, id: LineId) -> bool {
        if !is_dirty(&self.line(id)) {
            return false;
        }
        let frame = self.take_frame(Need::Demand).expect("a demand is never declined");
        let tickets = self.snapshot(id, &frame);
        tickets.iter().copied().for_each(Ticket::finish);
        self.budget.recycle(frame);
        !tickets.is_empty()
    }

    fn snapshot(&self, id: LineId, frame: &Frame) -> Vec<Ticket> {
        let mut lane = self.lane().lock();
        let mut line = self.line(id);
        // Each copy turns away the pages that are on their way to the line, so syncs in a row would starve its faults.
        if line.waiters > 0 || line.is_ceded() || !line.fire(Event::Snapshot) {
            return Vec::new();
        }
        let (dirty, place) = (line.pages().dirty, line.place());
        line.mend(dirty);
        let (runs, frozen) = (dirty.runs().collect::<Vec<_>>(), self.frozen(id));
        let send = |(index, pages): (usize, &Range<usize>)| {
            let run = page_range(0, pages);
            let copy = (frame.start() + run.start) as *mut u8;
            let op = Op::Write {
                offset: place.offset + narrow(run.start),
                from: ptr::slice_from_raw_parts(copy, run.len()),
            };
            // One channel's writes to a slab apply in order, so the last of them may unpin the line.
            let unpins = if index + 1 == runs.len() { vec![id] } else { Vec::new() };
            // SAFETY: the pages stay mapped while the line is locked; a write that races with the copy came after the
            // sync began. The caller keeps the frame until the tickets are done.
            unsafe {
                frozen.read(pages, std::slice::from_raw_parts_mut(copy, run.len()));
                lane.submit(place.slab, Class::WriteBack, op, Purpose::Drain(unpins))
            }
        };
        runs.iter().enumerate().map(send).collect()
    }
}
