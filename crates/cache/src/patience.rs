//! Waiting for something that no descriptor announces.

use std::time::Duration;

use crate::sys;

/// One wait. It yields at first, as a wake-up costs more than a request.
#[derive(Default)]
pub(crate) struct Patience {
    since_ns: Option<u64>,
}

impl Patience {
    const YIELD_NS: u64 = 300_000;
    const LONGEST_SLEEP: Duration = Duration::from_millis(1);
    const SPINS: u32 = 256;

    /// Waits for a lock that is held only for a few instructions, unless its holder loses its core.
    #[cold]
    pub fn spin<T>(mut look: impl FnMut() -> Option<T>) -> T {
        let (mut spins, mut patience) = (0..Self::SPINS, Self::default());
        loop {
            match look() {
                Some(seen) => return seen,
                None if spins.next().is_some() => std::hint::spin_loop(),
                None => patience.pause(),
            }
        }
    }

    pub fn pause(&mut self) {
        match self.waited_ns() {
            ..Self::YIELD_NS => std::thread::yield_now(),
            waited_ns => std::thread::sleep(Duration::from_nanos(waited_ns / 16).min(Self::LONGEST_SLEEP)),
        }
    }

    pub fn waited_ns(&mut self) -> u64 {
        let now_ns = sys::now_ns();
        now_ns - *self.since_ns.get_or_insert(now_ns)
    }
}
