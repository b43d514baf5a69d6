//! A frame: one thread's state for one nest. It decides, miss by miss, which accesses are buffered and which run in
//! place, and keeps the two apart.
//!
//! Take `for i in 0..n { out[i] = table[keys[i]] }`. The first load of `keys` misses, so its stream claims that object
//! for reading and fetches a chunk. The first store claims `out` for writing. Should `out` and `table` turn out to be
//! one object, the next load of `table` conflicts with that claim and so misses, and the frame drains the stores before
//! it serves the load.

mod access_ahead;
mod growth;
mod look_ahead;
mod polls;
mod runaheads;
mod takeover;
mod tangles;

use std::collections::VecDeque;
use std::ops::Range;
use std::ptr::NonNull;

use farside_abi::{
    Access, AccessSlot, FAR_RANGE, Header, Kind, LINE_BYTES, Lookup, MAX_WIDTH, NO_RUNAHEAD, Nest, Order,
};
use farside_cache::{Intent, Object};

pub(crate) use self::look_ahead::look_ahead;
use self::runaheads::{Runaheads, SliceState};
use self::tangles::Tangle;
use crate::buffers::{Miss, Served};
use crate::claims::{Claim, Claims};
use crate::governing::meter::Meter;
use crate::handle::{AccessHandle, Side};
use crate::job::Job;
use crate::mapped::expect::start_sweep;
use crate::restrictions::{EpochWatch, Holding, Reading};
use crate::section::Section;
use crate::{buffer_policy, nests};

pub(crate) struct Frame {
    job: &'static Job,
    /// The header, then a slot for each access, then one for each runahead slice.
    slots: NonNull<[AccessSlot]>,
    handles: Vec<AccessHandle>,
    sections: Vec<Section>,
    claims: Claims<Object>,
    tangle: Tangle,
    watch: EpochWatch,
    /// The blocks that the program has freed, and that the growth log has kept from the heap so far; the oldest first.
    freed: VecDeque<Range<usize>>,
    /// The first shared section that has a slice.
    sharing: Option<usize>,
    /// A shared section has met an object that is not pinned.
    is_sharing: bool,
    runaheads: Runaheads,
    meter: Meter,
    /// The highest budget that it has seen since it last gave back its memory.
    sized_for_bytes: usize,
}

/// Slots for a nest that belong to no frame: every access misses, and runs in place.
pub(crate) fn closed_slots(nest: &Nest) -> Box<[AccessSlot]> {
    let count = 1 + (nest.access_count + nest.runahead_count) as usize;
    let mut slots = vec![AccessSlot::default(); count].into_boxed_slice();
    let (sections, accesses) = nests::parts(nest);
    for (slot, access) in slots[1..].iter_mut().zip(accesses) {
        crate::handle::close(slot, &sections[access.section as usize]);
    }
    slots
}

impl Frame {
    /// The frame must not move, as its slots point to it.
    pub fn new(job: &'static Job, nest: &'static Nest) -> NonNull<Self> {
        let (specs, accesses) = nests::parts(nest);
        let count = 1 + accesses.len() + nest.runahead_count as usize;
        let slots = NonNull::from(Box::leak(vec![AccessSlot::default(); count].into_boxed_slice()));
        // SAFETY: there are `count` slots, which live as long as the frame.
        let (slot, handle) = unsafe {
            let slot = move |index: usize| slots.cast::<AccessSlot>().add(index);
            (slot, move |(index, access): (usize, &Access)| {
                AccessHandle::new(slot(1 + index), *access, &specs[access.section as usize])
            })
        };
        let handles: Vec<AccessHandle> = accesses.iter().enumerate().map(handle).collect();
        let members = |section: usize| {
            handles.iter().copied().filter(|handle| handle.access.section as usize == section).collect()
        };
        let sections =
            specs.iter().enumerate().map(|(index, spec)| Section::new(spec, members(index), specs)).collect();
        let runahead_slots = (1 + accesses.len()..count).map(|index| slot(index).cast());
        // SAFETY: those slots are the slices' alone.
        let runaheads = unsafe { Runaheads::new(runahead_slots, handles.len(), specs.len()) };

        let frame = Self {
            job,
            slots,
            handles,
            sections,
            claims: Claims::new(),
            tangle: Tangle::default(),
            watch: EpochWatch::new(),
            freed: VecDeque::new(),
            sharing: specs.iter().position(|spec| spec.kind == Kind::Shared && spec.runahead != NO_RUNAHEAD),
            is_sharing: false,
            runaheads,
            meter: Meter::new(job, &nests::get(nest).governed),
            sized_for_bytes: job.cache.budget_bytes(),
        };
        let frame = Box::leak(Box::new(frame));
        let address = std::ptr::from_mut(frame) as usize;
        frame.header().frame = address;
        for (index, handle) in frame.handles.iter().enumerate() {
            handle.close();
            handle.edit(|slot| (slot.frame, slot.index) = (address, index));
        }
        frame.runaheads.adopt(address);
        frame.adopt_way();
        NonNull::from(frame)
    }

