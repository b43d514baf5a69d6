//! One section of one frame: its buffers if it has any, and its ways of working in place.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use farside_abi::{ARGUMENT, Kind, LINE_BYTES, NO_SCOUT, UPDATE};
use farside_cache::{Cache, Intent, Object};
use rustc_hash::FxHashMap;

use crate::buffers::{self, Buffers};
use crate::hops::Hops;
use crate::job::Job;
use crate::port::{Port, RowLimit, Side};
use crate::resident::{self, Bid, Stay};
use crate::tally::Tally;
use crate::tile::Tile;

/// The rows of a fields section's view in place: its stores still mark their rows, if only in scrap memory.
const SCRAP_ROWS: usize = 16 << 10;

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_millis(400);

/// Loading an object takes so long that its rivals look idle, so two of them can take each other's place for ever.
/// A section that has fetched one this often in one phase does without.
const MOST_LOADS: u32 = 8;

/// A bid takes a lock that all threads share, and an access in place may ask for one at every page.
const BID_GAP: Duration = Duration::from_millis(1);

/// A gather that turns from one object to another this often in a window is taken to pick among them.
const MOST_TURNS: u32 = 32;

pub(crate) struct Section {
    pub spec: &'static farside_abi::Section,
    pub ports: Vec<Port>,
    pub writes: bool,
    forecaster: Option<usize>,
    /// The scout that feeds it for the moment, in place of its own.
    pub relief: Option<usize>,
    pub buffers: Option<Box<dyn Buffers>>,
    /// The object that it claimed last.
    pub claimed: Range<usize>,
    /// The start of the object that it turned to last, and how often it has turned to another in its scout's window.
    turns: (usize, u32),
    /// It picks among objects so often that a view of one is no use, so its buffers serve residents too.
    pub is_interleaved: bool,
    /// A range that holds every object that it has reached through slivers.
    shared: Option<Range<usize>>,
    /// Buffers have been tried, and do not suit it.
    unbuffered: bool,
    /// It could get no buffers, though they may suit it.
    is_starved: bool,
    buffer_again_at: Option<Duration>,
    pause: Duration,
    tile: Option<Tile>,
    /// By access.
    hops: FxHashMap<usize, Hops>,
    stays: Vec<Arc<Stay>>,
    /// How often it has fetched each resident, by the object's start.
    loads: FxHashMap<usize, u32>,
    /// The start of the object that it was refused last, and when.
    refused: (usize, Duration),
    scrap: Vec<u8>,
}

impl Section {
    pub fn new(spec: &'static farside_abi::Section, ports: Vec<Port>) -> Self {
        Self {
            spec,
            writes: ports.iter().any(|port| port.stores()),
            forecaster: ports.iter().find_map(|port| port.forecaster()),
            relief: None,
            ports,
            buffers: None,
            claimed: 0..0,
            turns: (0, 0),
            is_interleaved: false,
            shared: None,
            unbuffered: matches!(spec.kind, Kind::Guard | Kind::Tile),
            is_starved: false,
            buffer_again_at: None,
            pause: Duration::ZERO,
            tile: None,
            hops: FxHashMap::default(),
            stays: Vec::new(),
            loads: FxHashMap::default(),
            refused: (0, Duration::ZERO),
            scrap: Vec::new(),
        }
    }

    pub fn scout(&self) -> Option<usize> {
        self.relief.or((self.spec.scout != NO_SCOUT).then_some(self.spec.scout as usize))
    }

    /// The buffers that a scout fills for it, if it has claimed an object.
    pub fn fed_by(&mut self, scout: usize) -> Option<&mut dyn Buffers> {
        let (is_own, is_forecast) = (self.scout() == Some(scout), self.forecaster == Some(scout));
        let buffers = self.buffers.as_deref_mut().filter(|_| !self.claimed.is_empty())?;
        if is_own { Some(buffers) } else { buffers.forecast().filter(|_| is_forecast) }
    }

    /// Whether its scout's loads wait for rounds of fetching.
    pub fn takes_rounds(&self) -> bool {
        matches!(self.spec.kind, Kind::Gather | Kind::Shared)
    }

    /// Whether its addresses are those that a loop hands to calls. They may lead from a resident to what is not one.
    pub fn holds_arguments(&self) -> bool {
        self.ports.first().is_some_and(|port| port.access.stores == ARGUMENT)
    }

