//! What a runahead slice wants of the sectors that all threads share.
//!
//! This section buffers nothing and claims nothing: its real accesses go to the cache, by way of [`crate::calls::shared`].
//! It collects the addresses of a round of its slice, and has them looked up and fetched together.
//!
//! A look at the cache's index is a miss of the processor's. The slice therefore finds only the sectors that its thread
//! remembers, and waits a round for any other. As a batch holds no bytes, the slice can run a batch ahead for nothing.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use farside_abi::{AccessSlot, Effect, FAR_RANGE, MAX_WIDTH, SECTOR_BYTES, View};
use farside_cache::{Cache, Intent, PeekContext, SectorBytes, Ticket, Want};

use crate::buffers::{Ahead, Batched, Buffer, Miss, Served, copy};
use crate::counters::Counters;
use crate::governing::footprint;
use crate::handle::{AccessHandle, Side};
use crate::job::Job;

/// The most of a heap block that is fetched because a call is given its address. Calls rarely use all of a larger one.
const MAX_BLOCK_BYTES: usize = 8 << 10;
/// What is taken to be a container's header: a pointer, a length and a capacity, in any order.
const HEADER_BYTES: usize = 3 * size_of::<usize>();
/// After a round that wanted fewer sectors, the slice searches the cache's index itself, as another round would cost
/// more.
const FEW_WANTS: usize = 128;

/// How many more sectors a batch may want. All of a thread's sections draw on one count, as they do on one ring.
#[derive(Clone, Default)]
struct Room(Arc<AtomicUsize>);

thread_local! {
    static ROOM: Room = Room::default();
}

impl Room {
    #[inline]
    fn get(&self) -> usize {
        self.0.load(Relaxed)
    }

    #[inline]
    fn set(&self, sectors: usize) {
        self.0.store(sectors, Relaxed);
    }
}

pub(crate) struct Shared {
    job: &'static Job,
    cache: &'static Cache,
    counters: &'static Counters,
    handles: Vec<AccessHandle>,
    /// The guards that have been given a view of a sector in this batch.
    guards: Vec<AccessHandle>,
    room: Room,
    wants: Vec<Want>,
    /// This batch has had a round with many wants.
    is_busy: bool,
    /// The slice searches the cache's index, instead of waiting a round for each sector that its thread does not
    /// remember.
    looks: bool,
    peek_context: PeekContext,
    /// The sector that was found last in this batch, and its place. A record's fields each ask for it.
    last: (usize, usize),
    tickets: Vec<Ticket>,
    /// Where the pieces of an access that straddles sectors are put together.
    joined: [u8; MAX_WIDTH],
}

impl Shared {
    pub fn new(job: &'static Job, handles: &[AccessHandle], counters: &'static Counters) -> Self {
        counters.set_unit_bytes(SECTOR_BYTES);
        let (wants, is_busy, looks, last, tickets) = Default::default();
        let room = ROOM.try_with(Room::clone).unwrap_or_default();
        let (handles, peek_context, joined) = (handles.to_vec(), job.cache.shared.peek_context(), [0; MAX_WIDTH]);
        let mut shared = Self {
            job,
            cache: job.cache,
            counters,
            handles,
            guards: Vec::new(),
            room,
            wants,
            is_busy,
            looks,
            peek_context,
            last,
            tickets,
            joined,
        };
        shared.begin_batch(0);
        shared
    }

    #[inline]
    fn want(&mut self, want: Want) {
        if self.room.get() > 0 && self.wants.last() != Some(&want) {
            self.room.set(self.room.get() - 1);
            self.wants.push(want);
        }
    }

    /// Where a byte is, if it is here.
    #[inline(always)]
    fn find(&mut self, address: usize) -> Option<usize> {
        let cache = self.cache;
        if !cache.shared.wants_sector(address) || cache.table.is_in_split_page(address) {
            return (!cache.restrictions.is_restricted(address, Intent::Read)).then_some(address);
        }
        let mut place = cache.shared.peek_predicted(self.peek_context, address).map(place_of);
        if place.is_none() && self.looks {
            place = cache.shared.peek(self.peek_context, address).map(place_of);
        }
        if place.is_none() {
            self.want(Want::fetch(address));
        }
        Some(place? + address % SECTOR_BYTES)
    }

    /// Where up to [`MAX_WIDTH`] bytes are, if they are here. Of a longer range it only wants what is missing.
    #[inline(always)]
    fn find_range(&mut self, range: Range<usize>) -> Option<usize> {
        let is_in_one = range.start % SECTOR_BYTES + range.len() <= SECTOR_BYTES;
        if is_in_one { self.find(range.start) } else { self.join(range) }
    }

