//! Far memory as a twin finds it, and the fetches that it causes. This is the general tier's only use of the cache.

use farside_abi::{LINE_BYTES, SECTOR_BYTES};
use farside_cache::{Cache, Home, Intent, PeekContext, Ticket, Want};

use super::sweeps::Sweeps;
use crate::job::Job;

/// What a sector that was never written holds.
pub(super) static ZEROS: [u8; SECTOR_BYTES] = [0; SECTOR_BYTES];

/// Wants are sent in parts of this size, so that lenders work on one while the twin finds the next.
const PART_SECTORS: usize = 1024;
/// A pass touches one sector for every this many cycles that a miss takes. Its round trip is then a small part of its time, and
/// a longer one would only push its sectors out of the processor's cache.
const MISS_CYCLES_PER_SECTOR: u64 = 64;
/// This many sweeps are followed at once.
const MOST_SWEEPS: usize = 8;
const MAPPED_LINES: usize = 64;

pub(super) struct Far {
    job: &'static Job,
    cache: &'static Cache,
    peek_context: PeekContext,
    /// How many more sectors of the shared cache this pass may touch. Any more might push out its first ones.
    room: usize,
    wants: Vec<Want>,
    /// How many this pass has wanted for loads, and how many of them it has had to fetch.
    pub lacked: usize,
    pub fetched: usize,
    uses_index: bool,
    found_by_index: usize,
    tickets: Vec<Ticket>,
    /// Lines that this pass has found mapped and unrestricted. One that is evicted meanwhile only faults.
    mapped: [usize; MAPPED_LINES],
    sweeps: Sweeps,
    /// The lines that sweeps will come to next.
    expected: Vec<usize>,
    /// Those that they came to last.
    swept: [usize; MOST_SWEEPS],
}

impl Far {
    pub fn new(job: &'static Job) -> Self {
        let (cache, (wants, tickets, expected)) = (job.cache, Default::default());
        let (peek_context, sweeps) = (cache.shared.peek_context(), Sweeps::new());
        Self {
            job,
            cache,
            peek_context,
            room: 0,
            wants,
            lacked: 0,
            fetched: 0,
            uses_index: false,
            found_by_index: 0,
            tickets,
            mapped: [0; MAPPED_LINES],
            sweeps,
            expected,
            swept: [0; MOST_SWEEPS],
        }
    }

    pub fn begin_pass(&mut self, miss_cycles: u64) {
        // The index costs a miss in the processor's cache, but it knows the sectors that this thread has forgotten.
        if self.lacked + self.found_by_index > 0 {
            self.uses_index = 2 * self.fetched < self.lacked + self.found_by_index;
        }
        (self.found_by_index, self.mapped) = (0, [0; MAPPED_LINES]);
        (self.peek_context, self.lacked, self.fetched) = (self.cache.shared.peek_context(), 0, 0);
        let enough = usize::try_from(miss_cycles / MISS_CYCLES_PER_SECTOR).unwrap_or(usize::MAX).max(PART_SECTORS);
        self.room = self.cache.shared.sectors_per_batch(self.job.readable.thread_count()).clamp(1, enough);
    }

    pub fn is_full(&self) -> bool {
        self.room == 0
    }

    /// Where a sector's bytes can be read. If they are missing, they are wanted: whole if the twin `reads`, else only a way.
    #[inline(always)]
    pub fn find(&mut self, sector: usize, reads: bool) -> Option<usize> {
        if reads && let Some(next) = self.sweeps.touch(sector) {
            self.follow_sweep(sector, next);
        }
        if self.mapped[sector / LINE_BYTES % MAPPED_LINES] == sector / LINE_BYTES {
            return Some(sector);
        }
        if !self.cache.shared.is_shared(sector) && !self.is_for_sectors(sector) {
            return self.find_in_place(sector);
        }
        self.room = self.room.checked_sub(1)?;
        let mut place = self.cache.shared.peek_predicted(self.peek_context, sector);
        if place.is_none() && self.uses_index {
            place = self.cache.shared.peek(self.peek_context, sector);
            self.found_by_index += usize::from(place.is_some());
        }
        if place.is_none() {
            self.lacked += usize::from(reads);
            self.wants.push(if reads { Want::fetch(sector) } else { Want::room(sector) });
        }
        place.map(|bytes| std::ptr::from_ref(bytes) as usize)
    }

    /// For a line that is not shared yet.
    #[inline]
    fn is_for_sectors(&self, sector: usize) -> bool {
        self.cache.shared.wants_sector(sector) && !self.expected.contains(&(sector / LINE_BYTES))
    }

    #[inline]
    fn find_in_place(&mut self, sector: usize) -> Option<usize> {
        match self.cache.home(sector) {
            _ if self.cache.restrictions.is_restricted(sector, Intent::Read) => None,
            Home::Mapped => {
                self.mapped[sector / LINE_BYTES % MAPPED_LINES] = sector / LINE_BYTES;
                Some(sector)
            }
            Home::Zero => Some(ZEROS.as_ptr() as usize),
            // The real run would fault on it: its object is pinned, or a sweep has come to it.
            _ => self.map(sector),
        }
    }

    #[cold]
    fn map(&mut self, sector: usize) -> Option<usize> {
        self.expected.retain(|&line| line != sector / LINE_BYTES);
        self.cache.object_at(sector).filter(|_| !self.cache.restrictions.is_restricted(sector, Intent::Write))?;
        self.cache.pager.require(sector, Intent::Read);
        (self.cache.home(sector) == Home::Mapped).then_some(sector)
    }

    #[cold]
    fn follow_sweep(&mut self, sector: usize, next: usize) {
        let Some(object) = self.cache.object_at(sector).filter(|_| self.job.config.prefetch) else { return };
        let is_plain = |address| {
            object.range().contains(&address) && !self.cache.restrictions.is_restricted(address, Intent::Write)
        };
        if is_plain(next) && matches!(self.cache.home(next), Home::Lenders { .. }) {
            self.cache.pager.prefetch(next - next % LINE_BYTES, Intent::Read);
            self.expected.truncate(MOST_SWEEPS - 1);
            self.expected.insert(0, next / LINE_BYTES);
        }
        // It is well into this line, so the real run has left the one before.
        if let Some(behind) =
            (2 * sector).checked_sub(next).filter(|&behind| self.swept.contains(&(behind / LINE_BYTES)))
        {
            self.cache.pager.retire(behind - behind % LINE_BYTES);
        }
        self.swept.rotate_right(1);
        self.swept[0] = sector / LINE_BYTES;
        // The sweep's own sectors would share the line again as soon as it was mapped.
        self.wants.retain(|want| want.address() / LINE_BYTES != sector / LINE_BYTES);
        self.map(sector);
    }

    /// Sends what is wanted, if that is enough for a part.
    #[inline]
    pub fn send_part(&mut self) {
        if self.wants.len() >= PART_SECTORS {
            self.send();
        }
    }

    pub fn send(&mut self) {
        if !self.wants.is_empty() {
            self.fetched += self.cache.shared.fetch_sectors(&self.wants, &mut self.tickets);
            self.wants.clear();
        }
    }

    /// Waits for all that has been sent.
    pub fn receive(&mut self) {
        self.tickets.drain(..).for_each(Ticket::wait);
    }
}
