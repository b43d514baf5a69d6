//! What a scout wants of the slivers that all threads share.
//!
//! This section buffers nothing and claims nothing: its real accesses go to the cache, by way of [`crate::slivers`].
//! It collects the addresses of a round of its scout, and has them looked up and fetched together.
//!
//! Other cores keep writing to the cache's sets, so each look at one is a miss of the processor's. The scout therefore
//! does not look: it waits a round for every new sliver, and finds it again in a table of its own. And the sets that
//! the real loop will need are prefetched, a few iterations before it does.

use std::ops::Range;
use std::time::Instant;

use farside_abi::{ARGUMENT, FAR_RANGE, MAX_WIDTH, SLIVER_BYTES, UPDATE};
use farside_cache::{Intent, Ticket, Want};

use super::{Ask, Buffers, Peeked, Served, copy};
use crate::job::Job;
use crate::port::{Port, Side};
use crate::tally::Tally;

/// The most of a block that is fetched because a call may use it, and because a copy or comparison starts in it.
const MOST_BLOCK_BYTES: usize = 8 << 10;
const MOST_RANGE_BYTES: usize = 256;
/// So much is taken to be a container's header: a pointer, a length and a capacity, in any order.
const HEADER_BYTES: usize = 3 * size_of::<usize>();
/// More would no longer be in the processor's cache when the loop gets to them.
const MOST_WANTS: usize = 16 << 10;
/// After a round that wanted fewer, the scout does look for itself, as another round would cost more.
const FEW_WANTS: usize = 128;

/// A sliver that the scout has asked for in this window.
#[derive(Clone, Copy, Default)]
struct Asked {
    /// Zero in a free entry.
    sliver: usize,
    /// Where the cache put it; zero until the round has been sent, and if it could not.
    place: u32,
    /// The last iteration that used it.
    iteration: u16,
}

/// A set that the real loop will use.
#[derive(Clone, Copy)]
struct Visit {
    set: u32,
    iteration: u16,
    intent: Intent,
}

pub(super) struct Shared {
    job: &'static Job,
    tally: &'static Tally,
    ports: Vec<Port>,
    /// Open-addressed, and never more than half full.
    asked: Vec<Asked>,
    /// How many more slivers this window may want.
    room: usize,
    wants: Vec<Want>,
    looks: bool,
    tickets: Vec<Ticket>,
    /// Those of the scout's window, and those of the real loop's that are not prefetched yet, the next one last.
    scouted: Vec<Visit>,
    coming: Vec<Visit>,
    /// The access that is being served.
    now: (u16, Intent),
    /// Where the pieces of an access that straddles slivers are put together.
    joined: [u8; MAX_WIDTH],
}

impl Shared {
    pub fn new(job: &'static Job, ports: &[Port], tally: &'static Tally) -> Self {
        tally.set_line(SLIVER_BYTES);
        let (asked, room, wants, looks, tickets, scouted, coming) = Default::default();
        let (now, joined) = ((0, Intent::Read), [0; MAX_WIDTH]);
        let mut shared = Self {
            job,
            tally,
            ports: ports.to_vec(),
            asked,
            room,
            wants,
            looks,
            tickets,
            scouted,
            coming,
            now,
            joined,
        };
        shared.begin_window(MOST_WANTS);
        shared
    }

    #[inline]
    fn entry(&mut self, sliver: usize) -> &mut Asked {
        let mask = self.asked.len() - 1;
        let mut index = sliver.wrapping_mul(farside_abi::INDEX_FACTOR) >> 40 & mask;
        while self.asked[index].sliver != sliver && self.asked[index].sliver != 0 {
            index = (index + 1) & mask;
        }
        &mut self.asked[index]
    }

    #[inline]
    fn visit(&mut self, sliver: usize) {
        if self.scouted.len() < self.asked.len() {
            let (iteration, intent) = self.now;
            self.scouted.push(Visit { set: self.job.cache.set_of(sliver), iteration, intent });
        }
    }

