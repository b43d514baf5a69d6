//! Why standbys may not fit although the sums allow them, and the steps that mend that.
//!
//! The promises against one lender's loss are independent of all others. A slab's standby must avoid the host of its other copy. So they
//! can all be made exactly if, for each host, what the lender shares with that host fits in the free memory outside both. Where it does
//! not, copies have to move. Where it does, only promises have to: into the room that the slabs which lack one cannot use.

use std::collections::{BTreeMap, BTreeSet};

use super::{COPIES_PER_ROUND, Layout, SLABS_PER_ROUND, Spot, signed};
use crate::protocol::view::Peer;

/// Only so many of the tightest conditions are weighed.
const MAX_CONDITIONS: usize = 32;

/// What a lender shares with another host must fit outside both.
#[derive(Clone, Copy)]
struct Condition {
    lender: usize,
    host: usize,
    /// By how much it does not.
    excess_bytes: i64,
}

/// One of a slab's copies moves, and the other is kept.
#[derive(Clone, Copy)]
struct Move {
    bytes: i64,
    kept: usize,
    from: usize,
    to: usize,
}

impl Layout {
    /// Moves of the job's `slabs` towards every condition holding with `spare_bytes` left. They take free memory, promised or not.
    /// `shared` has the bytes that one lender has in common with another, for all jobs.
    pub fn moves_between_hosts(
        &self,
        slabs: &[(u64, Spot)],
        shared: impl Iterator<Item = ([Peer; 2], u64)>,
        spare_bytes: u64,
    ) -> Vec<(usize, Spot)> {
        let mut conditions = self.conditions(shared, signed(spare_bytes));
        let mut free = Vec::from_iter(self.shelves.iter().map(|shelf| shelf.free_bytes));
        let mut kinds = BTreeMap::<_, Vec<usize>>::new();
        for (index, &(bytes, spot)) in slabs.iter().enumerate() {
            kinds.entry((signed(bytes), spot.copies.map(|peer| self.shelf_of(peer)))).or_default().push(index);
        }
        let mut steps = Vec::new();
        while steps.len() < COPIES_PER_ROUND {
            let gain = |step: Move| -> f64 {
                let cost = |excess_bytes: i64| (excess_bytes.max(0) as f64).powi(2);
                conditions
                    .iter()
                    .map(|it| cost(it.excess_bytes) - cost(it.excess_bytes + self.added_excess(step, it)))
                    .sum()
            };
            let free_now = &free;
            let kinds_left = kinds.iter().filter(|(_, slabs)| !slabs.is_empty()).take(SLABS_PER_ROUND);
            let ways = kinds_left.flat_map(|(&kind @ (_, [one, other]), _)| [(kind, one, other), (kind, other, one)]);
            let moves = ways.flat_map(|(kind @ (bytes, _), kept, from)| {
                let is_target = move |&to: &usize| {
                    let is_apart = self.is_sound_pair([kept, to]) && self.keeps_racks_apart(kept, [from, to]);
                    to != from && free_now[to] >= bytes && is_apart
                };
                (0..self.shelves.len()).filter(is_target).map(move |to| (kind, Move { bytes, kept, from, to }))
            });
            let best = moves.map(|(kind, step)| (gain(step), kind, step)).max_by(|a, b| a.0.total_cmp(&b.0));
            let Some((_, kind, step)) = best.filter(|&(gain, ..)| gain > 0.0) else { break };
            conditions.iter_mut().for_each(|it| it.excess_bytes += self.added_excess(step, it));
            free[step.to] -= step.bytes;
            let goal = self.peers_of(Spot { copies: [step.kept, step.to], standbys: [None; 2] });
            steps.extend(kinds.get_mut(&kind).and_then(Vec::pop).map(|index| (index, goal)));
        }
        steps
    }

