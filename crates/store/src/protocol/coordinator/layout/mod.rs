//! Where copies and promises should lie, given what the lenders' books say. This is pure arithmetic.
//!
//! While there is room to choose, new slabs follow their object's [stripe](stripes). The rest is for when room is short.
//!
//! A lender has one constraint for each other lender: its free memory must cover what it has promised against that one's loss.
//! Each constraint has a *weight*, which grows exponentially as it gets tighter. A copy adds to all constraints of its lender,
//! and a promise to one. So a slab's pair and standbys are chosen together, as those that add the least weight. That is the
//! multiplicative-weights method of packing. All jobs lower the same sum, so they need agree on nothing.
//!
//! A pair never shares a host, and no standby is on the host of the copy that it would join. Of the spots that fit, those come first
//! whose pair is in two racks, and no step is planned that would leave a slab in one rack needlessly.
//!
//! What does not fit yet is a *wish*. It is put where it overflows least, which makes those lenders heavy, so that the job's
//! other slabs move off them. Only steps that fit as things really are get taken.

mod hosts;
mod pairing;
mod shelf;
mod stripes;

use std::collections::BTreeMap;
use std::sync::Arc;

use farside_wire::control::Books;
pub(super) use pairing::Pairing;
use shelf::{MAX_EXPONENT, Shelf};

use super::peers::Peers;
use crate::protocol::view::Peer;

/// A weight grows by a factor of e for one part in so many of the largest lender. Taking turns gets out of dead ends.
const STEEPNESSES: [i64; 3] = [32, 128, 512];
/// Only so many of the lightest lenders are tried for each copy.
const CANDIDATES: usize = 5;
/// Wishes are placed again, each given all the others, in up to so many passes and about so many placements.
const MAX_PASSES: usize = 4;
const MAX_PLACEMENTS: usize = 2048;
/// A round looks at so many slabs, and moves so many copies.
const SLABS_PER_ROUND: usize = 512;
pub(super) const COPIES_PER_ROUND: usize = 16;
/// A step must shed one part in this many of the weight that it moves.
const LEAST_GAIN_DIVISOR: f64 = 16.0;
/// No copy moves for a gain that is so many times smaller than the round's best.
const NEGLIGIBLE_FACTOR: f64 = 1000.0;

/// The lenders of one slab.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Spot<L = Peer> {
    pub copies: [L; 2],
    /// For each of those.
    pub standbys: [Option<L>; 2],
}

impl<L: Copy + PartialEq> Spot<L> {
    pub fn standby_for(self, copy: L) -> Option<L> {
        self.promises().find(|&(_, against)| against == copy).map(|(standby, _)| standby)
    }

    /// Each standby, with the lender whose copy it would replace.
    fn promises(self) -> impl Iterator<Item = (L, L)> {
        self.standbys.into_iter().zip(self.copies).filter_map(|(standby, copy)| Some((standby?, copy)))
    }

    fn map<M>(self, convert: impl Fn(L) -> M) -> Spot<M> {
        Spot { copies: self.copies.map(&convert), standbys: self.standbys.map(|standby| standby.map(&convert)) }
    }
}

/// What a layout has to leave room for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Rule {
    /// The loss of any lender.
    Standbys,
    /// Only the repairs of lenders that are lost, and of this one, which may be leaving.
    CopiesOnly(Option<Peer>),
}

impl Rule {
    /// The lender for want of which copies may take slack.
    pub fn lost(self) -> Option<Peer> {
        if let Self::CopiesOnly(lost) = self { lost } else { None }
    }
}

/// A slab of the job's, by its place in the caller's list.
#[derive(Clone, Copy)]
struct Item {
    index: usize,
    bytes: i64,
    at: Spot<usize>,
}

#[derive(Clone)]
pub(super) struct Layout {
    /// The last stands for all lenders that gave no books.
    shelves: Vec<Shelf>,
    /// See [`Self::with_prospect`].
    prospect: Option<Vec<Shelf>>,
    /// How much of all jobs' data two partners share, if the job has heard of any. The lesser comes first.
    shared: Arc<BTreeMap<[Peer; 2], u64>>,
    needs_standbys: bool,
    /// See [`Self::out_of_a_dead_end`].
    wishes_for_free_memory: bool,
    /// See [`Self::parting_copies`].
    parts_copies: bool,
    largest_bytes: i64,
    scale_bytes: f64,
}

