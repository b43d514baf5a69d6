//! Sectors on their way from and to the lenders, in one request for each slab.

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use farside_critical::SpinWait;

use crate::fetch::Spares;
use crate::index::Set;
use crate::memory::Layout;
use crate::occupancy::Occupancy;
use crate::outbox::Outbox;
use crate::owner::{Lenders, Lines};
use crate::predictor::Predictor;
use crate::ring::{BLOCK_WAYS, Block, RING_DIVISOR, SectorRef};
use crate::table::{Refusal, Table};

/// A thread cleans at most this many blocks at a time.
const MAX_BATCH_BLOCKS: usize = 32;
/// Ways are cleaned this many eighths of a lap ahead of the hand: after their loops' batches, and in time for the answer.
const CLEANING_EIGHTHS: usize = 3;

/// One thread's part.
struct Own {
    predictor: Cell<Predictor>,
    has_predictor: Cell<bool>,
    block: Cell<Block>,
}

thread_local! {
    static OWN: Own = const {
        let block = Cell::new(Block { next: 0, end: 0, lap: 0 });
        Own { predictor: Cell::new(Predictor::FIRST), has_predictor: Cell::new(false), block }
    };
}

impl Own {
    /// The reference cannot leave the thread, as `Own` is not `Sync`.
    #[inline(always)]
    fn get() -> &'static Self {
        // SAFETY: it has no destructor, and so lasts as long as the thread.
        unsafe { &*OWN.with(std::ptr::from_ref) }
    }
}

/// This thread's predictor. Until it has taken its own, it uses the first.
#[inline(always)]
pub(crate) fn own_predictor() -> Predictor {
    Own::get().predictor.get()
}

/// The table of sectors, and its way to the lenders. Copies are handles to the same table. A process has one, as each
/// thread's part is in thread-local storage.
#[derive(Clone, Copy)]
pub struct Sectors<B> {
    pub(crate) table: Table,
    pub(crate) lenders: B,
    pub(crate) spares: &'static Spares,
    outbox: &'static Outbox,
    was_used: &'static AtomicBool,
}

impl<B: Lenders> Sectors<B> {
    /// Touches no memory.
    ///
    /// # Safety
    /// At `index` and `data` lie as many zeros as `layout` says, aligned to 64 bytes. They stay mapped for as long as any
    /// handle is used, and nothing else uses them.
    pub unsafe fn new(layout: Layout, index: usize, data: usize, lenders: B) -> Self {
        // SAFETY: passed on to the caller.
        let table = unsafe { layout.table(index, data) };
        Self {
            table,
            lenders,
            spares: Box::leak(Box::default()),
            outbox: Box::leak(Box::default()),
            was_used: Box::leak(Box::default()),
        }
    }

    /// Notes that sectors are in use.
    #[inline]
    pub fn note_use(&self) {
        if !self.was_used.load(Relaxed) {
            self.was_used.store(true, Relaxed);
        }
    }

    /// Whether sectors have been used since the last call.
    pub fn take_was_used(&self) -> bool {
        self.was_used.swap(false, Relaxed)
    }

    /// Removes every sector of a line that has stopped being shared, by way of the lenders if it is dirty. Any number of
    /// threads may do so at once; each gives up when the recall `is_due` no longer, as another has finished it.
    pub fn flush_line(&self, line: Range<usize>, occupancy: &Occupancy, is_due: impl Fn() -> bool) {
        self.flush(self.table.index.ways_of(occupancy.regions(line.start)), |address| line.contains(&address), is_due);
    }

    /// Removes all sectors, when no line is shared. False if it has given up, as that `is_due` no longer.
    pub fn flush_all(&self, is_due: impl Fn() -> bool) -> bool {
        self.table.index.0.iter().for_each(Set::wait_unlocked);
        let is_flushed = self.flush((0..).take(self.table.ring.len()).collect(), |_| true, is_due);
        let _signals = self.lenders.block_signals();
        self.spares.free();
        self.outbox.free();
        is_flushed
    }

