//! Pairing an object's lenders so that each shares about as much with all its partners, and a repair comes over all their links.
//!
//! The object keeps as many pairs and lenders as its [stripe](super::stripes) gave it, so it takes no more sends.

use std::collections::{BTreeMap, BTreeSet};

use super::{Layout, Spot, signed};
use crate::protocol::coordinator::placement::Placement;
use crate::protocol::view::Peer;

/// Slabs are worth pairing with care if they give a new pair one part in so many of a lender. Smaller runs even out by their number.
const WEIGHTY_DIVISOR: i64 = 64;
/// With fewer partners than this, a wide object is on nearly all of them, and there is little to choose.
const MIN_PARTNERS: usize = 6;
/// Each pass tries every run once. Few are left to change after the second.
const MAX_PASSES: usize = 3;
/// So many pairs are drawn in search of one that is new to the object, and has room.
const DRAWS: usize = 8;

/// The pairs of an object's next slabs.
pub(in crate::protocol::coordinator) struct Pairing {
    /// Each slab's size and pair.
    pub slabs: Vec<(u64, [Peer; 2])>,
    /// The object's, with those slabs.
    pub placement: Placement,
    /// The pairs that the object does not have yet. The others stay.
    runs: Vec<Run>,
    /// What the lenders' shares include of those.
    told: BTreeMap<[Peer; 2], u64>,
}

/// All those slabs that are on one pair.
#[derive(Clone, Copy)]
struct Run {
    pair: [Peer; 2],
    bytes: u64,
    /// The number of the band in which it begins. Only runs of one band exchange lenders, so that none is in a band twice.
    band: usize,
}

impl Pairing {
    pub fn new_lenders(&self) -> BTreeSet<Peer> {
        self.runs.iter().flat_map(|run| run.pair).collect()
    }

    /// The lenders' shares count the slabs where they are now.
    pub fn note_told(&mut self) {
        self.told = self.runs.iter().map(|run| (sorted(run.pair), run.bytes)).collect();
    }
}

/// New pairs for one run or two, by their places in the list.
type Step = Vec<(usize, [Peer; 2])>;

fn sorted([one, other]: [Peer; 2]) -> [Peer; 2] {
    [one.min(other), one.max(other)]
}

impl Layout {
    /// That of `spots` which have taken an object's placement from `before` to `after`. `None` if it is not worth any care.
    pub fn pairing(&self, sizes: &[u64], spots: &[Spot], before: &Placement, after: &Placement) -> Option<Pairing> {
        let slabs: Vec<_> = sizes.iter().copied().zip(spots.iter().map(|spot| spot.copies)).collect();
        let mut runs: Vec<Run> = Vec::new();
        for (index, &(bytes, pair)) in slabs.iter().enumerate().filter(|(_, slab)| before.shared_bytes(slab.1) == 0) {
            match runs.iter_mut().find(|run| sorted(run.pair) == sorted(pair)) {
                Some(run) => run.bytes += bytes,
                None => runs.push(Run { pair, bytes, band: index / after.band().len() }),
            }
        }
        let is_weighty = |run: &Run| {
            let shelf = &self.shelves[self.shelf_of(run.pair[0])];
            shelf.partners.len() >= MIN_PARTNERS && signed(run.bytes) >= shelf.capacity_bytes / WEIGHTY_DIVISOR
        };
        let placement = runs.iter().any(is_weighty).then(|| after.clone())?;
        Some(Pairing { slabs, placement, runs, told: BTreeMap::new() })
    }

    /// Gives the slabs pairs that share less, as far as the lenders' latest books tell. False if it has changed nothing.
    pub fn even_out(&self, pairing: &mut Pairing, rng: &mut fastrand::Rng) -> bool {
        let old_pairs: Vec<_> = pairing.runs.iter().map(|run| sorted(run.pair)).collect();
        self.move_runs(pairing, rng);
        let changes = old_pairs.into_iter().zip(&pairing.runs).filter(|(old, run)| *old != sorted(run.pair));
        let changes: BTreeMap<_, _> = changes.map(|(old, run)| (old, run.pair)).collect();
        let renew = |pair| changes.get(&sorted(pair)).copied().unwrap_or(pair);
        for (_, pair) in &mut pairing.slabs {
            *pair = renew(*pair);
        }
        pairing.placement.replace_pairs(renew);
        !changes.is_empty()
    }

