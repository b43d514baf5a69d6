//! What runahead slices call: prefetches, and peeks whose answers may be out of date by the time that they are given.

use std::cell::Cell;

use farside_abi::SECTOR_BYTES;

use crate::SharedCache;
use crate::owner::{Lenders, Lines};
use crate::predictor::Predictor;
use crate::ring::AHEAD_SECTORS;
use crate::sector::SectorBytes;

/// A round of up to this many sectors costs little more than its trip.
const FEW_SECTORS: usize = 16;

thread_local! {
    /// A sector by which the thread learns how far its loop has got, and whether it has.
    static LANDMARK: Cell<(usize, bool)> = const { Cell::new((0, false)) };
    static SMALL_TRIP: Cell<Option<usize>> = const { Cell::new(None) };
}

/// An address that this thread has fetched since it last asked, if that took a round trip for a miss or for only a few sectors.
#[inline]
pub fn take_small_trip() -> Option<usize> {
    SMALL_TRIP.take()
}

/// A sector that is going to be used: its address, and in the low bits what is needed of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Want(usize);

impl Want {
    const FETCHES: usize = 1;
    const INSISTS: usize = 2;

    /// The sector of an address that will only be written.
    #[inline]
    pub fn room(address: usize) -> Self {
        Self(address - address % SECTOR_BYTES)
    }

    /// The sector of an address that will be read.
    #[inline]
    pub fn fetch(address: usize) -> Self {
        Self(Self::room(address).0 | Self::FETCHES)
    }

    /// A sector that is needed now, and is fetched even if this thread seems to have requested it already.
    pub(crate) fn insist(address: usize) -> Self {
        Self(Self::fetch(address).0 | Self::INSISTS)
    }

    /// The address of its sector.
    #[inline]
    pub fn address(self) -> usize {
        Self::room(self.0).0
    }

    #[inline]
    fn fetches(self) -> bool {
        self.0 & Self::FETCHES != 0
    }

    #[inline]
    fn insists(self) -> bool {
        self.0 & Self::INSISTS != 0
    }
}

/// What a thread needs for a round of peeks, read once for them all.
#[derive(Clone, Copy)]
pub struct PeekContext {
    predictor: Predictor,
    hand: u32,
}

impl<L: Lines, B: Lenders> SharedCache<L, B> {
    /// How many sectors a batch may want, if each of `threads` has two batches under way.
    pub fn sectors_per_batch(&self, threads: usize) -> usize {
        let table = &self.sectors.table;
        (table.ring.len() / 4 / threads.max(1)).min(table.predictors.reliable_predictions() / 2)
    }

    /// Whether an address would be reached through a sector, and not in place.
    #[inline]
    pub fn wants_sector(&self, address: usize) -> bool {
        self.lines.would_share(address)
    }

    /// This thread's context, as of now.
    pub fn peek_context(&self) -> PeekContext {
        PeekContext { predictor: self.sectors.take_predictor(), hand: self.sectors.table.ring.hand() }
    }

