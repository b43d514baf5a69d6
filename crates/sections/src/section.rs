//! One section of one frame: its buffer if it has one, and its ways of working in place.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use farside_abi::{Effect, Kind, Lookup, NO_RUNAHEAD, PAGE_BYTES};
use farside_cache::{Cache, Intent, Object};
use farside_governor::budget::{Bid, Fallback};

use crate::buffers::{Batched, Buffer};
use crate::counters::Counters;
use crate::gather::hashed::HashedGather;
use crate::gather::ordered::OrderedGather;
use crate::governing::meter::RENEWAL;
use crate::handle::{AccessHandle, RowLimit, Side};
use crate::job::Job;
use crate::mapped::pinned::{PINNED, Pin, Request};
use crate::mapped::tile::Tile;
use crate::runahead::list_ranking::ListRanking;
use crate::shared::wants::Shared;
use crate::stream::Stream;
use crate::stream::rows::Shape;
use crate::write::combining::CombiningBuffer;
use crate::write::growth::GrowthLog;
use crate::write::scatter::Scatter;

/// The most rows in a fields section's view of memory in place. Its stores still mark their rows, in this many bytes of
/// scrap.
const SCRAP_ROWS: usize = 16 << 10;

/// A gather that changes from one object to another this often in a batch is taken to alternate between them.
const MAX_TURNS: u32 = 32;

/// How often rivals may end a section's claim between two reports. Each time costs a round trip, so a loop whose reports are on
/// time never gets there.
const MAX_EVICTIONS: u32 = 256;

pub(crate) struct Section {
    pub spec: &'static farside_abi::Section,
    pub handles: Vec<AccessHandle>,
    /// All the sections of its nest.
    nest: &'static [farside_abi::Section],
    /// It has no private buffers to fall back on, and has not yet met an object to bid for.
    pub is_yet_to_bid: bool,
    /// While its nest has such a section: the iterations that have run.
    waited_iterations: Option<usize>,
    pub writes: bool,
    /// Its nest has left its plan, so it works in place, by page faults.
    pub is_paged: bool,
    /// The earlier loop's runahead slice that may fetch for it.
    pub forecaster: Option<usize>,
    /// The inner loop's slice that has taken it over for the moment.
    pub inner_slice: Option<usize>,
    pub buffers: Option<Box<dyn Buffer>>,
    /// Those of its buffers, if they have been asked what they moved.
    counters: Option<&'static Counters>,
    /// The object that it claimed last.
    pub claimed: Range<usize>,
    /// The start of the object that it turned to last, and how often it has turned to another in its slice's batch.
    turns: (usize, u32),
    /// It alternates between objects so often that a view of one is no use, so its buffer serves pinned objects too.
    pub is_interleaved: bool,
    /// Its frame has a tangle, so its buffers are never shown to compiled code.
    pub is_tangled: bool,
    /// A range that holds every object that it has reached through sectors.
    shared: Option<Range<usize>>,
    /// It can have no buffers for the moment. It asks again when it is renewed.
    is_starved: bool,
    /// How often rivals have ended its claim since it was renewed.
    evictions: u32,
    tile: Option<Tile>,
    pins: Vec<Arc<Pin>>,
    /// The start of the object that it was refused last, and when.
    refused: (usize, Duration),
    scrap: Vec<u8>,
}

impl Section {
    pub fn new(
        spec: &'static farside_abi::Section,
        handles: Vec<AccessHandle>,
        nest: &'static [farside_abi::Section],
    ) -> Self {
        Self {
            spec,
            nest,
            is_yet_to_bid: is_needy(spec),
            waited_iterations: nest.iter().any(is_needy).then_some(0),
            writes: handles.iter().any(|handle| handle.stores()),
            forecaster: handles.iter().find_map(|handle| handle.forecaster()),
            is_paged: false,
            inner_slice: None,
            handles,
            buffers: None,
            counters: None,
            claimed: 0..0,
            turns: (0, 0),
            is_interleaved: false,
            is_tangled: false,
            shared: None,
            is_starved: false,
            evictions: 0,
            tile: None,
            pins: Vec::new(),
            refused: (0, Duration::ZERO),
            scrap: Vec::new(),
        }
    }

