//! Creating, committing, resizing and freeing objects: what the heap asks of the cache.

mod adopted;
mod loans;
mod places;
pub mod pool_room;
mod stripe;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use farside_abi::LINE_BYTES;
use farside_critical::SpinWait;
use farside_governor::paging::ages::Heat;
use farside_store::lanes::Lanes;
use farside_store::{MAX_SMALL_SLABS, Placement, Refused, Slab, Store};
use rangemap::RangeSet;

use crate::address::{
    LineId, PAGE_BYTES, PageSet, addresses, lines_inside, lines_touched, narrow, overlap, page_range, pages_of,
};
use crate::budget::Budget;
use crate::budget::footprint::{MIN_LINE_BYTES, most_committed_bytes};
use crate::config::Config;
use crate::eviction::Evictor;
use crate::lines::history::{Origin, PATIENCE, RETRY_PAUSE, Shelf};
use crate::lines::{Layout, LineGuard, Lines};
use crate::protocol::{Backing, Event, State};
use crate::sharing::Sharing;
use crate::space::loans::Loans;
use crate::space::places::{Places, Vacancy};
use crate::space::pool_room::PoolRoom;
use crate::space::stripe::{Gaps, Stripe, places, slab_sizes};
use crate::stats::Counters;
use crate::sys::{self, Guard, Lock};
use crate::table::object::{MAX_OBJECTS, Object, ObjectSpec};
use crate::table::{Place, Table};

/// An arena cannot give back part of a slab. So all that a job reserves ahead is at most one part in this many of the
/// lenders' room, lest that be what another allocation lacks.
const SPARE_DIVISOR: usize = 64;
/// It is also at most that part of the job's heap, which docs/jobs/sizing.md allows for, or this much (24 MiB) if that is more.
const LEAST_SPARE_LINES: usize = 12;
/// A planned stripe is wide enough for this many busy cores.
const CORES_PER_STRIPE: usize = 4;
/// Vacant lines in which stray reads may have zero pages mapped, each with a page table.
const MAX_STRAY_LINES: usize = 64;

/// Why an allocation failed.
#[derive(Debug, thiserror::Error)]
pub enum AllocError {
    /// The lenders are full.
    #[error(transparent)]
    Refused(#[from] Refused),
    /// The far range has no gap that large.
    #[error("the far address range has no room for {0} more bytes")]
    NoAddresses(usize),
    /// The object would have to move, and cannot.
    #[error("the block would have to move, but the kernel or a device is using part of it")]
    Stuck,
    /// The local metadata of a larger heap would leave the budget no room to work in.
    #[error(
        "a --local-memory of {} MiB can hold the metadata of {} GiB of heap at most; raise --local-memory",
        .0 >> 20, most_committed_bytes(*.0) >> 30
    )]
    NoLocalMemory(usize),
}

/// How an object is laid over slabs.
struct Holding {
    placement: Placement,
    stripe_width: usize,
    /// Counted from its first line.
    committed: RangeSet<usize>,
    /// It has shrunk, and its owner may copy it to be rid of its slabs. Others' lines there would keep them.
    may_be_copied: bool,
}

/// Who has which addresses and slabs. Faults never need it.
struct Space {
    gaps: Gaps,
    /// By object id.
    holdings: HashMap<u32, Holding>,
    places: Places,
    loans: Loans,
    free_ids: Vec<u32>,
    /// Each label once, where an object can point to it for ever.
    sites: BTreeMap<&'static str, &'static &'static str>,
}

impl Space {
    fn new(gaps: Gaps) -> Self {
        let (holdings, places, loans, free_ids, sites) = Default::default();
        Self { gaps, holdings, places, loans, free_ids, sites }
    }

    fn holding(&mut self, object: Object) -> &mut Holding {
        self.holdings.get_mut(&object.id()).expect("the object has been destroyed")
    }
}

fn lines_of(object: Object) -> Range<usize> {
    lines_inside(&object.range())
}

/// The objects, with their addresses and their slabs.
pub struct AddressSpace {
    /// The room for a copy of the local pool.
    pub pool_room: PoolRoom,
    space: Lock<Space>,
    untouched: Arc<std::sync::atomic::AtomicUsize>,
    /// The vacant lines in which stray reads have been given zeros, oldest first. Its lock keeps them vacant.
    strays: Lock<VecDeque<LineId>>,
    /// The phase of the forks in which an allocation was last refused after waiting for children.
    waited_in_vain: AtomicU64,
    store: Arc<Store>,
    cores: usize,
    config: &'static Config,
    counters: &'static Counters,
    table: Table,
    budget: &'static Budget,
    lanes: &'static Lanes,
    lines: &'static Lines,
    evictor: &'static Evictor,
    sharing: &'static Sharing,
}

