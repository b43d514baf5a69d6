//! Drains: writes that go from a private buffer straight to the lenders, while their lines are not mapped.

use std::cell::Cell;
use std::ops::Range;

use farside_critical::SpinWait;
use farside_store::lanes::{Lane, Purpose, Ticket};
use farside_store::{Class, Op, Slab};
use smallvec::SmallVec;

use crate::address::{LineId, narrow};
use crate::lines::Lines;
use crate::lines::footprint::Footprint;
use crate::lines::turns::{Apart, Turn};
use crate::pager::Pager;
use crate::protocol::{Backing, Event, Intent, State};
use crate::sys::SignalMask;

/// After meeting another lane's drain, a thread gives so many of its scatters a footprint: some batches over tens of slabs.
const WARY_SCATTERS: u8 = u8::MAX;

thread_local! {
    /// How many of those are left. A thread that is alone in its lines is spared the copies.
    static WARINESS: Cell<u8> = const { Cell::new(0) };
}

impl Pager {
    /// Queues on a `lane`, as a rule this thread's, a write to `lines`, which are all in `slab`, and keeps them from being mapped until it has completed.
    /// Returns `None`, and writes nothing, if one of them is mapped, unsettled, or about to be: the caller then uses
    /// ordinary stores. It first waits for other lanes' drains that may write the same bytes: see `lines::turns`.
    ///
    /// # Safety
    /// As for [`Lane::read`](crate::Lane::read); and the operation writes only to those lines.
    pub unsafe fn drain(&self, lane: &'static Lane, slab: Slab, lines: &[usize], op: Op) -> Option<Ticket> {
        let records = self.lines;
        let mut ids: SmallVec<[_; 1]> = lines.iter().map(|&address| LineId::of(address)).collect::<Option<_>>()?;
        ids.sort_unstable_by_key(|id| id.index());
        // SAFETY: the caller's.
        let turn = unsafe { Turn::new(lane, span_of(op), footprint_of(op)) };
        lane.wait_for_room();
        'again: loop {
            // Other threads wait for a drain that has joined a queue, so no signal handler may come between.
            let signals = SignalMask::block();
            let mut apart = Apart::default();
            ids.iter().for_each(|&id| self.wait_for_turn(id, &turn, &mut apart));
            let mut guard = lane.lock();
            for (begun, &id) in ids.iter().enumerate() {
                let mut is_stale = false;
                if let Some(mut line) = records.line_at(id.start()).filter(|line| line.place().slab == slab) {
                    if line.waiters == 0 && line.fire(Event::BeginDrain) {
                        continue;
                    }
                    is_stale = line.state() == State::Absent && line.machine().backing == Backing::Stale;
                }
                end_drain(records, &ids[..begun], &turn);
                let others = ids[begun..].iter().filter_map(|&id| records.line_if_ever_committed(id));
                others.for_each(|mut line| line.turns.leave(&turn));
                drop((guard, signals));
                if is_stale && self.write_zeros(id.start()) {
                    continue 'again;
                }
                return None;
            }
            let purpose = Purpose::write(move || end_drain(records, &ids, &turn));
            // SAFETY: passed on to the caller.
            return Some(unsafe { guard.submit(slab, Class::WriteBack, op, purpose) });
        }
    }

    /// Says that a drain to the line at `address` is about to begin. Another thread has probably used its record last, and the misses
    /// of many such drains can overlap.
    pub fn expect_drain(&self, address: usize) {
        if let Some(id) = LineId::of(address) {
            self.lines.prefetch_record(id);
        }
    }

    /// Joins the line's queue of drains, and moves along those that must complete first. It adds to the drains that are `apart` from it.
    fn wait_for_turn(&self, id: LineId, turn: &Turn, apart: &mut Apart) {
        let Some(mut line) = self.lines.line_if_ever_committed(id) else { return };
        line.turns.join(turn);
        let mut ahead = line.turns.ahead_of(turn, apart);
        drop(line);
        let (mut stall, mut wait, mut awaited) = (None, SpinWait::default(), None::<Turn>);
        while let Some(other) = ahead {
            WARINESS.set(WARY_SCATTERS);
            if awaited.as_ref().is_none_or(|awaited| !awaited.is(&other)) && turn.is_apart_from(&other) {
                apart.add(&other);
            } else {
                if stall.is_none() {
                    stall = Some(self.counters.stall());
                    turn.lane.tend();
                } else {
                    wait.pause();
                }
                other.lane.tend();
                awaited = Some(other);
            }
            ahead = self.lines.line(id).turns.ahead_of(turn, apart);
        }
    }

    /// Writes a discarded line back whole, so that a part of it can be drained. Says whether that worked.
    fn write_zeros(&self, address: usize) -> bool {
        self.require(address, Intent::Write);
        let Some(id) = LineId::of(address) else { return false };
        let evicted = self.evictor.evict(id, |line| line.state() == State::Dirty && line.holds == 0);
        self.settle(address);
        evicted
    }
}

fn end_drain(lines: &Lines, ids: &[LineId], turn: &Turn) {
    for &id in ids {
        let mut line = lines.line(id);
        line.must(Event::EndDrain);
        line.turns.leave(turn);
    }
}

/// From the first offset that an operation may write to, to the last.
///
/// # Safety
/// Its list of offsets, if it has one, must be valid.
unsafe fn span_of(op: Op) -> Range<u32> {
    match op {
        Op::Write { offset, from } => offset..offset + narrow(from.len()),
        Op::WriteField { offset, stride, rows, width, .. } => offset..offset + rows.saturating_sub(1) * stride + width,
        Op::Scatter { width, offsets, .. } => {
            // SAFETY: the caller's.
            let offsets = unsafe { &*offsets }.iter();
            let (least, most) = offsets.fold((u32::MAX, 0), |(least, most), &at| (least.min(at), most.max(at)));
            least..most + width
        }
        Op::Read { .. } | Op::ReadFields { .. } | Op::Gather { .. } => 0..0,
    }
}

/// The bytes of a scatter, if this thread's drains have lately met those of others.
///
/// # Safety
/// Its offsets and its mask must be valid.
unsafe fn footprint_of(op: Op) -> Option<Footprint> {
    let Op::Scatter { width, offsets, mask, .. } = op else { return None };
    WARINESS.set(WARINESS.get().checked_sub(1)?);
    // SAFETY: the caller's.
    Some(unsafe { Footprint::new(width as usize, &*offsets, mask.map(|mask| &*mask)) })
}