    /// What compiled code knows as the frame.
    pub fn slots(&self) -> *mut AccessSlot {
        self.slots.as_ptr().cast::<AccessSlot>().wrapping_add(1)
    }

    #[inline]
    pub fn header(&mut self) -> &mut Header {
        // SAFETY: the first slot is the header, and compiled code is not running while the runtime is.
        unsafe { self.slots.cast().as_mut() }
    }

    /// The loop begins, or goes on after a call.
    #[inline]
    pub fn enter(&mut self) {
        self.acquire();
        if self.holding().is_some() {
            self.heed_restrictions();
        }
        self.runaheads.entered();
        self.set_alarm();
    }

    /// Drains and forgets everything if there is a new restriction, and says whether the next one must wait for that.
    #[inline]
    fn heed_restrictions(&mut self) {
        let _reading = self.begin_reading();
        self.watch.hold(self.holding());
    }

    /// Has misses in the shared cache reported to the slice that requests its sectors.
    #[inline]
    fn set_alarm(&self) {
        if let Some(runahead) = self.sharing.and_then(|section| self.sections[section].runahead()) {
            crate::shared::alarm::set(Some(self.runaheads.slices[runahead].alarm()));
        }
    }

    /// An acquire: other threads' stores may have become visible.
    #[inline]
    pub fn acquire(&mut self) {
        while let Some(section) = self.stale_section() {
            self.clear_stale(section);
        }
    }

    /// Clears a section whose buffer is out of date. A gather's copies from shared lines would be so again at every
    /// acquire, so those lines are recalled from the shared cache.
    #[cold]
    fn clear_stale(&mut self, index: usize) {
        let (cache, section) = (self.job.cache, &self.sections[index]);
        if section.spec.kind == Kind::Gather && section.buffers.as_ref().is_some_and(|buffers| buffers.is_unversioned())
        {
            let claims = self.claims.iter().filter(|claim| claim.section == index);
            claims.for_each(|claim| cache.sharing.recall_within(&claim.range));
        }
        self.clear(index);
    }

    /// A section whose buffered loads cannot survive an acquire.
    #[inline]
    pub fn stale_section(&self) -> Option<usize> {
        let is_stale = |claim: &&Claim<Object>| {
            let unversioned =
                || self.sections[claim.section].buffers.as_ref().is_some_and(|buffers| buffers.is_unversioned());
            claim.object.version() != claim.version || unversioned()
        };
        self.claims.iter().find(is_stale).map(|claim| claim.section)
    }

    /// The loop ends, or makes a call.
    #[inline]
    pub fn leave(&mut self) {
        self.release();
        self.watch.hold(None);
        if !self.freed.is_empty() {
            self.return_freed(usize::MAX);
        }
        if self.sharing.is_some() {
            crate::shared::alarm::set(None);
        }
    }

    /// A release: this thread's stores must become visible.
    #[inline]
    pub fn release(&mut self) {
        if self.may_hold_stores() {
            for section in self.sections.iter_mut().filter(|section| section.writes) {
                if let Some(buffers) = &mut section.buffers {
                    buffers.release();
                }
            }
        }
    }

    #[inline]
    fn may_hold_stores(&self) -> bool {
        self.claims.iter().any(|claim| claim.writes)
    }

    #[inline]
    fn holding(&self) -> Option<Holding> {
        self.claims.iter().next().map(|_| if self.may_hold_stores() { Holding::Stores } else { Holding::Loads })
    }

    /// Gives back all memory. The frame is as good as new.
    pub fn rest(&mut self) {
        for section in 0..self.sections.len() {
            self.clear(section);
            self.sections[section].rest();
        }
        self.runaheads.slices.iter_mut().for_each(SliceState::rest);
        (self.is_sharing, self.tangle) = (false, Tangle::default());
        self.sized_for_bytes = self.job.cache.budget_bytes();
        self.watch.hold(None);
        self.return_freed(usize::MAX);
    }

