//! The hot records of skewed gathers, in a table for each width that all threads share.
//!
//! A record's *key* is its address and its line's version, so a store leaves it unreachable. A slot is filled once, by the first of a
//! sample of the fetched records that hashes there. Hot ones come first, and nothing is replaced, so readers need no lock. A table
//! that seldom hits is dropped whole.
//!
//! A look-up is a miss of the processor's cache, which costs a job more than it saves on a fast link. So tables are made only while
//! threads wait for longer than that (journal/kept-fields-and-hot-records.md).

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use farside_abi::{FAR_BASE, FAR_BITS, LINE_BYTES};
use farside_cache::{Buffer, Cache};
use farside_governor::backoff::Backoff;
use parking_lot::RwLock;

use super::Stake;
use crate::buffers::transfer::straddles;
use crate::buffers::{copy, zero};

/// One fetched record in this many is offered. A table is judged each time that it has had as many look-ups for each slot, and
/// takes one part in as many of the budget.
pub(crate) const SAMPLE: usize = 8;
/// Twice what a look-up takes.
const LONG_WAIT_A_RECORD: Duration = Duration::from_nanos(16);
/// A thread's waits are taken over this many records: several batches.
const WINDOW_RECORDS: u32 = 1 << 19;

const VACANT: u64 = 0;
/// The first far line is never allocated, so this is no key.
const FILLING: u64 = 1;

/// Names a record as it is now. `None` if it is not plainly on the lenders, or its line has changed too often to tell.
#[inline]
pub(crate) fn key_of(cache: &Cache, record: usize, record_bytes: usize) -> Option<u64> {
    let version = cache.table.version(record);
    cache.homes().on_lenders(record).filter(|_| !straddles(record, record_bytes))?;
    Some(version.checked_mul(1 << FAR_BITS)? | (record - FAR_BASE) as u64)
}

/// Slots of a key and a record.
pub(crate) struct Table {
    record_bytes: usize,
    slot_bytes: usize,
    slots: usize,
    look_ups: AtomicUsize,
    hits: AtomicUsize,
    memory: Buffer,
}

impl Table {
    fn new(memory: Buffer, record_bytes: usize) -> Self {
        if !memory.is_zeroed() {
            // SAFETY: the table owns these bytes.
            unsafe { zero(memory.as_ptr().addr(), memory.bytes()) };
        }
        let slot_bytes = (size_of::<u64>() + record_bytes).next_multiple_of(size_of::<u64>());
        Self {
            record_bytes,
            slot_bytes,
            slots: memory.bytes() / slot_bytes,
            look_ups: 0.into(),
            hits: 0.into(),
            memory,
        }
    }

    /// The key in a key's slot, and the address of the record there.
    #[inline]
    #[expect(clippy::cast_possible_truncation, reason = "it is below the number of slots")]
    fn slot(&self, key: u64) -> (&AtomicU64, usize) {
        let hash = key.wrapping_mul(farside_abi::INDEX_FACTOR as u64);
        let slot = self.memory.as_ptr().addr()
            + ((u128::from(hash) * self.slots as u128) >> u64::BITS) as usize * self.slot_bytes;
        // SAFETY: the slot is in the memory, aligned, and its key is only used atomically.
        (unsafe { AtomicU64::from_ptr(slot as *mut u64) }, slot + size_of::<u64>())
    }

    #[inline]
    pub fn prefetch(&self, key: u64) {
        // SAFETY: a prefetch never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(self.slot(key).0.as_ptr().cast()) };
    }

    /// Where a record is, for as long as the table lives.
    #[inline]
    pub fn get(&self, key: u64) -> Option<usize> {
        let (found, record) = self.slot(key);
        (found.load(Acquire) == key).then_some(record)
    }

    /// # Safety
    ///
    /// `place` must hold the record, which was requested after its key had been taken.
    pub unsafe fn offer(&self, key: u64, place: usize) {
        let (found, record) = self.slot(key);
        if found.load(Relaxed) == VACANT && found.compare_exchange(VACANT, FILLING, Relaxed, Relaxed).is_ok() {
            // SAFETY: the caller's; and nobody else uses the slot until it has a key.
            unsafe { copy(place, record, self.record_bytes) };
            found.store(key, Release);
        }
    }

