//! The heap's view of the cache.

use std::collections::HashMap;
use std::ops::Range;
use std::ptr;

use farside_abi::LINE_BYTES;
use farside_cache::{AllocError, Cache, Change, Home, Intent, Object, ObjectSpec};
use farside_heap::{Allowances, Backing, Exhausted, Heap, ObjectRequest, Purpose, Site};
use rustix_futex_sync::Mutex;

use super::heap_budget::HeapBudget;

pub(crate) struct FarMemory {
    pub(crate) cache: &'static Cache,
    budget: HeapBudget,
    /// The program's own limit on its memory.
    most_bytes: fn() -> Option<u64>,
    /// The heap that this process has inherited.
    pub(crate) older: Option<&'static Heap<Self>>,
    /// By their start. The cache can find only an object that has a committed line.
    objects: Mutex<HashMap<usize, Object>>,
}

impl FarMemory {
    pub(crate) fn new(
        cache: &'static Cache,
        budget: HeapBudget,
        most_bytes: fn() -> Option<u64>,
        older: Option<&'static Heap<Self>>,
    ) -> Self {
        Self { cache, budget, most_bytes, older, objects: Mutex::default() }
    }

    /// Fails if the heap would pass the program's own limit on its memory, once it has `more_bytes`.
    fn check_limit(&self, more_bytes: impl Fn() -> usize) -> Result<(), Exhausted> {
        match (self.most_bytes)() {
            Some(limit) if self.cache.space.committed_bytes().saturating_add(more_bytes()) as u64 > limit => {
                Err(Exhausted::Other("the process has reached its own limit (`ulimit -v` or `-d`)".into()))
            }
            _ => Ok(()),
        }
    }

    /// Call it before the object's addresses can become another's.
    fn forget(&self, start: usize) -> Object {
        self.objects.lock().remove(&start).expect("the heap names only objects that it made")
    }

    fn remember(&self, object: Object) -> usize {
        let start = object.range().start;
        self.objects.lock().insert(start, object);
        start
    }

    /// Like [`Backing::zero`], for pages that the program gives up and may never use again. Those that are on the
    /// lenders are not fetched in order to be zeroed.
    pub(crate) fn give_up(&self, range: Range<usize>) {
        self.cache.space.discard(range.clone());
        edges(&range).flat_map(|edge| self.cache.space.punch(edge)).for_each(|left| self.zero_part(left));
    }

    /// Like `give_up`, but any of the pages may keep its bytes.
    pub(crate) fn give_up_lazily(&self, range: Range<usize>) {
        self.cache.space.discard(range.clone());
        edges(&range).for_each(|edge| drop(self.cache.space.punch(edge)));
    }

    /// Zeroes part of one line, unless it was never written.
    fn zero_part(&self, part: Range<usize>) {
        if part.is_empty() || is_far(part.start) && self.cache.home(part.start) == Home::Zero {
            return;
        }
        self.cache.lines.replace_referenced_pages(&part);
        if self.cache.shared.is_shared(part.start) {
            // SAFETY: as below.
            farside_sections::slowly(|| unsafe { self.cache.shared.fill(part.start, 0, part.len()) });
        } else if !self.cache.protection.zero_unless_plain(&part) {
            // SAFETY: the heap zeroes only memory that it owns or is handing out.
            unsafe { ptr::write_bytes(ptr::with_exposed_provenance_mut::<u8>(part.start), 0, part.len()) };
        }
    }
}

/// The parts of `range` that do not fill a line.
fn edges(range: &Range<usize>) -> impl Iterator<Item = Range<usize>> + use<> {
    let head_end = range.start.next_multiple_of(LINE_BYTES).min(range.end);
    [range.start..head_end, line_start(range.end).max(head_end)..range.end].into_iter().filter(|edge| !edge.is_empty())
}

fn line_start(address: usize) -> usize {
    address / LINE_BYTES * LINE_BYTES
}

