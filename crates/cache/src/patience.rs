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