impl AddressSpace {
    pub(crate) fn new(store: Arc<Store>, cores: usize, evictor: &'static Evictor, sharing: &'static Sharing) -> Self {
        let &Evictor { config, counters, table, budget, lanes, lines, .. } = evictor;
        let gaps = Gaps::new(crate::address::lines_touched(&config.addresses));
        Self {
            pool_room: PoolRoom::new(Arc::clone(&store)),
            untouched: Arc::clone(&gaps.untouched),
            space: Lock::new(Space::new(gaps)),
            strays: Lock::default(),
            waited_in_vain: AtomicU64::new(0),
            store,
            cores,
            config,
            counters,
            table,
            budget,
            lanes,
            lines,
            evictor,
            sharing,
        }
    }

    /// The addresses that no object has ever had, nor been next to. It takes no lock.
    pub fn untouched(&self) -> Range<usize> {
        addresses(&(self.untouched.load(std::sync::atomic::Ordering::SeqCst) + 1..crate::address::FAR_LINES))
    }

    /// Makes an object with nothing committed: an arena.
    pub fn create(&self, spec: ObjectSpec) -> Result<Object, AllocError> {
        self.create_at(None, spec)
    }

    /// Likewise, from the line at `start` on if that is given.
    pub fn create_at(&self, start: Option<usize>, spec: ObjectSpec) -> Result<Object, AllocError> {
        let (_layout, mut space) = self.lock();
        let (lines, align_lines) = (spec.address_bytes.div_ceil(LINE_BYTES), spec.align_bytes.div_ceil(LINE_BYTES));
        let has_id = space.holdings.len() + 1 < MAX_OBJECTS;
        let lines = match start {
            _ if !has_id => None,
            Some(start) => {
                Some(lines_touched(&(start..start + spec.address_bytes))).filter(|it| space.gaps.take_exactly(it))
            }
            None => space.gaps.take(lines.max(1), align_lines.max(1)),
        };
        let lines = lines.ok_or(AllocError::NoAddresses(spec.address_bytes))?;
        let id = space.free_ids.pop().unwrap_or_else(|| narrow(space.holdings.len() + 1));
        let ObjectSpec { stripe_width, site, density, .. } = spec;
        let stripe_width =
            (stripe_width * self.cores.div_ceil(CORES_PER_STRIPE)).min(self.store.stripe_width(0).max(stripe_width));
        let (placement, committed) = (Placement::new(stripe_width), RangeSet::new());
        space.holdings.insert(id, Holding { placement, stripe_width, committed, may_be_copied: false });
        let object = self.table.object(id);
        object.describe(space.sites.entry(site).or_insert_with(|| Box::leak(Box::new(site))), density);
        object.set_range(addresses(&lines));
        Ok(object)
    }

    /// Makes an object and commits all of it: a large allocation. It reads as zeros.
    pub fn allocate(&self, spec: ObjectSpec) -> Result<Object, AllocError> {
        let object = self.create(spec)?;
        self.commit(object, object.range()).inspect_err(|_| self.destroy(object)).map(|()| object)
    }

    /// Gives lenders' memory to every line that `range` touches and that has none. New lines read as zeros.
    pub fn commit(&self, object: Object, range: Range<usize>) -> Result<(), AllocError> {
        let (layout, mut space) = self.lock();
        let all = lines_of(object);
        let lines = overlap(&lines_touched(&range), &all);
        let count = lines.clone().filter(|&index| self.table.object_at(LineId::new(index).start()).is_none()).count();
        self.admit_lines(count)?;
        self.reserve(&mut space, object, count, all.len())?;
        self.commit_lines(&layout, &mut space, object, lines);
        Ok(())
    }

    /// Discards the lines wholly inside `range`, and gives up their lenders' memory.
    pub fn decommit(&self, object: Object, range: Range<usize>) {
        let (_layout, mut space) = self.lock();
        self.decommit_lines(&mut space, object, overlap(&lines_inside(&range), &lines_of(object)));
    }

