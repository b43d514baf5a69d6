//! Drains: writes that go from a private buffer straight to the lenders, while their lines are not mapped.

use farside_store::{Class, Op, Slab};

use crate::address::LineId;
use crate::lanes::{Purpose, Ticket};
use crate::pager::Pager;
use crate::protocol::{Backing, Event, Intent, State};

impl Pager {
    /// Queues on this thread's lane a write to `lines`, which are all in `slab`, and keeps them from being mapped until it has completed.
    /// Returns `None`, and writes nothing, if one of them is mapped, unsettled, or about to be: the caller then uses
    /// ordinary stores.
    ///
    /// # Safety
    /// As for [`Lane::read`](crate::Lane::read); and the operation writes only to those lines.
    pub unsafe fn drain(&self, slab: Slab, lines: &[usize], op: Op) -> Option<Ticket> {
        let (lane, records) = (self.lanes.own(), self.lines);
        lane.wait_to_write();
        'again: loop {
            let mut guard = lane.lock();
            let mut begun = Vec::with_capacity(lines.len());
            for &address in lines {
                let mut is_stale = false;
                if let Some(mut line) = records.line_at(address).filter(|line| line.place().slab == slab) {
                    if line.waiters == 0 && line.fire(Event::BeginDrain) {
                        begun.push(line.id);
                        continue;
                    }
                    is_stale = line.state() == State::Absent && line.machine().backing == Backing::Stale;
                }
                begun.iter().for_each(|&id| records.line(id).must(Event::EndDrain));
                drop(guard);
                if is_stale && self.write_zeros(address) {
                    continue 'again;
                }
                return None;
            }
            let purpose =
                Purpose::write(move || begun.into_iter().for_each(|id| records.line(id).must(Event::EndDrain)));
            // SAFETY: passed on to the caller.
            return Some(unsafe { guard.submit(slab, Class::WriteBack, op, purpose) });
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
