//! Divides the local budget: which objects are pinned, and how large each kind of buffer may grow.
//!
//! A plan says how densely each loop uses an object, and nothing of sizes. When a loop meets an object that it uses at
//! random, it makes a [`Bid`]. The worth of a bid is the time that pinning would save for each byte: accesses for each
//! byte, times the cost of an access by the loop's [`Fallback`]. What room is left goes to objects that loops sweep again
//! and again, such as the ranks of a graph's vertices.

use std::time::Duration;

/// Pinned objects and buffers together. Beyond this share the cache would evict pinned lines.
const PINNED_AND_BUFFERS_PERCENT: usize = 95;
/// A pinned object in use gives way only to a bid worth this many times as much, or two loops would swap for ever. An idle one
/// gives way to any bid once it has been idle for this many times as long as the swap would take.
const MARGIN: f32 = 2.0;
/// One that no loop has used for this long leaves unasked.
pub const FORGOTTEN: Duration = Duration::from_secs(2);

/// An object whose sweeps have moved this many times its size is taken to be swept again. If it is not, pinning it has
/// added a third to its traffic.
const REPEATED_SWEEPS: usize = 3;

/// How a loop would reach an object that is not pinned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fallback {
    /// By sweeping it through a stream buffer or a write buffer.
    Sweeps,
    /// Through a gather buffer or a write log.
    Buffers,
    /// Through the shared cache, with a runahead slice.
    SharedCache,
    /// By a round trip for each access.
    RoundTrips,
}

/// The terms of one [`Fallback`].
struct Terms {
    /// The cost of an access, as a multiple of a gather buffer's.
    cost: f32,
    /// The most that all pinned objects may take: of the budget, and of what buffers have left of it. The rest is for
    /// mapped lines and buffers, which are squeezed only for a loop that has much to gain.
    budget_percent: usize,
    unborrowed_twelfths: usize,
}

impl Fallback {
    /// See journal/sections-residents.md for the shares, and journal/cache-slivers.md for the costs.
    fn terms(self) -> Terms {
        let (cost, budget_percent, unborrowed_twelfths) = match self {
            Self::Sweeps => (0.0, 80, 11),
            Self::Buffers => (1.0, 55, 8),
            Self::SharedCache => (4.0, 86, 12),
            Self::RoundTrips => (1000.0, 86, 12),
        };
        Terms { cost, budget_percent, unborrowed_twelfths }
    }
}

/// A loop's case for pinning an object.
#[derive(Clone, Copy, Debug)]
pub struct Bid {
    /// Accesses for each byte.
    pub density: f32,
    /// What the loop does otherwise.
    pub fallback: Fallback,
}

impl Bid {
    /// The bid for an object of `bytes` that is only swept, once that has moved `swept_bytes`. It displaces nothing.
    pub fn for_sweeps(bytes: usize, swept_bytes: usize) -> Option<Self> {
        (swept_bytes / REPEATED_SWEEPS >= bytes).then_some(Self { density: 0.0, fallback: Fallback::Sweeps })
    }

    fn worth(self) -> f32 {
        self.density * self.fallback.terms().cost
    }
}

/// An object that is pinned.
#[derive(Clone, Copy, Debug)]
pub struct Pinned {
    /// Its size now. An arena grows.
    pub bytes: usize,
    /// The bid that won it its place.
    pub bid: Bid,
    /// The time since a loop last used it.
    pub idle: Duration,
}

/// The budget at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// What there is for lines and buffers.
    pub bytes: usize,
    /// What buffers have borrowed.
    pub buffer_bytes: usize,
}

impl Budget {
    fn unborrowed_bytes(self) -> usize {
        (self.bytes / 100 * PINNED_AND_BUFFERS_PERCENT).saturating_sub(self.buffer_bytes)
    }

    /// The most that pinned objects may take for the sake of a loop with this fallback, if there were no buffers.
    pub fn most_pinned_bytes(budget_bytes: usize, fallback: Fallback) -> usize {
        budget_bytes / 100 * fallback.terms().budget_percent
    }

