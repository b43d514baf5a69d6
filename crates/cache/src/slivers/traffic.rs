//! Slivers on their way from and to the lenders, in one request for each slab.

use std::cell::Cell;
use std::ops::Range;
use std::ptr::{slice_from_raw_parts, slice_from_raw_parts_mut};
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::SLIVER_BYTES;
use farside_store::{Class, Op, Slab};
use rustc_hash::FxHashMap;

use super::Want;
use super::way::{Sliver, Tag};
use crate::Cache;
use crate::address::narrow;
use crate::lane::{Lane, Purpose, Ticket};
use crate::parcel::{Parcel, Way};
use crate::patience::Patience;
use crate::protocol::Intent;
use crate::sys::SignalMask;

/// How many slivers or sets ahead the processor is asked to prefetch.
const AHEAD: usize = 12;
/// The most slivers that a thread sends at a time.
const MOST_SENT: usize = 8192;
/// Sets are cleaned at such a pace that each has had so many slivers dirtied since it last was.
const DIRTIED_PER_SET: usize = 4;

thread_local! {
    /// The slivers that this thread has dirtied since it last cleaned any.
    static DIRTIED: Cell<usize> = const { Cell::new(0) };
}

/// Requests that are being put together. Their slivers are marked already, and others may be waiting for them.
struct Parcels<'a> {
    cache: &'a Cache,
    by_slab: FxHashMap<Slab, Parcel>,
    count: usize,
    _signals: SignalMask,
}

impl<'a> Parcels<'a> {
    fn new(cache: &'a Cache) -> Self {
        Self { cache, by_slab: FxHashMap::default(), count: 0, _signals: SignalMask::block() }
    }

    #[inline]
    fn add(&mut self, way: Way, address: usize) -> &mut Parcel {
        let (slab, offset) = self.cache.place(address).expect("a line that has slivers keeps its place");
        let parcel = self.by_slab.entry(slab).or_default();
        parcel.ways.push(way);
        parcel.offsets.push(offset);
        self.count += 1;
        parcel
    }

    #[inline]
    fn add_if_dirty(&mut self, way: Way, address: usize, sliver: &mut Sliver) {
        if let Some((bytes, mask)) = sliver.begin_send() {
            let parcel = self.add(way, address);
            parcel.bytes.push(*bytes);
            parcel.masks.push(mask);
        }
    }

    fn fetch(self, tickets: &mut Vec<Ticket>) {
        let mut lane = self.cache.lane().lock();
        for (slab, mut parcel) in self.by_slab {
            parcel.bytes.reserve_exact(parcel.ways.len());
            let into = slice_from_raw_parts_mut(parcel.bytes.as_mut_ptr().cast(), parcel.ways.len() * SLIVER_BYTES);
            let op = Op::Gather { width: narrow(SLIVER_BYTES), offsets: &raw const parcel.offsets[..], into };
            // SAFETY: the request owns the parcel, whose vectors stay where they are.
            tickets.push(unsafe { lane.submit(slab, Class::Demand, op, Purpose::FetchSlivers(Box::new(parcel))) });
        }
        lane.flush();
    }

    fn send(&mut self) {
        let mut lane = self.cache.lane().lock();
        for (slab, parcel) in self.by_slab.drain() {
            let from = &raw const *parcel.bytes.as_flattened();
            let is_partial = parcel.masks.iter().any(|&mask| mask != u64::MAX);
            let mask = is_partial.then(|| slice_from_raw_parts(parcel.masks.as_ptr().cast(), from.len() / 8));
            let op = Op::Scatter { width: narrow(SLIVER_BYTES), offsets: &raw const parcel.offsets[..], from, mask };
            // SAFETY: as above.
            unsafe { lane.submit(slab, Class::WriteBack, op, Purpose::SendSlivers(Box::new(parcel))) };
        }
        lane.flush();
        self.count = 0;
    }
}

impl Cache {
    /// Gives each sliver a way, sharing its line if need be, and starts to fetch those that need it; the others are spared
    /// for a while. Adds a ticket for each request, and returns how many slivers it has asked for.
    pub fn fetch_slivers(&self, wants: &mut [Want], tickets: &mut Vec<Ticket>) -> usize {
        let _signals = SignalMask::block();
        // First, because sharing may wait for a recall, and that for any sliver that we have marked.
        wants.iter().for_each(|want| _ = self.share(want.address));
        let (sets, mut parcels) = (&self.slivers.sets, Parcels::new(self));
        for index in 0..wants.len() {
            if let Some(later) = wants.get(index + AHEAD).filter(|later| self.is_shared(later.address)) {
                sets.prefetch_set(sets.set_of(later.address), Intent::Write);
            }
            let Want { address, fetches, ref mut place } = wants[index];
            if !self.is_shared(address) {
                continue;
            }
            let mut set = sets.lock(sets.set_of(address));
            let Some(way) = self.is_shared(address).then(|| set.find_or_add(address)).flatten() else { continue };
            let is_needed = fetches && set.edit(way, |sliver| sliver.begin_fetch());
            drop(set);
            *place = way.place();
            if is_needed {
                parcels.add(way, address - address % SLIVER_BYTES);
            } else if fetches {
                sets.prefetch_bytes(way, Intent::Read);
            } else {
                sets.prefetch_bytes(way, Intent::Write);
                sets.prefetch_mask(way);
            }
        }
        let count = parcels.count;
        parcels.fetch(tickets);
        count
    }

