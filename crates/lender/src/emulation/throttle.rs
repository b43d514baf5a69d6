//! One direction of a link of limited bandwidth, shared by all of a lender's threads.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

/// Work may be queued this far ahead of the link, so that it never idles while a worker wakes up. No further, so
/// that it is the scheduler that decides what goes next.
const LEAD: Duration = Duration::from_micros(200);
/// Blocking transfers put this much on the link at a time, one after another.
const BURST: Duration = Duration::from_millis(10);

pub(crate) struct Throttle {
    /// The rate in bytes a second, and when the link will have carried all that it was given.
    link: Option<(u64, Mutex<Instant>)>,
    /// Held while a burst is on the link.
    burst: Mutex<()>,
    carried_bytes: AtomicU64,
}

impl Throttle {
    pub fn new(bytes_per_s: Option<u64>) -> Self {
        Self {
            link: bytes_per_s.map(|rate| (rate, Mutex::new(Instant::now()))),
            burst: Mutex::new(()),
            carried_bytes: AtomicU64::new(0),
        }
    }

    /// How long the link takes for all that it has been given so far.
    pub fn time_in_use(&self) -> Duration {
        let Some((bytes_per_s, _)) = self.link else { return Duration::ZERO };
        Duration::from_secs_f64(self.carried_bytes.load(Relaxed) as f64 / bytes_per_s as f64)
    }

    /// Puts bytes on the link, and returns when they will have crossed it.
    pub fn carry(&self, bytes: usize, now: Instant) -> Instant {
        let Some((bytes_per_s, free_at)) = self.link.as_ref().filter(|_| bytes > 0) else { return now };
        self.carried_bytes.fetch_add(bytes as u64, Relaxed);
        let mut free_at = free_at.lock();
        *free_at = now.max(*free_at) + Duration::from_secs_f64(bytes as f64 / *bytes_per_s as f64);
        *free_at
    }

    /// Blocks until the bytes have crossed. They go a little at a time, so that others' bytes pass between, as packets do.
    /// `on_crossed` is told the size of each part.
    pub fn wait_to_carry(&self, bytes: usize, mut on_crossed: impl FnMut(usize)) {
        let Some((bytes_per_s, _)) = self.link else { return on_crossed(bytes) };
        let burst_bytes =
            usize::try_from(u128::from(bytes_per_s) * BURST.as_millis() / 1000).unwrap_or(usize::MAX).max(1);
        for start in (0..bytes).step_by(burst_bytes) {
            let (burst, now) = (self.burst.lock(), Instant::now());
            let part_bytes = burst_bytes.min(bytes - start);
            std::thread::sleep(self.carry(part_bytes, now) - now);
            MutexGuard::unlock_fair(burst);
            on_crossed(part_bytes);
        }
    }

    /// When the link takes more, if it does not now.
    pub fn closed_until(&self, now: Instant) -> Option<Instant> {
        let free_at = *self.link.as_ref()?.1.lock();
        // Bursts follow each other without a gap. If they closed the link, nothing else would cross it until they ended.
        let lead = if self.burst.is_locked() { LEAD + BURST } else { LEAD };
        (free_at > now + lead).then(|| free_at - lead)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_leaves_the_link_open_for_one_turn_of_other_work() {
        let link = Throttle::new(Some(1_000_000));
        let (_burst, now) = (link.burst.lock(), Instant::now());
        link.carry(10_000, now);
        assert_eq!(link.closed_until(now), None);
        link.carry(16_000, now);
        assert!(link.closed_until(now).is_some());
    }
}