    /// How many gathers its nest has.
    pub fn gathers(&self) -> usize {
        self.nest.iter().filter(|spec| spec.kind == Kind::Gather).count()
    }

    pub fn runahead(&self) -> Option<usize> {
        self.inner_slice.or((self.spec.runahead != NO_RUNAHEAD).then_some(self.spec.runahead as usize))
    }

    /// The buffers that a slice fills for it, if it has claimed an object.
    pub fn fed_by(&mut self, runahead: usize) -> Option<&mut dyn Batched> {
        let (is_own, is_forecast) = (self.runahead() == Some(runahead), self.forecaster == Some(runahead));
        let buffers = self.buffers.as_deref_mut().filter(|_| !self.claimed.is_empty())?;
        if is_own { buffers.batched() } else { buffers.forecast().filter(|_| is_forecast) }
    }

    /// Whether its slice's loads wait for rounds of fetching.
    pub fn takes_rounds(&self) -> bool {
        matches!(self.spec.kind, Kind::Gather | Kind::Shared)
    }

    /// Whether its addresses are those that a loop hands to calls. They may lead from a pinned object to what is not one.
    pub fn holds_arguments(&self) -> bool {
        self.handles.first().is_some_and(|handle| handle.access.effect == Effect::Argument)
    }

    /// Whether its slice leaves large pinned objects to [group prefetching](crate::runahead::GroupPrefetch). `shares`
    /// says that the nest uses the shared cache.
    #[inline]
    pub fn is_group_prefetched(&self, shares: bool) -> bool {
        shares && self.takes_rounds() && !self.holds_arguments()
    }

    /// Whether its buffer serves pinned objects too. A growth log must, since a vector may move from one object to another.
    pub fn buffers_pinned(&self) -> bool {
        self.is_interleaved || self.spec.kind == Kind::Growth
    }

    fn intent(&self) -> Intent {
        if self.writes { Intent::Write } else { Intent::Read }
    }

    /// Notes that an access of a gather has turned to an object.
    pub fn turn_to(&mut self, job: &'static Job, start: usize) {
        self.turns = (start, self.turns.1 + u32::from(start != self.turns.0));
        if self.turns.1 >= MAX_TURNS && !self.is_interleaved && self.runahead().is_some() && self.prepare_buffers(job) {
            self.turns.1 = 0;
            self.is_interleaved = self.buffers.as_mut().is_some_and(|buffers| buffers.interleave());
            self.handles.iter().for_each(|handle| handle.close_views());
        }
    }

    /// Called when its slice begins a batch.
    pub fn forget_turns(&mut self) {
        self.turns.1 = 0;
    }

    pub fn may_buffer(&self) -> bool {
        match self.spec.kind {
            Kind::Guard | Kind::Tile => false,
            Kind::ListRanking => !self.is_starved,
            _ => !self.is_starved && !self.is_paged,
        }
    }

    /// Makes the buffers if there are none yet. False if there can be none.
    pub fn prepare_buffers(&mut self, job: &'static Job) -> bool {
        if self.buffers.is_none() && self.may_buffer() {
            let is_hidden = self.is_tangled && self.spec.kind != Kind::Scatter;
            self.buffers = create_buffers(job, self.spec, if is_hidden { &[] } else { &self.handles }, self.gathers());
            if self.buffers.is_none() {
                self.do_without_buffers();
            }
        }
        self.may_buffer()
    }

