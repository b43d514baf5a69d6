//! Which objects stay local. A plan gives densities, not sizes: the real budget is divided here, as loops ask for it.

mod strain;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use farside_abi::LINE_BYTES;
use farside_cache::{Cache, Intent, Object};
use parking_lot::Mutex;

use self::strain::Strain;
use crate::prefetch::prefetch;
use crate::tally::Tally;

/// The rest of the budget is for buffers, tiles and the fallback. An object that could be gathered instead gains too
/// little by staying to be worth squeezing them.
const RESIDENT_PERCENT: usize = 55;
/// The same, for one that would otherwise be reached through slivers, at several times the cost of a gather.
const SHARED_PERCENT: usize = 68;
/// The same, for an object whose loop would otherwise fault on nearly every access.
const NEEDY_PERCENT: usize = 86;
/// Residents and buffers together. Beyond that the cache would evict resident lines, each of which faults in whole.
const WITH_BUFFERS_PERCENT: usize = 95;
/// A resident that no loop has used for this long gives way to anyone.
const STALE_MS: u64 = 100;
/// The same, for a loop that has no other way to run.
const STALE_FOR_NEEDY_MS: u64 = 5;
/// After this long, it leaves unasked.
const FORGOTTEN_MS: u64 = 2000;
/// A resident in use gives way only to an object this much denser, or two loops would swap them for ever.
const DENSER: f32 = 2.0;

/// A section's case for keeping an object local.
#[derive(Clone, Copy)]
pub(crate) struct Bid {
    /// Accesses for each byte.
    pub density: f32,
    /// The section cannot buffer, so it would fault on nearly every access.
    pub needy: bool,
    /// It would use slivers.
    pub shares: bool,
}

impl Bid {
    fn ceiling_bytes(self, strain: &Strain, now: Duration) -> usize {
        if self.needy { usize::MAX } else { strain.ceiling_bytes(now) }
    }
}

/// One object's stay.
pub(crate) struct Stay {
    pub object: Object,
    pub range: Range<usize>,
    bid: Bid,
    used_ms: AtomicU64,
    ended: AtomicBool,
}

impl Stay {
    /// Notes that a loop still uses the object. False if it is no longer resident.
    pub fn renew(&self, now: Duration) -> bool {
        let now_ms = millis(now);
        // Threads share this line of memory, so it is written once a millisecond.
        if self.used_ms.load(Relaxed) < now_ms {
            self.used_ms.store(now_ms, Relaxed);
        }
        !self.ended.load(Relaxed)
    }

    fn idle_ms(&self, now: Duration) -> u64 {
        millis(now).saturating_sub(self.used_ms.load(Relaxed))
    }

    /// Whether the object is still small enough to be resident, if it were the only one.
    pub fn fits(&self, cache: &Cache) -> bool {
        self.object.committed_bytes() <= room_bytes(cache, self.bid)
    }

    fn bytes(&self) -> usize {
        self.object.committed_bytes()
    }

    fn end(&self, cache: &Cache) {
        self.ended.store(true, Relaxed);
        cache.keep(self.object, false);
    }

    fn yields_to(self: &Arc<Self>, bid: Bid, now: Duration) -> bool {
        let idle_ms = self.idle_ms(now);
        // On a slow machine, a loop that is using it may not have renewed it for a while. Its frame holds it, though.
        let is_stale = idle_ms > if Arc::strong_count(self) > 1 { FORGOTTEN_MS } else { STALE_MS };
        match (bid.needy, self.bid.needy) {
            (true, false) => true,
            (true, true) => idle_ms > STALE_FOR_NEEDY_MS,
            (false, true) => is_stale,
            (false, false) => is_stale || bid.density > DENSER * self.bid.density,
        }
    }
}

#[derive(Default)]
pub(crate) struct Residents(Mutex<(Vec<Arc<Stay>>, Strain)>);

impl Residents {
    /// Ends the stays of objects that the budget can no longer hold, or that no loop has used for a long time.
    pub fn expire(&self, cache: &Cache, now: Duration) {
        let (stays, strain) = &mut *self.0.lock();
        strain.note(stays.iter().map(|stay| stay.bytes()).sum(), cache.resident_fault_count(), now);
        Self::prune(stays, strain, cache, now);
    }

