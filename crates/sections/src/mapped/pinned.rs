//! The objects that are pinned in local memory. The governor decides; this file keeps the list, and fetches them.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use farside_abi::LINE_BYTES;
use farside_cache::{Cache, Intent, Object};
use farside_governor::budget::{Bid, Budget, FORGOTTEN, Fallback, Pinned};
use parking_lot::Mutex;

use super::prefetch::{LINES_AHEAD, prefetch};
use crate::counters::Counters;
use crate::job::Job;

/// Weighing a bid takes a time that grows with the number of pins, under a lock that all threads share. So beyond this many
/// pins, other objects are refused for `REST_FACTOR` times as long as the last bid took.
pub(crate) const MANY_PINS: usize = 256;
const REST_FACTOR: u32 = 16;

/// A section's wish to use an object in place.
#[derive(Clone, Copy)]
pub(crate) struct Request {
    pub object: Object,
    /// Without one, it only shares a pin that is there already.
    pub bid: Option<Bid>,
    /// An address that stands for the section's nest.
    pub nest: usize,
}

/// One pinned object.
pub(crate) struct Pin {
    pub object: Object,
    pub range: Range<usize>,
    bid: Bid,
    used_ms: AtomicU64,
    /// The last nest to take it for a section that has no private buffers.
    needy_nest: AtomicUsize,
    is_loaded: AtomicBool,
    ended: AtomicBool,
}

impl Pin {
    /// Notes that a loop still uses the object. False if it is no longer pinned.
    pub fn renew(&self, now: Duration) -> bool {
        let now_ms = millis(now);
        // Threads share this word, so it is written only once a millisecond.
        if self.used_ms.load(Relaxed) < now_ms {
            self.used_ms.store(now_ms, Relaxed);
        }
        !self.ended.load(Relaxed)
    }

    /// Notes that no buffer of this nest can stand in for it.
    pub fn note_need(&self, nest: usize) {
        self.needy_nest.store(nest, Relaxed);
    }

    /// Whether the object is still small enough to be pinned, if it were the only one.
    pub fn fits(&self, cache: &Cache) -> bool {
        fits(cache, self.object, self.bid)
    }

    /// False once the object has been freed, moved or unpinned.
    fn is_there(&self) -> bool {
        self.object.is_pinned() && self.object.range() == self.range
    }

    fn describe(&self, now: Duration) -> Pinned {
        let idle_ms = millis(now).saturating_sub(self.used_ms.load(Relaxed));
        let idle = if self.is_loaded.load(Relaxed) { Duration::from_millis(idle_ms) } else { Duration::ZERO };
        Pinned { bytes: self.object.committed_bytes(), bid: self.bid, idle }
    }
}

/// All that the job has pinned.
pub(crate) static PINNED: PinnedObjects = PinnedObjects {
    pins: Mutex::new(Vec::new()),
    line_fetch_ns: AtomicU64::new(0),
    rests_until_ms: AtomicU64::new(0),
    random_bytes: AtomicUsize::new(0),
    refused_bytes: AtomicUsize::new(0),
    refused_until_ms: AtomicU64::new(0),
    unearned_bytes: AtomicU64::new(0),
};

pub(crate) struct PinnedObjects {
    pins: Mutex<Vec<Arc<Pin>>>,
    /// How long the last object that had to be fetched took for each line.
    line_fetch_ns: AtomicU64,
    /// See [`MANY_PINS`].
    rests_until_ms: AtomicU64,
    /// The size of the pinned objects that are used at random.
    random_bytes: AtomicUsize,
    /// The size of the last object that only buffers have kept out, and until when that counts.
    refused_bytes: AtomicUsize,
    refused_until_ms: AtomicU64,
    /// What has been fetched for loops that could have used buffers, less what their iterations would have cost there.
    unearned_bytes: AtomicU64,
}