/// What a round has found.
pub(super) struct Round {
    /// Slabs, by their place in the caller's list, and where each should go now. At most one of its copies moves.
    pub steps: Vec<(usize, Spot)>,
    /// A measure of progress: the overflow before those steps, and the size of the slabs that lie as they should not.
    pub trouble_bytes: u64,
    /// By how much the lenders would overflow after them, if all wishes were granted.
    pub overflow_bytes: u64,
    /// The room that the wishes would take on each lender.
    pub wanted_bytes: BTreeMap<Peer, u64>,
}

impl Layout {
    /// `is_barred` names the lenders that are to get nothing, whatever their books say.
    pub fn new(books: &BTreeMap<Peer, Books>, rule: Rule, is_barred: impl Fn(Peer) -> bool, peers: &Peers) -> Self {
        let places: BTreeMap<_, _> = books.keys().map(|&peer| peers[peer].member.id).zip(0..).collect();
        let mut layout = Self::empty(&Vec::from_iter(books.keys().copied()), rule, is_barred, peers);
        for (shelf, own) in layout.shelves.iter_mut().zip(books.values()) {
            (shelf.free_bytes, shelf.held_bytes) = (signed(own.free_bytes), signed(own.own_held_bytes));
            for &(against, bytes) in &own.kept {
                if rule == Rule::Standbys {
                    let kept_bytes =
                        shelf.kept.entry(places.get(&against).copied().unwrap_or(books.len())).or_default();
                    *kept_bytes = signed(bytes).max(*kept_bytes);
                } else if !places.contains_key(&against)
                    || matches!(rule, Rule::CopiesOnly(Some(lost)) if peers[lost].member.id == against)
                {
                    shelf.free_bytes -= signed(bytes);
                }
            }
        }
        layout.largest_bytes =
            books.values().map(|it| signed(it.used_bytes) + signed(it.free_bytes)).max().unwrap_or(0);
        layout
    }

    /// Without a survey: by what each lender last said of its room, and by the job's own promises.
    pub fn from_hints(rule: Rule, is_barred: impl Fn(Peer) -> bool, peers: &Peers) -> Self {
        let lenders = peers.iter().filter(|(_, lender)| lender.takes_copies()).map(|(peer, _)| peer);
        let mut layout = Self::empty(&Vec::from_iter(lenders), rule, is_barred, peers);
        for index in 0..layout.shelves.len() - 1 {
            let lender = &peers[layout.shelves[index].peer];
            let kept = lender.promised.iter().map(|(&against, &bytes)| (layout.shelf_of(against), signed(bytes)));
            let kept: BTreeMap<usize, i64> = kept.collect();
            let shelf = &mut layout.shelves[index];
            shelf.free_bytes = signed(lender.room.bytes) + kept.values().max().unwrap_or(&0);
            (shelf.held_bytes, shelf.kept) = (signed(lender.room.held_bytes.unwrap_or(0)), kept);
        }
        layout
    }

    /// These lenders, in their order, with no memory free.
    fn empty(lenders: &[Peer], rule: Rule, is_barred: impl Fn(Peer) -> bool, peers: &Peers) -> Self {
        let hosts: BTreeMap<_, _> = lenders.iter().map(|&peer| peers.host(peer)).zip(0..).collect();
        let racks: BTreeMap<_, _> = lenders.iter().map(|&peer| peers.rack(peer)).zip(0..).collect();
        let shelf = |&peer: &Peer| Shelf {
            peer,
            host: hosts[peers.host(peer)],
            rack: racks[peers.rack(peer)],
            partners: peers[peer].partners.iter().filter_map(|partner| lenders.binary_search(partner).ok()).collect(),
            takes_copies: peers[peer].takes_copies() && !is_barred(peer),
            takes_promises: peers[peer].takes_promises() && !is_barred(peer),
            is_slow: peers[peer].is_slow,
            capacity_bytes: signed(peers[peer].member.capacity_bytes),
            ..Shelf::unknown()
        };
        let shelves = lenders.iter().map(shelf).chain([Shelf::unknown()]).collect();
        let needs_standbys = rule == Rule::Standbys;
        let pairs = lenders.iter().flat_map(|&one| peers[one].partners.range(one..).map(move |&other| [one, other]));
        let shared = pairs.map(|pair| (pair, peers.shared_bytes(pair))).filter(|&(_, bytes)| bytes > 0);
        Self {
            shelves,
            shared: Arc::new(shared.collect()),
            prospect: None,
            needs_standbys,
            wishes_for_free_memory: false,
            parts_copies: false,
            largest_bytes: 0,
            scale_bytes: 1.0,
        }
    }

