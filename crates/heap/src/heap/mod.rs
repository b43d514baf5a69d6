//! The malloc family: which kind of block a request gets, and from which arena.

mod growth;
mod mappings;

use std::io;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::LINE_BYTES;
use rustix_futex_sync::Mutex;

use crate::areas::Areas;
use crate::arena::{Arena, Ground};
use crate::backing::{Backing, Exhausted, ObjectRequest, Purpose, Site};
use crate::bitmaps::Bitmaps;
use crate::class::{Class, MAX_SLOT_BYTES, MIN_ALIGN_BYTES};
use crate::pages::{Memory, Run};
use crate::permits::Permits;
use crate::table::{ArenaId, Entry, Table, invalid_block};
use crate::thread_cache::ThreadCache;
use crate::{GRANULE_BYTES, OWN_WASTE_DIVISOR, PAGE_BYTES, Tag};
pub use mappings::{Access, Claim, MappingError};

/// An object of its own wastes half a line on average. At a planned site that is worth paying sooner: sections buffer
/// and keep whole objects.
const MIN_OBJECT_BYTES: usize = 8 << 20;
const MIN_PLANNED_OBJECT_BYTES: usize = 4 << 20;
/// The ends of objects' last lines may waste this fraction of the heap, or this much. Then blocks that would add to it are runs.
const WASTE_DIVISOR: usize = 64;
const LEAST_WASTE_BYTES: usize = 16 << 20;
/// An object costs a slab, a round trip, and a claim in every loop that meets it. Beyond this many, a planned site's block is
/// one only if it is more than one part in this many of the heap.
const MANY_OBJECTS: usize = 4096;
/// Under a hard limit the far addresses are fewer than this, and the general arena has half of them. Large blocks may use it too.
const SCARCE_ADDRESS_BYTES: usize = 1 << 40;
/// Otherwise the general arena has this fraction of the far addresses, and each site's arena the next.
const GENERAL_ARENA_DIVISOR: usize = 8;
const SITE_ARENA_DIVISOR: usize = 128;
/// But so many of the costliest sites share as much as the general arena has. Each may hold all of a large heap, and blocks that
/// overflow an arena get no plots.
const LARGE_SITE_ARENAS: usize = 2;
/// Sites after these have objects of their own, but share the general arena. The plan lists the costliest first.
const MAX_SITE_ARENAS: usize = 48;
/// How many sites have arenas, and how many threads have plots, however small the heap is.
const MIN_SITE_ARENAS: usize = 8;
const MIN_PLOTS: usize = 4;
/// Sites after these, of all the plans in the process, count as unplanned.
const MAX_SITES: usize = 1024;

/// Where a heap lives.
#[derive(Clone, Debug)]
pub struct Config {
    /// Ordinary zeroed memory for the pool, in whole multiples of 16 KiB. It ends where `far` starts.
    pub pool: Range<usize>,
    /// The addresses that the [`Backing`] gives out.
    pub far: Range<usize>,
}

/// A block that is wanted.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    /// Its least size.
    pub bytes: usize,
    /// Its alignment, a power of two.
    pub align_bytes: usize,
    /// Whether it must read as zeros.
    pub zeroed: bool,
    /// The site that wants it.
    pub tag: Tag,
}

impl Request {
    /// What `malloc` asks for.
    pub fn new(tag: Tag, bytes: usize) -> Self {
        Self { bytes, align_bytes: MIN_ALIGN_BYTES, zeroed: false, tag }
    }
}

/// What the program's blocks take.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// The size of all runs, and of all spans that have a slot in use.
    pub arena_bytes: usize,
    /// How many blocks are objects.
    pub objects: usize,
    /// Their size.
    pub object_bytes: usize,
}

struct PlannedSite {
    site: Site,
    /// Made at the site's first small allocation for which there is a permit. `None` if that failed.
    arena: OnceLock<Option<Arena>>,
}

