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

use super::{Evictor, Leaving};
use crate::address::{LineId, PageSet};
use crate::lines::LineGuard;
use crate::sys;

/// A line's entry changes only under that line's lock.
#[derive(Default)]
pub(super) struct Parked {
    /// By how much had been evicted when they were parked, each with whether a thread has set out to send it.
    lines: BTreeMap<(usize, LineId), bool>,
    bytes: usize,
}

impl Evictor {
    /// Parks a line whose pages have just moved into its frame, if it may be. Says whether it has.
    pub(super) fn park(&self, line: &mut LineGuard) -> bool {
        if !line.may_park() {
            return false;
        }
        let (mut parked, now) = (self.parked.lock(), self.evicted_bytes.load(Relaxed));
        parked.lines.insert((now, line.id), false);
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
        line.parked_at.take_if(|_| is_all).and_then(|parked_at| parked.lines.remove(&(parked_at, line.id)));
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
            self.write_back(&mut lane, line, Leaving::ForRoom);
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
        let is_crowded = parked.lines.len() >= self.most_split_writes() / 2;
        let mut due = parked.lines.iter_mut().take_while(|((at, _), _)| is_crowded || at + term_bytes <= now);
        let oldest = due.find_map(|(&(_, id), is_taken)| (!std::mem::replace(is_taken, true)).then_some(id));
        drop(parked);
        oldest.map(|id| self.send_parked(id)).is_some()
    }

    pub(super) fn parked_bytes(&self) -> usize {
        self.parked.lock().bytes
    }
}
