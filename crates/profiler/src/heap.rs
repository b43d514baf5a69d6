//! What the program has allocated, by calling context.
//!
//! A small allocation takes no lock. Large ones are also numbered, so that two from one context can be told apart.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use farside_plan::{Context, ContextId, LOCAL_SHARE_VARIABLE, Profile, Snapshot};
use parking_lot::{Mutex, RwLock};

use crate::recency;
use crate::shadow::{GRANULE_BYTES, OWNER_LIMIT, Owner, Shadow};
use crate::timeline::Timeline;

const LARGE_BYTES: usize = 32 << 10;
/// Later contexts share the last one.
const MAX_CONTEXTS: u32 = 1 << 16;
/// A snapshot is taken each time that this part of the peak has been allocated or freed.
const SNAPSHOTS_PER_PEAK: u64 = 128;
/// A context that holds less than this part of the peak is left out of a snapshot.
const SNAPSHOT_RESOLUTION: u64 = 1 << 15;

/// The calls nearest the allocator, innermost first, padded with zeros.
pub type CallStack = [u64; 8];

/// A large allocation, live or not.
#[derive(Clone)]
pub struct Object {
    pub context: ContextId,
    pub range: Range<usize>,
}

#[derive(Default)]
struct Account {
    allocations: AtomicU64,
    allocated_bytes: AtomicU64,
    live_bytes: AtomicU64,
}

pub struct Heap {
    shadow: Shadow,
    contexts: Mutex<HashMap<CallStack, ContextId>>,
    accounts: Box<[Account]>,
    objects: RwLock<Vec<Object>>,
    live_bytes: AtomicU64,
    peak_bytes: AtomicU64,
    /// Allocated or freed since the last snapshot.
    turnover_bytes: AtomicU64,
    timeline: Mutex<Timeline>,
    started: Instant,
    local_share: f64,
}

impl Heap {
    pub fn new() -> Self {
        Self {
            shadow: Shadow::new(),
            contexts: Mutex::default(),
            accounts: (0..MAX_CONTEXTS).map(|_| Account::default()).collect(),
            objects: RwLock::default(),
            live_bytes: AtomicU64::new(0),
            peak_bytes: AtomicU64::new(0),
            turnover_bytes: AtomicU64::new(0),
            timeline: Mutex::default(),
            started: Instant::now(),
            local_share: std::env::var(LOCAL_SHARE_VARIABLE)
                .ok()
                .and_then(|share| share.parse().ok())
                .unwrap_or_default(),
        }
    }

    pub fn context(&self, calls: CallStack) -> ContextId {
        let mut contexts = self.contexts.lock();
        match u32::try_from(contexts.len()) {
            Ok(next) if next < MAX_CONTEXTS => *contexts.entry(calls).or_insert(next),
            _ => contexts.get(&calls).copied().unwrap_or(MAX_CONTEXTS - 1),
        }
    }

    pub fn owner(&self, address: usize) -> Option<Owner> {
        self.shadow.owner(address)
    }

    pub fn object(&self, number: u32) -> Object {
        self.objects.read()[number as usize].clone()
    }

    pub fn peak_bytes(&self) -> u64 {
        self.peak_bytes.load(Relaxed)
    }

    pub fn allocate(&self, address: usize, bytes: usize, context: ContextId) {
        if address == 0 {
            return;
        }
        let range = address..address + bytes.max(1).next_multiple_of(GRANULE_BYTES);
        let owner = if bytes < LARGE_BYTES {
            Owner::Small(context)
        } else {
            let mut objects = self.objects.write();
            let Some(number) = u32::try_from(objects.len()).ok().filter(|&number| number < OWNER_LIMIT) else { return };
            objects.push(Object { context, range: range.clone() });
            Owner::Large(number)
        };
        let bytes = range.len() as u64;
        self.shadow.insert(range, owner);

        let account = &self.accounts[context as usize];
        account.allocations.fetch_add(1, Relaxed);
        account.allocated_bytes.fetch_add(bytes, Relaxed);
        account.live_bytes.fetch_add(bytes, Relaxed);
        let live_bytes = self.live_bytes.fetch_add(bytes, Relaxed) + bytes;
        if live_bytes > self.peak_bytes() {
            self.peak_bytes.fetch_max(live_bytes, Relaxed);
        }
        self.turn_over(bytes);
    }

