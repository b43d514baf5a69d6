//! The lenders' room for the copy that a sync makes of the heap's local pool, and of a child's first blocks.
//!
//! It is reserved before the pool grows, so that a sync needs no room which a full cluster could refuse. A job that has
//! never had far memory or synced reserves none, and so depends on no lender. The room for a line that the heap
//! no longer uses is given back.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use farside_abi::LINE_BYTES;
use farside_store::{Placement, Refused, Slab, Store};

use crate::sys::Lock;

/// The most that the pool may be.
pub const MAX_POOL_BYTES: usize = 256 << 20;
/// A refusal takes long, and the heap has other places for a block. So the pool does not ask again for this long.
const QUIET: Duration = Duration::from_secs(1);
/// The pool's lines are counted from its start.
const POOL_LINES: usize = MAX_POOL_BYTES / LINE_BYTES;
/// The further ones are for local memory outside the pool.
const MAX_LINES: usize = POOL_LINES + 5;

/// Where the copy of one line goes.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    pub slab: Slab,
    /// It holds zeros, whatever was sent to the line's earlier slabs.
    pub is_new: bool,
}

struct Slabs {
    rooms: [Option<Room>; MAX_LINES],
    placement: Placement,
    refused_at: Option<Instant>,
}

#[derive(Default)]
struct Line {
    is_used: AtomicBool,
    has_room: AtomicBool,
}

/// The slabs for the pool's copy.
pub struct PoolRoom {
    start: AtomicUsize,
    /// The heap has used nothing of the pool beyond this.
    used_bytes: AtomicUsize,
    lines: [Line; MAX_LINES],
    /// The room grows with the pool.
    is_kept: AtomicBool,
    /// The job has had far memory, or has begun a sync.
    is_kept_for_good: AtomicBool,
    slabs: Lock<Slabs>,
    /// No slab is given back while this is held.
    copying: Lock<()>,
    store: Arc<Store>,
}

impl PoolRoom {
    pub(super) fn new(store: Arc<Store>) -> Self {
        let (start, used_bytes, is_kept, is_kept_for_good, copying) = Default::default();
        let slabs = Lock::new(Slabs { rooms: [None; _], placement: Placement::expendable(), refused_at: None });
        let lines = std::array::from_fn(|_| Line::default());
        Self { start, used_bytes, lines, is_kept, is_kept_for_good, slabs, copying, store }
    }

    /// Lets the heap use `range` of the pool at `start`. False if the lenders have no room for its copy.
    ///
    /// The heap makes only one call of this or of [`Self::trim`] at a time.
    pub fn cover(&self, start: usize, range: Range<usize>) -> bool {
        let wanted = (range.start - start) / LINE_BYTES..(range.end - start).div_ceil(LINE_BYTES);
        if self.is_kept.load(SeqCst) && self.lines[wanted.clone()].iter().any(|line| !line.has_room.load(SeqCst)) {
            let mut slabs = self.slabs.lock();
            if slabs.refused_at.is_some_and(|at| at.elapsed() < QUIET) {
                return false;
            }
            if self.grow(&mut slabs, |index| wanted.contains(&index)).is_err() {
                slabs.refused_at = Some(Instant::now());
                return false;
            }
        }
        self.start.store(start, SeqCst);
        self.used_bytes.fetch_max(range.end - start, SeqCst);
        self.lines[wanted].iter().for_each(|line| line.is_used.store(true, SeqCst));
        true
    }

    /// Has room reserved, with the pool's, for about this much other local memory. Call it before the first far memory.
    pub fn expect_further(&self, bytes: usize) {
        let lines = self.lines[POOL_LINES..].iter().take(bytes.div_ceil(LINE_BYTES));
        lines.for_each(|line| line.is_used.store(true, SeqCst));
    }