    pub fn is_vacant(&self, key: u64) -> bool {
        self.slot(key).0.load(Relaxed) == VACANT
    }

    fn seldom_hits(&self) -> bool {
        self.look_ups.load(Relaxed) >= SAMPLE * self.slots
            && 4 * self.hits.swap(0, Relaxed) < self.look_ups.swap(0, Relaxed)
    }
}

#[derive(Default)]
struct Width {
    table: Option<Arc<Table>>,
    is_wanted: bool,
    backoff: Backoff,
}

pub(crate) struct HotRecords {
    cache: &'static Cache,
    stake: Stake,
    /// By the bytes in a record.
    widths: RwLock<BTreeMap<usize, Width>>,
}

/// Counts records that this thread wants. True if it has waited long for them in each of its last few windows.
fn is_starved(records: usize) -> bool {
    thread_local! {
        /// The window's records, the thread's waits before it, and how many windows in a row had long ones.
        static WINDOW: Cell<(usize, Duration, u8)> = const { Cell::new((0, Duration::ZERO, 0)) };
    }
    let (earlier, before, streak) = WINDOW.get();
    WINDOW.set((earlier + records, before, streak));
    if earlier + records >= WINDOW_RECORDS as usize {
        let waits = farside_cache::own_stall_time();
        let is_long = waits.saturating_sub(before) > WINDOW_RECORDS * LONG_WAIT_A_RECORD;
        WINDOW.set((0, waits, if is_long { streak.saturating_add(1) } else { 0 }));
    }
    usize::from(streak) >= SAMPLE
}

impl HotRecords {
    pub(super) fn new(cache: &'static Cache) -> Self {
        Self { cache, stake: Stake::new(cache), widths: RwLock::default() }
    }

    /// The table in which to look up this many records, if there is one.
    pub fn table(&self, record_bytes: usize, records: usize) -> Option<Arc<Table>> {
        let table = self.widths.read().get(&record_bytes).and_then(|width| width.table.clone());
        if is_starved(records) && table.is_none() {
            self.widths.write().entry(record_bytes).or_default().is_wanted = true;
            self.stake.add(records * record_bytes);
        }
        table
    }

    pub fn count(&self, table: &Table, look_ups: usize, hits: usize) {
        table.look_ups.fetch_add(look_ups, Relaxed);
        table.hits.fetch_add(hits, Relaxed);
        self.stake.add(hits * table.slot_bytes);
    }

    /// Renews the grant, and drops and makes tables. False if nothing is left to tend.
    pub(super) fn tend(&self) -> bool {
        let (room, widths) = (&self.stake.room, self.widths.read().len());
        let is_in_use = self.stake.renew(widths * (self.cache.budget_bytes() / SAMPLE));
        let (mut wanted, mut dropped) = (Vec::new(), None);
        for (&record_bytes, width) in self.widths.write().iter_mut() {
            let must_go = |table: &mut Arc<Table>| {
                dropped.is_none() && (room.used_bytes() > room.granted_bytes() || table.seldom_hits())
            };
            if let Some(table) = width.table.take_if(must_go) {
                dropped = Some(table);
                width.backoff.fail();
            }
            if std::mem::take(&mut width.is_wanted) && width.table.is_none() && width.backoff.take_chance() {
                wanted.push(record_bytes);
            }
        }
        drop(dropped);
        for record_bytes in wanted {
            let bytes = self.stake.safe_bytes() / widths / LINE_BYTES * LINE_BYTES;
            let memory = (bytes > SAMPLE * record_bytes).then(|| self.cache.buffers.borrow_in(room, bytes)).flatten();
            let table = memory.map(|memory| Arc::new(Table::new(memory, record_bytes)));
            self.widths.write().entry(record_bytes).or_default().table = table;
        }
        is_in_use || room.used_bytes() > 0
    }
}