    /// Whether its scout leaves large residents to its [warmth](crate::scout::Warmth), in a nest that `shares` or not.
    #[inline]
    pub fn is_warmed(&self, shares: bool) -> bool {
        shares && self.takes_rounds() && !self.holds_arguments()
    }

    fn intent(&self) -> Intent {
        if self.writes { Intent::Write } else { Intent::Read }
    }

    /// Notes that an access of a gather has turned to an object.
    pub fn turn_to(&mut self, job: &'static Job, start: usize) {
        self.turns = (start, self.turns.1 + u32::from(start != self.turns.0));
        if self.turns.1 >= MOST_TURNS && !self.is_interleaved && self.scout().is_some() && self.prepare_buffers(job) {
            self.turns.1 = 0;
            self.is_interleaved = self.buffers.as_mut().is_some_and(|buffers| buffers.interleave());
            self.ports.iter().for_each(|port| port.close_views());
        }
    }

    /// Its scout begins a window.
    pub fn forget_turns(&mut self) {
        self.turns.1 = 0;
    }

    /// Whether it is for cursors. Those judge for themselves whether they are interrupted too often.
    pub fn appends(&self) -> bool {
        matches!(self.spec.kind, Kind::Cursor | Kind::Partition)
    }

    /// Whether it asks for buffers again even in the middle of a loop. Vectors that were small will not stay so.
    #[inline]
    pub fn is_impatient(&self) -> bool {
        self.is_starved || self.unbuffered && self.appends()
    }

    /// Notes that an access in place has missed. True if it is one of a tile's that are better off without hints.
    pub fn hops(&mut self, index: usize, address: usize, job: &Job) -> bool {
        self.spec.kind == Kind::Tile
            && self.spec.density == 0.0
            && self.hops.entry(index).or_default().note(address / LINE_BYTES, || job.now())
    }

    pub fn may_buffer(&self) -> bool {
        !self.unbuffered
    }

    /// Makes the buffers if there are none yet. False if there can be none.
    pub fn prepare_buffers(&mut self, job: &'static Job) -> bool {
        if self.buffers.is_none() && !self.unbuffered {
            self.buffers = buffers::create(job, self.spec, &self.ports);
            if self.buffers.is_none() {
                self.stop_buffering(job.now());
                self.is_starved = true;
            }
        }
        !self.unbuffered
    }

    /// Drains and forgets what is buffered.
    pub fn clear(&mut self) {
        self.buffers.iter_mut().for_each(|buffers| buffers.clear());
        self.ports.iter().for_each(|port| port.close_views());
        self.claimed = 0..0;
    }

    /// Works in place for a while, which grows each time. It has been cleared.
    pub fn stop_buffering(&mut self, now: Duration) {
        self.pause = (2 * self.pause).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        self.buffer_again_at = Some(now + self.pause);
        self.ports.iter().for_each(|port| port.close());
        (self.buffers, self.unbuffered, self.is_interleaved) = (None, true, false);
    }

    /// Gives back all memory, and forgets what it has learnt. It has been cleared.
    pub fn rest(&mut self) {
        self.ports.iter().for_each(|port| port.close());
        *self = Self::new(self.spec, std::mem::take(&mut self.ports));
    }

    /// Whether nearly every access to an object that is not resident would wait for a lender. A gather that has turned
    /// to a tile has done so because its accesses are not random; and a section that is only waiting for buffers must
    /// not displace the object of a loop that can never have any.
    fn is_needy(&self) -> bool {
        match self.spec.kind {
            Kind::Gather => self.scout().is_none(),
            Kind::Shared if self.ports.iter().any(|port| port.access.stores == UPDATE) => self.scout().is_none(),
            _ => self.unbuffered && !self.is_starved,
        }
    }