    fn prune(stays: &mut Vec<Arc<Stay>>, strain: &Strain, cache: &Cache, now: Duration) {
        stays.retain(|stay| {
            let is_there = stay.object.is_kept() && stay.object.range() == stay.range;
            // A frame that holds the stay may be in one long loop, which has no occasion to renew it.
            let is_wanted = Arc::strong_count(stay) > 1 || stay.idle_ms(now) < FORGOTTEN_MS;
            let lasts = is_there && is_wanted && stay.fits(cache);
            if is_there && !lasts {
                cache.keep(stay.object, false);
            }
            stay.ended.store(!lasts, Relaxed);
            lasts
        });
        stays.sort_by_cached_key(|stay| (stay.bid.needy, stay.bid.shares, stay.used_ms.load(Relaxed)));
        // What one resident has been admitted with, the others may stay with.
        let shares = stays.iter().any(|stay| stay.bid.shares);
        while let Some(first) = stays.first().map(|first| Bid { shares, ..first.bid })
            && stays.iter().map(|stay| stay.bytes()).sum::<usize>()
                > room_bytes(cache, first).min(unborrowed_bytes(cache)).min(first.ceiling_bytes(strain, now))
        {
            stays.remove(0).end(cache);
        }
    }

    /// The object's stay, if it has one or `bid` wins it one.
    pub fn admit(&self, cache: &Cache, object: Object, bid: Option<Bid>, now: Duration) -> Option<Arc<Stay>> {
        if !object.is_kept() && bid.is_none_or(|bid| object.committed_bytes() > room_bytes(cache, bid)) {
            return None;
        }
        let (stays, strain) = &mut *self.0.lock();
        Self::prune(stays, strain, cache, now);
        if let Some(stay) = stays.iter().find(|stay| stay.object == object) {
            stay.renew(now);
            return Some(Arc::clone(stay));
        }

        let bid = bid.unwrap_or(Bid { density: object.density(), needy: false, shares: false });
        let bytes = |stay: &Arc<Stay>| stay.bytes();
        let staying_bytes: usize = stays.iter().filter(|stay| !stay.yields_to(bid, now)).map(bytes).sum();
        // Buffers come and go, and an object that only just fitted beside them would have to be fetched again and again.
        let sixths = if bid.needy { 6 } else { 4 + usize::from(bid.shares) };
        let beside_buffers = unborrowed_bytes(cache) / 6 * sixths;
        let room_bytes = room_bytes(cache, bid).min(beside_buffers).min(bid.ceiling_bytes(strain, now));
        let Some(spare_bytes) =
            room_bytes.checked_sub(object.committed_bytes()).filter(|&spare| staying_bytes <= spare)
        else {
            cache.keep(object, false);
            return None;
        };
        // Other threads renew stays meanwhile, and a sort may panic if its keys change.
        stays.sort_by_cached_key(|stay| stay.used_ms.load(Relaxed));
        while stays.iter().map(bytes).sum::<usize>() > spare_bytes {
            let leaving = stays.iter().position(|stay| stay.yields_to(bid, now))?;
            stays.remove(leaving).end(cache);
        }

        cache.keep(object, true);
        // Without hints nothing can be kept, and a stay would load the whole object again at every miss.
        if !object.is_kept() {
            return None;
        }
        let (used_ms, ended) = (AtomicU64::new(millis(now)), AtomicBool::new(false));
        stays.push(Arc::new(Stay { object, range: object.range(), bid, used_ms, ended }));
        stays.last().cloned()
    }
}

/// Maps all of a resident object. Threads that call this together share the work, as each skips what is under way.
///
/// Returns whether this thread fetched any of it.
pub(crate) fn load(cache: &Cache, object: Object, intent: Intent, tally: &Tally) -> bool {
    const AHEAD_LINES: usize = 3;
    let committed = object.range().step_by(LINE_BYTES).filter(|&line| cache.place(line).is_some());
    let lines: Vec<usize> = committed.take(object.committed_bytes() / LINE_BYTES).collect();
    let mut mine = std::collections::VecDeque::new();
    for &line in &lines {
        if prefetch(cache, line, intent, tally) {
            mine.push_back(line);
        }
        if mine.len() > AHEAD_LINES {
            mine.pop_front().into_iter().for_each(|line| _ = cache.require(line, intent));
        }
    }
    let fetched = !mine.is_empty();
    mine.into_iter().chain(lines).for_each(|line| _ = cache.require(line, intent));
    fetched
}

fn room_bytes(cache: &Cache, bid: Bid) -> usize {
    let percent = match bid {
        Bid { needy: true, .. } => NEEDY_PERCENT,
        Bid { shares: true, .. } => SHARED_PERCENT,
        _ => RESIDENT_PERCENT,
    };
    cache.budget_bytes() / 100 * percent
}

/// What buffers leave to residents.
fn unborrowed_bytes(cache: &Cache) -> usize {
    (cache.budget_bytes() / 100 * WITH_BUFFERS_PERCENT).saturating_sub(cache.usage().buffer_bytes)
}

fn millis(time: Duration) -> u64 {
    u64::try_from(time.as_millis()).unwrap_or(u64::MAX)
}