/// One job's heap.
pub struct Heap<B> {
    ground: Ground<B>,
    areas: Mutex<Areas>,
    far_bytes: usize,
    pool: Arena,
    general: Arena,
    arena_permits: Permits,
    /// What the last lines of all blocks that are objects have beyond the pages that were asked for.
    waste_bytes: AtomicUsize,
    objects: AtomicUsize,
    object_bytes: AtomicUsize,
    /// Filled from the front, a plan at a time.
    sites: Box<[OnceLock<Box<PlannedSite>>]>,
    /// The sites of each plan, after the tag from which they are counted.
    plans: Mutex<Vec<(Tag, Vec<Site>)>>,
}

impl<B: Backing> Heap<B> {
    /// Makes a heap. It asks for nothing of the lenders until the pool no longer serves.
    pub fn new(config: Config, backing: B) -> io::Result<Self> {
        assert!(config.pool.end == config.far.start && config.pool.start.is_multiple_of(GRANULE_BYTES));
        let far_bytes = config.far.len();
        let divisor = if far_bytes < SCARCE_ADDRESS_BYTES { 2 } else { GENERAL_ARENA_DIVISOR };
        let general = reserve(&backing, far_bytes / divisor, Site::UNPLANNED).map_err(io::Error::other)?;
        Ok(Self {
            ground: Ground {
                backing,
                table: Table::new(config.pool.start..config.far.end)?,
                bitmaps: Bitmaps::new(config.far),
                plot_permits: Permits::new(MIN_PLOTS),
            },
            areas: Mutex::default(),
            far_bytes,
            pool: Arena::new(ArenaId::POOL, config.pool, Memory::Local),
            general: Arena::new(ArenaId::GENERAL, general, Memory::Far { keeps_idle_lines: true }),
            arena_permits: Permits::new(MIN_SITE_ARENAS),
            waste_bytes: AtomicUsize::new(0),
            objects: AtomicUsize::new(0),
            object_bytes: AtomicUsize::new(0),
            sites: (0..MAX_SITES).map(|_| OnceLock::new()).collect(),
            plans: Mutex::default(),
        })
    }

    /// Gives tags to the sites of one plan: site `i` gets `i + 1` more than the result. Libraries that were tuned apart have
    /// a plan each, and all the modules of one plan get the same answer. A tag that was never given is no tag.
    pub fn add_sites(&self, sites: impl IntoIterator<Item = Site>) -> Tag {
        let (sites, mut plans) = (Vec::from_iter(sites), self.plans.lock());
        if let Some(&(base, _)) = plans.iter().find(|(_, known)| *known == sites) {
            return base;
        }
        let taken = plans.iter().map(|(_, known)| known.len()).sum();
        for (slot, &site) in self.sites.iter().skip(taken).zip(&sites) {
            slot.get_or_init(|| Box::new(PlannedSite { site, arena: OnceLock::new() }));
        }
        let base = Tag::try_from(taken).expect("sites are few");
        plans.push((base, sites));
        base
    }

    /// What it allocates from.
    pub fn backing(&self) -> &B {
        &self.ground.backing
    }

    /// Whether an address is in the pool or the far range.
    #[inline]
    pub fn contains(&self, address: usize) -> bool {
        self.ground.table.get(address).is_some()
    }

    /// Allocates a block.
    pub fn allocate(&self, cache: &mut ThreadCache, request: Request) -> Result<usize, Exhausted> {
        self.check_size(request.bytes.max(request.align_bytes))?;
        let request = Request { tag: self.known(request.tag), ..request };
        let is_wasteful = || {
            request.align_bytes < LINE_BYTES && self.would_waste_too_much(request.bytes, self.waste_bytes.load(Relaxed))
        };
        if self.is_object(request.tag, request.bytes) && (is_wasteful() || self.is_one_of_many(request)) {
            return self.retrying(|| self.allocate_run(self.site_arena(request.tag), request));
        }
        self.allocate_by_size(cache, request)
    }

    /// The fast path of `free`: a table look-up and a push. False sends the caller to [`Self::free`].
    #[inline]
    pub fn free_to_cache(&self, cache: &mut ThreadCache, block: usize) -> bool {
        match self.ground.table.get(block) {
            Some(Entry::Span { arena, class, .. }) => cache.keep(arena.tag(), class, block),
            _ => false,
        }
    }

