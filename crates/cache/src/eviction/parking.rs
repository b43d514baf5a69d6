//! Dirty pages that faults push out are *parked* for a while: they have left their line, and have not been sent yet.
//!
//! The kernel does not say which pages are in use, so some of these are, and come back with no traffic. The others share one [wait for
//! remote copies](crate::sys::Moment), which stops every fault of the job for as long as any thread is unmapping pages.
//!
//! To the protocol a parked line is being written back. Whoever waits for that [hurries](Evictor::hurry) it. No wait depends on that,
//! as [`Lanes::help_writes`](farside_store::lanes::Lanes::help_writes) sends all parked lines in the end.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use farside_governor::paging::ages::Heat;

use super::Evictor;
use crate::address::{LineId, PageSet};
use crate::lines::LineGuard;
use crate::sys;

/// A line's entry changes only under that line's lock.
#[derive(Default)]
pub(super) struct Parked {
    /// Each by how much had been evicted when it was parked. These may come back.
    returning: BTreeMap<(usize, LineId), Entry>,
    leaving: BTreeMap<(usize, LineId), Entry>,
    bytes: usize,
}

struct Entry {
    moved_at: sys::Moment,
    /// A thread has set out to send it.
    is_taken: bool,
}

impl Parked {
    fn list_of(&mut self, line: &LineGuard) -> &mut BTreeMap<(usize, LineId), Entry> {
        if line.is_leaving_for_good { &mut self.leaving } else { &mut self.returning }
    }
}

impl Evictor {
    /// Parks a line whose pages have just moved into its frame, if it may be. Says whether it has.
    pub(super) fn park(&self, line: &mut LineGuard, may_return: bool) -> bool {
        line.is_leaving_for_good = !(may_return && line.may_return_in_part());
        if !line.may_park() || line.is_leaving_for_good && !sys::x(4) {
            return false;
        }
        let (mut parked, now) = (self.parked.lock(), self.evicted_bytes.load(Relaxed));
        parked.list_of(line).insert((now, line.id), Entry { moved_at: line.moved_at, is_taken: false });
        parked.bytes += line.pages().writing.bytes();
        line.parked_at = Some(now);
        true
    }

    /// Maps those of a line's `pages` again that are parked, if it can. Says whether it has.
    pub(crate) fn unpark(&self, line: &mut LineGuard, pages: PageSet, heat: Heat) -> bool {
        let bytes = line.pages().writing.bytes();
        let is_back = line.parked_at.is_some() && line.unpark(pages, heat);
        if is_back {
            self.unlist(line, bytes - line.pages().writing.bytes(), !line.machine().is_writing);
        }
        is_back
    }

    fn unlist(&self, line: &mut LineGuard, bytes: usize, is_all: bool) {
        let mut parked = self.parked.lock();
        parked.bytes -= bytes;
        if let Some(parked_at) = line.parked_at.take_if(|_| is_all) {
            parked.list_of(line).remove(&(parked_at, line.id));
        }
    }

    /// Starts a line's write-back, if it is parked and this thread's lane has room. The caller holds no lane or line.
    pub(crate) fn hurry(&'static self, id: LineId) {
        let is_parked = self.lines.line(id).parked_at.is_some();
        if is_parked && !self.is_lane_full() {
            self.send_parked(id);
        }
    }

    fn send_parked(&'static self, id: LineId) {
        let mut lane = self.lanes.own().lock();
        let mut line = self.lines.line(id);
        if line.parked_at.is_some() {
            let bytes = line.pages().writing.bytes();
            self.unlist(&mut line, bytes, true);
            self.write_back(&mut lane, line);
        }
    }

    /// Sends the oldest, if `term_bytes` have been evicted since and this thread's lane has room. Says whether it has.
    pub(crate) fn send_oldest_parked(&'static self, term_bytes: impl FnOnce() -> usize) -> bool {
        if self.parked_bytes() == 0 || self.is_lane_full() {
            return false;
        }
        let (now, term_bytes) = (self.evicted_bytes.load(Relaxed), term_bytes());
        // No signal handler may wait for the line that this thread has set out to send.
        let _signals = sys::SignalMask::block();
        let mut parked = self.parked.lock();
        // Each may have a page table in its slot.
        let Parked { returning, leaving, .. } = &mut *parked;
        let is_crowded = returning.len() + leaving.len() >= self.most_split_writes() / 2;
        let is_due = |at: usize| is_crowded || at + term_bytes <= now;
        let leaving = leaving.iter_mut().take_while(|((at, _), entry)| is_due(*at) || entry.moved_at.is_awaited());
        let mut due = leaving.chain(returning.iter_mut().take_while(|((at, _), _)| is_due(*at)));
        let oldest = due.find_map(|(&(_, id), entry)| (!std::mem::replace(&mut entry.is_taken, true)).then_some(id));
        drop(parked);
        oldest.map(|id| self.send_parked(id)).is_some()
    }

    pub(super) fn parked_bytes(&self) -> usize {
        self.parked.lock().bytes
    }
}
