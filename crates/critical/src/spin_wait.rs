//! Waiting for something that no descriptor or futex announces.

use std::time::{Duration, Instant};

use crate::kept::Kept;

/// The state of one wait. It yields at first, as a wake-up costs more than a request to a lender, and sleeps later.
#[derive(Default)]
pub struct SpinWait {
    since: Option<Instant>,
}

impl SpinWait {
    const YIELD_NS: u64 = 300_000;
    const LONGEST_SLEEP: Duration = Duration::from_millis(1);
    const SPINS: u32 = 256;

    /// Waits for a lock that is held only for a few instructions, unless its holder loses its core.
    #[cold]
    pub fn until<T>(mut look: impl FnMut() -> Option<T>) -> T {
        let (mut spins, mut wait) = (0..Self::SPINS, Self::default());
        loop {
            match look() {
                Some(seen) => return seen,
                None if spins.next().is_some() => std::hint::spin_loop(),
                None => wait.pause(),
            }
        }
    }

    /// Lets other threads run, for longer as the wait goes on.
    pub fn pause(&mut self) {
        let _kept = Kept::new();
        match self.waited_ns() {
            ..Self::YIELD_NS => std::thread::yield_now(),
            waited_ns => std::thread::sleep(Duration::from_nanos(waited_ns / 16).min(Self::LONGEST_SLEEP)),
        }
    }

    /// The time since the first call of this method or of `pause`.
    pub fn waited_ns(&mut self) -> u64 {
        u64::try_from(self.since.get_or_insert_with(Instant::now).elapsed().as_nanos()).unwrap_or(u64::MAX)
    }
}
