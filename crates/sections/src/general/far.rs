//! Far memory as a twin finds it, and the fetches that it causes. This is the general tier's only use of the cache.

use farside_abi::{FAR_RANGE, INDEX_FACTOR, LINE_BYTES, SECTOR_BYTES};
use farside_cache::{Cache, Home, Intent, PeekContext, Ticket, Want};

use farside_governor::runs::NEIGHBOURHOOD_BYTES;

use super::addresses::prefetch;
use super::blocks::{Blocks, Choice, WholeBytes};
use super::overlay::{Sector, view_number};
use super::pointers::{BUSY_SECTORS, EARNED_CREDIT, Pointers};
use super::sweeps::{Crowds, Sweeps, WATCHED_LINES};
use crate::governing::footprint;
use crate::job::Job;
use crate::restrictions::Reading;

/// What a sector that was never written holds.
pub(super) static ZEROS: [u8; SECTOR_BYTES] = [0; SECTOR_BYTES];

/// Fewer sectors are not worth a message to each lender, only so that the twin need not wait for them.
const MIN_EARLY_SECTORS: usize = 256;
/// This many sweeps are followed at once.
const MAX_SWEEPS: usize = 8;
/// A miss may fetch its whole neighbourhood, so it takes this many sectors near earlier ones to save a miss.
const CLUSTERED_PER_MISS: usize = 16;
const NEIGHBOURHOODS: usize = 512;

pub(super) struct Far {
    job: &'static Job,
    cache: &'static Cache,
    peek_context: PeekContext,
    /// How many sectors this pass has wanted, and how many it is meant to. Twice that many might push out its first ones.
    pub wanted: usize,
    pub room: usize,
    wants: Vec<Want>,
    /// How many this pass has wanted for loads, and how many of them it has had to fetch.
    pub lacked: usize,
    pub fetched: usize,
    /// How many of those that it has lacked lie near an earlier one; and the neighbourhoods of those, by a hash.
    clustered: usize,
    neighbourhoods: [usize; NEIGHBOURHOODS],
    /// How many more have been fetched by following pointers.
    guessed: usize,
    /// The sector that it has lacked last, and the address in that.
    last_lacked: usize,
    lacked_address: usize,
    /// One for each *part* of its wants that it has sent; and how many of those have come.
    tickets: Vec<Ticket>,
    received: usize,
    /// Lines that this pass has found mapped and unrestricted. One that is evicted meanwhile only faults.
    mapped: [usize; WATCHED_LINES],
    /// For each view, a copy of the last sector that it has shown of a split line.
    split: Vec<Sector>,
    sweeps: Sweeps,
    crowds: Crowds,
    /// The sector that the running strand has waited for.
    pub awaited: usize,
    pub pointers: Pointers,
    pub blocks: Blocks,
    /// The lines that sweeps will come to next.
    expected: Vec<usize>,
    /// Those that they came to last.
    swept: [usize; MAX_SWEEPS],
}

impl Far {
    pub fn new(job: &'static Job) -> Self {
        let (cache, (wants, tickets, expected)) = (job.cache, Default::default());
        let (peek_context, sweeps) = (cache.shared.peek_context(), Sweeps::new());
        Self {
            job,
            cache,
            peek_context,
            wanted: 0,
            room: 1,
            last_lacked: 0,
            lacked_address: 0,
            received: 0,
            wants,
            lacked: 0,
            fetched: 0,
            clustered: 0,
            neighbourhoods: [0; NEIGHBOURHOODS],
            guessed: 0,
            tickets,
            mapped: [0; WATCHED_LINES],
            split: vec![ZEROS; farside_abi::general::VIEWS],
            sweeps,
            crowds: Crowds::new(),
            awaited: 0,
            pointers: Pointers::default(),
            blocks: Blocks::default(),
            expected,
            swept: [0; MAX_SWEEPS],
        }
    }

    pub fn forget_mapped(&mut self) {
        self.mapped = [0; WATCHED_LINES];
    }

    pub fn begin_pass(&mut self, sectors: usize) {
        self.pointers.begin_pass();
        self.crowds.fade(self.fullness());
        (self.guessed, self.mapped) = (0, [0; WATCHED_LINES]);
        (self.peek_context, self.lacked, self.fetched, self.clustered) = (self.cache.shared.peek_context(), 0, 0, 0);
        self.tickets.clear();
        (self.wanted, self.room, self.received) = (0, sectors, 0);
    }

    /// How many sectors the thread can count on keeping until it uses them.
    pub fn most_sectors(&self) -> usize {
        self.cache.shared.sectors_per_batch(self.job.readable.thread_count()).max(1)
    }

