//! A frame: one thread's state for one nest. It decides, miss by miss, which accesses are buffered and which run in
//! place, and keeps the two apart.

mod entries;
mod look_ahead;
mod peek;
mod relief;
mod scouts;

use std::ops::Range;
use std::ptr::NonNull;
use std::time::Duration;

use farside_abi::{FAR_RANGE, Kind, LINE_BYTES, MAX_WIDTH, NO_SCOUT, Nest, Order, Window};
use farside_cache::{Intent, Object};

use self::entries::Entries;
pub(crate) use self::look_ahead::look_ahead;
use self::scouts::{Lead, Scouts};
use crate::buffers::{Ask, Served};
use crate::claims::{Claim, Claims};
use crate::expect::start_sweep;
use crate::job::Job;
use crate::port::{Port, Side};
use crate::restrictions::{Lookout, Reading};
use crate::section::Section;
use crate::store_policy;

/// Two accesses that take an object from each other this quickly, this often, both run in place instead.
const QUARREL_GAP: Duration = Duration::from_millis(3);
const MOST_QUARRELS: u32 = 8;
/// How often a nest checks that the residents still fit.
const EXPIRY_GAP: Duration = Duration::from_millis(2);

/// The conflicts over one object.
struct Quarrel {
    start: usize,
    count: u32,
    at: Duration,
}

pub(crate) struct Frame {
    job: &'static Job,
    /// A slot that points to this frame, then the windows, then the scouts.
    slots: NonNull<[Window]>,
    ports: Vec<Port>,
    sections: Vec<Section>,
    claims: Claims<Object>,
    quarrels: Vec<Quarrel>,
    lookout: Lookout,
    /// The first section that has slivers and a scout.
    sharing: Option<usize>,
    needs_renewal: bool,
    entries: Entries,
    expired_at: Duration,
    scouts: Scouts,
    iterations_since_bid: usize,
    iterations_since_renewal: i64,
}

/// Slots for a nest that belong to no frame: every access misses, and runs in place.
pub(crate) fn open_slots(nest: &Nest) -> Box<[Window]> {
    let count = 1 + (nest.access_count + nest.scout_count) as usize;
    let mut slots = vec![Window::default(); count].into_boxed_slice();
    slots[1..=nest.access_count as usize].iter_mut().for_each(crate::port::close);
    slots
}

impl Frame {
    /// The frame must not move, as its slots point to it.
    pub fn new(job: &'static Job, nest: &'static Nest) -> NonNull<Self> {
        // SAFETY: the pass emits these arrays with these lengths.
        let (specs, accesses) = unsafe {
            let specs = std::slice::from_raw_parts(nest.sections, nest.section_count as usize);
            (specs, std::slice::from_raw_parts(nest.accesses, nest.access_count as usize))
        };
        let count = 1 + accesses.len() + nest.scout_count as usize;
        let slots = NonNull::from(Box::leak(vec![Window::default(); count].into_boxed_slice()));
        // SAFETY: there are `count` slots, which live as long as the frame.
        let (slot, port) = unsafe {
            let slot = move |index: usize| slots.cast::<Window>().add(index);
            (slot, move |(index, access): (usize, &_)| Port::new(slot(1 + index), *access))
        };
        let ports: Vec<Port> = accesses.iter().enumerate().map(port).collect();
        let members =
            |section: usize| ports.iter().copied().filter(|port| port.access.section as usize == section).collect();
        let sections = specs.iter().enumerate().map(|(index, spec)| Section::new(spec, members(index))).collect();
        let scout_slots = (1 + accesses.len()..count).map(|index| slot(index).cast());
        // SAFETY: those slots are the scouts' alone.
        let scouts = unsafe { Scouts::new(scout_slots, ports.len(), specs.len()) };

        let frame = Self {
            job,
            slots,
            ports,
            sections,
            claims: Claims::new(),
            quarrels: Vec::new(),
            lookout: Lookout::new(),
            sharing: specs.iter().position(|spec| spec.kind == Kind::Shared && spec.scout != NO_SCOUT),
            needs_renewal: false,
            entries: Entries::default(),
            expired_at: Duration::ZERO,
            scouts,
            iterations_since_bid: 0,
            iterations_since_renewal: 0,
        };
        let frame = Box::leak(Box::new(frame));
        let address = std::ptr::from_mut(frame) as usize;
        // SAFETY: the first slot is ours.
        unsafe { slot(0).as_mut().frame = address };
        for (index, port) in frame.ports.iter().enumerate() {
            port.close();
            port.edit(|window| (window.frame, window.index) = (address, index));
        }
        frame.scouts.adopt(address);
        NonNull::from(frame)
    }

