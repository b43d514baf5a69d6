//! Which large writes a worker is receiving, and which are postponed. There are no sockets and no clock here.
//!
//! A write is applied only when all of it has come, so it holds a buffer for as long as it is on the link. To drop it halfway wastes
//! that link and costs its job a fence. So writes beyond a limit wait in their sockets, and jobs take turns at the room that comes free.
//!
//! On a full link some write is nearly always quiet, as TCP backs off after a loss. That is no harm while others keep the link full.
//! Only when most have stalled does one make way, and then for one newcomer. See journal/lender-write-storms.md.

use std::collections::VecDeque;
use std::time::Instant;

use farside_wire::JobId;
use rustc_hash::FxHashMap;

use crate::mailbox::ConnectionId;

/// No write makes way while one in this many is moving.
const WRITES_PER_MOVING_WRITE: usize = 8;

/// A connection for writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Writer {
    pub id: ConnectionId,
    pub job: JobId,
    pub is_relay: bool,
}

pub(crate) struct Intake {
    limit_bytes: usize,
    /// Those that hold a large buffer, with its size.
    holders: FxHashMap<ConnectionId, (Writer, usize)>,
    held_bytes: usize,
    /// The part of that which relays hold.
    relays_bytes: usize,
    /// In the order in which they get room, each with the time since which it has waited.
    postponed: VecDeque<(Writer, Instant)>,
}

impl Intake {
    /// No write begins while the others hold `limit_bytes`.
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, holders: FxHashMap::default(), held_bytes: 0, relays_bytes: 0, postponed: VecDeque::new() }
    }

    /// Whether a write may begin without waiting for its turn.
    pub fn is_open_to(&self, writer: Writer) -> bool {
        self.has_room_for(writer) && !self.postponed.iter().any(|&(other, _)| self.has_room_for(other))
    }

    /// The writer now holds a large buffer of this size, or none if that is zero.
    pub fn set_held(&mut self, writer: Writer, bytes: usize) {
        let old =
            if bytes > 0 { self.holders.insert(writer.id, (writer, bytes)) } else { self.holders.remove(&writer.id) };
        let old_bytes = old.map_or(0, |(_, bytes)| bytes);
        self.held_bytes = self.held_bytes + bytes - old_bytes;
        if writer.is_relay {
            self.relays_bytes = self.relays_bytes + bytes - old_bytes;
        }
    }

    /// The writer waits for room. If it did so already, it keeps its place.
    pub fn postpone(&mut self, writer: Writer, now: Instant) {
        if !self.postponed.iter().any(|&(other, _)| other == writer) {
            self.postponed.push_back((writer, now));
        }
    }

    /// The writer's connection is closed.
    pub fn forget(&mut self, writer: Writer) {
        self.set_held(writer, 0);
        self.postponed.retain(|&(other, _)| other != writer);
    }

    /// Whether some postponed write has room now.
    pub fn can_resume(&self) -> bool {
        self.postponed.iter().any(|&(writer, _)| self.has_room_for(writer))
    }

    /// Takes the first postponed write that has room. Its job's others go behind those of all other jobs.
    pub fn resume(&mut self) -> Option<ConnectionId> {
        let place = self.postponed.iter().position(|&(writer, _)| self.has_room_for(writer))?;
        let (resumed, _) = self.postponed.remove(place)?;
        let is_alike = |writer: &Writer| writer.job == resumed.job && writer.is_relay == resumed.is_relay;
        self.postponed.make_contiguous().sort_by_key(|(writer, _)| is_alike(writer));
        Some(resumed.id)
    }

    /// Since when the oldest of the postponed writes has waited.
    pub fn postponed_since(&self) -> Option<Instant> {
        self.postponed.iter().map(|&(_, since)| since).min()
    }

    pub fn has_postponed(&self) -> bool {
        !self.postponed.is_empty()
    }

    /// The write that must make way for a postponed one, if any. `stalled_since` is `None` for a write that counts as moving.
    pub fn in_the_way(&self, stalled_since: impl Fn(ConnectionId) -> Option<Instant>) -> Option<ConnectionId> {
        if self.postponed.iter().all(|&(writer, _)| self.has_room_for(writer)) {
            return None;
        }
        let is_full = self.held_bytes >= self.limit_bytes;
        let rivals = || self.holders.values().filter(|(writer, _)| is_full || writer.is_relay);
        let stalled = || rivals().filter_map(|(writer, _)| Some((stalled_since(writer.id)?, writer.id)));
        let moving = rivals().count() - stalled().count();
        if moving * WRITES_PER_MOVING_WRITE >= rivals().count() {
            return None;
        }
        stalled().min().map(|(_, id)| id)
    }

    /// Relays leave a third. Each needs room at its tail too, and two lenders must not fill up with writes that wait for each other.
    fn has_room_for(&self, writer: Writer) -> bool {
        self.held_bytes < self.limit_bytes && !(writer.is_relay && self.relays_bytes >= self.limit_bytes / 3 * 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn writer(slot: usize, job: u64, is_relay: bool) -> Writer {
        Writer { id: ConnectionId { slot, serial: 0 }, job: JobId(job), is_relay }
    }

    #[test]
    fn jobs_take_turns_at_free_room_however_many_writes_each_has_postponed() {
        let mut intake = Intake::new(1);
        for (slot, job) in [1, 1, 1, 2, 2, 3].into_iter().enumerate() {
            intake.postpone(writer(slot, job, false), Instant::now());
        }
        assert!(!intake.is_open_to(writer(9, 9, false)));
        let order = Vec::from_iter(std::iter::from_fn(|| intake.resume()).map(|id| id.slot));
        assert_eq!(order, [0, 3, 5, 1, 4, 2]);
    }

    #[test]
    fn relays_leave_a_third_of_the_room_to_other_writes() {
        let mut intake = Intake::new(3);
        intake.set_held(writer(0, 1, true), 2);
        intake.postpone(writer(1, 1, true), Instant::now());
        assert!(!intake.can_resume() && intake.is_open_to(writer(2, 1, false)));
        intake.forget(writer(0, 1, true));
        assert!(intake.can_resume());
    }

    #[test]
    fn a_stalled_write_makes_way_only_if_few_move_and_another_waits() {
        let (mut intake, now) = (Intake::new(16), Instant::now());
        for slot in 0..16 {
            intake.set_held(writer(slot, 1, false), 1);
        }
        let with_moving = |intake: &Intake, moving| intake.in_the_way(|id| (id.slot >= moving).then_some(now));
        assert_eq!(with_moving(&intake, 0), None);
        intake.postpone(writer(16, 2, false), now);
        assert_eq!(with_moving(&intake, 2), None);
        assert_eq!(with_moving(&intake, 1), Some(writer(1, 1, false).id));
        intake.forget(writer(1, 1, false));
        assert_eq!(with_moving(&intake, 1), None);
    }
}