    /// A lender that is full of copies may overflow least, and yet never have room, as none of those fits elsewhere.
    /// So now a wish goes where only promises are in its way, which need no free memory to move. And any two lenders may pair.
    pub fn out_of_a_dead_end(self) -> Self {
        Self { wishes_for_free_memory: true, ..self }
    }

    /// A slab within one rack now lies as it should not, and wishes for free memory in another.
    pub fn parting_copies(self) -> Self {
        Self { parts_copies: true, ..self.out_of_a_dead_end() }
    }

    /// A round's wishes need fit only there, on the same lenders with more room. Its steps still have to fit here.
    pub fn with_prospect(self, prospect: Option<Self>) -> Self {
        Self { prospect: prospect.map(|it| it.shelves), ..self }
    }

    /// Spots for new slabs of these sizes, if they all fit as things are.
    pub fn place(&self, sizes: &[u64], rng: &mut fastrand::Rng) -> Option<Vec<Spot>> {
        STEEPNESSES.into_iter().find_map(|steepness| {
            let mut wished = self.weighed(steepness);
            let spots = wished.wish(sizes, rng)?;
            let mut lenders =
                spots.iter().flat_map(|spot| spot.copies.into_iter().chain(spot.standbys.into_iter().flatten()));
            let fits = lenders.all(|lender| wished.shelves[lender].room_bytes() >= 0);
            fits.then(|| spots.into_iter().map(|spot| self.peers_of(spot)).collect())
        })
    }

    /// Steps towards room for new slabs of these `sizes`, and for those of the job's `slabs` that lie as they should not.
    /// And for what other jobs want of each lender.
    pub fn round(
        &self,
        slabs: &[(u64, Spot)],
        sizes: &[u64],
        others_bytes: impl Fn(Peer) -> u64,
        rng: &mut fastrand::Rng,
    ) -> Round {
        let mut real = self.weighed(rng.choice(STEEPNESSES).expect("there are some"));
        let (before, mut wished) = (real.clone(), real.clone());
        if let Some(shelves) = wished.prospect.take() {
            wished.shelves = shelves;
            (0..self.shelves.len()).for_each(|lender| wished.weigh(lender));
        }
        let item = |(index, &(bytes, at)): (usize, &(u64, Spot))| {
            let at = Spot { standbys: at.standbys.map(|it| it.filter(|_| self.needs_standbys)), ..at };
            Item { index, bytes: signed(bytes), at: at.map(|peer| self.shelf_of(peer)) }
        };
        let mut items: Vec<Item> = slabs.iter().enumerate().map(item).collect();
        rng.shuffle(&mut items);
        let (mut sound, misplaced): (Vec<_>, Vec<_>) =
            items.into_iter().partition(|&item| self.is_sound(item.at) && !self.is_to_be_parted(item));
        let misplaced_bytes: u64 = misplaced.iter().map(|item| item.bytes.unsigned_abs()).sum();
        let mut steps = Vec::new();
        let mut copies_left = COPIES_PER_ROUND;
        // Two wishes may fit only in each other's places. So some rounds stop at the first that does not fit, and the other slabs make way.
        let has_one_wish = rng.bool() || self.parts_copies;
        for item in misplaced.into_iter().take(SLABS_PER_ROUND) {
            if has_one_wish && wished.overflow_bytes() > 0 {
                sound.push(item);
                continue;
            }
            let Some(goal) = wished.mend(item, rng) else { continue };
            let copies = usize::from(goal.copies != item.at.copies);
            if goal != item.at && copies <= copies_left && real.take_step(item, goal) {
                copies_left -= copies;
                steps.push((item.index, goal));
            } else if real.is_sound_pair(item.at.copies) {
                let goal = real.mend_promises(item, goal);
                steps.extend((goal != item.at).then_some((item.index, goal)));
            }
        }
        wished.wish(sizes, rng);
        let wanted =
            |(now, then): (&Shelf, &Shelf)| (now.peer, (now.room_bytes() - then.room_bytes()).max(0).unsigned_abs());
        let wanted_bytes = before.shelves.iter().zip(&wished.shelves).map(wanted).collect();
        for shelf in wished.shelves.iter_mut().filter(|shelf| shelf.takes_promises) {
            shelf.free_bytes -= signed(others_bytes(shelf.peer));
            shelf.weigh(wished.scale_bytes, self.shelves.len());
        }
        let trouble_bytes = wished.overflow_bytes() + misplaced_bytes;

        sound.truncate(SLABS_PER_ROUND);
        let mut improve = |item: Item, kept: usize, real: &mut Self, wished: &mut Self, rng: &mut fastrand::Rng| {
            let is_wanted = wished.overflow_bytes() > 0;
            let Some((_, goal)) = is_wanted.then(|| wished.best_step(item, kept, real, rng)).flatten() else {
                return false;
            };
            real.take_step(item, goal);
            wished.add(item.at, -item.bytes);
            wished.add(goal, item.bytes);
            steps.push((item.index, goal));
            true
        };
        // Promises move first, as that costs nothing.
        sound.retain(|&item| !improve(item, 2, &mut real, &mut wished, rng));
        let mut gains: Vec<(f64, Item)> =
            sound.iter().filter_map(|&item| Some((wished.best_step(item, 1, &mut real, rng)?.0, item))).collect();
        gains.sort_by(|one, other| other.0.total_cmp(&one.0));
        for &(_, item) in gains.iter().take_while(|(gain, _)| gain * NEGLIGIBLE_FACTOR >= gains[0].0) {
            copies_left -= usize::from(copies_left > 0 && improve(item, 1, &mut real, &mut wished, rng));
        }
        let steps = steps.into_iter().map(|(index, goal)| (index, self.peers_of(goal))).collect();
        Round { steps, trouble_bytes, overflow_bytes: wished.overflow_bytes(), wanted_bytes }
    }