    /// What compiled code knows as the frame.
    pub fn windows(&self) -> *mut Window {
        self.slots.as_ptr().cast::<Window>().wrapping_add(1)
    }

    /// The loop begins, or goes on after a call.
    #[inline]
    pub fn enter(&mut self) {
        self.acquire();
        if self.needs_renewal && self.entries.is_due(|| self.job.now()) {
            self.renew();
        }
        self.scouts.entered();
        self.set_alarm();
    }

    /// Has misses of slivers reported to the scout that asks for them.
    #[inline]
    fn set_alarm(&self) {
        if let Some(scout) = self.sharing.and_then(|section| self.sections[section].scout()) {
            crate::alarm::set(Some(self.scouts.leads[scout].alarm()));
        }
    }

    /// An acquire: other threads' stores may have become visible.
    #[inline]
    pub fn acquire(&mut self) {
        while let Some(section) = self.stale_section() {
            self.clear_stale(section);
        }
    }

    /// What a gather reads from shared lines is fragile. If it has to be current after all, those lines are recalled.
    #[cold]
    fn clear_stale(&mut self, index: usize) {
        let (cache, section) = (self.job.cache, &self.sections[index]);
        if section.spec.kind == Kind::Gather && section.buffers.as_ref().is_some_and(|buffers| buffers.is_fragile()) {
            let claims = self.claims.iter().filter(|claim| claim.section == index);
            claims.for_each(|claim| cache.recall_within(&claim.range));
        }
        self.clear(index);
    }

    /// A section whose buffered loads cannot survive an acquire, or which may no longer buffer its stores.
    #[inline]
    pub fn stale_section(&self) -> Option<usize> {
        let is_stale = |claim: &&Claim<Object>| {
            let fragile = || self.sections[claim.section].buffers.as_ref().is_some_and(|buffers| buffers.is_fragile());
            claim.object.version() != claim.version || fragile() || claim.writes && !store_policy::may_buffer()
        };
        self.claims.iter().find(is_stale).map(|claim| claim.section)
    }

    /// The loop ends, or makes a call.
    #[inline]
    pub fn leave(&mut self) {
        self.release();
        if self.sharing.is_some() {
            crate::alarm::set(None);
        }
    }

    /// A release: this thread's stores must become visible.
    #[inline]
    pub fn release(&mut self) {
        if self.may_hold_stores() {
            let writing = self.sections.iter_mut().filter(|section| section.writes);
            writing.flat_map(|section| &mut section.buffers).for_each(|buffers| buffers.release());
        }
    }

    #[inline]
    pub fn may_hold_stores(&self) -> bool {
        self.claims.iter().any(|claim| claim.writes)
    }

    /// Gives back all memory. The frame is as good as new.
    pub fn rest(&mut self) {
        for section in 0..self.sections.len() {
            self.clear(section);
            self.sections[section].rest();
        }
        self.scouts.leads.iter_mut().for_each(Lead::rest);
        self.quarrels.clear();
        (self.needs_renewal, self.entries) = (false, Entries::default());
    }

    /// Begins a call that may read what the loop itself has not asked for.
    #[inline]
    fn begin_reading(&mut self) -> Reading {
        loop {
            match self.lookout.begin() {
                Some(reading) => return reading,
                None => self.forget_ranges(),
            }
        }
    }

    #[cold]
    fn forget_ranges(&mut self) {
        (0..self.sections.len()).for_each(|section| self.clear(section));
        self.scouts.forget_residents();
    }

    /// Serves an access of a buffering section that has missed its window.
    #[inline]
    pub fn miss(&mut self, index: usize, address: usize) -> usize {
        let port = self.ports[index];
        self.serve(port, address).unwrap_or_else(|| {
            self.reach(index, address, port.width());
            address
        })
    }