    /// The lines wholly inside `range` read as zeros from now on, and what they held is never written back.
    pub fn discard(&self, range: Range<usize>) {
        let lines = lines_inside(&range);
        if lines.is_empty() {
            return;
        }
        let _layout = self.lines.lock_layout();
        if !self.lines.is_intercepting() {
            return self.lines.discard_passthrough(&lines);
        }
        for id in lines.map(LineId::new).filter(|id| self.table.object_at(id.start()).is_some()) {
            self.when_possible(id, |line| line.drop_if_ceded() || line.fire(Event::Discard));
        }
    }

    /// Makes the pages wholly inside `part` of one line read as zeros, where that moves no bytes. Returns what is left of
    /// `part`: mostly pages that are mapped.
    pub fn punch(&self, part: Range<usize>) -> Vec<Range<usize>> {
        let whole = part.start.next_multiple_of(PAGE_BYTES)..part.end / PAGE_BYTES * PAGE_BYTES;
        let is_plain = !whole.is_empty() && self.lines.restrictions.is_plain(&whole);
        let Some(id) = LineId::of(part.start).filter(|&id| is_plain && self.table.object_at(id.start()).is_some())
        else {
            return vec![part];
        };
        self.evictor.evict(id, |line| line.state() == State::Staged && line.waiters == 0);
        let left = self.lines.line(id).punch(PageSet::from(pages_of(id, &whole)));
        let edges = [part.start..whole.start, whole.end..part.end].into_iter().filter(|edge| !edge.is_empty());
        left.runs().map(|run| page_range(id.start(), &run)).chain(edges).collect()
    }

    /// Frees an object.
    pub fn destroy(&self, object: Object) {
        let (_layout, mut space) = self.lock();
        let lines = lines_of(object);
        self.decommit_lines(&mut space, object, lines.clone());
        space.holdings.remove(&object.id());
        space.places.disown(object.id());
        space.gaps.give_back(lines);
        space.free_ids.push(object.id());
        object.set_range(0..0);
        object.bump();
    }

    /// Changes the size of an object, in place if it can, else (if `may_move`) by moving it to new
    /// addresses: see its `range` afterwards. Nothing is copied. New lines are committed, and read as zeros. On failure nothing changes.
    ///
    /// An object that shrinks stays where it is. `may_move` then says that the caller may go on to copy it.
    pub fn resize(&self, object: Object, new_bytes: usize, may_move: bool) -> Result<(), AllocError> {
        let (layout, mut space) = self.lock();
        let (old, count) = (lines_of(object), new_bytes.div_ceil(LINE_BYTES).max(1));
        if count <= old.len() {
            space.holding(object).may_be_copied = may_move;
            self.decommit_lines(&mut space, object, old.start + count..old.end);
            space.gaps.give_back(old.start + count..old.end);
            object.set_range(addresses(&(old.start..old.start + count)));
            return Ok(());
        }
        self.admit_lines(count - old.len())?;
        let tail = old.end..old.start + count;
        let taken = if space.gaps.take_exactly(&tail) {
            Some(tail)
        } else {
            may_move.then(|| space.gaps.take(count, 1)).flatten()
        };
        let taken = taken.ok_or(AllocError::NoAddresses(new_bytes))?;
        if taken.start != old.end && self.committed(&old).any(|id| self.stays_split(id) || self.gets_no_copy(id)) {
            space.gaps.give_back(taken);
            return Err(AllocError::Stuck);
        }
        if let Err(refused) = self.reserve(&mut space, object, count - old.len(), count) {
            space.gaps.give_back(taken);
            return Err(refused.into());
        }
        let new = taken.end - count..taken.end;
        if new.start != old.start {
            self.relocate(&layout, &old, object, new.start);
            space.gaps.give_back(old.clone());
        }
        object.set_range(addresses(&new));
        self.commit_lines(&layout, &mut space, object, new.start + old.len()..new.end);
        Ok(())
    }

