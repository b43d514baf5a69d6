//! Each thread's counts, and the entry points through which instrumented code reaches them.
//!
//! A thread's records are never freed. When it exits they pass to the next thread that starts, and at the end
//! [`collect`] adds them all up.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use farside_abi::profile::{Counts, Descriptor, STACK_DEPTH, ShadowStack};
use farside_plan::{ContextId, FunctionId, FunctionProfile};
use parking_lot::Mutex;

use crate::heap::{CallStack, Heap};
use crate::probe::{Probe, Sampler, bump};
use crate::recency;
use crate::recording::{Inside, recording, unseen, with_heap};

/// Tables of functions grow by this many at a time.
const SHELF_LENGTH: usize = 1024;
const SHELF_COUNT: usize = 4096;

static RECORDS: Mutex<Vec<&'static Record>> = Mutex::new(Vec::new());
static IDLE_THREADS: Mutex<Vec<&'static Thread>> = Mutex::new(Vec::new());
static NEXT_SLOT: AtomicU32 = AtomicU32::new(1);

thread_local! {
    static CURRENT: Cell<Option<&'static Thread>> = const { Cell::new(None) };
    static LEASE: Lease = const { Lease };
}

/// Hands the thread's records on when it exits.
struct Lease;

impl Drop for Lease {
    fn drop(&mut self) {
        let _inside = Inside::enter();
        // The main thread's destructors run inside `exit`, under callers that still use their records. They then share
        // them with at most a late new thread, which costs counts and nothing else.
        IDLE_THREADS.lock().extend(CURRENT.take());
    }
}

/// One thread's counts for one function.
#[repr(C)]
pub struct Record {
    /// What instrumented code sees. It must come first.
    tally: Counts,
    probes: Box<[Probe]>,
    entries: AtomicU64,
    function: FunctionId,
    counters: &'static [AtomicU64],
    samplers: Mutex<Box<[Option<Box<Sampler>>]>>,
}

type Shelf = Box<[OnceLock<&'static Record>]>;

pub struct Thread {
    stack: ShadowStack,
    /// Records by their function's slot.
    shelves: Box<[OnceLock<Shelf>]>,
    /// A cache of the heap's table, whose lock all threads share.
    contexts: Mutex<HashMap<CallStack, ContextId>>,
}

impl Thread {
    #[inline]
    pub fn current() -> &'static Self {
        CURRENT.get().unwrap_or_else(|| unseen(|_| Self::adopt()))
    }

    #[cold]
    fn adopt() -> &'static Self {
        let thread = IDLE_THREADS.lock().pop().unwrap_or_else(|| {
            Box::leak(Box::new(Self {
                stack: ShadowStack { depth: AtomicU64::new(0), calls: [const { AtomicU64::new(0) }; STACK_DEPTH] },
                shelves: (0..SHELF_COUNT).map(|_| OnceLock::new()).collect(),
                contexts: Mutex::default(),
            }))
        });
        thread.stack.depth.store(0, Relaxed);
        CURRENT.set(Some(thread));
        // This fails only while the thread is exiting, and then the records stay out of use.
        let _ = LEASE.try_with(|_| ());
        thread
    }

    /// The context of an allocation that is made now.
    pub fn context(&self, heap: &Heap) -> ContextId {
        let depth = usize::try_from(self.stack.depth.load(Relaxed)).unwrap_or(0);
        let call =
            |outwards: usize| Some(self.stack.calls[depth.checked_sub(outwards + 1)? % STACK_DEPTH].load(Relaxed));
        let calls = std::array::from_fn(|outwards| call(outwards).unwrap_or(0));
        *self.contexts.lock().entry(calls).or_insert_with(|| heap.context(calls))
    }

    #[inline]
    fn record(&self, slot: usize) -> Option<&'static Record> {
        self.shelves.get(slot / SHELF_LENGTH)?.get()?.get(slot % SHELF_LENGTH)?.get().copied()
    }

    #[cold]
    fn add_record(&'static self, function: &Descriptor) -> &'static Record {
        if function.slot.load(Relaxed) == 0 {
            let _ = function.slot.compare_exchange(0, NEXT_SLOT.fetch_add(1, Relaxed), Relaxed, Relaxed);
        }
        let slot = function.slot.load(Relaxed) as usize;
        let shelf =
            self.shelves[slot / SHELF_LENGTH].get_or_init(|| (0..SHELF_LENGTH).map(|_| OnceLock::new()).collect());
        shelf[slot % SHELF_LENGTH].get_or_init(|| {
            // One spare, so that there is a first counter to point at.
            let counters = &*Box::leak((0..=function.counter_count).map(|_| AtomicU64::new(0)).collect::<Box<[_]>>());
            let record = &*Box::leak(Box::new(Record {
                tally: Counts { stack: &self.stack, counters: &counters[0] },
                probes: (0..function.probe_count).map(|_| Probe::default()).collect(),
                entries: AtomicU64::new(0),
                function: FunctionId(function.id),
                counters: &counters[..function.counter_count as usize],
                samplers: Mutex::new((0..function.probe_count).map(|_| None).collect()),
            }));
            if recording().is_some() {
                RECORDS.lock().push(record);
            }
            record
        })
    }
}

impl Record {
    #[cold]
    fn sample(&self, index: usize) {
        with_heap(|heap| self.samplers.lock()[index].get_or_insert_default().sample(&self.probes, index, heap));
    }

    fn add_to(&self, profile: &mut FunctionProfile, heap: &Heap) {
        profile.entries += self.entries.load(Relaxed);
        profile.counters.resize(self.counters.len(), 0);
        for (sum, counter) in profile.counters.iter_mut().zip(self.counters) {
            *sum += counter.load(Relaxed);
        }
        for (index, (sampler, probe)) in self.samplers.lock().iter_mut().zip(&self.probes).enumerate() {
            let Some(sampler) = sampler else { continue };
            let access = profile.accesses.entry(index).or_default();
            access.threads += 1;
            access.count += probe.count.load(Relaxed);
            access.bulk_bytes += probe.bulk_bytes.load(Relaxed);
            access.page_faults += probe.page_faults.load(Relaxed);
            access.absorb(sampler.profile(probe, heap), 1.0);
        }
    }
}

/// Adds up the records of all threads.
pub fn collect(heap: &Heap) -> BTreeMap<FunctionId, FunctionProfile> {
    let mut functions = BTreeMap::new();
    let records = RECORDS.lock().clone();
    for record in records {
        record.add_to(functions.entry(record.function).or_default(), heap);
    }
    functions
}

/// Begins an instrumented function: two table look-ups, except the first time in each thread.
#[unsafe(no_mangle)]
extern "C" fn farside_profile_enter(function: &Descriptor) -> &'static Record {
    let thread = Thread::current();
    let known = thread.record(function.slot.load(Relaxed) as usize);
    let record = known.unwrap_or_else(|| unseen(|_| thread.add_record(function)));
    bump(&record.entries, 1);
    record
}

/// Counts an access: two stores and two comparisons, except in a burst or on a step to another page.
#[unsafe(no_mangle)]
extern "C" fn farside_profile_access(record: &Record, probe: u32, address: usize) {
    if record.probes[probe as usize].hit(address) {
        record.sample(probe as usize);
    }
}

/// Counts one half of a memory intrinsic.
#[unsafe(no_mangle)]
extern "C" fn farside_profile_bulk(record: &Record, probe: u32, address: usize, bytes: usize) {
    if bytes > 0 {
        bump(&record.probes[probe as usize].bulk_bytes, bytes as u64);
        farside_profile_access(record, probe, address);
        recency::sweep(address, bytes);
    }
}