    /// Whether all that an access's section has buffered is the latest at this moment.
    #[inline]
    pub fn is_current(&self, index: usize) -> bool {
        let section = self.ports[index].access.section as usize;
        let stands = |claim: &Claim<Object>| claim.section != section || claim.object.has_stood_since(claim.version);
        self.claims.iter().all(stands)
            && self.sections[section].buffers.as_ref().is_some_and(|buffers| !buffers.is_fragile())
    }

    /// Forgets what an access's section has buffered, and prepares for the access to run in place.
    pub fn reach_past_stale(&mut self, index: usize, address: usize) {
        self.clear_stale(self.ports[index].access.section as usize);
        self.reach(index, address, self.ports[index].width());
    }

    /// Serves a call that reads `bytes` from an indexed gather. Returns where they are, unless that is in place.
    pub fn find_range(&mut self, index: usize, address: usize, bytes: usize) -> Option<usize> {
        let width = u32::try_from(bytes).ok().filter(|_| (1..=MAX_WIDTH).contains(&bytes));
        let found = width.and_then(|width| self.serve(self.ports[index].with_width(width), address));
        if found.is_none() && bytes > 0 {
            self.reach(index, address, bytes);
        }
        found
    }

    /// Where the buffers have the bytes of an access.
    #[inline]
    fn serve(&mut self, port: Port, address: usize) -> Option<usize> {
        let (_reading, section) = (self.begin_reading(), port.access.section as usize);
        if self.sections[section].is_impatient() {
            self.sections[section].renew(self.job.cache, self.job.now());
        }
        let order = Order::of(self.sections[section].scout().map_or(0, |scout| self.scouts.leads[scout].iteration()));
        if let Some(object) = self.claim(section, address)
            && let Some(buffers) = &mut self.sections[section].buffers
        {
            if buffers.prefers_tile() {
                self.clear(section);
                self.sections[section].stop_buffering(self.job.now());
            } else {
                match buffers.access(&Ask { port, address, object, order }) {
                    Served::At(pointer) => return Some(pointer),
                    Served::Unforeseen(pointer) => {
                        self.sections[section].scout().into_iter().for_each(|scout| self.scouts.leads[scout].missed());
                        self.scouts.leads.iter_mut().for_each(Lead::hear_of_miss);
                        return Some(pointer);
                    }
                    Served::Refused => {}
                }
            }
        }
        None
    }

    /// Prepares for an access in place, and widens its window as far as the claims allow.
    pub fn reach(&mut self, index: usize, address: usize, bytes: usize) {
        let (port, bytes) = (self.ports[index], address..address.saturating_add(bytes.max(1)));
        self.make_way(&bytes, port.stores(), None);
        let gap = self.claims.gap(address, port.stores());
        let nest_lines = self.tile_lines();
        let section = &mut self.sections[port.access.section as usize];
        let hinted = match self.job.cache.object_at(address) {
            _ if section.spec.kind == Kind::Guard => {
                start_sweep(bytes, if port.stores() { Intent::Write } else { Intent::Read });
                gap.clone()
            }
            Some(_) if section.hops(index, address, self.job) => gap.clone(),
            Some(object) => section.reach(self.job, object, bytes, nest_lines),
            None => unallocated_around(address),
        };
        self.needs_renewal |= section.needs_renewal();
        let range = gap.start.max(hinted.start)..gap.end.min(hinted.end);
        if range.contains(&address) {
            section.open(port, Side::Loop, &range, range.start, address);
        }
    }

    /// How many lines its tiles may hold together.
    fn tile_lines(&self) -> usize {
        self.sections.iter().map(Section::tile_lines).sum()
    }

    /// The range of the object around `address`, if `section` is to buffer it.
    #[inline]
    fn claim(&mut self, section: usize, address: usize) -> Option<Range<usize>> {
        if !self.sections[section].claimed.contains(&address) {
            self.sections[section].claimed = self.turn(section, address)?;
        }
        Some(self.sections[section].claimed.clone())
    }

    #[inline(never)]
    fn turn(&mut self, index: usize, address: usize) -> Option<Range<usize>> {
        let section = &mut self.sections[index];
        if section.spec.kind == Kind::Gather && section.spec.aligned == 0 && !section.is_interleaved {
            self.job
                .cache
                .object_at(address)
                .into_iter()
                .for_each(|object| section.turn_to(self.job, object.range().start));
        }
        self.claims.of(index, address).or_else(|| self.claim_anew(index, address))
    }