    /// Gives the lines of `range`, which are whole and committed, to another object, in place of its vacant ones from `target` on.
    /// Nothing is copied, and no room is needed. On failure nothing changes.
    pub fn transfer(&self, from: Object, range: Range<usize>, to: Object, target: usize) -> Result<(), AllocError> {
        let (layout, mut space) = self.lock();
        let (old, new) = (lines_inside(&range), lines_inside(&(target..target + range.len())));
        assert!(self.committed(&old).count() == old.len() && self.committed(&new).count() == 0);
        if self.committed(&old).any(|id| self.stays_split(id) || self.gets_no_copy(id)) {
            return Err(AllocError::Stuck);
        }
        self.relocate(&layout, &old, to, new.start);
        let [old_first, new_first] = [from, to].map(|object| lines_of(object).start);
        space.holding(from).committed.remove(old.start - old_first..old.end - old_first);
        space.holding(to).committed.insert(new.start - new_first..new.end - new_first);
        from.set_committed_bytes(from.committed_bytes() - range.len());
        to.set_committed_bytes(to.committed_bytes() + range.len());
        to.span_at_least(target + range.len() - to.range().start);
        Ok(())
    }

    /// The size of all committed lines.
    pub fn committed_bytes(&self) -> usize {
        self.budget.committed_bytes()
    }

    /// What is reserved on the lenders for an object's lines, committed or not.
    pub fn reserved_bytes(&self, object: Object) -> usize {
        object.committed_bytes() + self.space.lock().places.vacancies_of(object.id()) * LINE_BYTES
    }

    /// What is reserved on the lenders for lines that are not committed.
    pub fn spare_bytes(&self) -> usize {
        self.space.lock().places.vacancies_of_all(|_| true) * LINE_BYTES
    }

    /// Evicts lines for `bytes` of ordinary memory that the caller is about to take for the heap's metadata, so that it need
    /// not wait for the next measure to be counted.
    pub fn expect_metadata(&self, bytes: usize) {
        self.evictor.expect_metadata(bytes);
    }

    /// Whether little more than the least is left for lines.
    pub fn is_budget_tight(&self) -> bool {
        self.budget.capacity_bytes() < MIN_LINE_BYTES + LINE_BYTES
    }

    /// Lets a read of an uncommitted address see zeros. Look-ahead may stray there.
    pub(crate) fn map_stray(&self, id: LineId, page: usize) {
        let mut strays = self.strays.lock();
        if self.table.object_at(id.start()).is_some() {
            return;
        }
        if !strays.contains(&id) {
            strays.push_back(id);
        }
        if strays.len() > MAX_STRAY_LINES
            && let Some(oldest) = strays.pop_front().filter(|&line| self.is_empty(line))
        {
            // SAFETY: the line is vacant, and stays so while the strays are locked.
            unsafe { sys::drop_pages(&oldest.range()) };
        }
        // The program may have unmapped the page since it faulted.
        let ranges = self.lines.restrictions.ranges.read();
        if !ranges.kept_missing(id).contains(page) {
            // SAFETY: the line is vacant while the strays are locked, and committing the line will unmap the page.
            unsafe { self.lines.userfault.map_zeros(id.start() + page * PAGE_BYTES) };
        }
    }

    fn committed(&self, lines: &Range<usize>) -> impl Iterator<Item = LineId> {
        lines.clone().map(LineId::new).filter(|id| self.table.object_at(id.start()).is_some())
    }

    /// A vacant line holds nothing, unless it has been ceded for a file's sake.
    fn is_empty(&self, id: LineId) -> bool {
        self.table.object_at(id.start()).is_none() && !self.lines.restrictions.is_ceded(id)
    }

    fn lock(&self) -> (Guard<'_, Layout>, Guard<'_, Space>) {
        (self.lines.lock_layout(), self.space.lock())
    }

    /// Makes sure that an object of `limit` lines has vacancies for `count` more, which the caller commits at once.
    ///
    /// The room may be taken by what is kept for forked children. Then it waits for them to go, but at length only once for each fork.
    fn reserve(&self, space: &mut Space, object: Object, count: usize, limit: usize) -> Result<(), Refused> {
        let (began, phase) = (Instant::now(), self.lines.forks.phase());
        let patience = if self.waited_in_vain.load(Relaxed) == phase { PATIENCE / 50 } else { PATIENCE };
        let mut has_orphaned_heaps = (self.config.forks.has_orphaned_heaps)();
        loop {
            let may_get_room = self.lines.keeper_work.has_shelves();
            space.loans.collect(&mut space.places, &self.store);
            match self.try_reserve(space, object, count, limit) {
                Err(_) if std::mem::take(&mut has_orphaned_heaps) => (self.config.forks.await_room_of_orphaned_heaps)(),
                Err(_) if may_get_room && began.elapsed() < patience => std::thread::sleep(RETRY_PAUSE),
                Err(refused) if may_get_room => {
                    self.waited_in_vain.store(phase, Relaxed);
                    return Err(refused);
                }
                result => return result,
            }
        }
    }