    /// Frees a block. An address that is plainly not a block's ends the process, as it does under glibc.
    pub fn free(&self, cache: &mut ThreadCache, block: usize) {
        match self.entry(block) {
            Entry::Span { arena, class, .. } => {
                let stack = cache.stack(arena.tag(), class);
                if stack.len() == stack.capacity() {
                    self.give_back(stack, stack.len() / 2);
                }
                stack.push(block);
            }
            Entry::Run { arena, bytes } => {
                self.ground.table.set(block, Entry::Empty);
                self.arena(arena).give_run(&self.ground, block..block + bytes);
            }
            Entry::Object { bytes } => {
                self.leave_object(block, bytes);
                self.ground.backing.destroy(block);
            }
            Entry::Empty => invalid_block(block),
        }
    }

    /// Changes a block's size, in place if it can. An object is copied only if it has shrunk to half of what it keeps on the lenders.
    /// On failure the block is as it was.
    pub fn reallocate(
        &self,
        cache: &mut ThreadCache,
        block: usize,
        tag: Tag,
        bytes: usize,
    ) -> Result<usize, Exhausted> {
        self.check_size(bytes)?;
        let tag = self.known(tag);
        let (old_bytes, old_tag) = match self.entry(block) {
            Entry::Span { class, .. } if (class.slot_bytes() / 2..=class.slot_bytes()).contains(&bytes) => {
                return Ok(block);
            }
            Entry::Span { arena, class, .. } => (class.slot_bytes(), arena.tag()),
            Entry::Run { arena, bytes: old_bytes } if self.resize_run(arena, block..block + old_bytes, bytes) => {
                return Ok(block);
            }
            Entry::Run { arena, bytes } => (bytes, arena.tag()),
            Entry::Object { bytes: old_bytes } if bytes >= LINE_BYTES / 2 => {
                let resized = self.retrying(|| self.resize_object(block, old_bytes, bytes))?;
                let kept_bytes = bytes.next_multiple_of(LINE_BYTES);
                if kept_bytes >= old_bytes || self.ground.backing.reserved_bytes(resized) < 2 * kept_bytes {
                    return Ok(resized);
                }
                (kept_bytes, 0)
            }
            Entry::Object { bytes } => (bytes.next_multiple_of(LINE_BYTES), 0),
            Entry::Empty => invalid_block(block),
        };
        // A block that is resized may be so again, and an object then needs no copy.
        let moved = match self.allocate_by_size(cache, Request::new(if tag == 0 { old_tag } else { tag }, bytes)) {
            Err(_) if bytes <= old_bytes => return Ok(block),
            moved => moved?,
        };
        self.ground.backing.copy(block..block + old_bytes.min(bytes), moved);
        self.free(cache, block);
        Ok(moved)
    }

    /// How many bytes of a block may be used. It takes no lock.
    pub fn usable_bytes(&self, block: usize) -> usize {
        match self.entry(block) {
            Entry::Span { class, .. } => class.slot_bytes(),
            Entry::Run { bytes, .. } => bytes,
            Entry::Object { bytes } => bytes.next_multiple_of(LINE_BYTES),
            Entry::Empty => invalid_block(block),
        }
    }

    /// The slot that an address is in, or the run if that starts within `reach_bytes`. Any address may be asked about, at
    /// any time.
    pub fn block_around(&self, address: usize, reach_bytes: usize) -> Option<Range<usize>> {
        if let Entry::Span { class, granule, .. } = self.ground.table.get(address)? {
            let offset = address % GRANULE_BYTES + usize::from(granule) * GRANULE_BYTES;
            let start = address - offset % class.slot_bytes();
            return Some(start..start + class.slot_bytes());
        }
        // The table does not say where in its granule a run starts, so this may take in a little of its neighbours.
        let granules = (0..reach_bytes / GRANULE_BYTES).map(|back| (address / GRANULE_BYTES - back) * GRANULE_BYTES);
        let mut entries = granules.map_while(|start| Some((start, self.ground.table.get(start)?)));
        let (start, Entry::Run { bytes, .. }) = entries.find(|&(_, entry)| entry != Entry::Empty)? else { return None };
        Some(start..start + bytes + GRANULE_BYTES - PAGE_BYTES).filter(|run| run.contains(&address))
    }