    fn move_runs(&self, Pairing { placement, runs, told, .. }: &mut Pairing, rng: &mut fastrand::Rng) {
        let others_bytes = |pair| {
            let [all_bytes, own_bytes] = [&*self.shared, &*told].map(|it| it.get(&sorted(pair)).copied().unwrap_or(0));
            all_bytes.saturating_sub(own_bytes)
        };
        let used_bytes: i64 = self.shelves.iter().map(|shelf| (shelf.capacity_bytes - shelf.free_bytes).max(0)).sum();
        let partners: u64 = self.shelves.iter().map(|shelf| shelf.partners.len() as u64).sum();
        let mean_bytes = used_bytes.unsigned_abs() / partners.max(1);
        let mut lenders: BTreeSet<Peer> = placement.lenders().collect();
        let mut pairs: BTreeSet<_> = runs.iter().map(|run| sorted(run.pair)).collect();
        for index in (0..runs.len()).cycle().take(MAX_PASSES * runs.len()) {
            let run = runs[index];
            // A step has to gain at least half of the run's size.
            let least_gain = u128::from(run.bytes).pow(2) / 2;
            // The squares of what pairs share add up to least when all share the same.
            // Those that stay below the mean count alike.
            let cost = |index: usize, pair: [Peer; 2]| {
                let bytes = runs[index].bytes;
                let shared_bytes = others_bytes(pair).max(mean_bytes.saturating_sub(bytes));
                u128::from(bytes) * u128::from(shared_bytes)
            };
            let gain = |step: &Step| {
                let before: u128 = step.iter().map(|&(index, _)| cost(index, runs[index].pair)).sum();
                before.saturating_sub(step.iter().map(|&(index, pair)| cost(index, pair)).sum())
            };
            let is_unused = |pair| !pairs.contains(&sorted(pair)) && placement.shared_bytes(pair) == 0;
            let mut steps = self.steps(index, runs, &lenders);
            steps.retain(|step| gain(step) >= least_gain && step.iter().all(|&(_, pair)| is_unused(pair)));
            if steps.is_empty() {
                steps.extend(self.step_elsewhere(index, runs, &lenders, rng).filter(|step| gain(step) >= least_gain));
            }
            let best = steps.into_iter().max_by_key(|step| (gain(step), rng.u32(..)));
            for (index, pair) in best.into_iter().flatten() {
                runs[index].pair = pair;
                pairs.insert(sorted(pair));
                lenders.extend(pair);
            }
        }
    }

    /// The ways for one of a run's lenders to take another partner: that of another run, or one that is none of the object's `lenders`.
    fn steps(&self, index: usize, runs: &[Run], lenders: &BTreeSet<Peer>) -> Vec<Step> {
        let Run { pair: [one, other], bytes, band } = runs[index];
        let are_partners = |pair: [Peer; 2]| self.are_partners(pair.map(|peer| self.shelf_of(peer)));
        let mut steps = Vec::new();
        for [kept, left] in [[one, other], [other, one]] {
            for &partner in &self.shelves[self.shelf_of(kept)].partners {
                let peer = self.shelves[partner].peer;
                if !lenders.contains(&peer) && self.could_replace(partner, left, bytes, runs) {
                    steps.push(vec![(index, [kept, peer])]);
                }
                for (second, run) in runs.iter().enumerate().filter(|(_, run)| run.band == band) {
                    let Some(side) = run.pair.iter().position(|&it| it == peer) else { continue };
                    let rest = [run.pair[1 - side], left];
                    if second != index && are_partners(rest) {
                        steps.push(vec![(index, [kept, peer]), (second, rest)]);
                    }
                }
            }
        }
        steps
    }

    /// A pair for a run, drawn from those that have none of the object's `lenders`.
    fn step_elsewhere(
        &self,
        index: usize,
        runs: &[Run],
        lenders: &BTreeSet<Peer>,
        rng: &mut fastrand::Rng,
    ) -> Option<Step> {
        let Run { pair, bytes, .. } = runs[index];
        let suits = |lender: usize, side: usize| {
            !lenders.contains(&self.shelves[lender].peer) && self.could_replace(lender, pair[side], bytes, runs)
        };
        (0..DRAWS).find_map(|_| {
            let first = rng.usize(..self.shelves.len());
            let second = *rng.choice(&self.shelves[first].partners)?;
            let new_pair = [first, second].map(|lender| self.shelves[lender].peer);
            (suits(first, 0) && suits(second, 1)).then(|| vec![(index, new_pair)])
        })
    }

    /// Whether a lender suits a run about as well as the `old` one. If that has other runs, the object would have one lender more.
    fn could_replace(&self, new: usize, old: Peer, bytes: u64, runs: &[Run]) -> bool {
        let (bytes, new_shelf, old_shelf) = (signed(bytes), &self.shelves[new], &self.shelves[self.shelf_of(old)]);
        runs.iter().filter(|run| run.pair.contains(&old)).count() == 1
            && self.is_open(new, bytes)
            && new_shelf.held_bytes >= old_shelf.held_bytes.min(bytes)
            // One that is far emptier shares nothing with anybody, and would draw every run of its partners.
            && (0.75 * old_shelf.emptiness()..old_shelf.emptiness() + 0.5).contains(&new_shelf.emptiness())
    }
}