    /// Other objects' vacancies come before new slabs if the job has more than it may keep spare, so that it holds no more
    /// than at its peak. The rest come after: a job is not refused what it has room for.
    fn try_reserve(&self, space: &mut Space, object: Object, count: usize, limit: usize) -> Result<(), Refused> {
        let lacking = count.saturating_sub(space.places.vacancies_of(object.id()));
        if lacking == 0 {
            return Ok(());
        }
        let is_other = |id| id != object.id();
        let stays = |holdings: &HashMap<u32, Holding>, id| holdings.get(&id).is_none_or(|it| !it.may_be_copied);
        let surplus = space.places.vacancies_of_all(|id| is_other(id) && stays(&space.holdings, id));
        let surplus = surplus.saturating_sub(self.most_spare_lines()).min(lacking);
        let Err(refused) = self.add_slabs(space, object, lacking - surplus, limit, surplus) else {
            space.places.hand_over(object.id(), surplus, |id| is_other(id) && stays(&space.holdings, id));
            return Ok(());
        };
        let all = space.places.vacancies_of_all(is_other).min(lacking);
        if all == surplus || self.add_slabs(space, object, lacking - all, limit, all).is_err() {
            return Err(refused);
        }
        space.places.hand_over(object.id(), all, is_other);
        Ok(())
    }

    /// Reserves new slabs for `needed` lines or more, for an object that is about to get `borrowed` vacancies besides.
    fn add_slabs(
        &self,
        space: &mut Space,
        object: Object,
        needed: usize,
        limit: usize,
        borrowed: usize,
    ) -> Result<(), Refused> {
        if needed == 0 {
            return Ok(());
        }
        let reserved = object.committed_bytes() / LINE_BYTES + space.places.vacancies_of(object.id()) + borrowed;
        let spare = space.places.vacancies_of_all(|_| true);
        let holding = space.holding(object);
        // The job must not itself take the room that its sync will need.
        let (lines, slabs, pairs) = self.pool_room.keep_if_granted(|| {
            let stripe = Stripe {
                pairs: self.store.stripe_width(holding.stripe_width).max(1),
                is_narrow: holding.stripe_width != 0,
            };
            let room = usize::try_from(self.store.room_bytes()).unwrap_or(usize::MAX) / LINE_BYTES;
            let spare_left = self.most_spare_lines().min(room / SPARE_DIVISOR).saturating_sub(spare);
            let generous = stripe.growth_lines(reserved).min(needed + spare_left).min(limit - reserved).max(needed);
            let [slab_lines, small_lines] =
                self.store.slab_limits().map(|bytes| usize::try_from(bytes).unwrap_or(usize::MAX) / LINE_BYTES);
            let count_for = |lines: usize| stripe.slab_count(lines, reserved).max(stripe.count_of(lines, slab_lines));
            let mut attempt = |lines: usize, slabs: usize| {
                let reserve = if lines > needed { Store::reserve_spare } else { Store::reserve };
                Ok((lines, reserve(&self.store, &slab_sizes(lines, slabs), &mut holding.placement)?, stripe.pairs))
            };
            let (count, small_count) = (count_for(needed), needed.div_ceil(small_lines).min(MAX_SMALL_SLABS));
            attempt(generous, count_for(generous))
                .or_else(|refused| if generous > needed { attempt(needed, count) } else { Err(refused) })
                .or_else(|refused| if small_count > count { attempt(needed, small_count) } else { Err(refused) })
        })?;
        space.places.add(object.id(), places(&slabs, lines, pairs));
        Ok(())
    }

    /// How many vacancies the job may keep, for all its arenas together.
    fn most_spare_lines(&self) -> usize {
        (self.budget.committed_bytes() / LINE_BYTES / SPARE_DIVISOR).max(LEAST_SPARE_LINES)
    }

    /// Refuses `count` more lines if their metadata would not fit.
    fn admit_lines(&self, count: usize) -> Result<(), AllocError> {
        let budget_bytes = self.budget.highest_bytes();
        let fits =
            self.budget.committed_bytes() / LINE_BYTES + count <= most_committed_bytes(budget_bytes) / LINE_BYTES;
        if fits { Ok(()) } else { Err(AllocError::NoLocalMemory(budget_bytes)) }
    }

