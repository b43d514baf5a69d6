//! Running a scout: rounds of wanting and fetching, until it gets through every iteration of its window.

use std::ptr::NonNull;

use farside_abi::{Kind, MAX_WIDTH, Scout, ScoutFunction};
use farside_cache::SignalMask;

use super::{FAR, Frame};
use crate::buffers::{Ask, Peeked};
use crate::port::Side;
use crate::scout::{Outcome, Pace, Reader, Snapshot, Stride};

/// The longest chain of dependent gathers that is followed.
const MOST_ROUNDS: usize = 24;
/// Now and then, an object that is being gathered gets another chance to become resident.
const WINDOWS_BETWEEN_BIDS: u32 = 64;
/// What a scout reads where there is nothing.
static ZEROS: [u8; MAX_WIDTH] = [0; MAX_WIDTH];

/// The scouts of a frame.
pub(super) struct Scouts {
    slots: Vec<NonNull<Scout>>,
    paces: Vec<Pace>,
    done: Vec<u8>,
    /// The scout that is running, and whether it has run out of room.
    running: usize,
    full: bool,
    windows: u32,
    /// By section: whether this window has peeked there yet. The first peek shows where the real loop is.
    anchored: Vec<bool>,
    /// By access.
    snapshots: Vec<Option<Snapshot>>,
    /// The epoch of the stacks that scouts' views cover; `None` if one covers a snapshot, which goes stale.
    epoch: Option<u64>,
}

impl Scouts {
    /// # Safety
    ///
    /// The slots must outlive this, and be used by one thread only.
    pub unsafe fn new(slots: Vec<NonNull<Scout>>, accesses: usize, sections: usize) -> Self {
        let paces = slots.iter().map(|_| Pace::new()).collect();
        let done = vec![0; if slots.is_empty() { 0 } else { Pace::MOST_ITERATIONS }];
        let snapshots = std::iter::repeat_with(|| None).take(accesses).collect();
        Self {
            slots,
            paces,
            done,
            running: 0,
            full: false,
            windows: 0,
            anchored: vec![false; sections],
            snapshots,
            epoch: None,
        }
    }

    fn slot(&mut self, scout: usize) -> &mut Scout {
        // SAFETY: compiled code is not running while the runtime is.
        unsafe { self.slots[scout].as_mut() }
    }

    pub fn adopt(&mut self, frame: usize) {
        (0..self.slots.len()).for_each(|index| *self.slot(index) = Scout { frame, index, ..Scout::default() });
    }

    #[inline]
    pub fn entered(&mut self) {
        for scout in 0..self.slots.len() {
            let credit = self.slot(scout).credit;
            self.paces[scout].entered(credit);
        }
    }

    /// Which iteration of its scout's window the real loop is in.
    #[inline]
    pub fn iteration(&mut self, scout: usize) -> u32 {
        let credit = self.slot(scout).credit;
        self.paces[scout].iteration(credit)
    }

    pub fn missed(&mut self, scout: usize) {
        let credit = self.slot(scout).credit;
        self.slot(scout).credit = self.paces[scout].missed(credit);
    }

    pub fn give_up(&mut self, scout: usize) {
        let credit = self.slot(scout).credit;
        self.slot(scout).credit = self.paces[scout].give_up(credit);
    }

    /// Makes the running scout return.
    fn stop(&mut self) {
        self.full = true;
        let slot = self.slot(self.running);
        (slot.limit, slot.fuel) = (0, 0);
    }
}

/// Looks ahead of a loop, and gives it credit for as far as the scout got.
///
/// # Safety
///
/// `function` must be this scout of this frame, and `arguments` its arguments. Nothing may borrow the frame: the scout
/// calls back into it.
pub(crate) unsafe fn look_ahead(
    mut frame: NonNull<Frame>,
    reader: &Reader,
    scout: usize,
    function: ScoutFunction,
    arguments: *const u8,
) {
    // SAFETY: each borrow of the frame ends before the scout runs.
    let mut frame = move || unsafe { frame.as_mut() };
    let job = frame().job;
    frame().renew();
    let stride = if job.config.prefetch {
        frame().scouts.paces[scout].next(|| job.now())
    } else {
        Stride::Rest { iterations: 1 << 40 }
    };
    let outcome = match stride {
        Stride::Rest { iterations } => Outcome { visited: iterations, ..Outcome::default() },
        Stride::Scout { iterations, past_end, fuel } => {
            let (_stacks, epoch) = reader.scout();
            frame().begin_window(scout, iterations, past_end, epoch);
            let mut outcome = Outcome { visited: iterations, ..Outcome::default() };
            for _ in 0..MOST_ROUNDS {
                let slot = frame().scouts.slot(scout);
                (slot.limit, slot.at, slot.fuel, slot.unfinished) = (outcome.visited, 0, fuel, 0);
                // SAFETY: the caller's.
                unsafe { function(frame().windows(), arguments) };
                if !frame().end_round(scout, &mut outcome) {
                    break;
                }
            }
            outcome
        }
    };
    let scouts = &mut frame().scouts;
    scouts.slot(scout).credit = scouts.paces[scout].finish(outcome);
}

