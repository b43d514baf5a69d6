//! Holds back a worker's threads while they write over inherited memory faster than it is [adopted](crate::mappings::adoption).

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use rustix::fs::{Dir, Mode, OFlags};
use rustix::thread::futex::{self, Flags, Timespec};

use crate::cpu_timer::CpuTimer;
use crate::own_threads;

/// A thread runs this long between two waits.
const PERIOD: Duration = Duration::from_millis(1);
/// It may hold a lock that the adoption needs.
const LONGEST_WAIT: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

static ARE_ON: AtomicU32 = AtomicU32::new(0);

/// While it lives, each thread that runs is sent a timer's signal.
pub(crate) struct Brakes(Vec<CpuTimer>);

impl Brakes {
    pub(crate) fn apply() -> Self {
        // The standard library would list them by `opendir`, which calls the program's `malloc`.
        let list = || {
            let folder = rustix::fs::open(c"/proc/self/task", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
            let entries = folder.and_then(Dir::new).into_iter().flatten().map_while(Result::ok);
            entries.filter_map(|entry| entry.file_name().to_str().ok()?.parse().ok()).collect::<Vec<_>>()
        };
        ARE_ON.store(1, SeqCst);
        Self(
            farside_shelter::privately(list)
                .into_iter()
                .filter(|&id| !own_threads::has(id))
                .filter_map(CpuTimer::new)
                .inspect(|it| it.set(PERIOD))
                .collect(),
        )
    }

    /// Call it on that signal, on a thread of the program's.
    pub(crate) fn heed() {
        let _ = futex::wait(&ARE_ON, Flags::PRIVATE, 1, Some(&LONGEST_WAIT));
    }
}

impl Drop for Brakes {
    fn drop(&mut self) {
        self.0.drain(..).for_each(CpuTimer::delete);
        ARE_ON.store(0, SeqCst);
        let _ = futex::wake(&ARE_ON, Flags::PRIVATE, i32::MAX.cast_unsigned());
    }
}