    /// Decides a bid for an object of `bytes`. Returns the indices of the pinned objects that must leave, if it wins.
    /// `fetch_time` says how long it takes to fetch this many bytes.
    pub fn admit(
        self,
        pinned: &[Pinned],
        (bytes, bid): (usize, Bid),
        fetch_time: impl Fn(usize) -> Duration,
    ) -> Option<Vec<usize>> {
        // Buffers come and go, and an object that only just fitted beside them would be fetched again and again.
        let beside_buffers = self.unborrowed_bytes() / 12 * bid.fallback.terms().unborrowed_twelfths;
        let spare_bytes = Self::most_pinned_bytes(self.bytes, bid.fallback).min(beside_buffers).checked_sub(bytes)?;
        let is_idle = |one: &Pinned| one.idle > fetch_time(one.bytes + bytes).mul_f32(MARGIN);
        let worth = |one: &Pinned| if is_idle(one) { 0.0 } else { one.bid.worth() };
        let mut yielding: Vec<_> =
            (0..pinned.len()).filter(|&one| MARGIN * worth(&pinned[one]) < bid.worth()).collect();
        yielding.sort_by(|&a, &b| {
            worth(&pinned[a]).total_cmp(&worth(&pinned[b])).then(pinned[b].idle.cmp(&pinned[a].idle))
        });

        let mut staying_bytes: usize = pinned.iter().map(|one| one.bytes).sum();
        let must_leave = |&one: &usize| {
            let is_crowded = staying_bytes > spare_bytes;
            staying_bytes -= if is_crowded { pinned[one].bytes } else { 0 };
            is_crowded
        };
        let leaving = yielding.into_iter().take_while(must_leave).collect();
        (staying_bytes <= spare_bytes).then_some(leaving)
    }

    /// The indices of the pinned objects that are forgotten, or for which there is no longer room.
    pub fn expel(self, pinned: &[Pinned]) -> Vec<usize> {
        let is_wanted = |&one: &usize| {
            let Pinned { bytes, bid, idle } = pinned[one];
            idle < FORGOTTEN && bytes <= Self::most_pinned_bytes(self.bytes, bid.fallback)
        };
        let (mut staying, mut leaving): (Vec<_>, Vec<_>) = (0..pinned.len()).partition(is_wanted);
        staying.sort_by_key(|&one| (std::cmp::Reverse(pinned[one].bid.fallback), pinned[one].idle));
        while let Some(&last) = staying.last() {
            let room_bytes = Self::most_pinned_bytes(self.bytes, pinned[last].bid.fallback);
            if staying.iter().map(|&one| pinned[one].bytes).sum::<usize>() <= room_bytes.min(self.unborrowed_bytes()) {
                break;
            }
            leaving.extend(staying.pop());
        }
        leaving
    }
}

/// One thread's part of the budget: an equal one, but never so large that its buffers and mapped lines leave no room for
/// pinned objects, or for threads that have yet to arrive.
pub fn thread_share_bytes(budget_bytes: usize, threads: usize) -> usize {
    const MAX_PERCENT: usize = 25;
    (budget_bytes / threads.max(1)).min(budget_bytes * MAX_PERCENT / 100)
}

/// What a thread uses its part of the budget for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    /// The ring of one stream buffer.
    StreamBuffer,
    /// All of a nest's gather buffers that are read in order, each with the second set that its slice fills meanwhile.
    OrderedGathers,
    /// One gather buffer whose records are found by hashing, with its second set.
    HashedGather,
    /// A hashed gather buffer while most of the budget is free.
    AmpleHashedGather,
    /// The log of one write buffer.
    WriteLog,
    /// All the blocks of one write-combining buffer. There may be thousands.
    WriteCombining,
    /// The suspended iterations of one runahead slice, or the links that it has found ahead in a list.
    Runahead,
    /// The lines that one section keeps mapped.
    MappedLines,
    /// The lines that one section fetches ahead.
    LinesAhead,
    /// All the buffers of a thread, before it empties those of its other loops.
    Buffers,
    /// All the buffers of a thread, before it may no longer draw on the reserve.
    BuffersWithReserve,
    /// A loan so small that it may always draw on the reserve.
    Trifle,
}