    /// Whether `object` is resident, if need be by making it so.
    pub fn reside(&mut self, job: &Job, object: Object) -> bool {
        if self.stays.iter().any(|stay| stay.range == object.range() && stay.fits(job.cache)) && object.is_kept() {
            return true;
        }
        if self.spec.density == 0.0 && !object.is_kept() {
            return false;
        }
        if self.loads.get(&object.range().start).is_some_and(|&loads| loads >= MOST_LOADS) {
            return false;
        }
        // A copy of a loop that hardly ran in the profile has a low density, but its object knows better.
        let density = self.spec.density.max(object.density());
        let shares = self.spec.kind == Kind::Shared;
        let bid = (self.spec.density > 0.0).then_some(Bid { density, needy: self.is_needy(), shares });
        let (start, now) = (object.range().start, job.now());
        if self.refused.0 == start && now < self.refused.1 + BID_GAP && !object.is_kept() {
            return false;
        }
        let Some(stay) = job.residents.admit(job.cache, object, bid, now) else {
            self.refused = (start, now);
            return false;
        };
        let tally = Tally::named(self.spec, "resident");
        tally.set_line(object.committed_bytes());
        if resident::load(job.cache, object, self.intent(), tally) {
            *self.loads.entry(start).or_default() += 1;
        }
        self.stays.retain(|old| old.range != stay.range);
        self.stays.push(stay);
        true
    }

    /// Whether it has views that `renew` may close.
    pub fn needs_renewal(&self) -> bool {
        !self.stays.is_empty() || self.buffer_again_at.is_some() || self.tile.as_ref().is_some_and(Tile::has_given_up)
    }

    /// Notes that its residents are in use, and stops relying on those that are resident no more. A tile that
    /// has given up gets another chance.
    pub fn renew(&mut self, cache: &Cache, now: Duration) {
        if self.buffer_again_at.take_if(|at| *at < now).is_some() {
            (self.unbuffered, self.is_starved) = (false, false);
            self.ports.iter().for_each(|port| port.close_views());
        }
        let before = self.stays.len();
        self.stays.retain(|stay| stay.renew(now) && stay.fits(cache));
        if self.tile.take_if(|tile| tile.is_due_a_retry(now)).is_some() || self.stays.len() < before {
            self.ports.iter().for_each(|port| port.close_views());
        }
    }

    /// How many lines its tile may hold.
    pub fn tile_lines(&self) -> usize {
        self.tile.as_ref().map_or(0, Tile::width_lines)
    }

    /// Notes that an object is reached through slivers, and returns a range that holds all such. One access often goes to
    /// several arenas in turn, and a call only decides whether an object can be resident.
    pub fn share(&mut self, object: Range<usize>) -> Range<usize> {
        let earlier = self.shared.take().unwrap_or(object.clone());
        self.shared.insert(earlier.start.min(object.start)..earlier.end.max(object.end)).clone()
    }

    /// Prepares for an access in place, as [`Tile::reach`] does.
    pub fn reach(&mut self, job: &Job, object: Object, bytes: Range<usize>, nest_lines: usize) -> Range<usize> {
        // A tile's window may be narrower than its line, and a bid for each page would be dear.
        if !self.tile.as_ref().is_some_and(|tile| tile.is_watching(bytes.start)) && self.reside(job, object) {
            return object.range();
        }
        if self.spec.kind == Kind::Shared {
            return self.share(object.range());
        }
        let (spec, accesses, intent) = (self.spec, self.ports.len(), self.intent());
        let tile = self.tile.get_or_insert_with(|| Tile::new(spec, accesses, intent));
        let (retired, line) = (tile.last_retired(), bytes.start & !(LINE_BYTES - 1));
        let range = tile.reach(job, &object.range(), bytes, nest_lines);
        if tile.last_retired() != retired {
            self.ports.iter().for_each(|port| port.close_views());
        }
        // A view of the whole object would never miss again.
        match tile.has_given_up() {
            true if self.is_starved => line..line + LINE_BYTES,
            true if self.appends() => range.start..(range.start + object.committed_bytes()).max(line + LINE_BYTES),
            _ => range,
        }
    }

    /// Lets a port use `range`, which holds `address`, at `first_byte` without a call.
    pub fn open(&mut self, port: Port, side: Side, range: &Range<usize>, first_byte: usize, address: usize) {
        if self.spec.kind != Kind::Fields {
            let mut view = port.view_of(range, first_byte);
            // A range of no fixed width may end where the memory does, but a scout reads from where it starts.
            if side == Side::Scout {
                view.span = view.span.min(range.len());
            }
            return port.set_view(side, view);
        }
        if port.stores() && side == Side::Loop {
            self.scrap.resize(SCRAP_ROWS, 0);
            let scrap = self.scrap.as_mut_ptr() as usize;
            port.edit(|window| window.marks = scrap);
        }
        let rows = RowLimit { stride: (self.spec.stride.unsigned_abs() as usize).max(1), most: SCRAP_ROWS };
        port.set_view(side, port.rows_of(range, first_byte, address, rows));
    }
}
