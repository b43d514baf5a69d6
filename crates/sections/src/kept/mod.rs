//! Far bytes that loops keep coming back for, kept in spare budget for all threads.
//!
//! A pinned object must fit whole. These need not: room is [granted](farside_cache::Room) by the time that it saves, and a thread
//! gives back what the grant no longer covers.
//!
//! **Invariant: kept bytes are used only under the version that their line had when they were requested.** A line's version moves
//! before any thread can store to it in place, and before a drain to it has completed. So they are what a fetch would bring.

pub mod columns;

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::Thread;
use std::time::Duration;

use farside_cache::{Cache, Room, SignalMask};
use farside_governor::grants::Want;

use self::columns::Columns;

/// How often room is asked for, and given back: as often as the cache measures the process.
const PERIOD: Duration = Duration::from_millis(5);
/// About what a thread fetches in a second of its own processor time, on any link.
const BYTES_A_SECOND: f64 = 2e9;

static COLUMNS: OnceLock<Columns> = OnceLock::new();
static TENDER: OnceLock<Option<Thread>> = OnceLock::new();

/// Starts the thread, which sleeps while nothing is worth keeping. Without it no room is ever granted.
pub(crate) fn start(cache: &'static Cache) {
    let (columns, _inherited) = (COLUMNS.get_or_init(|| Columns::new(cache)), SignalMask::block_for_new_thread());
    let tend = move || {
        loop {
            if columns.tend() { std::thread::sleep(PERIOD) } else { std::thread::park() }
        }
    };
    TENDER.get_or_init(|| {
        Some(std::thread::Builder::new().name("farside-kept".into()).spawn(tend).ok()?.thread().clone())
    });
}

pub(crate) fn columns() -> &'static Columns {
    COLUMNS.get().expect("sections have been started")
}

/// Room, with the case for it.
struct Stake {
    room: Room,
    /// What was wanted again since the last period, and in about the last second.
    new_bytes: AtomicUsize,
    recent_bytes: AtomicUsize,
}

impl Stake {
    fn new(cache: &Cache) -> Self {
        Self { room: cache.buffers.room(), new_bytes: 0.into(), recent_bytes: 0.into() }
    }

    /// Counts bytes that keeping has saved, or would have.
    fn add(&self, bytes: usize) {
        if bytes > 0 && self.new_bytes.fetch_add(bytes, Relaxed) == 0 {
            TENDER.get().into_iter().flatten().for_each(Thread::unpark);
        }
    }

    /// Asks for up to `bytes`, once a period. False if nothing has been at stake for some seconds.
    fn renew(&self, bytes: usize) -> bool {
        let (periods, recent_bytes) = (1000 / PERIOD.subsec_millis() as usize, self.recent_bytes.load(Relaxed));
        let recent_bytes = recent_bytes - recent_bytes.div_ceil(periods) + self.new_bytes.swap(0, Relaxed);
        self.recent_bytes.store(recent_bytes, Relaxed);
        if recent_bytes > 0 || self.room.granted_bytes() > 0 {
            self.room.ask(Want { bytes, stake: recent_bytes as f64 / BYTES_A_SECOND });
        }
        recent_bytes > 0
    }
}