impl PinnedObjects {
    /// The room that objects which are used at random need. One that no buffer can stand in for counts even if it has been
    /// refused, or buffers would keep its place for good.
    pub fn needed_bytes(&self, now: Duration) -> usize {
        let is_recent = millis(now) < self.refused_until_ms.load(Relaxed);
        self.random_bytes.load(Relaxed) + if is_recent { self.refused_bytes.load(Relaxed) } else { 0 }
    }

    fn count_random(&self, pins: &[Arc<Pin>]) {
        let random = pins.iter().filter(|pin| pin.bid.fallback != Fallback::Sweeps);
        self.random_bytes.store(random.map(|pin| pin.object.committed_bytes()).sum(), Relaxed);
    }

    fn note_refusal(&self, cache: &Cache, bytes: usize, fallback: Fallback, now: Duration) {
        let most_bytes = Budget::most_pinned_bytes(cache.budget_bytes(), fallback);
        if fallback > Fallback::Buffers && self.random_bytes.load(Relaxed) + bytes <= most_bytes {
            self.refused_bytes.store(bytes, Relaxed);
            self.refused_until_ms.store(millis(now + FORGOTTEN), Relaxed);
        }
    }

    /// Unpins the objects that the budget can no longer hold, or that no loop has used for a long time.
    pub fn expire(&self, cache: &Cache, now: Duration) {
        if let Some(mut pins) = self.pins.try_lock() {
            prune(&mut pins, cache, now);
            self.count_random(&pins);
        }
    }

    /// The object's pin, if it has one or the bid wins it one.
    pub fn admit(&self, cache: &Cache, request: Request, now: Duration) -> Option<Arc<Pin>> {
        let Request { object, bid, .. } = request;
        let is_refused = || !object.is_pinned() && millis(now) < self.rests_until_ms.load(Relaxed);
        if is_refused() || !object.is_pinned() && bid.is_none_or(|bid| !fits(cache, object, bid)) {
            return None;
        }
        let mut pins = self.pins.lock();
        if pins.len() <= MANY_PINS {
            return self.weigh(&mut pins, cache, request, now);
        }
        if let Some(pin) = pins.iter().find(|pin| pin.object == object && pin.is_there()) {
            pin.renew(now);
            return Some(Arc::clone(pin));
        }
        if is_refused() {
            return None;
        }
        let began = Instant::now();
        let pin = self.weigh(&mut pins, cache, request, now);
        self.rests_until_ms.store(millis(now + REST_FACTOR * began.elapsed()) + 1, Relaxed);
        pin
    }

    fn weigh(
        &self,
        pins: &mut Vec<Arc<Pin>>,
        cache: &Cache,
        Request { object, bid, nest }: Request,
        now: Duration,
    ) -> Option<Arc<Pin>> {
        // The bidder's nest is running, so what it needs is not idle, however long ago it last said so.
        if bid.is_some_and(|bid| bid.fallback == Fallback::Buffers) {
            pins.iter().filter(|pin| pin.needy_nest.load(Relaxed) == nest).for_each(|pin| _ = pin.renew(now));
        }
        prune(pins, cache, now);
        if let Some(pin) = pins.iter().find(|pin| pin.object == object) {
            pin.renew(now);
            return Some(Arc::clone(pin));
        }

        let bid = bid.unwrap_or(Bid { density: object.density(), fallback: Fallback::Buffers });
        let line_time = Duration::from_nanos(self.line_fetch_ns.load(Relaxed));
        let fetch_time = |bytes: usize| line_time.saturating_mul((bytes / LINE_BYTES).try_into().unwrap_or(u32::MAX));
        let leaving = budget(cache).admit(&describe(pins, now), (object.committed_bytes(), bid), fetch_time);
        end(pins, cache, leaving.as_deref().unwrap_or_default());
        cache.pager.pin(object, leaving.is_some());
        // Without hints nothing can be kept, and a pin would load the whole object again at every miss.
        if !object.is_pinned() {
            self.count_random(pins);
            self.note_refusal(cache, object.committed_bytes(), bid.fallback, now);
            return None;
        }
        let (used_ms, (needy_nest, is_loaded, ended)) = (AtomicU64::new(millis(now)), Default::default());
        pins.push(Arc::new(Pin { object, range: object.range(), bid, used_ms, needy_nest, is_loaded, ended }));
        pins.last().cloned()
    }