    fn shelf_of(&self, peer: Peer) -> usize {
        self.shelves.binary_search_by_key(&peer, |shelf| shelf.peer).unwrap_or(self.shelves.len() - 1)
    }

    fn peers_of(&self, spot: Spot<usize>) -> Spot {
        spot.map(|shelf| self.shelves[shelf].peer)
    }

    fn weighed(&self, steepness: i64) -> Self {
        let mut layout = Self { scale_bytes: (self.largest_bytes / steepness).max(1) as f64, ..self.clone() };
        layout.shelves.iter_mut().for_each(|shelf| shelf.weigh(layout.scale_bytes, self.shelves.len()));
        layout
    }

    fn overflow_bytes(&self) -> u64 {
        let usable = self.shelves.iter().filter(|shelf| shelf.takes_promises);
        usable.map(|shelf| shelf.room_bytes().min(0).unsigned_abs()).sum()
    }

    fn share_a_host(&self, one: usize, other: usize) -> bool {
        self.shelves[one].host == self.shelves[other].host
    }

    fn share_a_rack(&self, [one, other]: [usize; 2]) -> bool {
        self.shelves[one].rack == self.shelves[other].rack
    }

    /// Whether a slab may move one copy `from` a lender `to` another, as far as racks go. A copy that could stay never joins the
    /// rack of the one that is `kept`.
    fn keeps_racks_apart(&self, kept: usize, [from, to]: [usize; 2]) -> bool {
        !self.share_a_rack([kept, to]) || self.share_a_rack([kept, from]) || !self.shelves[from].takes_copies
    }

    fn are_partners(&self, [one, other]: [usize; 2]) -> bool {
        self.wishes_for_free_memory || self.shelves[one].partners.contains(&other)
    }

    fn is_sound_pair(&self, [one, other]: [usize; 2]) -> bool {
        self.shelves[one].takes_copies && self.shelves[other].takes_copies && !self.share_a_host(one, other)
    }

    /// Whether the standby could not keep all its promises against that loss.
    fn is_overpromised(&self, (standby, against): (usize, usize)) -> bool {
        let shelf = &self.shelves[standby];
        shelf.takes_promises && shelf.kept_bytes(against) > shelf.free_bytes
    }

    fn is_sound(&self, spot: Spot<usize>) -> bool {
        let sound = spot.promises().filter(|&it| self.shelves[it.0].takes_promises && !self.is_overpromised(it));
        self.is_sound_pair(spot.copies) && (sound.count() == 2 || !self.needs_standbys)
    }