    /// Whether it can buffer an object that others use too.
    pub fn may_tangle(&self) -> bool {
        let only_loads = self.spec.kind == Kind::Gather && !self.writes && self.forecaster.is_none();
        // Compiled code publishes an atomic store through its slot.
        let are_plain = || self.handles.iter().all(|handle| handle.access.effect != Effect::AtomicStore);
        let only_stores = matches!(self.spec.kind, Kind::Scatter | Kind::Combining | Kind::Partition);
        (only_loads || only_stores && are_plain()) && self.may_buffer()
    }

    /// Begins or ends a tangle. It has been cleared.
    pub fn set_tangled(&mut self, is_tangled: bool) {
        if self.is_tangled || is_tangled && self.may_tangle() {
            self.do_without_buffers();
            (self.is_tangled, self.is_starved) = (is_tangled, false);
        }
    }

    /// Drains and forgets what is buffered.
    pub fn clear(&mut self) {
        self.buffers.iter_mut().for_each(|buffers| buffers.clear());
        self.handles.iter().for_each(|handle| handle.close_views());
        self.claimed = 0..0;
    }

    /// A rival has ended its claim. If that keeps happening, it works in place until it is renewed: the governor may not hear
    /// of it for thousands of iterations. The buffers stay, as a slice may be running.
    pub fn note_eviction(&mut self) {
        self.evictions += 1;
        self.is_starved |= self.evictions >= MAX_EVICTIONS;
    }

    /// Works in place until it is renewed. It has been cleared.
    pub fn do_without_buffers(&mut self) {
        self.handles.iter().for_each(|handle| handle.close());
        (self.buffers, self.is_starved, self.is_interleaved) = (None, true, false);
    }

    /// Changes how it is served. It has been cleared.
    pub fn set_paged(&mut self, is_paged: bool) {
        self.do_without_buffers();
        (self.is_paged, self.is_starved, self.tile) = (is_paged, false, None);
    }

    /// Gives back all memory, and forgets what it has learnt. It has been cleared.
    pub fn rest(&mut self) {
        self.handles.iter().for_each(|handle| handle.close());
        *self = Self { is_paged: self.is_paged, ..Self::new(self.spec, std::mem::take(&mut self.handles), self.nest) };
    }

    /// How it reaches a random object that is not pinned.
    fn fallback(&self) -> Fallback {
        let needs_runahead = match self.spec.kind {
            Kind::Shared => self.handles.iter().any(|handle| handle.access.effect == Effect::ReadModifyWrite),
            kind => kind == Kind::Gather,
        };
        match self.spec.kind {
            Kind::Guard | Kind::Tile => Fallback::RoundTrips,
            _ if needs_runahead && self.runahead().is_none() => Fallback::RoundTrips,
            Kind::Shared => Fallback::SharedCache,
            _ => Fallback::Buffers,
        }
    }

    /// Whether `object` is pinned, if need be by making it so.
    pub fn pin(&mut self, job: &Job, object: Object) -> bool {
        if object.is_pinned() && self.pins.iter().any(|pin| pin.range == object.range() && pin.fits(job.cache)) {
            return true;
        }
        if self.spec.density == 0.0 && !object.is_pinned() {
            return false;
        }
        // A copy of a loop that hardly ran in the profile has a low density, but its object knows better.
        let density = self.spec.density.max(object.density());
        self.bid(job, object, (self.spec.density > 0.0).then_some(Bid { density, fallback: self.fallback() }))
    }

    /// Asks again whether the object that it is buffering should be pinned. True if it now is, and the buffer should go.
    /// A gather that has been refused since the poll `began` asks only for the object that it is using. Hundreds of refusals would
    /// take until the next poll was due.
    pub fn reconsider(&mut self, job: &Job, object: Object, began: Duration) -> bool {
        let is_current = object.range().contains(&self.claimed.start);
        match self.spec.kind {
            Kind::Gather => !object.is_pinned() && (is_current || self.refused.1 < began) && self.pin(job, object),
            Kind::Stream | Kind::Fields | Kind::Combining if object.is_pinned() => self.pin(job, object),
            // The count is of all its objects, and all threads. The one that it has just reached takes that as its share.
            Kind::Stream | Kind::Fields | Kind::Combining if is_current => {
                let counters = self.counters.get_or_insert_with(|| Counters::of_buffers(self.spec));
                let bytes = object.committed_bytes();
                let bid = Bid::for_sweeps(bytes, object.count_swept(counters.take_moved_bytes().min(bytes)));
                bid.is_some() && self.bid(job, object, bid)
            }
            _ => false,
        }
    }