    /// Empties a thread's cache.
    pub fn flush(&self, cache: &mut ThreadCache) {
        cache.stacks().for_each(|stack| self.give_back(stack, stack.len()));
        for (tag, mut plot) in cache.take_plots() {
            let (Some(rest), mut slots) = (plot.rest.take(), Vec::new()) else { continue };
            Class::all().for_each(|class| plot.take(class, &mut slots, usize::MAX));
            let count = slots.len();
            self.give_back(&mut slots, count);
            self.site_arena(tag).expect("a plot's arena exists").end_plot(&self.ground, rest);
        }
    }

    /// Gives the lenders back every line that holds nothing.
    pub fn trim(&self) {
        self.arenas().for_each(|arena| arena.trim(&self.ground));
        self.ground.bitmaps.trim(&self.ground.backing);
        // The caller itself may have locked them.
        self.areas.try_lock().into_iter().for_each(|mut areas| self.trim_areas(&mut areas));
    }

    /// What its blocks take just now.
    pub fn usage(&self) -> Usage {
        let arena_bytes = self.arenas().map(Arena::live_bytes).sum();
        Usage { arena_bytes, objects: self.objects.load(Relaxed), object_bytes: self.object_bytes.load(Relaxed) }
    }

    fn arenas(&self) -> impl Iterator<Item = &Arena> {
        let planned = self.sites.iter().map_while(OnceLock::get).filter_map(|site| site.arena.get()?.as_ref());
        planned.chain([&self.general, &self.pool])
    }

    fn allocate_by_size(&self, cache: &mut ThreadCache, request: Request) -> Result<usize, Exhausted> {
        self.retrying(|| match Class::aligned(request.bytes, request.align_bytes) {
            Some(class) => self.allocate_slot(cache, class, request),
            None if self.is_object(request.tag, request.bytes.max(request.align_bytes)) => {
                match self.allocate_object(request) {
                    Err(why @ Exhausted::Other(_)) if self.far_bytes < SCARCE_ADDRESS_BYTES => {
                        self.allocate_run(None, request).or(Err(why))
                    }
                    object => object,
                }
            }
            None => self.allocate_run(self.preferred(request.tag), request),
        })
    }

    fn allocate_slot(&self, cache: &mut ThreadCache, class: Class, request: Request) -> Result<usize, Exhausted> {
        let (stack, plot) = cache.stack_and_plot(request.tag, class);
        if stack.is_empty() {
            self.first_with_room(self.preferred(request.tag), |arena| {
                let plot = (arena.id().tag() != 0).then_some(&mut *plot);
                arena.take_slots(&self.ground, class, stack, class.cached_slots() / 2, plot)?;
                Ok(stack.first().copied())
            })?;
            // What is allocated in order is then laid out in order, and can be streamed.
            stack.reverse();
        }
        let slot = stack.pop().expect("the stack was refilled");
        if request.zeroed {
            self.ground.backing.zero(slot..slot + request.bytes);
        }
        Ok(slot)
    }

    fn allocate_run(&self, preferred: Option<&Arena>, request: Request) -> Result<usize, Exhausted> {
        let bytes = request.bytes.next_multiple_of(PAGE_BYTES).max(GRANULE_BYTES);
        let (arena, run) = self.take_run(preferred, bytes, request.align_bytes.max(PAGE_BYTES))?;
        self.ground.table.set(run.range.start, Entry::Run { arena, bytes });
        if request.zeroed {
            self.ground.backing.zero(run.stale);
        }
        Ok(run.range.start)
    }

    fn allocate_object(&self, request: Request) -> Result<usize, Exhausted> {
        let Request { align_bytes, tag, .. } = request;
        let bytes = request.bytes.max(1).next_multiple_of(LINE_BYTES);
        let object = self.ground.backing.create(ObjectRequest {
            bytes,
            align_bytes,
            purpose: Purpose::Block,
            site: self.site(tag),
        })?;
        self.enter_object(object, request.bytes.max(1));
        Ok(object)
    }

