//! Group prefetching: keeps a slice and its loop from waiting for the processor's misses on large pinned objects.
//!
//! A slice that feeds the shared cache has batches of thousands of iterations. If it finds their addresses in a pinned
//! table, it misses the processor's cache there one load at a time; and by the time that the loop comes, it misses
//! again. So the slice's first touch of a record is only noted, and suspends its iteration. The next round resumes
//! iterations in the same order, so it prefetches a few touches ahead of itself. So does the loop, which calls every
//! few iterations for that.
//!
//! All of this is hints.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::ops::Range;

use farside_abi::SECTOR_BYTES;
use farside_governor::batch::MAX_ITERATIONS;

/// A smaller object stays in the processor's caches by itself.
pub(crate) const PROCESSOR_CACHE_BYTES: usize = 4 << 20;
/// The objects that one batch may adopt. Each load searches their list.
const MAX_OBJECTS: usize = 8;
/// What a shorter batch has touched is still in the processor's cache when the loop comes.
const MIN_ITERATIONS: usize = 512;
/// The rounds that may note touches. Later ones resume too few iterations to be worth another round.
const MAX_ROUNDS: usize = 3;
/// A round that resumes fewer iterations notes none, for the same reason.
const MIN_RESUMED: usize = 64;
/// How far ahead to prefetch: about as many misses as a processor overlaps.
const AHEAD_TOUCHES: usize = 12;
/// Most records end within this distance of their first field, so that address is prefetched too.
const RECORD_BYTES: usize = 32;

/// An iteration's number, above a far address.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Touch(usize);

impl Touch {
    const ADDRESS_BITS: u32 = 48;

    #[inline]
    fn new(iteration: usize, address: usize) -> Self {
        Self(iteration << Self::ADDRESS_BITS | address)
    }

    #[inline]
    fn iteration(self) -> usize {
        self.0 >> Self::ADDRESS_BITS
    }

    #[inline]
    fn prefetch(&self) {
        let address = self.0 % (1 << Self::ADDRESS_BITS);
        for address in [address, address + RECORD_BYTES] {
            // SAFETY: every x86-64 has SSE, and a prefetch cannot fault.
            unsafe { _mm_prefetch(address as *const _, _MM_HINT_T0) };
        }
    }
}

/// One batch's touches.
#[derive(Default)]
struct Touches {
    all: Vec<Touch>,
    /// The part that each round has noted, in order of iterations, less what the loop has prefetched.
    rounds: Vec<Range<usize>>,
}

/// One slice's notes.
#[derive(Default)]
pub(crate) struct GroupPrefetch {
    is_wanted: bool,
    /// The pinned objects that this batch has turned to.
    objects: Vec<Range<usize>>,
    covered: Touches,
    /// The last round's touches that this one has yet to come back to, and whether it makes any itself.
    resumed: Range<usize>,
    is_noting: bool,
    last_address: usize,
}

impl GroupPrefetch {
    /// Whether it will adopt pinned objects in a batch of this length. The slice must then have no view of them.
    pub fn is_for(iterations: usize) -> bool {
        iterations >= MIN_ITERATIONS
    }

    /// The slice begins a batch.
    pub fn begin(&mut self, iterations: usize) {
        self.is_wanted = Self::is_for(iterations);
        self.objects.clear();
        self.covered.all.clear();
        self.covered.rounds.clear();
        (self.resumed, self.is_noting) = (0..0, self.is_wanted);
    }

    /// Gives up the pinned objects that it has adopted.
    pub fn forget_pinned_objects(&mut self) {
        self.objects.clear();
    }

    /// Takes charge of the slice's loads from a pinned object, if that is worth while.
    pub fn adopt(&mut self, object: &Range<usize>) -> bool {
        let adopts = self.is_wanted && object.len() >= PROCESSOR_CACHE_BYTES && self.objects.len() < MAX_OBJECTS;
        self.objects.extend(adopts.then(|| object.clone()));
        adopts
    }

    /// Whether these bytes are in a pinned object that it has adopted.
    #[inline]
    pub fn covers(&self, address: usize, bytes: usize) -> bool {
        self.objects.iter().any(|object| object.contains(&address) && bytes <= object.end - address)
    }

    /// Whether the slice may load from such an address now. If not, it may in the next round.
    #[inline]
    pub fn is_ready(&mut self, iteration: usize, address: usize) -> bool {
        let touch = Touch::new(iteration, address);
        // A load this near the last is taken to be of the same record.
        if address.abs_diff(self.last_address) < SECTOR_BYTES {
            return true;
        }
        if !self.resume(touch) && self.is_noting && self.covered.all.len() < MAX_ITERATIONS {
            self.covered.all.push(touch);
            return false;
        }
        self.last_address = address;
        true
    }

    /// Moves on to a touch, if the last round noted it. Some that it noted did not suspend their iterations.
    #[inline]
    fn resume(&mut self, touch: Touch) -> bool {
        let waiting = &self.covered.all[self.resumed.clone()];
        let earlier = waiting.iter().take_while(|other| other.iteration() < touch.iteration()).count();
        let own = waiting[earlier..].iter().take(AHEAD_TOUCHES).take_while(|one| one.iteration() == touch.iteration());
        let place = own.into_iter().position(|&other| other == touch);
        let passed = earlier + place.map_or(0, |place| place + 1);
        waiting.iter().skip(AHEAD_TOUCHES).take(passed).for_each(Touch::prefetch);
        self.resumed.start += passed;
        place.is_some()
    }

    /// A round is over. True if it has noted anything.
    pub fn end_round(&mut self) -> bool {
        let noted = self.covered.rounds.last().map_or(0, |round| round.end)..self.covered.all.len();
        self.resumed = noted.clone();
        self.covered.rounds.extend((!noted.is_empty()).then_some(noted));
        !self.resumed.is_empty()
    }

    /// The next begins, with this many iterations to resume.
    pub fn begin_round(&mut self, resumed: usize) {
        self.is_noting = self.is_wanted && resumed >= MIN_RESUMED && self.covered.rounds.len() < MAX_ROUNDS;
        self.covered.all[self.resumed.clone()].iter().take(AHEAD_TOUCHES).for_each(Touch::prefetch);
    }

    /// The loop begins the batch, which has this many iterations. Returns after how many it is to call for more
    /// prefetches, if at all.
    pub fn hand_over(&self, iterations: usize) -> Option<usize> {
        (iterations * AHEAD_TOUCHES).checked_div(self.covered.all.len()).map(|step| step.max(1))
    }

    /// Prefetches what the loop touches before iteration `end`.
    #[inline]
    pub fn prefetch_up_to(&mut self, end: usize) {
        for round in &mut self.covered.rounds {
            let due = self.covered.all[round.clone()].iter().take_while(|touch| touch.iteration() < end);
            round.start += due.map(Touch::prefetch).count();
        }
    }
}