    /// Takes in a completed fetch.
    pub(crate) fn slivers_fetched(&self, mut parcel: Parcel) {
        let sets = &self.slivers.sets;
        // SAFETY: the reply has filled the room that was reserved for it.
        unsafe { parcel.bytes.set_len(parcel.ways.len()) };
        for (index, (&way, reply)) in parcel.ways.iter().zip(&parcel.bytes).enumerate() {
            if let Some(&later) = parcel.ways.get(index + AHEAD) {
                sets.prefetch_set(later.set(), Intent::Write);
                sets.prefetch_bytes(later, Intent::Write);
            }
            sets.edit(way, |sliver| sliver.end_fetch(reply));
        }
    }

    /// Takes in a completed write-back.
    pub(crate) fn slivers_sent(&self, parcel: &Parcel) {
        let sets = &self.slivers.sets;
        for (index, &way) in parcel.ways.iter().enumerate() {
            if let Some(later) = parcel.ways.get(index + AHEAD) {
                sets.prefetch_set(later.set(), Intent::Write);
            }
            sets.edit(way, |sliver| sliver.end_send());
        }
    }

    #[inline]
    fn batch_slivers(&self) -> usize {
        (self.slivers.sets.count() / 4).min(MOST_SENT)
    }

    #[inline]
    pub(super) fn note_dirtied(&self) {
        DIRTIED.set(DIRTIED.get() + 1);
    }

    /// Each thread cleans as many slivers as it dirties, a batch at a time.
    #[inline]
    pub fn owes_cleaning(&self) -> bool {
        DIRTIED.get() >= self.batch_slivers()
    }

    /// Sends the dirty slivers of the sets that were cleaned longest ago.
    pub fn clean_slivers(&self) {
        let (sets, count) = (&self.slivers.sets, self.batch_slivers() / DIRTIED_PER_SET);
        DIRTIED.set(0);
        self.finish_own_writes();
        let first = self.slivers.next_to_clean.fetch_add(count, Relaxed) % sets.count();
        let mut parcels = Parcels::new(self);
        for set in first..first + count {
            sets.prefetch_set(set + AHEAD, Intent::Write);
            sets.prefetch_dirty((set + AHEAD / 3) % sets.count());
            self.clean_set(set, &mut parcels);
        }
        parcels.send();
    }

    fn clean_set(&self, set: usize, parcels: &mut Parcels) {
        let set = self.slivers.sets.lock(set);
        for (way, address) in set.ways(Tag::DIRTY) {
            set.edit(way, |sliver| parcels.add_if_dirty(way, address, sliver));
        }
    }

    /// Takes a step towards an idle way in the set of an address, or towards the arrival of its sliver.
    pub(super) fn wait_for_way(&self, address: usize, patience: &mut Patience) {
        let mut parcels = Parcels::new(self);
        let (sets, set) = (&self.slivers.sets, self.slivers.sets.set_of(address));
        if sets.lock(set).find(address).is_none() {
            self.clean_set(set, &mut parcels);
            parcels.send();
        }
        drop(parcels);
        self.help_slivers(patience);
    }

    /// Takes every sliver of `range` out of `sets`, by way of the lenders if it is dirty. The caller has stopped new ones
    /// from coming, and gives up as soon as that no longer `holds`.
    pub(super) fn empty_sets(&self, mut sets: Vec<usize>, range: &Range<usize>, holds: impl Fn() -> bool) {
        let mut patience = Patience::default();
        loop {
            let mut parcels = Parcels::new(self);
            sets.retain(|&set| {
                if parcels.count >= self.batch_slivers() {
                    self.finish_own_writes();
                    parcels.send();
                }
                let set = self.slivers.sets.lock(set);
                let stays = |&(way, address): &(Way, usize)| {
                    set.edit(way, |sliver| {
                        parcels.add_if_dirty(way, address, sliver);
                        !sliver.vacate()
                    })
                };
                set.ways(0).filter(|(_, address)| range.contains(address)).filter(stays).count() > 0
            });
            parcels.send();
            drop(parcels);
            self.finish_own_writes();
            if sets.is_empty() || !holds() {
                return;
            }
            self.help_slivers(&mut patience);
        }
    }

    fn finish_own_writes(&self) {
        while self.lane().is_writing() {
            self.lane().lock().wait();
        }
    }

    /// Moves everyone's requests along, for a thread that needs a sliver that may be in any of them.
    fn help_slivers(&self, patience: &mut Patience) {
        self.lanes.iter().filter(|lane| lane.is_busy()).for_each(Lane::tend);
        patience.pause();
    }
}