    #[cold]
    fn claim_anew(&mut self, index: usize, address: usize) -> Option<Range<usize>> {
        let section = &mut self.sections[index];
        if section.writes && section.spec.kind != Kind::Shared && section.may_buffer() && !store_policy::may_buffer() {
            self.clear(index);
            self.sections[index].stop_buffering(self.job.now());
            return None;
        }
        let object = self.job.cache.object_at(address).filter(|_| section.may_buffer())?;
        let (range, writes) = (object.range(), section.writes);
        let is_contested = |quarrel: &Quarrel| quarrel.start == range.start && quarrel.count >= MOST_QUARRELS;
        let intent = if writes { Intent::Write } else { Intent::Read };
        if !range.contains(&address)
            || self.job.cache.is_restricted(address, intent)
            || !section.appends() && self.quarrels.iter().any(is_contested)
            || !section.holds_arguments() && section.reside(self.job, object) && !section.is_interleaved
            || !section.prepare_buffers(self.job)
        {
            return None;
        }
        // Slivers are no buffer of ours, a trail is only a guess, and nothing can conflict with either.
        match section.spec.kind {
            Kind::Shared => return Some(section.share(range)),
            Kind::Trail => return Some(range),
            _ => {}
        }
        self.make_way(&range, writes, Some(index));
        // Windows in place may cover the object.
        self.ports.iter().for_each(|port| port.close_views());
        // The version comes first, as a later restriction moves it on.
        let version = object.version();
        let range =
            Some(self.job.cache.unrestricted_around(address, range, intent)).filter(|range| !range.is_empty())?;
        self.claims.add(Claim { object, range: range.clone(), version, section: index, writes });
        Some(range)
    }

    /// Ends every claim that forbids an access to `range`, except those of `spared`.
    fn make_way(&mut self, range: &Range<usize>, writes: bool, spared: Option<usize>) {
        loop {
            let rival = self.claims.rivals(range, writes).find(|claim| Some(claim.section) != spared);
            let Some((section, start)) = rival.map(|claim| (claim.section, claim.range.start)) else { return };
            self.clear(section);
            let now = self.job.now();
            // With distant lenders, the windows that a quarrel wastes take longer than any gap.
            let goes_on = self.sections[section].scout().is_some_and(|scout| self.scouts.leads[scout].is_thwarted());
            let is_recent = |quarrel: &Quarrel| now - quarrel.at < QUARREL_GAP || goes_on && quarrel.start == start;
            self.quarrels.retain(|quarrel| quarrel.count >= MOST_QUARRELS || is_recent(quarrel));
            match self.quarrels.iter_mut().find(|quarrel| quarrel.start == start) {
                Some(quarrel) => (quarrel.count, quarrel.at) = (quarrel.count + 1, now),
                None => self.quarrels.push(Quarrel { start, count: 1, at: now }),
            }
        }
    }

    /// Drains and forgets a section's buffers, and ends its claims.
    fn clear(&mut self, index: usize) {
        let section = &mut self.sections[index];
        section.clear();
        self.claims.remove(index);
        if let Some(scout) = section.scout().filter(|_| section.spec.kind == Kind::Gather) {
            self.scouts.leads[scout].give_up();
        }
    }

    #[inline]
    fn renew(&mut self) {
        if self.needs_renewal {
            let now = self.job.now();
            self.sections.iter_mut().for_each(|section| section.renew(self.job.cache, now));
            // Its residents may be squeezed, or be arenas that the loop itself is filling.
            if now - self.expired_at >= EXPIRY_GAP {
                self.expired_at = now;
                self.job.residents.expire(self.job.cache, now);
            }
        }
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        self.rest();
        // SAFETY: `new` leaked this box, and the ports go with the frame.
        drop(unsafe { Box::from_raw(self.slots.as_ptr()) });
    }
}

/// A range around an address that is in no object, where no object can appear that hints would matter for.
fn unallocated_around(address: usize) -> Range<usize> {
    match address {
        _ if address < FAR_RANGE.start => 0..FAR_RANGE.start,
        _ if address >= FAR_RANGE.end => FAR_RANGE.end..usize::MAX,
        _ => address & !(LINE_BYTES - 1)..(address | (LINE_BYTES - 1)) + 1,
    }
}