    #[inline(never)]
    fn join(&mut self, range: Range<usize>) -> Option<usize> {
        let (mut start, mut is_whole) = (range.start, range.len() <= MAX_WIDTH);
        while start < range.end {
            let end = (start + 1).next_multiple_of(SECTOR_BYTES).min(range.end);
            match self.find(start).filter(|_| is_whole && FAR_RANGE.contains(&start)) {
                // SAFETY: what was found may be read; the piece fits.
                Some(found) => unsafe {
                    copy(found, self.joined[start - range.start..].as_mut_ptr() as usize, end - start)
                },
                None => is_whole = false,
            }
            start = end;
        }
        is_whole.then_some(self.joined.as_ptr() as usize)
    }

    /// Lets [`access_ahead_quickly`] serve an access that needs this many bytes.
    fn enable_quick_path(&mut self, handle: AccessHandle, bytes: usize) {
        if bytes <= SECTOR_BYTES && self.owns(handle) {
            let shared = std::ptr::from_mut(self).cast();
            handle.edit(|slot| (slot.shared, slot.shared_bytes) = (shared, bytes));
        }
    }

    /// Whether an access is this section's. If not, it is a guard's.
    fn owns(&self, handle: AccessHandle) -> bool {
        self.handles.first().is_some_and(|own| own.access.section == handle.access.section)
    }

    /// A store needs no fetch, only room in the cache.
    fn expect_store(&mut self, address: usize) {
        if self.cache.shared.wants_sector(address) {
            self.want(Want::room(address));
        }
    }

    /// The rest of the small block that an address is in, or `most_bytes` of that.
    fn block_from(&self, address: usize, most_bytes: usize) -> Option<Range<usize>> {
        let end = FAR_RANGE.contains(&address).then(|| (self.job.config.block_around)(address, 0))??.end;
        Some(address..end.min(address + most_bytes))
    }

    /// Wants what a call is likely to use: the small block that it is given, and the elements if that is a container.
    #[inline(never)]
    fn guess(&mut self, argument: usize) {
        if let Some(block) = self.block_from(argument, MAX_BLOCK_BYTES).filter(|block| block.len() < MAX_BLOCK_BYTES) {
            self.find_range(block);
        }
        let Some(header) = self.find_at_once(argument..argument + HEADER_BYTES) else { return };
        // SAFETY: that many bytes can be read there.
        let header = unsafe { (header as *const [usize; HEADER_BYTES / size_of::<usize>()]).read_unaligned() };
        if let Some(block) = header.into_iter().find_map(|word| self.block_from(word, MAX_BLOCK_BYTES)) {
            self.find_range(block);
        }
    }

    /// Lets a guard read the rest of its sector without a call, as a loop over a key's bytes does, until the batch ends.
    fn find_for_guard(&mut self, guard: AccessHandle, address: usize, width: usize) -> Option<usize> {
        let found = self.find_at_once(address..address + width)?;
        if found != self.joined.as_ptr() as usize {
            open(guard, address, found);
            if !self.guards.iter().any(|other| other.has_slot_of(guard)) {
                self.guards.push(guard);
            }
        }
        Some(found)
    }

    /// For bytes that the slice will not wait for.
    #[inline(never)]
    fn find_at_once(&mut self, range: Range<usize>) -> Option<usize> {
        let looks = std::mem::replace(&mut self.looks, true);
        let found = self.find_range(range);
        self.looks = looks;
        found
    }
}

/// Lets the slice use the rest of the sector, in which it has found `address` at `found`, without a call.
#[inline]
fn open(handle: AccessHandle, address: usize, found: usize) {
    let within = address % SECTOR_BYTES;
    handle
        .set_view(Side::Runahead, handle.view_of(&(address - within..address - within + SECTOR_BYTES), found - within));
}