    fn is_to_be_parted(&self, item: Item) -> bool {
        self.parts_copies && self.share_a_rack(item.at.copies)
    }

    /// Negative `bytes` take a slab away.
    fn add(&mut self, spot: Spot<usize>, bytes: i64) {
        for copy in spot.copies {
            self.shelves[copy].free_bytes -= bytes;
            self.shelves[copy].held_bytes -= bytes;
            self.weigh(copy);
        }
        self.add_promise(spot, bytes);
    }

    fn add_promise(&mut self, spot: Spot<usize>, bytes: i64) {
        for (standby, against) in spot.promises() {
            *self.shelves[standby].kept.entry(against).or_default() += bytes;
            self.weigh(standby);
        }
    }

    fn weigh(&mut self, lender: usize) {
        let shelves = self.shelves.len();
        self.shelves[lender].weigh(self.scale_bytes, shelves);
    }

    /// The best lenders for a copy, beside one on `partner` if there is one, and in place of one that it moves `from`.
    fn candidates(
        &self,
        bytes: i64,
        partner: Option<usize>,
        from: Option<usize>,
        rng: &mut fastrand::Rng,
    ) -> Vec<usize> {
        let mut usable: Vec<usize> =
            (0..self.shelves.len()).filter(|&lender| self.shelves[lender].takes_copies).collect();
        if let Some(partner) = partner {
            usable.retain(|&lender| {
                self.is_sound_pair([partner, lender])
                    && from.is_none_or(|from| self.keeps_racks_apart(partner, [from, lender]))
                    && !(self.parts_copies && self.share_a_rack([partner, lender]))
            });
        }
        rng.shuffle(&mut usable);
        usable.sort_by_key(|&lender| {
            let shelf = &self.shelves[lender];
            let is_unusual =
                partner.map(|partner| [partner, lender]).map(|it| (self.share_a_rack(it), !self.are_partners(it)));
            // The bits of positive numbers are ordered as the numbers are.
            (shelf.room_bytes() < bytes, self.is_dead_end(lender, bytes), is_unusual, shelf.weight.to_bits())
        });
        usable.truncate(CANDIDATES);
        usable
    }

    /// The pair with its cheapest standbys, among those that `is_welcome` with their copy if there are any. `None` if there are too few lenders.
    ///
    /// Their racks do not count. Room is short, and with two racks that would leave each loss only half of the lenders.
    fn spot(&self, copies: [usize; 2], is_welcome: impl Fn(usize, usize) -> bool) -> Option<Spot<usize>> {
        self.spot_by(copies, |standby, [against, _]| {
            let weight = self.shelves[standby].weight_of(against, self.scale_bytes);
            (!is_welcome(standby, against), weight.to_bits())
        })
    }

    /// The pair with the standbys that `rank` least. That is told the copy which one would replace, and then the other.
    fn spot_by<R: Ord>(&self, copies: [usize; 2], rank: impl Fn(usize, [usize; 2]) -> R) -> Option<Spot<usize>> {
        let [one, other] = copies;
        let standby = |[against, partner]: [usize; 2]| {
            let thirds = (0..self.shelves.len())
                .filter(|it| self.shelves[*it].takes_promises && *it != against && !self.share_a_host(*it, partner));
            thirds.min_by_key(|&it| rank(it, [against, partner]))
        };
        let standbys =
            if self.needs_standbys { [Some(standby(copies)?), Some(standby([other, one])?)] } else { [None; 2] };
        Some(Spot { copies, standbys })
    }

    /// The weight that a slab would add, but for a factor that depends on its size alone. Its copies on `kept` are left out.
    fn cost(&self, spot: Spot<usize>, kept: &[usize]) -> f64 {
        let promises =
            spot.promises().map(|(standby, against)| self.shelves[standby].weight_of(against, self.scale_bytes));
        let copies = spot.copies.iter().filter(|copy| !kept.contains(copy));
        copies.map(|&copy| self.shelves[copy].weight).chain(promises).sum()
    }

    fn is_dead_end(&self, lender: usize, bytes: i64) -> bool {
        self.wishes_for_free_memory && self.shelves[lender].free_bytes < bytes
    }