    /// New standbys for those of the job's `slabs` that lack one. Then, while any job lacks some against a lender's loss, this one's
    /// promises move into what room is left for that. `used_bytes` is the size of all copies on a lender.
    pub fn deal_promises(
        mut self,
        slabs: &[(u64, Spot)],
        used_bytes: impl Fn(Peer) -> u64,
        rng: &mut fastrand::Rng,
    ) -> Vec<(usize, Spot)> {
        self = self.weighed(1);
        let mut goals = Vec::from_iter(slabs.iter().map(|(_, spot)| spot.map(|peer| self.shelf_of(peer))));
        let mut sides = Vec::from_iter((0..slabs.len()).flat_map(|index| [(index, 0), (index, 1)]));
        rng.shuffle(&mut sides);
        sides.sort_by_key(|&(index, side)| goals[index].standbys[side].is_some());
        let lacking_bytes = |lender: usize| {
            let kept_bytes: i64 = self.shelves.iter().map(|shelf| shelf.kept_bytes(lender)).sum();
            signed(used_bytes(self.shelves[lender].peer)) - kept_bytes
        };
        let (mut lacking, mut changed) = (Vec::from_iter((0..self.shelves.len()).map(lacking_bytes)), BTreeSet::new());
        for (index, side) in sides.into_iter().take(2 * SLABS_PER_ROUND) {
            let (bytes, Spot { copies, standbys }) = (signed(slabs[index].0), goals[index]);
            let (against, partner) = (copies[side], copies[1 - side]);
            let has_room = |&it: &usize| {
                let is_new = it != against && Some(it) != standbys[side] && !self.share_a_host(it, partner);
                is_new && self.shelves[it].takes_promises && self.shelves[it].can_promise(against, bytes)
            };
            if (standbys[side].is_none() || lacking[against] > 0)
                && self.is_sound_pair(copies)
                && let Some(standby) = rng.choice(Vec::from_iter((0..self.shelves.len()).filter(has_room)))
            {
                self.add_promise(Spot { copies: [against; 2], standbys: [Some(standby), None] }, bytes);
                (goals[index].standbys[side], lacking[against]) = (Some(standby), lacking[against] - bytes);
                changed.insert(index);
            }
        }
        changed.into_iter().map(|index| (index, self.peers_of(goals[index]))).collect()
    }

    fn conditions(&self, shared: impl Iterator<Item = ([Peer; 2], u64)>, spare_bytes: i64) -> Vec<Condition> {
        let (mut sums, mut free) = (BTreeMap::<_, i64>::new(), BTreeMap::<_, i64>::new());
        self.shelves.iter().for_each(|shelf| *free.entry(shelf.host).or_default() += shelf.free_bytes);
        for ([lender, other], bytes) in shared {
            *sums.entry((self.shelf_of(lender), self.shelves[self.shelf_of(other)].host)).or_default() += signed(bytes);
        }
        let all_free_bytes: i64 = free.values().sum();
        let condition = |((lender, host), bytes): ((usize, usize), i64)| {
            let outside_bytes = all_free_bytes - free[&host] - self.shelves[lender].free_bytes;
            Condition { lender, host, excess_bytes: bytes + spare_bytes - outside_bytes }
        };
        let mut conditions = Vec::from_iter(sums.into_iter().map(condition));
        conditions.sort_by_key(|it| -it.excess_bytes);
        conditions.truncate(MAX_CONDITIONS);
        conditions
    }

    fn added_excess(&self, Move { bytes, kept, from, to }: Move, &Condition { lender, host, .. }: &Condition) -> i64 {
        let is_on_host = |it: usize| self.shelves[it].host == host;
        // A copy counts if it is shared, and again if it takes memory outside.
        let count = |copy: usize| {
            let is_shared = (copy == lender && is_on_host(kept)) || (kept == lender && is_on_host(copy));
            i64::from(is_shared) + i64::from(copy != lender && !is_on_host(copy))
        };
        bytes * (count(to) - count(from))
    }
}