fn spec_of(address_bytes: usize, align_bytes: usize, Site { label, stripe_width, density }: Site) -> ObjectSpec {
    ObjectSpec { address_bytes, align_bytes, site: label, stripe_width, density }
}

pub(crate) fn exhausted(error: AllocError) -> Exhausted {
    let AllocError::Refused(refused) = error else { return Exhausted::Other(error.to_string()) };
    let why = format!("{refused}. `farside status` shows the cluster's capacity");
    if refused.limit_bytes.is_some() { Exhausted::Other(why) } else { Exhausted::Lenders(why) }
}

impl Backing for FarMemory {
    fn create(&self, ObjectRequest { bytes, align_bytes, purpose, site }: ObjectRequest) -> Result<usize, Exhausted> {
        self.check_limit(|| if purpose == Purpose::Block { bytes } else { 0 })?;
        let spec = spec_of(bytes, align_bytes, site);
        let object =
            if purpose == Purpose::Block { self.cache.space.allocate(spec) } else { self.cache.space.create(spec) };
        object.map(|object| self.remember(object)).map_err(exhausted)
    }

    fn create_at(&self, lines: Range<usize>, site: Site) -> bool {
        let object = self.cache.space.create_at(Some(lines.start), spec_of(lines.len(), LINE_BYTES, site));
        object.map(|object| self.remember(object)).is_ok()
    }

    fn destroy(&self, object: usize) {
        let object = self.forget(object);
        self.release(object.range());
        self.cache.space.destroy(object);
    }

    fn resize(&self, object: usize, bytes: usize, may_move: bool) -> Result<usize, Exhausted> {
        let range = self.objects.lock()[&object].range();
        if bytes > range.len() {
            self.check_limit(|| bytes - range.len())?;
        }
        if !self.cache.restrictions.is_plain(&range) {
            if self.cache.restrictions.attributes(&range).iter().any(|(_, attributes)| attributes.is_overlaid) {
                return Err(Exhausted::Other("a block cannot be resized while a file is mapped over it".into()));
            }
            crate::state::withheld::set_hole(range.clone(), false);
            let reset = self.cache.protection.change(range.clone(), Change::Reset, || {});
            reset.map_err(|_| {
                Exhausted::Other("the process has more mappings than `sysctl vm.max_map_count` allows".into())
            })?;
        }
        let object = self.forget(object);
        // Another thread may get the old addresses as soon as the object has left them.
        let advised = crate::state::withheld::within(&range);
        crate::state::withheld::forget(&range);
        let resized = self.cache.space.resize(object, bytes, may_move);
        let start = self.remember(object);
        for (piece, advice) in advised {
            let [low, high] = [piece.start, piece.end].map(|at| (at - range.start + start).min(object.range().end));
            crate::state::withheld::advise(low..high, advice);
        }
        resized.map(|()| start).map_err(exhausted)
    }

    fn transfer(&self, from: usize, lines: Range<usize>, to: usize, target: usize) -> Result<(), Exhausted> {
        if !self.cache.restrictions.is_plain(&lines) || !crate::state::withheld::within(&lines).is_empty() {
            return Err(Exhausted::Other("the mapping has attributes that would not move with it".into()));
        }
        let [from, to] = [from, to].map(|object| self.objects.lock()[&object]);
        self.cache.space.transfer(from, lines, to, target).map_err(exhausted)
    }

    fn reserved_bytes(&self, object: usize) -> usize {
        let object = self.objects.lock()[&object];
        self.cache.space.reserved_bytes(object)
    }

    fn commit(&self, object: usize, range: Range<usize>) -> Result<(), Exhausted> {
        let object = self.objects.lock()[&object];
        self.check_limit(|| range.len().saturating_sub(self.cache.space.reserved_bytes(object)))?;
        self.cache.space.commit(object, range).map_err(exhausted)
    }