    fn fits(&self, spot: Spot<usize>, bytes: i64) -> bool {
        spot.copies.iter().all(|&copy| self.shelves[copy].room_bytes() >= bytes)
            && spot.promises().all(|(standby, against)| self.shelves[standby].can_promise(against, bytes))
    }

    /// The best spot on any of the `pairs`: one that fits if possible, and then one on the `usual` pair, in two racks, on partners.
    fn cheapest(&self, pairs: &[[usize; 2]], bytes: i64, usual: Option<[usize; 2]>) -> Option<Spot<usize>> {
        let spot = |&pair| self.spot(pair, |standby, against| self.shelves[standby].can_promise(against, bytes));
        pairs.iter().filter_map(spot).min_by_key(|&spot| {
            let fits = self.fits(spot, bytes);
            let is_dead_end = spot.copies.iter().any(|&copy| self.is_dead_end(copy, bytes));
            let is_unusual = fits
                .then(|| (Some(spot.copies) != usual, self.share_a_rack(spot.copies), !self.are_partners(spot.copies)));
            (!fits, is_dead_end, is_unusual, self.cost(spot, &[]).to_bits())
        })
    }

    /// Adds new slabs, whether they fit or not. `None` if there are too few lenders.
    fn wish(&mut self, sizes: &[u64], rng: &mut fastrand::Rng) -> Option<Vec<Spot<usize>>> {
        let mut spots = vec![None; sizes.len()];
        for _ in 0..(MAX_PLACEMENTS / sizes.len().max(1)).clamp(1, MAX_PASSES) {
            for (spot, &bytes) in spots.iter_mut().zip(sizes) {
                let bytes = signed(bytes);
                spot.iter().for_each(|&old| self.add(old, -bytes));
                let mut pairs = Vec::new();
                for one in self.candidates(bytes, None, None, rng) {
                    pairs.extend(self.candidates(bytes, Some(one), None, rng).into_iter().map(|other| [one, other]));
                }
                self.add(*spot.insert(self.cheapest(&pairs, bytes, None)?), bytes);
            }
        }
        spots.into_iter().collect()
    }

    /// The pairs that keep just one of a slab's copies.
    fn neighbours(&self, item: Item, rng: &mut fastrand::Rng) -> Vec<[usize; 2]> {
        let mut pairs = Vec::new();
        let [one, other] = item.at.copies;
        for [kept, from] in
            [[one, other], [other, one]].into_iter().filter(|&[kept, _]| self.shelves[kept].takes_copies)
        {
            let targets = self.candidates(item.bytes, Some(kept), Some(from), rng).into_iter();
            pairs.extend(targets.filter(|target| !item.at.copies.contains(target)).map(|target| [kept, target]));
        }
        pairs
    }

    /// Moves a misplaced slab to a sound spot, whether it fits there or not.
    fn mend(&mut self, item: Item, rng: &mut fastrand::Rng) -> Option<Spot<usize>> {
        self.add(item.at, -item.bytes);
        let mut pairs = self.neighbours(item, rng);
        pairs.extend(self.is_sound_pair(item.at.copies).then_some(item.at.copies));
        if self.is_to_be_parted(item) {
            pairs.retain(|&pair| pair != item.at.copies && !self.is_dead_end(pair[1], item.bytes));
        }
        let goal = self.cheapest(&pairs, item.bytes, Some(item.at.copies));
        self.add(goal.unwrap_or(item.at), item.bytes);
        goal
    }

    /// Books what can be done for each promise by itself, while the slab's copies stay. Returns where that leaves it.
    fn mend_promises(&mut self, item: Item, goal: Spot<usize>) -> Spot<usize> {
        let mut spot = item.at;
        for (side, against) in item.at.copies.into_iter().enumerate() {
            let only = |standby| Spot { copies: [against; 2], standbys: [standby, None] };
            let (old, new) = (spot.standbys[side], goal.standby_for(against).filter(|it| !item.at.copies.contains(it)));
            if goal.copies == item.at.copies
                && new != old
                && new.is_some_and(|it| self.shelves[it].can_promise(against, item.bytes))
            {
                self.add_promise(only(new), item.bytes);
                spot.standbys[side] = new;
            } else if old.is_some_and(|old| self.is_overpromised((old, against))) {
                // A lender that has promised too much can promise nothing else, and none of its promises is relied on.
                self.add_promise(only(old), -item.bytes);
                spot.standbys[side] = None;
            }
        }
        spot
    }