    /// Makes sure that lines have records, after making room for the new ones. During pass-through a margin covers them.
    fn prepare_records(&self, layout: &Layout, lines: impl IntoIterator<Item = LineId>) {
        for id in lines {
            self.lines.prepare(layout, id, |bytes| {
                if self.lines.is_intercepting() {
                    self.evictor.expect_metadata(bytes);
                }
            });
        }
    }

    /// Commits those of an object's `lines` that are vacant. They have been reserved.
    fn commit_lines(&self, layout: &Layout, space: &mut Space, object: Object, lines: Range<usize>) {
        let first = lines_of(object).start;
        if !lines.is_empty() {
            space.holding(object).committed.insert(lines.start - first..lines.end - first);
        }
        let vacant = self.vacant(lines);
        let is_passthrough = self.lines.charge_passthrough(layout, vacant.len() * LINE_BYTES);
        self.prepare_records(layout, vacant.iter().copied());
        let _strays = self.clear_strays(&vacant);
        self.occupy(space, object, &vacant, |line| {
            if is_passthrough || line.is_ceded() {
                line.must(Event::Release);
            }
        });
    }

    fn vacant(&self, lines: Range<usize>) -> Vec<LineId> {
        lines.map(LineId::new).filter(|id| self.table.object_at(id.start()).is_none()).collect()
    }

    /// Gives each of some vacant lines a place, and calls `finish` before it is unlocked.
    fn occupy(&self, space: &mut Space, object: Object, vacant: &[LineId], finish: impl Fn(&mut LineGuard)) {
        let bytes = vacant.len() * LINE_BYTES;
        for &id in vacant {
            let Vacancy { slab, offset, is_stale } = space.places.occupy(object.id());
            let mut line = self.lines.line(id);
            line.commit(
                Place { object: object.id(), slab, offset },
                if is_stale { Backing::Stale } else { Backing::Zero },
            );
            finish(&mut line);
        }
        object.set_committed_bytes(object.committed_bytes() + bytes);
        object.span_at_least(vacant.last().map_or(0, |last| last.range().end - object.range().start));
        let total_bytes = self.budget.committed_bytes() + bytes;
        self.budget.set_committed_bytes(total_bytes);
        self.counters.note_committed(total_bytes);
    }

    /// Unmaps what stray reads have left in some vacant lines. They stay clear while the guard lives.
    fn clear_strays(&self, vacant: &[LineId]) -> impl Sized {
        let strays = self.strays.lock();
        let empty: Vec<_> = vacant.iter().copied().filter(|&id| self.is_empty(id)).collect();
        for run in empty.chunk_by(|a, b| a.step(1) == Some(*b)) {
            // SAFETY: they hold nothing.
            unsafe { sys::drop_pages(&(run[0].start()..run[run.len() - 1].range().end)) };
        }
        strays
    }

    fn decommit_lines(&self, space: &mut Space, object: Object, lines: Range<usize>) {
        let (first, committed) = (lines_of(object).start, &mut space.holding(object).committed);
        let mut runs = Vec::new();
        if !lines.is_empty() {
            let own = lines.start - first..lines.end - first;
            runs.extend(committed.overlapping(&own).map(|run| overlap(&lines, &(first + run.start..first + run.end))));
            committed.remove(own);
        }
        if !self.lines.is_intercepting() {
            runs.iter().for_each(|run| self.lines.discard_passthrough(run));
        }
        let slab_of = |id: LineId| self.table.place(id.start()).expect("the line is committed").0;
        let ids = || runs.iter().cloned().flatten().map(LineId::new);
        // A slab that loses all of its lines can stay as it is for forked children, and needs no copy.
        let (mut leaving, mut shelves) = (HashMap::<Slab, usize>::new(), HashMap::new());
        ids().for_each(|id| *leaving.entry(slab_of(id)).or_default() += 1);
        leaving.retain(|&slab, lines| *lines == space.places.lines_in(slab));
        space.loans.collect(&mut space.places, &self.store);
        for id in ids() {
            let mut loan = None;
            let line = self.when_possible(id, |line| {
                if leaving.contains_key(&line.place().slab) {
                    let new = |slab| Shelf::new(slab, Origin::Bequeathed, &self.store, &self.lines.keeper_work);
                    return line.bequeath_place(|slab| Arc::clone(shelves.entry(slab).or_insert_with(|| new(slab))));
                }
                if line.refusal_of_copy().is_some() {
                    let shelf = Shelf::new(line.place().slab, Origin::Lent, &self.store, &self.lines.keeper_work);
                    loan = Some(Arc::downgrade(&shelf));
                    return line.bequeath_place(|_| shelf);
                }
                line.fire(Event::Decommit)
            });
            let (Place { slab, offset, .. }, is_stale) = (line.place(), line.machine().backing == Backing::Stale);
            drop(line);
            let vacancy = Vacancy { slab, offset, is_stale };
            match loan {
                Some(shelf) => space.loans.add(shelf, vacancy),
                None => space.places.vacate(object.id(), vacancy),
            }
        }
        let mut empty = space.places.remove_empty(object.id());
        empty.retain(|slab| !shelves.contains_key(slab));
        if !empty.is_empty() {
            self.store.release(&Vec::from_iter(empty));
        }
        let bytes = ids().count() * LINE_BYTES;
        object.set_committed_bytes(object.committed_bytes() - bytes);
        self.budget.set_committed_bytes(self.budget.committed_bytes() - bytes);
    }