    fn decommit(&self, object: usize, range: Range<usize>) {
        let (object, lines) =
            (self.objects.lock()[&object], range.start.next_multiple_of(LINE_BYTES)..line_start(range.end));
        // A small block may have been freed while it was locked. Mere protection outlasts its memory.
        if !lines.is_empty() && !self.cache.restrictions.is_plain(&lines) {
            let local = self
                .cache
                .restrictions
                .attributes(&lines)
                .into_iter()
                .filter(|(_, attributes)| attributes.stays_local());
            local.for_each(|(piece, _)| self.release(piece));
        }
        self.cache.space.decommit(object, range);
    }

    fn committed_bytes(&self) -> usize {
        self.cache.space.committed_bytes()
    }

    fn cover_pool(&self, start: usize, range: Range<usize>) -> bool {
        self.cache.space.pool_room.cover(start, range)
    }

    fn trim_pool(&self, is_needed: &dyn Fn(usize) -> bool) {
        self.cache.space.pool_room.trim(is_needed);
    }

    fn release(&self, range: Range<usize>) {
        crate::state::hook_backlog::add(&range);
        crate::state::pool::reset(&range);
        if !range.is_empty() && !self.cache.restrictions.is_plain(&range) {
            crate::state::withheld::set_hole(range.clone(), false);
        }
        self.cache.protection.free_attributes(range.clone());
        // Freed pages stay mapped, so children and core dumps get whatever is left in them.
        crate::state::withheld::within(&range).into_iter().for_each(|(piece, _)| self.give_up(piece));
        crate::state::withheld::forget(&range);
    }

    fn forbid(&self, range: Range<usize>) {
        // If the process has too many mappings for that, they stay accessible.
        if self.cache.protection.change(range.clone(), Change::Unmap, farside_sections::quiesce).is_ok() {
            crate::state::withheld::set_hole(range, true);
        }
    }

    fn discard(&self, range: Range<usize>) {
        self.cache.space.discard(range);
    }

    fn zero(&self, range: Range<usize>) {
        if range.len() >= farside_abi::PAGE_BYTES {
            crate::state::hook_backlog::add(&range);
        }
        if range.is_empty() || !is_far(range.start) {
            return self.zero_part(range);
        }
        self.cache.space.discard(range.clone());
        edges(&range).for_each(|edge| self.zero_part(edge));
    }

    fn copy(&self, from: Range<usize>, to: usize) {
        // A fault here would split a line that tuned code is about to share, or recall one that it has shared meanwhile.
        let uses_sectors = farside_cache::own_sector_misses() > 0 && self.cache.sharing.has_sectors();
        let (shared, may_share) = (&self.cache.shared, uses_sectors && from.len() <= farside_abi::PAGE_BYTES);
        if [from.start, to].into_iter().any(|at| shared.is_shared(at) || may_share && shared.wants_sector(at)) {
            // SAFETY: as below.
            return farside_sections::slowly(|| unsafe { self.cache.shared.copy(from.start, to, from.len()) });
        }
        farside_sections::expect(from.clone(), Intent::Read);
        let (source, target) = (ptr::with_exposed_provenance::<u8>(from.start), ptr::with_exposed_provenance_mut(to));
        // SAFETY: the heap copies only between two distinct blocks, both at least that long.
        unsafe { ptr::copy_nonoverlapping(source, target, from.len()) };
    }

    fn with_words<T>(&self, range: Range<usize>, work: impl FnOnce(&mut [u64]) -> T) -> T {
        let first = ptr::with_exposed_provenance_mut::<u64>(range.start);
        // SAFETY: the words are committed and aligned, the program does not know them, and the heap has one user of them.
        work(unsafe { std::slice::from_raw_parts_mut(first, range.len() / size_of::<u64>()) })
    }

    fn allowances(&self) -> Allowances {
        self.budget.allowances()
    }

    fn is_budget_tight(&self) -> bool {
        self.cache.space.is_budget_tight()
    }

    fn expect_metadata(&self, bytes: usize) {
        self.cache.space.expect_metadata(bytes);
    }
}

pub(crate) fn is_far(address: usize) -> bool {
    farside_abi::FAR_RANGE.contains(&address)
}
