//! The lenders' room for the copy that a sync makes of the heap's local pool.
//!
//! It is reserved before the pool grows, so that a sync needs no room which a full cluster could refuse. A job that has
//! never had far memory or synced reserves none, and so depends on no lender.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use farside_abi::LINE_BYTES;
use farside_store::{Placement, Refused, Slab, Store};

use crate::sys::Lock;

/// A refusal takes long, and the heap has other places for a block. So the pool does not ask again for this long.
const QUIET: Duration = Duration::from_secs(1);

struct Slabs {
    /// One for each 2 MiB, counted from the pool's start.
    slabs: Vec<Slab>,
    placement: Placement,
    refused_at: Option<Instant>,
}

/// The slabs for the pool's copy.
pub struct PoolRoom {
    start: AtomicUsize,
    /// The most of the pool that the heap may have used.
    used_bytes: AtomicUsize,
    reserved_bytes: AtomicUsize,
    /// The room grows with the pool.
    is_kept: AtomicBool,
    slabs: Lock<Slabs>,
    store: Arc<Store>,
}

impl PoolRoom {
    pub(super) fn new(store: Arc<Store>) -> Self {
        let (start, used_bytes, reserved_bytes, is_kept) = Default::default();
        let slabs = Lock::new(Slabs { slabs: Vec::new(), placement: Placement::new(0), refused_at: None });
        Self { start, used_bytes, reserved_bytes, is_kept, slabs, store }
    }

    /// Lets the heap use `front`, which begins where the pool does. False if the lenders have no room for its copy.
    pub fn cover(&self, front: Range<usize>) -> bool {
        if self.is_kept.load(SeqCst) && front.len() > self.reserved_bytes.load(SeqCst) {
            let mut slabs = self.slabs.lock();
            if slabs.refused_at.is_some_and(|at| at.elapsed() < QUIET) {
                return false;
            }
            if self.grow(&mut slabs, front.len()).is_err() {
                slabs.refused_at = Some(Instant::now());
                return false;
            }
        }
        self.start.store(front.start, SeqCst);
        self.used_bytes.fetch_max(front.len(), SeqCst);
        true
    }

    /// Reserves room for what has been used of the pool, which it returns. From now on the room grows with the pool.
    pub(crate) fn keep(&self) -> Result<Range<usize>, Refused> {
        let bytes = self.used_bytes.load(SeqCst);
        if bytes > self.reserved_bytes.load(SeqCst) {
            self.grow(&mut self.slabs.lock(), bytes)?;
        }
        self.is_kept.store(true, SeqCst);
        let start = self.start.load(SeqCst);
        Ok(start..start + bytes)
    }

    /// The slab for each 2 MiB of the pool.
    pub(crate) fn slabs(&self) -> Vec<Slab> {
        self.slabs.lock().slabs.clone()
    }

    fn grow(&self, Slabs { slabs, placement, .. }: &mut Slabs, bytes: usize) -> Result<(), Refused> {
        let sizes = vec![LINE_BYTES as u64; bytes.div_ceil(LINE_BYTES).saturating_sub(slabs.len())];
        if !sizes.is_empty() {
            slabs.extend(self.store.reserve(&sizes, placement)?);
            self.reserved_bytes.store(slabs.len() * LINE_BYTES, SeqCst);
        }
        Ok(())
    }
}