    /// The aligned word at a far address, between passes. If it is missing, it is wanted.
    pub fn word(&mut self, address: usize) -> Option<usize> {
        if self.wants.last() == Some(&Want::fetch(address)) {
            return None;
        }
        let (within, place) = (address % SECTOR_BYTES, self.find(address, true));
        // SAFETY: what was found can be read.
        place.map(|place| unsafe { ((place + within) as *const usize).read_volatile() })
    }

    /// How many misses the pass has saved the real run, if it has gone the right way.
    pub fn saved_misses(&self) -> u64 {
        let needless = self.clustered - self.clustered / CLUSTERED_PER_MISS;
        (self.fetched - self.fetched * needless / self.lacked.max(1) + self.guessed.div_ceil(EARNED_CREDIT)) as u64
    }

    pub fn fullness(&self) -> f64 {
        self.wanted as f64 / self.room as f64
    }

    /// At most the memory that this pass's fetches take: each sector's part of a reply, and less for the lists that it is in.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.wanted * 2 * SECTOR_BYTES
    }

    /// How many of so many strands may go on: all until the room has been used one and a half times, and none once it has been used twice.
    /// Windows are fitted to their room, so half of them take a little more.
    #[inline]
    pub fn affordable(&self, strands: usize) -> usize {
        let left = 2 * self.room - self.wanted;
        if 2 * left >= self.room { strands } else { strands * 2 * left / self.room }
    }

    /// The sector that has just been lacked, and the part in which it will be sent.
    #[inline]
    pub fn last_lack(&self) -> (usize, usize) {
        (self.last_lacked, self.tickets.len())
    }

    pub fn set_landmark(&self, sector: Option<usize>) {
        self.cache.shared.set_landmark(self.peek_context, sector);
    }

    /// Has the processor prefetch a sector that is about to be found.
    #[inline]
    pub fn prefetch(&self, sector: usize) {
        self.cache.shared.prefetch_predicted(self.peek_context, sector);
    }

    #[inline]
    pub fn prefetch_prediction(&self, sector: usize) {
        self.cache.shared.prefetch_prediction(self.peek_context, sector);
    }

    /// One of so many strands has needed another turn for the sector that it has just lacked.
    #[inline]
    pub fn note_turn(&mut self, strands: usize) {
        if strands < MIN_EARLY_SECTORS && self.crowds.note(self.last_lacked) {
            let line = self.last_lacked / LINE_BYTES;
            self.wants.retain(|want| want.address() / LINE_BYTES != line);
            self.map(self.last_lacked);
        }
    }

    /// Wants the old block of a `realloc`, if that is in sectors, and says whether it is.
    pub fn want_block(&mut self, start: usize, bytes: usize) -> bool {
        let Some(block) = (self.job.config.block_around)(start, 0).filter(|_| self.cache.shared.wants_sector(start))
        else {
            return false;
        };
        self.want_range(start, bytes.min(block.end - start), true);
        true
    }

    /// Wants the whole heap block of the sector that has just been lacked, if that [pays](super::blocks) at its site.
    #[inline]
    pub fn consider_block(&mut self, site: usize, whole: WholeBytes) -> Choice {
        let (address, left_bytes) = (self.lacked_address, (2 * self.room - self.wanted) * SECTOR_BYTES);
        let block = || (self.job.config.block_around)(address, 0).filter(|block| block.len() < left_bytes / 2);
        let choice = self.blocks.choose(site, whole, block);
        if let Choice::Want(block) = &choice {
            let before = self.wants.len();
            let sectors = block.clone().step_by(SECTOR_BYTES);
            self.wants.extend(
                sectors
                    .filter(|&sector| sector != self.last_lacked && self.cache.shared.wants_sector(sector))
                    .map(Want::fetch),
            );
            let more = self.wants.len() - before;
            (self.wanted, self.lacked, self.clustered) =
                (self.wanted + more, self.lacked + more, self.clustered + more);
        }
        choice
    }

    /// Wants whatever is missing of a few bytes in or near far memory.
    pub fn want_range(&mut self, start: usize, bytes: usize, reads: bool) {
        let sectors = (start - start % SECTOR_BYTES..start + bytes).step_by(SECTOR_BYTES);
        sectors
            .filter(|sector| bytes > 0 && FAR_RANGE.contains(sector))
            .for_each(|sector| _ = self.find(sector, reads));
    }

    #[inline]
    pub fn is_shared(&self, address: usize) -> bool {
        self.cache.shared.is_shared(address)
    }

    /// Where the bytes of an address's sector can be read. If they are missing, they are wanted: whole if the twin `reads`, else only a way.
    #[inline(always)]
    pub fn find(&mut self, address: usize, reads: bool) -> Option<usize> {
        let sector = address - address % SECTOR_BYTES;
        if reads && let Some(next) = self.sweeps.touch(sector) {
            self.follow_sweep(sector, next);
        }
        if !self.cache.shared.is_shared(sector) {
            if self.mapped[sector / LINE_BYTES % WATCHED_LINES] == sector / LINE_BYTES
                && !self.cache.shared.wants_sector(sector)
            {
                // The processor's own prefetcher does not keep up with a sweep that is spread over strands.
                prefetch(sector + 8 * SECTOR_BYTES);
                return Some(sector);
            }
            if !self.is_for_sectors(sector) {
                return self.find_in_place(sector);
            }
        }
        if self.blocks.wanted.contains(&sector) {
            return None;
        }
        let mut place = self.cache.shared.peek_predicted(self.peek_context, sector);
        // The index knows the sectors that this thread has forgotten. A busy pass finds those more cheaply with its next round.
        if place.is_none() && (self.lacked < BUSY_SECTORS || sector == self.awaited) {
            place = self.cache.shared.peek(self.peek_context, sector);
        }
        if place.is_some() {
            self.pointers.note_hit(sector);
        } else if self.wanted < 2 * self.room && (reads || self.wants.last() != Some(&Want::room(sector))) {
            self.wanted += 1;
            self.blocks.note(address);
            if reads {
                (self.last_lacked, self.lacked_address) = (sector, address);
                self.pointers.note_miss(address);
                let number = sector / NEIGHBOURHOOD_BYTES;
                let recent = &mut self.neighbourhoods
                    [number.wrapping_mul(INDEX_FACTOR) >> (usize::BITS - NEIGHBOURHOODS.ilog2())];
                self.clustered += usize::from(std::mem::replace(recent, number) == number);
            }
            self.lacked += usize::from(reads);
            self.wants.push(if reads { Want::fetch(sector) } else { Want::room(sector) });
        }
        place.map(|bytes| std::ptr::from_ref(bytes) as usize)
    }

    /// For a line that is not shared yet.
    #[inline]
    fn is_for_sectors(&self, sector: usize) -> bool {
        self.cache.shared.wants_sector(sector)
            && !self.cache.table.is_in_split_page(sector)
            && !self.expected.contains(&(sector / LINE_BYTES))
    }

    #[inline]
    fn find_in_place(&mut self, sector: usize) -> Option<usize> {
        match self.cache.home(sector) {
            _ if self.cache.restrictions.is_restricted(sector, Intent::Read) => None,
            Home::Mapped => {
                self.mapped[sector / LINE_BYTES % WATCHED_LINES] = sector / LINE_BYTES;
                Some(sector)
            }
            // The real run uses this page in place, so its line will not be shared for it.
            // But it may be shared for another at any moment, and a view that then faulted would recall it.
            _ if self.cache.table.is_in_split_page(sector) => {
                let copy = &mut self.split[view_number(sector)];
                // SAFETY: any far address that is not restricted may be read during an episode.
                *copy = unsafe { (sector as *const Sector).read() };
                Some(copy.as_ptr() as usize)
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
            self.expected.truncate(MAX_SWEEPS - 1);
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

    /// Sends what is wanted, if that is worth a round. The lenders then work while the twin runs.
    #[inline]
    pub fn send_early(&mut self) {
        if self.wants.len() >= MIN_EARLY_SECTORS {
            self.send();
        }
    }

    /// False if nothing is wanted.
    pub fn send(&mut self) -> bool {
        let (is_wanted, parts) = (!self.wants.is_empty(), self.tickets.len() + 1);
        if is_wanted {
            footprint::note_sectors(&self.wants);
            self.fetched += self.cache.shared.fetch_sectors(&self.wants, &mut self.tickets);
            self.wants.clear();
        }
        self.tickets.resize(parts, Ticket::DONE);
        is_wanted
    }

    /// Fetches what a pass has wanted, and what seems likely to follow.
    pub fn end_pass(&mut self, reading: &Reading) {
        self.blocks.wanted = 0..0;
        self.send();
        self.pointers.end_pass(self.job, self.most_sectors() / 2);
        while let Some(wants) = self.pointers.guess(self.job) {
            self.guessed += self.cache.shared.fetch_sectors(&wants, &mut self.tickets);
            self.receive();
            self.pointers.scan(self.job);
            if reading.is_awaited() {
                break;
            }
        }
        self.receive();
    }

    /// Waits for a part, which is sent first if need be.
    #[inline]
    pub fn receive_part(&mut self, part: usize) {
        if part >= self.received {
            if part == self.tickets.len() {
                self.send();
            }
            self.receive_parts(part + 1);
        }
    }

    /// Waits for all that has been sent.
    pub fn receive(&mut self) {
        self.receive_parts(self.tickets.len());
    }

    fn receive_parts(&mut self, count: usize) {
        self.tickets[self.received..count].iter().copied().for_each(Ticket::wait);
        self.received = count;
        // The last strands of a large pass make small rounds, whichever lines they are in.
        if self.fetched > MIN_EARLY_SECTORS / 8 * count {
            farside_cache::take_small_trip();
        }
        crate::shared::trips::charge(self.cache);
    }
}
