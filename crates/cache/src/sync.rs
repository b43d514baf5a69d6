//! Sync points: getting every earlier write onto two lenders.
//!
//! A write that happened before the call is in a line that is dirty or fails its audit, or in a write-back or a drain in flight, or is saved
//! already. So it is enough to send each line that is dirty now, once, and then to wait for all that is in flight.

use std::ops::Range;
use std::ptr;

use farside_store::{Class, Op, Unreachable};

use crate::address::{LineId, narrow, page_range};
use crate::budget::Frame;
use crate::cache::Cache;
use crate::lane::{Patience, Purpose, Ticket};
use crate::protocol::{Event, State};
use crate::queue::Need;
use crate::transition::LineGuard;

/// The syncs in progress, and the failure that they are to report.
#[derive(Default)]
pub(crate) struct Syncs {
    running: usize,
    failure: Option<Unreachable>,
}

fn is_dirty(line: &LineGuard) -> bool {
    matches!(line.state(), State::Dirty | State::DirtyPages)
}

impl Cache {
    /// Returns once every write that happened before the call is on two lenders. If it fails, the writes are still
    /// in local memory, and are sent again by the next sync or when their room is needed.
    pub fn sync(&self) -> Result<(), Unreachable> {
        let _stall = self.counters.stall();
        self.syncs.lock().running += 1;
        let result = self.send_dirty_lines().and_then(|()| {
            let writes: Vec<_> = self.lanes.iter().flat_map(|lane| lane.lock().writes().collect::<Vec<_>>()).collect();
            writes.into_iter().try_for_each(|ticket| self.await_write(ticket))
        });
        let mut syncs = self.syncs.lock();
        syncs.running -= 1;
        if syncs.running == 0 {
            syncs.failure = None;
        }
        result
    }

    /// Hands a write's failure to the running syncs. Returns false if there is none to report it.
    pub(crate) fn fail_syncs(&self, error: &Unreachable) -> bool {
        let mut syncs = self.syncs.lock();
        syncs.failure = (syncs.running > 0).then(|| error.clone());
        syncs.running > 0
    }

    fn check_failure(&self) -> Result<(), Unreachable> {
        self.syncs.lock().failure.clone().map_or(Ok(()), Err)
    }

    fn await_write(&self, ticket: Ticket) -> Result<(), Unreachable> {
        let mut patience = Patience::default();
        while !ticket.is_done() {
            self.check_failure()?;
            ticket.pump(&mut patience);
        }
        Ok(())
    }

    fn send_dirty_lines(&self) -> Result<(), Unreachable> {
        // No line moves to another address while the space is held.
        let space = self.space.lock();
        self.watch(&space);
        for id in self.budget.all_lines() {
            self.line(id).fire(Event::Audit);
            let mut patience = Patience::default();
            while is_dirty(&self.line(id)) {
                self.check_failure()?;
                if self.is_window_full() {
                    self.help_writes(&mut patience);
                } else if self.evict(id, is_dirty) || self.send_snapshot(id)? {
                    break;
                } else {
                    self.help_writes(&mut patience);
                }
            }
        }
        Ok(())
    }

    /// Saves a copy of a line whose dirty pages cannot be moved. It stays dirty. Returns false if it is not, or if an
    /// earlier copy is still in flight.
    fn send_snapshot(&self, id: LineId) -> Result<bool, Unreachable> {
        if !is_dirty(&self.line(id)) {
            return Ok(false);
        }
        let frame = self.take_frame(Need::Demand).expect("a demand is never declined");
        let tickets = self.snapshot(id, &frame);
        // After a failure the requests still own the frame, and it is lost to the budget.
        tickets.iter().try_for_each(|&ticket| self.await_write(ticket))?;
        self.budget.recycle(frame);
        Ok(!tickets.is_empty())
    }

    fn snapshot(&self, id: LineId, frame: &Frame) -> Vec<Ticket> {
        let mut lane = self.lane().lock();
        let mut line = self.line(id);
        if !line.fire(Event::Snapshot) {
            return Vec::new();
        }
        let (dirty, place) = (line.pages().dirty.without(&line.unreadable), line.place());
        line.mend(dirty);
        let runs: Vec<Range<usize>> = dirty.runs().map(|run| page_range(0, &run)).collect();
        let send = |(index, run): (usize, &Range<usize>)| {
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
                libc::memcpy(copy.cast(), (id.start() + run.start) as *const _, run.len());
                lane.submit(place.slab, Class::WriteBack, op, Purpose::Drain(unpins))
            }
        };
        runs.iter().enumerate().map(send).collect()
    }
}