    /// Begins a call that may read what the loop itself has not asked for.
    #[inline]
    fn begin_reading(&mut self) -> Reading {
        loop {
            match self.watch.begin() {
                Some(reading) => return reading,
                None => self.forget_ranges(),
            }
        }
    }

    #[cold]
    fn forget_ranges(&mut self) {
        (0..self.sections.len()).for_each(|section| self.clear(section));
        self.runaheads.forget_pinned_objects();
        self.watch.hold(None);
    }

    /// Serves an access of a buffering section that has missed its slot.
    #[inline]
    pub fn miss(&mut self, index: usize, address: usize) -> usize {
        let handle = self.handles[index];
        self.serve(handle, address).unwrap_or_else(|| {
            self.reach(index, address, handle.width());
            address
        })
    }

    /// Whether all that an access's section has buffered is the latest at this moment.
    #[inline]
    pub fn is_current(&self, index: usize) -> bool {
        let section = self.handles[index].access.section as usize;
        let stands = |claim: &Claim<Object>| claim.section != section || claim.object.has_stood_since(claim.version);
        self.claims.iter().all(stands)
            && self.sections[section].buffers.as_ref().is_some_and(|buffers| !buffers.is_unversioned())
    }

    /// Forgets what an access's section has buffered, and prepares for the access to run in place.
    pub fn reach_past_stale(&mut self, index: usize, address: usize) {
        self.clear_stale(self.handles[index].access.section as usize);
        self.reach(index, address, self.handles[index].width());
    }

    /// Serves a call that reads `bytes` from a hashed gather. Returns where they are, unless that is in place.
    pub fn find_range(&mut self, index: usize, address: usize, bytes: usize) -> Option<usize> {
        let width = u32::try_from(bytes).ok().filter(|_| (1..=MAX_WIDTH).contains(&bytes));
        let found = width.and_then(|width| self.serve(self.handles[index].with_width(width), address));
        if found.is_none() && bytes > 0 {
            self.reach(index, address, bytes);
        }
        found
    }

    /// Where the buffers have the bytes of an access.
    #[inline]
    fn serve(&mut self, handle: AccessHandle, address: usize) -> Option<usize> {
        let (_reading, section) = (self.begin_reading(), handle.access.section as usize);
        if self.tangle.is_due()
            && (self.sections[section].is_tangled || self.sections[section].may_tangle())
            && self.pass_through_tangle(
                Some(section),
                &(address..address.saturating_add(handle.width())),
                handle.stores(),
            )
            && self.claim(section, address).is_none()
        {
            self.set_tangle(0..0);
        }
        let order = Order::of(
            self.sections[section].runahead().map_or(0, |runahead| self.runaheads.slices[runahead].iteration()),
        );
        let object = self.claim(section, address)?;
        let served = self.sections[section].buffers.as_mut()?.access(&Miss { handle, address, object, order });
        if self.sections[section].is_tangled && handle.stores() {
            self.sections[section].handles.iter().for_each(|handle| handle.close());
        }
        match served {
            Served::At(pointer) => Some(pointer),
            Served::Unpredicted(pointer) => {
                self.sections[section]
                    .runahead()
                    .into_iter()
                    .for_each(|runahead| self.runaheads.slices[runahead].missed());
                self.runaheads.slices.iter_mut().for_each(SliceState::hear_of_miss);
                Some(pointer)
            }
            // Only this store straddles two lines. With a view of the object, all later ones would run in place too.
            Served::Refused
                if matches!(
                    self.sections[section].spec.kind,
                    Kind::Scatter | Kind::Growth | Kind::Combining | Kind::Partition
                ) =>
            {
                self.make_way(&(address..address + handle.width()), true, None);
                Some(address)
            }
            Served::Refused => None,
        }
    }