impl Use {
    /// The most that it may take of a thread's part. The shares overlap, since no loop has every kind of section at its
    /// largest; the cache bounds their sum.
    pub fn most_bytes(self, thread_bytes: usize) -> usize {
        let (parts, of) = match self {
            Self::Trifle => (1, 64),
            Self::Runahead => (1, 24),
            Self::StreamBuffer => (1, 16),
            Self::HashedGather | Self::WriteLog => (1, 8),
            Self::LinesAhead => (1, 6),
            Self::Buffers => (1, 4),
            Self::AmpleHashedGather => (1, 3),
            Self::OrderedGathers => (3, 8),
            Self::WriteCombining => (2, 5),
            Self::BuffersWithReserve => (9, 20),
            Self::MappedLines => (1, 2),
        };
        thread_bytes / of * parts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGET: Budget = Budget { bytes: 1000, buffer_bytes: 0 };

    fn bid(density: f32, fallback: Fallback) -> Bid {
        Bid { density, fallback }
    }

    fn admit(idle_ms: u64, rival: Bid) -> Option<Vec<usize>> {
        let holder = Pinned { bytes: 500, bid: bid(1.0, Fallback::Buffers), idle: Duration::from_millis(idle_ms) };
        BUDGET.admit(&[holder], (500, rival), |bytes| Duration::from_millis(bytes as u64 / 100))
    }

    #[test]
    fn an_object_in_use_gives_way_only_to_one_that_saves_much_more() {
        assert_eq!(admit(0, bid(1.5, Fallback::Buffers)), None);
        assert_eq!(admit(0, bid(3.0, Fallback::Buffers)), Some(vec![0]));
        assert_eq!(admit(0, bid(0.01, Fallback::RoundTrips)), Some(vec![0]));
    }

    #[test]
    fn an_object_is_not_idle_just_because_its_rival_takes_long_to_fetch() {
        assert_eq!(admit(15, bid(1.0, Fallback::Buffers)), None);
        assert_eq!(admit(25, bid(1.0, Fallback::Buffers)), Some(vec![0]));
    }

    #[test]
    fn an_object_that_is_swept_repeatedly_gets_only_spare_room() {
        assert!(Bid::for_sweeps(100, 200).is_none());
        let sweeps = Bid::for_sweeps(100, 300).unwrap();
        assert_eq!(admit(1000, sweeps), None);
        let swept = Pinned { bytes: 500, bid: sweeps, idle: Duration::ZERO };
        let admit = |rival| BUDGET.admit(&[swept], (100, rival), |_| Duration::ZERO);
        assert_eq!(admit(sweeps), Some(vec![]));
        assert_eq!(admit(bid(0.001, Fallback::Buffers)), Some(vec![0]));
    }

    #[test]
    fn a_swept_object_may_fill_three_quarters_of_the_budget_beside_its_buffers() {
        let gathered = Pinned { bytes: 250, bid: bid(40.0, Fallback::Buffers), idle: Duration::ZERO };
        let sweeps = Bid::for_sweeps(500, 1500).unwrap();
        let admit =
            |buffer_bytes| Budget { buffer_bytes, ..BUDGET }.admit(&[gathered], (500, sweeps), |_| Duration::ZERO);
        assert_eq!([110, 200].map(admit), [Some(vec![]), None]);
    }

    #[test]
    fn buffers_push_out_the_object_whose_loop_has_the_best_fallback() {
        let pinned = [Fallback::RoundTrips, Fallback::Buffers].map(|fallback| Pinned {
            bytes: 250,
            bid: bid(1.0, fallback),
            idle: Duration::ZERO,
        });
        assert_eq!(BUDGET.expel(&pinned), [0_usize; 0]);
        assert_eq!(Budget { buffer_bytes: 500, ..BUDGET }.expel(&pinned), [1]);
    }
}