    /// Whether an object of `bytes` would, beside others that waste `wasted_bytes`.
    fn would_waste_too_much(&self, bytes: usize, wasted_bytes: usize) -> bool {
        let most_bytes = (self.ground.backing.committed_bytes() / WASTE_DIVISOR).max(LEAST_WASTE_BYTES);
        waste_bytes(bytes) > bytes / OWN_WASTE_DIVISOR && wasted_bytes + waste_bytes(bytes) > most_bytes
    }

    fn is_one_of_many(&self, Request { bytes, align_bytes, tag, .. }: Request) -> bool {
        self.objects.load(Relaxed) >= MANY_OBJECTS
            && bytes.max(align_bytes) <= self.ground.backing.committed_bytes() / MANY_OBJECTS
            && self.site_arena(tag).is_some()
    }

    fn enter_object(&self, object: usize, bytes: usize) {
        self.objects.fetch_add(1, Relaxed);
        self.object_bytes.fetch_add(bytes.next_multiple_of(LINE_BYTES), Relaxed);
        self.waste_bytes.fetch_add(waste_bytes(bytes), Relaxed);
        self.ground.table.set(object, Entry::Object { bytes: bytes.next_multiple_of(PAGE_BYTES) });
    }

    fn leave_object(&self, object: usize, bytes: usize) {
        self.objects.fetch_sub(1, Relaxed);
        self.object_bytes.fetch_sub(bytes.next_multiple_of(LINE_BYTES), Relaxed);
        self.waste_bytes.fetch_sub(waste_bytes(bytes), Relaxed);
        self.ground.table.set(object, Entry::Empty);
    }

    fn resize_run(&self, id: ArenaId, run: Range<usize>, bytes: usize) -> bool {
        if bytes <= MAX_SLOT_BYTES || bytes > run.len() && self.is_object(id.tag(), bytes) {
            return false;
        }
        let (arena, bytes) = (self.arena(id), bytes.next_multiple_of(PAGE_BYTES));
        if bytes < run.len() {
            arena.give_run(&self.ground, run.start + bytes..run.end);
        } else if bytes > run.len() && !arena.extend_run(&self.ground, run.clone(), bytes) {
            return false;
        }
        self.ground.table.set(run.start, Entry::Run { arena: id, bytes });
        true
    }

    fn resize_object(&self, object: usize, old_bytes: usize, bytes: usize) -> Result<usize, Exhausted> {
        if bytes.div_ceil(LINE_BYTES) == old_bytes.div_ceil(LINE_BYTES) {
            return Ok(object);
        }
        // Cleared first: once the object has moved, its old address may be another thread's.
        self.leave_object(object, old_bytes);
        let resized = self.ground.backing.resize(object, bytes.next_multiple_of(LINE_BYTES), true);
        let (start, bytes) = resized.as_ref().map_or((object, old_bytes), |&start| (start, bytes));
        self.enter_object(start, bytes);
        resized
    }

    /// Returns the oldest `count` slots of a stack to their spans.
    fn give_back(&self, stack: &mut Vec<usize>, count: usize) {
        let mut rest = &stack[..count];
        while let Some(&first) = rest.first() {
            let Entry::Span { arena, class, granule } = self.entry(first) else { invalid_block(first) };
            let span = (first / GRANULE_BYTES - usize::from(granule)) * GRANULE_BYTES;
            let neighbours = rest.iter().take_while(|&slot| slot / GRANULE_BYTES == first / GRANULE_BYTES).count();
            self.arena(arena).give_slots(&self.ground, class, span, &rest[..neighbours]);
            rest = &rest[neighbours..];
        }
        stack.drain(..count);
    }

    fn take_run(
        &self,
        preferred: Option<&Arena>,
        bytes: usize,
        align_bytes: usize,
    ) -> Result<(ArenaId, Run), Exhausted> {
        self.first_with_room(preferred, |arena| {
            Ok(arena.take_run(&self.ground, bytes, align_bytes)?.map(|run| (arena.id(), run)))
        })
    }