    /// Whether loops that could use buffers have lately fetched more than all the room for pins, without using it. Then they
    /// pick among more objects than fit, and each further pin would only push another out.
    pub fn is_in_debt(&self, cache: &Cache) -> bool {
        self.unearned_bytes.load(Relaxed) > Budget::most_pinned_bytes(cache.budget_bytes(), Fallback::Buffers) as u64
    }

    /// Such a loop has fetched this much to pin it.
    pub fn charge(&self, bytes: u64) {
        self.unearned_bytes.fetch_add(bytes, Relaxed);
    }

    /// Such a loop has used this many bytes.
    pub fn earn(&self, bytes: u64) {
        _ = self.unearned_bytes.fetch_update(Relaxed, Relaxed, |debt| (debt > 0).then(|| debt.saturating_sub(bytes)));
    }

    /// Maps all of an object, or stops if its pin ends, and returns how much that has fetched. Threads that call this together
    /// share the work, as each skips what is under way.
    pub fn load(&self, job: &Job, pin: &Pin, intent: Intent, counters: &Counters) -> u64 {
        let (cache, object, lasts) = (job.cache, pin.object, |_: &usize| !pin.ended.load(Relaxed));
        let committed = object.range().step_by(LINE_BYTES).filter(|&line| cache.place(line).is_some());
        let lines: Vec<usize> = committed.take(object.committed_bytes() / LINE_BYTES).collect();
        let (mut mine, mut fetched_lines, began) = (std::collections::VecDeque::new(), 0, Instant::now());
        for line in lines.iter().copied().take_while(lasts) {
            if prefetch(cache, line, intent, counters) {
                mine.push_back(line);
                fetched_lines += 1;
            }
            if mine.len() > LINES_AHEAD {
                mine.pop_front().into_iter().for_each(|line| _ = cache.pager.require(line, intent));
            }
        }
        mine.into_iter().chain(lines).take_while(lasts).for_each(|line| _ = cache.pager.require(line, intent));
        pin.renew(job.now());
        pin.is_loaded.store(true, Relaxed);
        if let Some(line_time) = began.elapsed().checked_div(fetched_lines) {
            self.line_fetch_ns.store(line_time.as_nanos().try_into().unwrap_or(u64::MAX), Relaxed);
        }
        u64::from(fetched_lines) * LINE_BYTES as u64
    }
}

fn prune(pins: &mut Vec<Arc<Pin>>, cache: &Cache, now: Duration) {
    pins.retain(|pin| {
        let is_there = pin.is_there();
        pin.ended.store(!is_there, Relaxed);
        is_there
    });
    if !pins.is_empty() {
        let leaving = budget(cache).expel(&describe(pins, now));
        end(pins, cache, &leaving);
    }
}

fn end(pins: &mut Vec<Arc<Pin>>, cache: &Cache, leaving: &[usize]) {
    for pin in leaving.iter().map(|&index| &pins[index]) {
        pin.ended.store(true, Relaxed);
        cache.pager.pin(pin.object, false);
    }
    pins.retain(|pin| !pin.ended.load(Relaxed));
}

fn describe(pins: &[Arc<Pin>], now: Duration) -> Vec<Pinned> {
    pins.iter().map(|pin| pin.describe(now)).collect()
}

fn budget(cache: &Cache) -> Budget {
    let usage = cache.usage();
    Budget { bytes: cache.budget_bytes(), buffer_bytes: usage.buffer_bytes - usage.granted_bytes }
}

fn fits(cache: &Cache, object: Object, bid: Bid) -> bool {
    object.committed_bytes() <= Budget::most_pinned_bytes(cache.budget_bytes(), bid.fallback)
}

fn millis(time: Duration) -> u64 {
    u64::try_from(time.as_millis()).unwrap_or(u64::MAX)
}