    fn flush(&self, mut ways: Vec<u32>, is_meant: impl Fn(usize) -> bool, is_due: impl Fn() -> bool) -> bool {
        let mut wait = SpinWait::default();
        loop {
            let before = ways.len();
            ways.retain(|&way| !self.table.try_to_vacate(way, &is_meant));
            if ways.is_empty() || !is_due() {
                return ways.is_empty();
            }
            let batches = ways.chunks(self.batch_blocks() * BLOCK_WAYS).take_while(|_| is_due());
            batches.for_each(|batch| self.write_back(batch.iter().copied()));
            self.lenders.finish_own_writes();
            if ways.len() == before {
                self.lenders.help_writes(&mut wait);
            }
        }
    }

    /// This thread's predictor, which it takes now if it has none of its own.
    pub(crate) fn take_predictor(&self) -> Predictor {
        let own = Own::get();
        if !own.has_predictor.replace(true) {
            own.predictor.set(self.table.predictors.take());
        }
        own.predictor.get()
    }

    /// An address's sector, which is given a way now if need be. `None` if the address is to be used in place.
    #[inline(always)]
    pub(crate) fn find_or_add(&self, lines: &impl Lines, address: usize) -> Option<SectorRef> {
        if lines.is_shared(address)
            && let Ok(sector) = self.try_to_add(lines, address)
        {
            return Some(sector);
        }
        self.add_anyhow(lines, address)
    }

    #[inline(always)]
    fn try_to_add(&self, lines: &impl Lines, address: usize) -> Result<SectorRef, Refusal> {
        self.table.find_or_add(address, &Own::get().block, || lines.occupancy(address).admit(address))
    }

    /// Shares the address's line and makes room for its sector, as need be.
    #[cold]
    fn add_anyhow(&self, lines: &impl Lines, address: usize) -> Option<SectorRef> {
        let mut refusals = (0, SpinWait::default());
        while lines.share(address) {
            match self.try_to_add(lines, address) {
                Ok(sector) => return Some(sector),
                Err(refusal) => self.make_room(address, refusal, &mut refusals),
            }
        }
        None
    }

    /// Takes a step towards a way for an address, which has been refused one `count` times already.
    #[cold]
    fn make_room(&self, address: usize, refusal: Refusal, (count, wait): &mut (usize, SpinWait)) {
        *count += 1;
        match refusal {
            Refusal::Unshared => wait.pause(),
            Refusal::NoBlock => self.take_block(),
            Refusal::NoEntry => {
                let mut ways: Vec<_> = self.table.index.set_of(address).ways().collect();
                let hand = self.table.ring.hand();
                ways.sort_unstable_by_key(|&way| way.wrapping_sub(hand));
                if !ways.iter().any(|&way| self.table.try_to_vacate(way, |_| true)) {
                    self.write_back(ways);
                    self.lenders.help_writes(wait);
                }
            }
        }
        if count.is_multiple_of(self.batch_blocks()) {
            self.lenders.help_writes(wait);
        }
    }

    fn batch_blocks(&self) -> usize {
        (self.table.ring.blocks() / RING_DIVISOR).min(MAX_BATCH_BLOCKS)
    }

    /// Whoever moves the hand into a new batch of blocks cleans the batch that lies some way ahead.
    fn take_block(&self) {
        self.take_predictor();
        let (ring, batch) = (&self.table.ring, self.batch_blocks() as u64);
        let count = self.table.take_block(&Own::get().block);
        if count.is_multiple_of(batch) {
            let first = count + (ring.blocks() * CLEANING_EIGHTHS / 8) as u64;
            self.write_back((first..first + batch).flat_map(|count| ring.block(count)));
        }
    }

    /// Sends the dirty sectors among those in some ways. It waits for this thread's earlier writes only if many are on their way.
    fn write_back(&self, ways: impl IntoIterator<Item = u32>) {
        // A signal handler that needed a sector between its packing and the request would wait for ever.
        let (_signals, ring) = (self.lenders.block_signals(), self.table.ring);
        if self.outbox.sectors_in_flight() > ring.len() / 4 {
            self.lenders.finish_own_writes();
        }
        let transfers = self.outbox.pack(ring, ways.into_iter(), |address| self.lenders.place(address));
        if !transfers.is_empty() {
            self.lenders.write_back(transfers);
        }
    }
}
