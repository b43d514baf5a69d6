//! What a scout wants of the slivers that all threads share.
//!
//! This section buffers nothing and claims nothing: its real accesses go to the cache, by way of [`crate::slivers`].
//! It only collects the addresses that a round of its scout found missing, and has them fetched together.

use std::ops::Range;
use std::time::Instant;

use farside_abi::{ARGUMENT, MAX_WIDTH, SLIVER_BYTES, UPDATE};
use farside_cache::{Peek, Ticket};

use super::{Ask, Buffers, Peeked, Served, copy};
use crate::frame::FAR;
use crate::job::Job;
use crate::tally::Tally;

/// The most of a block that is fetched because a call may use it, and because a copy or comparison starts in it.
const MOST_BLOCK_BYTES: usize = 8 << 10;
const MOST_RANGE_BYTES: usize = 256;
/// So much is taken to be a container's header: a pointer, a length and a capacity, in any order.
const HEADER_BYTES: usize = 3 * size_of::<usize>();
/// More would no longer be in the processor's cache when the loop gets to them.
const MOST_WANTS: usize = 16 << 10;

pub(super) struct Shared {
    job: &'static Job,
    tally: &'static Tally,
    wants: Vec<usize>,
    /// How many more slivers this window may want.
    room: usize,
    tickets: Vec<Ticket>,
    /// Where the pieces of an access that straddles slivers are put together.
    joined: [u8; MAX_WIDTH],
}

impl Shared {
    pub fn new(job: &'static Job, tally: &'static Tally) -> Self {
        tally.set_line(SLIVER_BYTES);
        let mut shared = Self { job, tally, wants: Vec::new(), room: 0, tickets: Vec::new(), joined: [0; MAX_WIDTH] };
        shared.begin_window(0);
        shared
    }

    /// Where bytes that lie in one sliver are, if they are here.
    #[inline]
    fn find(&mut self, address: usize, bytes: usize) -> Option<usize> {
        let found = match self.job.cache.peek(address, bytes) {
            Peek::InPlace => return Some(address),
            Peek::At(found) => return Some(found),
            Peek::Fading(found) => Some(found),
            Peek::Missing => None,
        };
        let sliver = address - address % SLIVER_BYTES;
        if self.wants.last() != Some(&sliver) {
            self.wants.push(sliver);
        }
        found
    }

    /// The same for up to [`MAX_WIDTH`] bytes. Of a longer range it only wants what is missing.
    #[inline]
    fn find_range(&mut self, range: Range<usize>) -> Option<usize> {
        if range.start % SLIVER_BYTES + range.len() <= SLIVER_BYTES {
            return self.find(range.start, range.len());
        }
        let (mut start, mut is_whole) = (range.start, range.len() <= MAX_WIDTH);
        while start < range.end {
            let end = (start + 1).next_multiple_of(SLIVER_BYTES).min(range.end);
            match self.find(start, end - start).filter(|_| is_whole && FAR.contains(&start)) {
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

    /// The rest of the small block that an address is in, unless that is more than `most_bytes`.
    fn block_from(&self, address: usize, most_bytes: usize) -> Option<Range<usize>> {
        let end = FAR.contains(&address).then(|| (self.job.config.block_end)(address))??;
        Some(address..end.min(address + most_bytes))
    }

    /// A call that is given a small block will use it; one that is given a container may move its elements.
    fn guess(&mut self, argument: usize) {
        if let Some(block) = self.block_from(argument, MOST_BLOCK_BYTES).filter(|block| block.len() < MOST_BLOCK_BYTES)
        {
            self.find_range(block);
        }
        let Some(header) = self.find_range(argument..argument + HEADER_BYTES) else { return };
        // SAFETY: so many bytes can be read there.
        let words = unsafe { (header as *const [usize; HEADER_BYTES / size_of::<usize>()]).read_unaligned() };
        if let Some(block) = words.into_iter().find_map(|word| self.block_from(word, MOST_BLOCK_BYTES)) {
            self.find_range(block);
        }
    }
}

impl Buffers for Shared {
    fn access(&mut self, _: &Ask) -> Served {
        Served::Refused
    }

    #[inline]
    fn peek(&mut self, &Ask { port, address, .. }: &Ask, _: bool) -> Peeked {
        if self.wants.len() >= self.room {
            return Peeked::Full;
        }
        let found = match (port.access.stores, port.width()) {
            (ARGUMENT, _) => {
                self.guess(address);
                None
            }
            (0 | UPDATE, 0) => {
                self.find_range(self.block_from(address, MOST_RANGE_BYTES).unwrap_or(address..address + SLIVER_BYTES))
            }
            (0 | UPDATE, width) => self.find_range(address..address + width),
            // A store needs no fetch.
            _ => None,
        };
        found.map_or(Peeked::Later, Peeked::At)
    }

    fn release(&mut self) {}

    fn clear(&mut self) {
        self.wants.clear();
    }

    fn begin_window(&mut self, _: usize) {
        self.room = (self.job.cache.slivers_ahead() / self.job.readable.thread_count().max(1)).min(MOST_WANTS);
    }

    fn send(&mut self) -> bool {
        self.tickets.retain(|ticket| !ticket.is_done());
        let wanted = self.wants.len();
        if wanted > 0 {
            self.tally.fetched(SLIVER_BYTES * self.job.cache.fetch_slivers(&self.wants, &mut self.tickets));
            // What is left of a window must still be able to follow its chains.
            self.room = self.room.saturating_sub(wanted).max(wanted);
            self.wants.clear();
        }
        wanted > 0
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