/// Answers a slice's miss, unless that takes more than a look at the sectors that the thread remembers.
///
/// # Safety
///
/// Nothing may borrow the slot's frame.
#[inline(always)]
pub(crate) unsafe fn access_ahead_quickly(slot: &mut AccessSlot, address: usize) -> Option<usize> {
    // SAFETY: the frame closes its slots before it drops their buffers.
    let shared = unsafe { slot.shared.cast::<Shared>().as_mut() }?;
    let (cache, width, within) = (shared.cache, slot.shared_bytes, address % SECTOR_BYTES);
    if shared.room.get() < 2 || shared.wants.capacity() - shared.wants.len() < 2 || !cache.shared.is_shared(address) {
        return None;
    }
    if width == 0 {
        shared.want(Want::room(address));
        return Some(0);
    }
    let (low, (last_low, last_place)) = (address - within, shared.last);
    let first = if low == last_low {
        Some(last_place)
    } else {
        cache.shared.peek_predicted(shared.peek_context, address).map(place_of)
    };
    if within + width <= SECTOR_BYTES {
        let Some(place) = first else { return (!shared.looks).then(|| (shared.want(Want::fetch(address)), 0).1) };
        shared.last = (low, place);
        slot.slice_view = View { low, span: SECTOR_BYTES + 1 - width, base: place.wrapping_sub(low), pitch: 0 };
        return Some(place + within);
    }
    let last = Some(address + width - 1).filter(|&last| cache.shared.is_shared(last))?;
    match (first, cache.shared.peek_predicted(shared.peek_context, last).map(place_of)) {
        (Some(first), Some(second)) => {
            for (place, into) in [first, second].into_iter().zip(shared.joined.chunks_mut(SECTOR_BYTES)) {
                // SAFETY: the place is that of a sector's bytes, which stay mapped for ever.
                unsafe { &*(place as *const SectorBytes) }.read(0, into);
            }
            Some(shared.joined.as_ptr() as usize + within)
        }
        _ if shared.looks => None,
        (first, second) => {
            let missing = [(first, address), (second, last)].into_iter().filter(|(place, _)| place.is_none());
            missing.for_each(|(_, address)| shared.want(Want::fetch(address)));
            Some(0)
        }
    }
}

impl Buffer for Shared {
    fn access(&mut self, _: &Miss) -> Served {
        Served::Refused
    }

    #[inline]
    fn access_ahead(&mut self, &Miss { handle, address, .. }: &Miss, _: bool) -> Ahead {
        if self.room.get() == 0 {
            return Ahead::Full;
        }
        let found = match (handle.access.effect, handle.width()) {
            (Effect::Load | Effect::ReadModifyWrite, 0) => {
                self.join(self.block_from(address, MAX_WIDTH).unwrap_or(address..address + SECTOR_BYTES))
            }
            // A guard comes here too. It cannot wait for a round.
            (Effect::Load | Effect::ReadModifyWrite, width) if !self.owns(handle) => {
                self.find_for_guard(handle, address, width)
            }
            (Effect::Load | Effect::ReadModifyWrite, width) => {
                self.enable_quick_path(handle, width);
                let found = self.find_range(address..address + width);
                if let Some(found) = found.filter(|&found| found != self.joined.as_ptr() as usize) {
                    open(handle, address, found);
                }
                found
            }
            (Effect::Argument, _) => {
                self.guess(address);
                None
            }
            _ => {
                self.enable_quick_path(handle, 0);
                self.expect_store(address);
                open(handle, address, address);
                None
            }
        };
        found.map_or(Ahead::Later, Ahead::At)
    }

    fn release(&mut self) {}

    fn clear(&mut self) {
        self.handles.iter().for_each(|handle| handle.close());
        self.begin_batch(0);
    }

    fn batched(&mut self) -> Option<&mut dyn Batched> {
        Some(self)
    }
}

impl Batched for Shared {
    fn begin_batch(&mut self, _: usize) {
        // A slice that has wanted so little may have had to stop at a load that it cannot suspend.
        self.looks = !std::mem::take(&mut self.is_busy);
        self.room.set(self.cache.shared.sectors_per_batch(self.job.readable.thread_count()).max(1));
        self.peek_context = self.cache.shared.peek_context();
        self.last = (0, 0);
        self.wants.clear();
        for handle in self.handles.iter().copied().chain(self.guards.drain(..)) {
            handle.edit(|slot| slot.slice_view.span = 0);
        }
    }

    fn send(&mut self) -> bool {
        self.tickets.retain(|ticket| !ticket.is_done());
        let any = !self.wants.is_empty();
        if any {
            footprint::note_sectors(&self.wants);
            self.counters.fetched(SECTOR_BYTES * self.cache.shared.fetch_sectors(&self.wants, &mut self.tickets));
            self.looks = self.wants.len() < FEW_WANTS;
            self.is_busy |= !self.looks;
        }
        self.peek_context = self.cache.shared.peek_context();
        self.wants.clear();
        any
    }

    fn has_arrived(&self) -> bool {
        self.tickets.iter().all(|ticket| ticket.is_done())
    }

    fn receive(&mut self) {
        let began = Instant::now();
        self.tickets.drain(..).for_each(Ticket::wait);
        self.counters.stalled(began.elapsed());
        super::trips::charge(self.cache);
    }
}

/// Where a runahead slice may read a sector. Its values are only guesses at addresses, so a stale one does no harm.
#[inline(always)]
fn place_of(bytes: &SectorBytes) -> usize {
    std::ptr::from_ref(bytes).expose_provenance()
}