    /// The bytes of an address's sector, if this thread predicts its way and all are valid. They may become another sector's
    /// at any time, but the sector is marked as referenced.
    #[inline(always)]
    pub fn peek_predicted(&self, context: PeekContext, address: usize) -> Option<&'static SectorBytes> {
        let (way, prediction) = self.sectors.table.follow(context.predictor, address, false)?;
        (way.tag().is_for(address) && way.is_whole()).then(|| {
            self.sectors.table.ring.reference(prediction.way(), context.hand);
            &way.bytes
        })
    }

    /// Makes this thread's next load of a sector take the slow path, and there count as [having passed](Self::take_has_passed_landmark) it.
    pub fn set_landmark(&self, context: PeekContext, sector: Option<usize>) {
        sector.inspect(|&sector| self.sectors.table.predictors.record(context.predictor, sector, 0, false));
        LANDMARK.set((sector.unwrap_or(0), false));
    }

    /// Whether that has happened since the last call.
    #[inline]
    pub fn take_has_passed_landmark(&self) -> bool {
        LANDMARK.get().1 && LANDMARK.take().1
    }

    #[inline]
    pub(crate) fn note_slow_load(&self, address: usize) {
        if LANDMARK.get().0 == address - address % SECTOR_BYTES {
            LANDMARK.set((0, true));
        }
    }

    /// Has the processor prefetch what this thread predicts for an address.
    #[inline]
    pub fn prefetch_prediction(&self, context: PeekContext, address: usize) {
        self.sectors.table.predictors.prefetch(context.predictor, address);
    }

    /// Has the processor prefetch the way that this thread predicts for an address.
    #[inline]
    pub fn prefetch_predicted(&self, context: PeekContext, address: usize) {
        let table = &self.sectors.table;
        table.predictors.find(context.predictor, address).inspect(|prediction| table.ring.prefetch(prediction.way()));
    }

    /// Peeks through the index, which costs a miss in the processor's cache.
    pub fn peek(&self, context: PeekContext, address: usize) -> Option<&'static SectorBytes> {
        let table = &self.sectors.table;
        let (number, _) = self.is_shared(address).then(|| table.find(address))??;
        table.ring.way(number).is_whole().then(|| {
            table.ring.reference(number, context.hand);
            table.predictors.record(context.predictor, address, number, false);
            &table.ring.way(number).bytes
        })
    }

    /// The aligned word at an address, if it is valid in a sector. The sector is not marked as referenced.
    #[inline]
    pub fn peek_word(&self, address: usize) -> Option<usize> {
        let (table, mut word) = (&self.sectors.table, [0; size_of::<usize>()]);
        let way = table.ring.way(table.find(address)?.0);
        (address.is_multiple_of(word.len()) && way.read(address, &mut word)).then(|| usize::from_ne_bytes(word))
    }

    /// Gives each sector a way, sharing its line if need be, and starts to fetch those that need it; the others are marked
    /// as referenced. Adds the tickets to wait for, and returns how many sectors it has requested. A fetch that fails leaves
    /// its sectors empty, unless the wants insist, as all or none of them do.
    pub fn fetch_sectors(&self, wants: &[Want], tickets: &mut Vec<B::Ticket>) -> usize {
        let (sectors, table, _signals) = (&self.sectors, &self.sectors.table, self.sectors.lenders.block_signals());
        let mut missing = sectors.spares.take(table.ring);
        let PeekContext { predictor, hand } = self.peek_context();
        let mut first = None;
        let prefetch = |later: &Want| {
            table.index.prefetch(later.address());
            table.predictors.prefetch(predictor, later.address());
        };
        wants.iter().take(2 * AHEAD_SECTORS).for_each(prefetch);
        for (index, &want) in wants.iter().enumerate() {
            wants.get(index + 2 * AHEAD_SECTORS).into_iter().for_each(prefetch);
            wants.get(index + AHEAD_SECTORS).inspect(|later| table.prefetch_way(later.address()));
            let address = want.address();
            if let Some((way, prediction)) = table.predict(predictor, address)
                && way.tag().is_for(address)
                && (!want.fetches() || way.is_whole() || prediction.was_requested() && !want.insists())
            {
                table.ring.reference(prediction.way(), hand);
                table.predictors.record(predictor, address, prediction.way(), prediction.was_requested());
                continue;
            }
            let Some(sector) = sectors.find_or_add(&self.lines, address) else { continue };
            let is_needed = want.fetches() && !table.ring.way(sector.way).is_whole();
            table.predictors.record(predictor, address, sector.way, is_needed);
            if is_needed && let Some(place) = sectors.lenders.place(address) {
                missing.add(sector, place);
                first = first.or(Some(address));
            }
        }
        sectors.note_use();
        let insists = wants.first().is_some_and(|want| want.insists());
        let fetched = missing.sort();
        if fetched == 0 {
            missing.end(false);
        } else {
            tickets.push(sectors.lenders.fetch(missing, insists));
            SMALL_TRIP.set(first.filter(|_| insists || fetched <= FEW_SECTORS));
        }
        fetched
    }
}