    /// The step that keeps so many of a slab's copies, sheds the most weight here, and fits in `real`; with what it sheds.
    fn best_step(
        &mut self,
        item: Item,
        kept_copies: usize,
        real: &mut Self,
        rng: &mut fastrand::Rng,
    ) -> Option<(f64, Spot<usize>)> {
        self.add(item.at, -item.bytes);
        real.add_promise(item.at, -item.bytes);
        let pairs = if kept_copies == 2 { vec![item.at.copies] } else { self.neighbours(item, rng) };
        let gain = |goal: Spot<usize>| {
            let kept = &goal.copies[..kept_copies];
            let (before, after) = (self.cost(item.at, kept), self.cost(goal, kept));
            let is_worthwhile = before - after > before / LEAST_GAIN_DIVISOR;
            (is_worthwhile && real.allows(item, goal)).then_some((before - after, goal))
        };
        let spot = |&pair| self.spot(pair, |standby, against| real.allows_promise(item, standby, against));
        let steps = pairs.iter().filter_map(spot).filter_map(gain);
        let best = steps.max_by_key(|&(gain, goal)| (!self.share_a_rack(goal.copies), gain.to_bits()));
        real.add_promise(item.at, item.bytes);
        self.add(item.at, item.bytes);
        best.map(|(gain, goal)| (gain * (item.bytes as f64 / self.scale_bytes).min(MAX_EXPONENT).exp_m1(), goal))
    }

    /// Whether the lenders would grant a step. The slab's present promises must have been taken out.
    fn allows(&self, item: Item, goal: Spot<usize>) -> bool {
        goal.copies.iter().all(|copy| item.at.copies.contains(copy) || self.shelves[*copy].room_bytes() >= item.bytes)
            && goal.promises().all(|(standby, against)| self.allows_promise(item, standby, against))
    }

    fn allows_promise(&self, item: Item, standby: usize, against: usize) -> bool {
        // A lender that drops its copy can always promise that copy's room.
        item.at.copies.contains(&standby) || self.shelves[standby].can_promise(against, item.bytes)
    }

    /// Books a step, if it fits. What it gives up stays booked, since the steps of a round are taken in no order.
    fn take_step(&mut self, item: Item, goal: Spot<usize>) -> bool {
        self.add_promise(item.at, -item.bytes);
        let is_allowed = self.allows(item, goal);
        self.add_promise(item.at, item.bytes);
        if is_allowed {
            let kept = goal.copies.into_iter().filter(|copy| item.at.copies.contains(copy));
            kept.for_each(|copy| self.shelves[copy].free_bytes += item.bytes);
            let is_new = |standby: &usize, copy| {
                !item.at.copies.contains(standby) && item.at.standby_for(copy) != Some(*standby)
            };
            let standbys = goal.copies.map(|copy| goal.standby_for(copy).filter(|standby| is_new(standby, copy)));
            self.add(Spot { standbys, ..goal }, item.bytes);
        }
        is_allowed
    }
}

/// No lender has that much, and sums of such figures cannot overflow.
fn signed(bytes: u64) -> i64 {
    bytes.min(1 << 50).cast_signed()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn out_of_a_dead_end_a_slab_is_planned_where_only_promises_are_in_its_way() {
        let is_planned_on_the_full_lender = |manner: fn(Layout) -> Layout| {
            let (peers, unit) = (Peers::with_lenders(&[100; 3]), farside_wire::SLAB_UNIT_BYTES);
            let books = |free: u64, kept: u64| Books {
                used_bytes: (100 - free) * unit,
                free_bytes: free * unit,
                kept: vec![(farside_wire::LenderId(9), kept * unit)],
                ..Books::default()
            };
            let books = (0..).map(Peer).zip([books(7, 0), books(40, 40), books(50, 0)]).collect();
            let mut layout = manner(Layout::new(&books, Rule::Standbys, |_| false, &peers)).weighed(STEEPNESSES[0]);
            layout.wish(&[8 * unit], &mut fastrand::Rng::with_seed(0)).unwrap()[0].copies.contains(&0)
        };
        assert!(is_planned_on_the_full_lender(|it| it) && !is_planned_on_the_full_lender(Layout::out_of_a_dead_end));
    }
}