    /// Where a byte is, if it is here.
    #[inline]
    fn find(&mut self, address: usize) -> Option<usize> {
        let (cache, within, (iteration, _)) = (self.job.cache, address % SLIVER_BYTES, self.now);
        if !cache.wants_sliver(address) {
            return Some(address);
        }
        let (sliver, has_room) = (address - within, self.room > 0);
        let entry = self.entry(sliver);
        let (is_new, place) = (entry.sliver == 0, entry.place);
        if is_new && !has_room {
            return None;
        }
        if is_new || entry.iteration != iteration {
            (entry.sliver, entry.iteration) = (sliver, iteration);
            self.visit(sliver);
        }
        if is_new {
            self.room -= 1;
            self.wants.push(Want::fetch(sliver));
        }
        let place = if place == 0 && self.looks { cache.glimpse(sliver) } else { place };
        (place != 0).then(|| cache.sliver_at(place) + within)
    }

    /// The same for up to [`MAX_WIDTH`] bytes. Of a longer range it only wants what is missing.
    #[inline]
    fn find_range(&mut self, range: Range<usize>) -> Option<usize> {
        if range.start % SLIVER_BYTES + range.len() <= SLIVER_BYTES {
            return self.find(range.start);
        }
        let (mut start, mut is_whole) = (range.start, range.len() <= MAX_WIDTH);
        while start < range.end {
            let end = (start + 1).next_multiple_of(SLIVER_BYTES).min(range.end);
            match self.find(start).filter(|_| is_whole && FAR_RANGE.contains(&start)) {
                // SAFETY: any far address may be read, and so may any sliver; the piece fits.
                Some(found) => unsafe {
                    copy(found, self.joined[start - range.start..].as_mut_ptr() as usize, end - start)
                },
                None => is_whole = false,
            }
            start = end;
        }
        is_whole.then_some(self.joined.as_ptr() as usize)
    }

    /// A store needs no fetch, only a way.
    fn expect_store(&mut self, address: usize) {
        let sliver = address - address % SLIVER_BYTES;
        if self.job.cache.wants_sliver(address) && self.entry(sliver).sliver == 0 {
            self.visit(sliver);
            self.room -= 1;
            self.wants.push(Want::room(sliver));
        }
    }

    /// The rest of the small block that an address is in, or `most_bytes` of that.
    fn block_from(&self, address: usize, most_bytes: usize) -> Option<Range<usize>> {
        let end = FAR_RANGE.contains(&address).then(|| (self.job.config.block_end)(address))??;
        Some(address..end.min(address + most_bytes))
    }

    /// A call that is given a small block will use it; one that is given a container may move its elements.
    fn guess(&mut self, argument: usize) {
        if let Some(block) = self.block_from(argument, MOST_BLOCK_BYTES).filter(|block| block.len() < MOST_BLOCK_BYTES)
        {
            self.find_range(block);
        }
        let Some(header) = self.find_at_once(argument..argument + HEADER_BYTES) else { return };
        // SAFETY: so many bytes can be read there.
        let header = unsafe { (header as *const [usize; HEADER_BYTES / size_of::<usize>()]).read_unaligned() };
        if let Some(block) = header.into_iter().find_map(|word| self.block_from(word, MOST_BLOCK_BYTES)) {
            self.find_range(block);
        }
    }

    /// For bytes that the scout will not wait for.
    fn find_at_once(&mut self, range: Range<usize>) -> Option<usize> {
        let looks = std::mem::replace(&mut self.looks, true);
        let found = self.find_range(range);
        self.looks = looks;
        found
    }
}

/// Lets the scout use the rest of the sliver, in which it has found `address` at `found`, without a call.
#[inline]
fn open(port: Port, address: usize, found: usize) {
    let within = address % SLIVER_BYTES;
    port.set_view(Side::Scout, port.view_of(&(address - within..address - within + SLIVER_BYTES), found - within));
}