    /// Gives back the room for the lines that the heap no longer needs. During a sync that is left to the next call.
    pub fn trim(&self, is_needed: &dyn Fn(usize) -> bool) {
        let unneeded = || self.lines[..POOL_LINES].iter().enumerate().filter(|&(index, _)| !is_needed(index));
        unneeded().for_each(|(_, line)| line.is_used.store(false, SeqCst));
        if unneeded().any(|(_, line)| line.has_room.load(SeqCst))
            && let Some(_copying) = self.copying.try_lock()
            && let Some(mut slabs) = self.slabs.try_lock()
        {
            unneeded().for_each(|(_, line)| line.has_room.store(false, SeqCst));
            let rooms = unneeded().filter_map(|(index, _)| slabs.rooms[index].take());
            self.store.release(&rooms.map(|room| room.slab).collect::<Vec<_>>());
        }
    }

    /// Reserves room for what is used of the pool, and returns the part in which that lies. From now on the room grows with the pool.
    pub(crate) fn keep(&self) -> Result<Range<usize>, Refused> {
        if !self.is_kept_for_good.load(SeqCst) {
            // The room may be going back at this moment.
            let _slabs = self.slabs.lock();
            self.is_kept_for_good.store(true, SeqCst);
        }
        self.begin_to_keep()
    }

    /// Reserves that room, and then far memory. If the job's first is refused, the room goes back.
    pub(super) fn keep_if_granted<T>(&self, reserve: impl FnOnce() -> Result<T, Refused>) -> Result<T, Refused> {
        let result = self.begin_to_keep().and_then(|_| reserve());
        if !self.is_kept_for_good.fetch_or(result.is_ok(), SeqCst) && result.is_err() {
            let mut slabs = self.slabs.lock();
            if !self.is_kept_for_good.load(SeqCst) {
                self.is_kept.store(false, SeqCst);
                self.lines.iter().for_each(|line| line.has_room.store(false, SeqCst));
                self.store.release(&Vec::from_iter(slabs.rooms.iter_mut().filter_map(|room| Some(room.take()?.slab))));
            }
        }
        result
    }

    fn begin_to_keep(&self) -> Result<Range<usize>, Refused> {
        let bytes = self.used_bytes.load(SeqCst);
        if self.lines.iter().any(|line| line.is_used.load(SeqCst) && !line.has_room.load(SeqCst)) {
            self.grow(&mut self.slabs.lock(), |index| self.lines[index].is_used.load(SeqCst))?;
        }
        self.is_kept.store(true, SeqCst);
        let start = self.start.load(SeqCst);
        Ok(start..start + bytes)
    }

    /// Moves to the slabs that `replace` gives for some of the pool's.
    pub(crate) fn replace_slabs(&self, mut replace: impl FnMut(Slab) -> Option<Slab>) {
        let _copying = self.copying.lock();
        for room in self.slabs.lock().rooms[..POOL_LINES].iter_mut().flatten() {
            *room = replace(room.slab).map_or(*room, |slab| Room { slab, is_new: true });
        }
    }

    /// Lends the room of each of the pool's lines, and the further room, to `copy`. A room is new only the first time.
    pub(crate) fn lend(&self, copy: impl FnOnce(&[Option<Room>], &[Option<Room>])) {
        let _copying = self.copying.lock();
        let mut slabs = self.slabs.lock();
        let rooms = slabs.rooms.to_vec();
        slabs.rooms.iter_mut().flatten().for_each(|room| room.is_new = false);
        drop(slabs);
        copy(&rooms[..POOL_LINES], &rooms[POOL_LINES..]);
    }

    fn grow(&self, slabs: &mut Slabs, is_wanted: impl Fn(usize) -> bool) -> Result<(), Refused> {
        let lacking: Vec<_> = (0..MAX_LINES).filter(|&it| is_wanted(it) && slabs.rooms[it].is_none()).collect();
        if !lacking.is_empty() {
            let granted = self.store.reserve(&vec![LINE_BYTES as u64; lacking.len()], &mut slabs.placement)?;
            for (index, slab) in lacking.into_iter().zip(granted) {
                slabs.rooms[index] = Some(Room { slab, is_new: true });
                self.lines[index].has_room.store(true, SeqCst);
            }
        }
        Ok(())
    }
}