    /// A needier section would push a gather's object out again, after all of that had been fetched. But that section may never
    /// run, so the gather bids once its records have cost a good part of such a fetch: after an iteration for each page.
    fn lets_others_bid_first(&self, object: Object) -> bool {
        self.spec.kind == Kind::Gather
            && self.waited_iterations.is_some_and(|waited| waited < object.committed_bytes() / PAGE_BYTES)
    }

    /// Pins `object` if it is pinned for another section already, or if `bid` wins.
    fn bid(&mut self, job: &Job, object: Object, bid: Option<Bid>) -> bool {
        let (start, now) = (object.range().start, job.now());
        // A bid takes a lock that all threads share, and an access in place may ask for one at every line.
        if self.refused.0 == start && now < self.refused.1 + RENEWAL && !object.is_pinned() {
            return false;
        }
        let bid = bid.filter(|bid| bid.fallback != Fallback::Buffers || !self.lets_others_bid_first(object));
        self.is_yet_to_bid = false;
        let has_buffers = bid.is_some_and(|bid| bid.fallback == Fallback::Buffers);
        let bid = bid.filter(|_| !(has_buffers && PINNED.is_in_debt(job.cache)));
        let nest = self.nest.as_ptr().addr();
        let Some(pin) = PINNED.admit(job.cache, Request { object, bid, nest }, now) else {
            self.refused = (start, now);
            return false;
        };
        if is_needy(self.spec) {
            pin.note_need(nest);
        }
        let counters = Counters::named(self.spec, "pinned");
        counters.set_unit_bytes(object.committed_bytes());
        let fetched_bytes = PINNED.load(job, &pin, self.intent(), counters);
        PINNED.charge(if has_buffers { fetched_bytes } else { 0 });
        self.pins.retain(|old| old.range != pin.range);
        self.pins.push(pin);
        true
    }

    /// Its nest has run so many more iterations. `all_have_bid` says that none of its sections is yet to.
    pub fn earn_pins(&mut self, iterations: usize, all_have_bid: bool) {
        self.waited_iterations = self.waited_iterations.filter(|_| !all_have_bid).map(|waited| waited + iterations);
        if self.spec.density > 0.0 && self.fallback() == Fallback::Buffers {
            PINNED.earn((iterations * self.handles.iter().map(|handle| handle.width()).sum::<usize>()) as u64);
        }
    }

    /// Notes that its pinned objects are in use, and stops relying on those that are pinned no more. If it was refused
    /// buffers or a pin, its next access in place asks again.
    pub fn renew(&mut self, cache: &Cache, now: Duration) {
        self.evictions = 0;
        let before = self.pins.len();
        self.pins.retain(|pin| pin.renew(now) && pin.fits(cache));
        let was_refused = self.refused.0 != 0 && now >= self.refused.1 + RENEWAL;
        let is_in_place = self.buffers.is_none() || self.spec.kind == Kind::Shared;
        let had_given_up = self.tile.as_mut().is_some_and(Tile::renew);
        if std::mem::take(&mut self.is_starved)
            || had_given_up
            || was_refused && is_in_place
            || self.pins.len() < before
        {
            self.handles.iter().for_each(|handle| handle.close_views());
        }
    }

    /// The size of the objects that it uses pinned.
    pub fn pinned_bytes(&self) -> usize {
        self.pins.iter().map(|pin| pin.object.committed_bytes()).sum()
    }