impl Buffers for Shared {
    fn access(&mut self, _: &Ask) -> Served {
        Served::Refused
    }

    #[inline]
    fn peek(&mut self, &Ask { port, address, order, .. }: &Ask, _: bool) -> Peeked {
        if self.room == 0 {
            return Peeked::Full;
        }
        self.now = (
            u16::try_from(order.iteration()).unwrap_or(u16::MAX),
            if matches!(port.access.stores, 0 | ARGUMENT) { Intent::Read } else { Intent::Write },
        );
        let found = match (port.access.stores, port.width()) {
            (0 | UPDATE, 0) => {
                self.find_range(self.block_from(address, MOST_RANGE_BYTES).unwrap_or(address..address + SLIVER_BYTES))
            }
            // A guard comes here too. It cannot wait for a round, and a view of its would outlive the window.
            (0 | UPDATE, width) if self.ports.first().is_none_or(|own| own.access.section != port.access.section) => {
                self.find_at_once(address..address + width)
            }
            (0 | UPDATE, width) => {
                let found = self.find_range(address..address + width);
                if let Some(found) = found.filter(|&found| found != self.joined.as_ptr() as usize) {
                    open(port, address, found);
                }
                found
            }
            (ARGUMENT, _) => {
                self.guess(address);
                None
            }
            _ => {
                self.expect_store(address);
                open(port, address, address);
                None
            }
        };
        found.map_or(Peeked::Later, Peeked::At)
    }

    fn release(&mut self) {}

    fn clear(&mut self) {
        self.begin_window(MOST_WANTS);
    }

    fn begin_window(&mut self, iterations: usize) {
        /// A short window should not have to clear a large table.
        const MOST_PER_ITERATION: usize = 256;
        // A scout that has wanted so little may have had to stop at a load that it cannot suspend.
        let used = self.asked.len() / 2 - self.room;
        self.looks = used < FEW_WANTS;
        let share = self.job.cache.slivers_ahead() / self.job.readable.thread_count().max(1);
        self.room = 1 << share.min(MOST_WANTS).min(iterations * MOST_PER_ITERATION).max(1).ilog2();
        if used > 0 || self.asked.len() != 2 * self.room {
            self.asked.clear();
            self.asked.resize(2 * self.room, Asked::default());
        }
        self.wants.clear();
        self.scouted.clear();
        self.ports.iter().for_each(|port| port.edit(|window| window.peek.span = 0));
    }

    fn send(&mut self) -> bool {
        self.tickets.retain(|ticket| !ticket.is_done());
        let mut wants = std::mem::take(&mut self.wants);
        let any = !wants.is_empty();
        if any {
            self.tally.fetched(SLIVER_BYTES * self.job.cache.fetch_slivers(&mut wants, &mut self.tickets));
        }
        self.looks = wants.len() < FEW_WANTS;
        for want in wants.drain(..).filter(|want| want.fetches) {
            self.entry(want.address).place = want.place;
        }
        self.wants = wants;
        any
    }

    fn seal(&mut self) {
        std::mem::swap(&mut self.scouted, &mut self.coming);
        self.scouted.clear();
        // Each round has left a sorted run, and this sort merges runs.
        self.coming.sort_by_key(|visit| visit.iteration);
        self.coming.reverse();
    }

    fn approach(&mut self, iteration: u16) -> bool {
        while let Some(visit) = self.coming.pop_if(|visit| visit.iteration < iteration) {
            self.job.cache.prefetch_set(visit.set, visit.intent);
        }
        !self.coming.is_empty()
    }

    fn has_arrived(&self) -> bool {
        self.tickets.iter().all(|ticket| ticket.is_done())
    }

    fn receive(&mut self) {
        let began = Instant::now();
        self.tickets.drain(..).for_each(Ticket::wait);
        self.tally.stalled(began.elapsed());
    }
}