    /// Ignores an address at which no known allocation begins.
    pub fn free(&self, address: usize) {
        let Some(owner) = self.shadow.owner_starting_at(address) else { return };
        let Object { context, range } = match owner {
            Owner::Small(context) => {
                Object { context, range: address..address + self.shadow.small_bytes(address, owner) }
            }
            Owner::Large(number) => self.object(number),
        };
        let bytes = range.len() as u64;
        self.shadow.remove(range, owner);
        self.accounts[context as usize].live_bytes.fetch_sub(bytes, Relaxed);
        self.live_bytes.fetch_sub(bytes, Relaxed);
        self.turn_over(bytes);
    }

    /// The profile so far, without its functions.
    pub fn profile(&self) -> Profile {
        self.snapshot();
        let timeline = self.timeline.lock().snapshots().to_vec();
        let stacks = self.contexts.lock();
        let mut contexts = vec![Context::default(); stacks.len()];
        for (calls, &id) in stacks.iter() {
            let account = &self.accounts[id as usize];
            contexts[id as usize] = Context {
                calls: calls.iter().copied().take_while(|&call| call != 0).collect(),
                allocations: account.allocations.load(Relaxed),
                allocated_bytes: account.allocated_bytes.load(Relaxed),
            };
        }
        Profile { peak_bytes: self.peak_bytes(), duration_us: self.now_us(), contexts, timeline, ..Profile::default() }
    }

    fn turn_over(&self, bytes: u64) {
        let due_bytes = (self.peak_bytes() / SNAPSHOTS_PER_PEAK).max(LARGE_BYTES as u64);
        if self.turnover_bytes.fetch_add(bytes, Relaxed) + bytes >= due_bytes {
            self.turnover_bytes.store(0, Relaxed);
            self.snapshot();
        }
    }

    fn snapshot(&self) {
        let context_count = self.contexts.lock().len();
        recency::note_peak(self.peak_bytes(), self.local_share);
        let least_bytes = self.peak_bytes() / SNAPSHOT_RESOLUTION;
        let mut timeline = self.timeline.lock();
        let held =
            (0..).zip(&self.accounts[..context_count]).map(|(id, account)| (id, account.live_bytes.load(Relaxed)));
        let live_bytes = held.filter(|&(_, bytes)| bytes > least_bytes).collect();
        timeline.push(Snapshot { at_us: self.now_us(), live_bytes });
    }

    fn now_us(&self) -> u64 {
        self.started.elapsed().as_micros().try_into().unwrap_or(u64::MAX)
    }
}

#[cfg(test)]
mod tests {
    use farside_plan::Document;

    use super::*;

    #[test]
    fn the_peak_counts_only_what_is_live_together() {
        let heap = Heap::new();
        let [first, second] = [1, 2].map(|call| heap.context([call, 0, 0, 0, 0, 0, 0, 0]));
        heap.allocate(1 << 30, 1 << 20, first);
        heap.allocate(1 << 20, 24, second);
        heap.free(1 << 30);
        heap.free(12_345);
        heap.allocate(1 << 30, 1 << 19, second);

        let profile = heap.profile();
        profile.validate().unwrap();
        assert_eq!(profile.peak_bytes, (1 << 20) + 32);
        assert_eq!(profile.contexts[1], Context { calls: vec![2], allocations: 2, allocated_bytes: (1 << 19) + 32 });
        assert_eq!(profile.timeline.last().unwrap().live_bytes, [(second, (1 << 19) + 32)].into());
    }
}