    /// Notes that an object is reached through sectors, and returns a range that holds all such. One access often goes to
    /// several arenas in turn, and a call only decides whether an object can be pinned.
    pub fn share(&mut self, object: Range<usize>) -> Range<usize> {
        let earlier = self.shared.take().unwrap_or(object.clone());
        self.shared.insert(earlier.start.min(object.start)..earlier.end.max(object.end)).clone()
    }

    /// Prepares for an access in place, as [`Tile::reach`] does.
    pub fn reach(&mut self, job: &Job, object: Object, bytes: Range<usize>) -> Range<usize> {
        if self.pin(job, object) {
            return object.range();
        }
        if self.spec.kind == Kind::Shared {
            return self.share(object.range());
        }
        // Page faults bring less than a line, and can keep what is wanted again.
        let jumps = self.spec.density > 0.0 || self.spec.kind == Kind::Growth;
        if self.is_paged || jumps {
            return object.range();
        }
        let (spec, intent) = (self.spec, self.intent());
        let tile = self.tile.get_or_insert_with(|| Tile::new(spec, intent));
        let line = tile.line();
        let range = tile.reach(job, &object.range(), bytes);
        if tile.line() != line {
            self.handles.iter().for_each(|handle| handle.close_views());
        }
        range
    }

    /// Lets a handle use `range`, which holds `address`, at `first_byte` without a call.
    pub fn open(&mut self, handle: AccessHandle, side: Side, range: &Range<usize>, first_byte: usize, address: usize) {
        if self.spec.kind != Kind::Fields {
            let mut view = handle.view_of(range, first_byte);
            // A range of no fixed width may end where the memory does, but a slice reads from where it starts.
            if side == Side::Runahead {
                view.span = view.span.min(range.len());
            }
            return handle.set_view(side, view);
        }
        if handle.stores() && side == Side::Loop {
            self.scrap.resize(SCRAP_ROWS, 0);
            let scrap = self.scrap.as_mut_ptr();
            handle.edit(|slot| slot.buffer.fields.marks = scrap);
        }
        let rows = RowLimit { stride: (self.spec.stride.unsigned_abs() as usize).max(1), most: SCRAP_ROWS };
        handle.set_view(side, handle.rows_of(range, first_byte, address, rows));
    }
}

/// Whether a section uses objects at random, with no private buffer to stand in for a pin.
fn is_needy(spec: &farside_abi::Section) -> bool {
    matches!(spec.kind, Kind::Shared | Kind::Tile) && spec.density > 0.0
}

/// Makes a section's buffers. `None` if it has none, or the budget has no room for them.
fn create_buffers(
    job: &'static Job,
    section: &farside_abi::Section,
    handles: &[AccessHandle],
    gathers: usize,
) -> Option<Box<dyn Buffer>> {
    let counters = || Counters::of_buffers(section);
    Some(match section.kind {
        Kind::Guard | Kind::Tile => return None,
        Kind::Stream => Box::new(Stream::new(job, Shape::bytes(), handles, counters())?),
        Kind::Fields if !job.config.fields => return None,
        Kind::Fields => Box::new(Stream::new(job, Shape::fields(section.stride, handles)?, handles, counters())?),
        Kind::Combining | Kind::Partition => Box::new(CombiningBuffer::new(job, section, handles, counters())?),
        Kind::Growth => Box::new(GrowthLog::new(job, handles, counters())?),
        Kind::Gather if section.lookup == Lookup::Hashed => {
            Box::new(HashedGather::new(job, section, handles, counters())?)
        }
        Kind::Gather => Box::new(OrderedGather::new(job, section, handles, gathers, counters())?),
        Kind::Shared => Box::new(Shared::new(job, handles, counters())),
        Kind::ListRanking => Box::new(ListRanking::new(job, section, counters())?),
        Kind::Scatter => Box::new(Scatter::new(job, handles, counters())?),
    })
}