impl Frame {
    fn begin_window(&mut self, scout: usize, iterations: usize, past_end: bool, epoch: u64) {
        if self.scouts.epoch.replace(epoch) != Some(epoch) {
            self.ports.iter().for_each(|port| port.edit(|window| window.peek.span = 0));
        }
        self.scouts.windows = self.scouts.windows.wrapping_add(1);
        if self.scouts.windows.is_multiple_of(WINDOWS_BETWEEN_BIDS) {
            self.bid_again(scout);
        }
        let fed =
            self.sections.iter_mut().filter(|section| section.scout() == Some(scout) && !section.claimed.is_empty());
        fed.flat_map(|section| &mut section.buffers).for_each(|buffers| buffers.begin_window(iterations));

        let scouts = &mut self.scouts;
        scouts.done[..iterations].fill(0);
        scouts.anchored.fill(false);
        (scouts.running, scouts.full) = (scout, false);
        let done = scouts.done.as_mut_ptr() as usize;
        let slot = scouts.slot(scout);
        (slot.done, slot.end, slot.past_end) = (done, usize::MAX, past_end.into());
    }

    fn bid_again(&mut self, scout: usize) {
        let claims = self.claims.iter().filter(|claim| self.sections[claim.section].scout() == Some(scout));
        for (section, object) in claims.map(|claim| (claim.section, claim.object)).collect::<Vec<_>>() {
            if self.sections[section].spec.kind == Kind::Gather && self.sections[section].reside(self.job, object) {
                self.clear(section);
            }
        }
    }

    /// Fetches what a round wanted. True if another round would get further.
    fn end_round(&mut self, scout: usize, outcome: &mut Outcome) -> bool {
        let full = std::mem::take(&mut self.scouts.full);
        let Scout { at, end, unfinished, .. } = *self.scouts.slot(scout);
        outcome.visited = outcome.visited.min(at + usize::from(!full)).max(1);
        outcome.end = (end <= outcome.visited).then_some(end);
        outcome.full |= full;
        if self.claims.iter().all(|claim| self.sections[claim.section].spec.kind != Kind::Gather) {
            return false;
        }

        let _signals = SignalMask::block();
        let mut sent = false;
        for section in self.sections.iter_mut().filter(|section| section.spec.kind == Kind::Gather) {
            let is_own = section.scout() == Some(scout);
            sent |= section.buffers.as_mut().is_some_and(|buffers| buffers.send(is_own));
        }
        self.sections.iter_mut().flat_map(|section| &mut section.buffers).for_each(|buffers| buffers.receive());
        outcome.gathered |= sent;
        sent && unfinished != 0
    }

    /// Serves an access of the running scout. Zero means that it must do without.
    #[inline]
    pub fn peek(&mut self, index: usize, address: usize) -> usize {
        let port = self.ports[index];
        let section = port.access.section as usize;
        let may_claim = matches!(self.sections[section].spec.kind, Kind::Gather | Kind::Stream | Kind::Fields);
        if may_claim
            && let Some(object) = self.claim(section, address)
            && let Some(buffers) = &mut self.sections[section].buffers
        {
            let iteration = u32::try_from(self.scouts.slot(self.scouts.running).at).unwrap_or(0);
            let now = iteration == 0 && !std::mem::replace(&mut self.scouts.anchored[section], true);
            return match buffers.peek(&Ask { port, address, object, iteration }, now) {
                Peeked::At(pointer) => pointer,
                Peeked::Later => 0,
                Peeked::Full => {
                    self.scouts.stop();
                    0
                }
            };
        }
        self.peek_in_place(index, address)
    }

    /// A scout may read what claims forbid the loop to: a stale value only makes a wrong prediction.
    fn peek_in_place(&mut self, index: usize, address: usize) -> usize {
        let (job, port) = (self.job, self.ports[index]);
        let section = &mut self.sections[port.access.section as usize];
        let in_place = |range: std::ops::Range<usize>| (range.start, range);
        let (first_byte, range) = if let Some(object) = job.cache.object_at(address) {
            let is_sweep = section.spec.density == 0.0 && !port.stores() && section.spec.kind != Kind::Guard;
            if is_sweep && self.claims.rivals(&(address..address + 1), false).next().is_none() {
                in_place(section.reach(job, object, address..address + port.width()))
            } else {
                if section.spec.kind != Kind::Guard {
                    section.reside(job, object);
                }
                in_place(object.range())
            }
        } else if FAR.contains(&address) {
            (0, 0..0)
        } else if let Some(range) = job.readable.around(address) {
            in_place(range)
        } else if section.spec.kind == Kind::Gather {
            // Its view has no room for a translation.
            (0, 0..0)
        } else {
            self.scouts.epoch = None;
            let (range, copy) = self.scouts.snapshots[index].get_or_insert_with(Snapshot::new).take(address);
            (copy, range)
        };
        self.needs_renewal |= section.needs_renewal();
        if !range.contains(&address) || range.end - address < port.width() {
            port.edit(|window| window.peek.span = 0);
            return if section.spec.kind == Kind::Gather { 0 } else { ZEROS.as_ptr() as usize };
        }
        section.open(port, Side::Scout, &range, first_byte, address);
        first_byte + (address - range.start)
    }
}