    /// Prepares for an access in place, and widens its view as far as the claims allow.
    pub fn reach(&mut self, index: usize, address: usize, bytes: usize) {
        let (handle, bytes) = (self.handles[index], address..address.saturating_add(bytes.max(1)));
        if self.tangle.is_due() && self.pass_through_tangle(None, &bytes, handle.stores()) {
            return;
        }
        self.make_way(&bytes, handle.stores(), None);
        let gap = self.tangle.beside(self.claims.gap(address, handle.stores()), address);
        let section = &mut self.sections[handle.access.section as usize];
        let hinted = match self.job.cache.object_at(address) {
            _ if section.spec.kind == Kind::Guard => {
                start_sweep(bytes, if handle.stores() { Intent::Write } else { Intent::Read });
                gap.clone()
            }
            Some(object) => section.reach(self.job, object, bytes),
            None => unallocated_around(address),
        };
        let range = gap.start.max(hinted.start)..gap.end.min(hinted.end);
        if range.contains(&address) {
            section.open(handle, Side::Loop, &range, range.start, address);
        }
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
        if section.spec.kind == Kind::Gather && section.spec.lookup == Lookup::InOrder && !section.is_interleaved {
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
        let is_private = !matches!(section.spec.kind, Kind::Shared | Kind::ListRanking);
        if is_private && section.may_buffer() && !buffer_policy::may_buffer() {
            self.clear(index);
            self.sections[index].do_without_buffers();
            return None;
        }
        let object = self.job.cache.object_at(address).filter(|_| section.may_buffer())?;
        let (range, writes) = (object.range(), section.writes);
        let intent = if writes { Intent::Write } else { Intent::Read };
        let is_tangled = is_private && self.tangle.overlaps(&range);
        if !range.contains(&address)
            || is_tangled && !(section.is_tangled && range == self.tangle.range)
            || self.job.cache.restrictions.is_restricted(address, intent)
            || !section.holds_arguments() && section.pin(self.job, object) && !section.buffers_pinned()
            || !section.prepare_buffers(self.job)
        {
            return None;
        }
        if !matches!(section.spec.kind, Kind::Combining | Kind::Partition) {
            self.job.cache.admit_reader(object);
        }
        // The shared cache is no private buffer, and a ranked list is only a prediction, so nothing can conflict with
        // either.
        match section.spec.kind {
            Kind::Shared => {
                self.is_sharing |= !section.holds_arguments();
                return Some(section.share(range));
            }
            Kind::ListRanking => return Some(range),
            _ => {}
        }
        if !is_tangled {
            self.make_way(&range, writes, Some(index));
        }
        // Views of memory in place may cover the object.
        self.handles.iter().for_each(|handle| handle.close_views());
        // The version comes first, as a later restriction moves it on.
        let version = object.version();
        let range = Some(self.job.cache.restrictions.unrestricted_around(address, range, intent))
            .filter(|range| !range.is_empty())?;
        if writes {
            object.add_store_buffer();
            buffer_policy::look_for_debugger(self.job.now());
        }
        self.claims.add(Claim { object, range: range.clone(), version, section: index, writes });
        self.watch.hold(self.holding());
        Some(range)
    }

    /// The range of the object that holds a block of the allocator's, if any claim lies in it. Such a claim need not hold
    /// the block's start: it may stop short of a restricted line, or be on a freed object whose addresses are used again.
    #[inline]
    pub fn claimed_around_block(&self, block: usize) -> Option<Range<usize>> {
        self.job.cache.object_at(block).map(Object::range).filter(|all| self.claims.rivals(all, true).next().is_some())
    }

    /// Ends every claim that forbids an access to `range`, except those of `spared`.
    pub fn make_way(&mut self, range: &Range<usize>, writes: bool, spared: Option<usize>) {
        loop {
            let rival = self.claims.rivals(range, writes).find(|claim| Some(claim.section) != spared);
            let Some((section, address)) = rival.map(|claim| (claim.section, claim.range.start)) else { return };
            if self.sections[section].may_tangle() {
                let countdown = self.header().countdown;
                self.tangle.note_eviction(address, countdown);
            }
            self.clear(section);
            self.sections[section].note_eviction();
        }
    }

    /// Drains and forgets a section's buffers, and ends its claims.
    fn clear(&mut self, index: usize) {
        let section = &mut self.sections[index];
        section.clear();
        let written = self.claims.iter().filter(|claim| claim.section == index && claim.writes);
        written.for_each(|claim| claim.object.remove_store_buffer());
        self.claims.remove(index);
        if let Some(runahead) = section.runahead().filter(|_| section.spec.kind == Kind::Gather) {
            self.runaheads.slices[runahead].give_up();
        }
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        self.rest();
        // SAFETY: `new` leaked this box, and the handles go with the frame.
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