    /// Tries to evict a line that is mapped in part, and says whether that is impossible.
    fn stays_split(&self, id: LineId) -> bool {
        let is_split = |line: &LineGuard| matches!(line.state(), State::CleanPages | State::DirtyPages);
        let mut wait = SpinWait::default();
        while is_split(&self.lines.line(id)) {
            // Each write-back takes a frame's addresses until it completes.
            self.evictor.hurry(id);
            if !self.evictor.is_window_full() {
                if self.evictor.evict(id, is_split) {
                    break;
                }
                if self.lines.line(id).is_stuck {
                    return true;
                }
            }
            self.lanes.help_writes(&mut wait);
        }
        false
    }

    /// Waits for the copy that forked children need of a line before it moves, and says whether there is no room for that.
    fn gets_no_copy(&self, id: LineId) -> bool {
        let mut wait = SpinWait::default();
        while self.lines.line(id).awaits_copy() {
            self.evictor.hurry(id);
            self.lanes.help_writes(&mut wait);
        }
        self.lines.line(id).refusal_of_copy().is_some()
    }

    /// Moves committed lines to the vacant ones of `object` from `to` on.
    fn relocate(&self, layout: &Layout, lines: &Range<usize>, object: Object, to: usize) {
        for (from, to) in self.committed(lines).map(|from| (from, LineId::new(from.index() - lines.start + to))) {
            self.prepare_records(layout, [to]);
            let mut wait = SpinWait::default();
            loop {
                let strays = self.strays.lock();
                let (mut line, mut to) = (self.lines.line(from), self.lines.line(to));
                let (machine, ticket) = (line.machine(), line.ticket);
                if matches!(machine.state, State::Absent | State::Staged | State::Clean | State::Dirty)
                    && machine.drains == 0
                    && !self.lines.forks.is_frozen()
                    && line.leave_version()
                {
                    // SAFETY: the line is vacant; a stray read may have mapped zeros there.
                    unsafe { sys::drop_pages(&to.id.range()) };
                    assert!(to.leave_version(), "a vacant line needs no copy");
                    break line.relocate(&mut to, object.id());
                }
                let refusal = line.refusal_of_copy();
                drop((line, to, strays));
                // Another thread has forked since the copies were made, and half of the block has moved.
                if let Some(refused) = refusal {
                    let why = format_args!("cannot move a block that the child of a `fork` may still read: {refused}");
                    self.config.end_with(farside_abi::EXIT_REFUSED, why);
                }
                self.sharing.recall(from);
                self.evictor.hurry(from);
                self.evictor.evict(from, |line| matches!(line.state(), State::CleanPages | State::DirtyPages));
                ticket.pump(&mut wait);
                self.lanes.help_writes(&mut wait);
            }
        }
    }

    /// Locks a line and tries `change`, until the writes that stand in its way have completed.
    fn when_possible(&self, id: LineId, mut change: impl FnMut(&mut LineGuard) -> bool) -> LineGuard<'_> {
        let mut wait = SpinWait::default();
        loop {
            let mut line = self.lines.line(id);
            if change(&mut line) {
                return line;
            }
            if self.evictor.unpark(&mut line, PageSet::ALL, Heat::default()) {
                continue;
            }
            let has_sectors = line.machine().has_sectors();
            drop(line);
            self.evictor.hurry(id);
            if has_sectors { self.sharing.recall(id) } else { self.lanes.help_writes(&mut wait) }
        }
    }
}
