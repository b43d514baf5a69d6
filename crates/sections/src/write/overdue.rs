//! The thread that sends atomic stores which have waited in a buffer for too long.
//!
//! C, C++ and Rust let a relaxed store be late, but not for ever, and the loop that buffered it may never call the runtime
//! again: it can search on without another store, spin, or be stopped by a signal. So nothing is asked of that loop. This
//! thread looks at every such buffer once a [`PERIOD`], and a store waits for two periods at most before it is sent.
//!
//! A loop may also [wake it](offer_work) for a full buffer, but never relies on that.

use std::sync::{OnceLock, Weak};
use std::thread::Thread;
use std::time::{Duration, Instant};

use farside_cache::SignalMask;
use parking_lot::Mutex;

/// Several times what a busy loop takes to fill its log, so that such a loop is left to send full logs by itself.
const PERIOD: Duration = Duration::from_millis(20);
/// The thread's stack, which only has to hold a send.
const STACK_BYTES: usize = 512 << 10;

/// A buffer of stores.
pub(crate) trait Watched: Send + Sync {
    /// Sends what its loop has left to be sent, and its atomic stores unless that loop has done so since the last call.
    fn send_overdue(&self);
}

static BUFFERS: Mutex<Vec<Weak<dyn Watched>>> = Mutex::new(Vec::new());
static WATCHER: OnceLock<Option<Thread>> = OnceLock::new();
/// The thread that has filled a buffer last, and since when no other has.
static FILLER: Mutex<Option<(libc::pthread_t, Instant)>> = Mutex::new(None);

/// Starts the thread, which sleeps for as long as there is nothing to watch.
pub(crate) fn start() {
    let _inherited = SignalMask::block_for_new_thread();
    let builder = std::thread::Builder::new().name("farside-overdue".into()).stack_size(STACK_BYTES);
    WATCHER.get_or_init(|| Some(builder.spawn(run).ok()?.thread().clone()));
}

/// Watches a buffer until it is dropped. False if the thread could not be started: atomic stores must then run in place.
pub(crate) fn watch(buffer: Weak<dyn Watched>) -> bool {
    let Some(Some(watcher)) = WATCHER.get() else { return false };
    BUFFERS.lock().push(buffer);
    watcher.unpark();
    true
}

/// The caller has filled a buffer. Wakes the thread to send that, unless others fill buffers too, and so keep the cores busy.
pub(crate) fn offer_work() -> bool {
    // SAFETY: the call has no preconditions.
    let (caller, mut filler) = (unsafe { libc::pthread_self() }, FILLER.lock());
    filler.take_if(|(thread, _)| *thread != caller);
    let is_alone = filler.get_or_insert_with(|| (caller, Instant::now())).1.elapsed() > PERIOD;
    drop(filler);
    let Some(Some(watcher)) = WATCHER.get().filter(|_| is_alone) else { return false };
    watcher.unpark();
    true
}

fn run() {
    loop {
        let buffers = {
            let mut buffers = BUFFERS.lock();
            buffers.retain(|buffer| buffer.strong_count() > 0);
            buffers.clone()
        };
        buffers.iter().filter_map(Weak::upgrade).for_each(|buffer| buffer.send_overdue());
        if buffers.is_empty() { std::thread::park() } else { std::thread::park_timeout(PERIOD) }
    }
}