    /// Tries the preferred arena, then the general one.
    fn first_with_room<T>(
        &self,
        preferred: Option<&Arena>,
        mut take: impl FnMut(&Arena) -> Result<Option<T>, Exhausted>,
    ) -> Result<T, Exhausted> {
        let taken = preferred.into_iter().chain([&self.general]).find_map(|arena| take(arena).transpose());
        taken.unwrap_or_else(|| Err(Exhausted::Other("the arena for small allocations is full".into())))
    }

    /// What the arenas keep in hand must never be why an allocation is refused.
    fn retrying<T>(&self, mut attempt: impl FnMut() -> Result<T, Exhausted>) -> Result<T, Exhausted> {
        attempt().or_else(|_| {
            self.trim();
            attempt()
        })
    }

    fn check_size(&self, bytes: usize) -> Result<(), Exhausted> {
        if bytes < self.far_bytes {
            Ok(())
        } else {
            Err(Exhausted::Other("that is more than the far address range".into()))
        }
    }

    fn is_object(&self, tag: Tag, bytes: usize) -> bool {
        bytes >= if self.planned(tag).is_some() { MIN_PLANNED_OBJECT_BYTES } else { MIN_OBJECT_BYTES }
    }

    fn planned(&self, tag: Tag) -> Option<&PlannedSite> {
        Some(self.sites.get((tag as usize).checked_sub(1)?)?.get()?)
    }

    fn known(&self, tag: Tag) -> Tag {
        self.planned(tag).map_or(0, |_| tag)
    }

    fn site(&self, tag: Tag) -> Site {
        self.planned(tag).map_or(Site::UNPLANNED, |planned| planned.site)
    }

    fn preferred(&self, tag: Tag) -> Option<&Arena> {
        self.site_arena(tag).or(Some(&self.pool))
    }

    fn site_arena(&self, tag: Tag) -> Option<&Arena> {
        let planned = self.planned(tag).filter(|_| tag as usize <= MAX_SITE_ARENAS)?;
        if let Some(arena) = planned.arena.get() {
            return arena.as_ref();
        }
        let create = || {
            let is_large = tag as usize <= LARGE_SITE_ARENAS;
            let divisor = if is_large { GENERAL_ARENA_DIVISOR * LARGE_SITE_ARENAS } else { SITE_ARENA_DIVISOR };
            let range = reserve(&self.ground.backing, self.far_bytes / divisor, planned.site).ok()?;
            Some(Arena::new(ArenaId(u16::try_from(tag + 1).ok()?), range, Memory::Far { keeps_idle_lines: false }))
        };
        // Threads that come to a site together must not take a permit each.
        let _creating = self.plans.lock();
        let is_permitted = planned.arena.get().is_some() || self.arena_permits.take(&self.ground.backing);
        is_permitted.then(|| planned.arena.get_or_init(create))?.as_ref()
    }

    fn arena(&self, id: ArenaId) -> &Arena {
        match id {
            ArenaId::POOL => &self.pool,
            ArenaId::GENERAL => &self.general,
            _ => self.site_arena(id.tag()).expect("a block's arena exists"),
        }
    }

    fn entry(&self, block: usize) -> Entry {
        match self.ground.table.get(block) {
            Some(Entry::Run { .. } | Entry::Object { .. }) if !block.is_multiple_of(PAGE_BYTES) => Entry::Empty,
            entry => entry.unwrap_or(Entry::Empty),
        }
    }
}

/// What an object has beyond the pages of a block of `bytes`.
fn waste_bytes(bytes: usize) -> usize {
    bytes.next_multiple_of(LINE_BYTES) - bytes.next_multiple_of(PAGE_BYTES)
}

fn reserve(backing: &impl Backing, bytes: usize, site: Site) -> Result<Range<usize>, Exhausted> {
    let bytes = bytes.next_multiple_of(LINE_BYTES);
    let start = backing.create(ObjectRequest { bytes, align_bytes: LINE_BYTES, purpose: Purpose::Arena, site })?;
    Ok(start..start + bytes)
}

#[cfg(test)]
mod tests;
