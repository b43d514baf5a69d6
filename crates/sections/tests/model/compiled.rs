//! What the pass would emit for a nest: its description, and calls to the fast paths that ship, which `build.rs` compiles.

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicPtr, AtomicU64, AtomicUsize};

use farside_abi::{
    Access, AccessSlot, Effect, FanOut, Kind, Lookup, NO_RUNAHEAD, Nest, Order, Runahead, Section, SliceDescriptor,
    Start, Switching, Takeover,
};

/// Starts the job's sections with every mechanism on, and with no allocator.
pub fn start_sections(cache: &'static farside_cache::Cache, governing: farside_launch::Governing) {
    let block_around = |_, _| None;
    let heap = farside_sections::Blocks { block_bytes: |_| None, grow: |_, _| None, free: drop };
    let config =
        farside_sections::Config { prefetch: true, fields: true, governing, local_pool: 0..0, block_around, heap };
    farside_sections::start(cache, config);
}

/// LLVM's `i1` as a result, of which only the lowest bit is defined.
#[repr(transparent)]
struct Bit(u8);

impl Bit {
    fn is_set(&self) -> bool {
        self.0 & 1 != 0
    }
}

type Slot = *mut AccessSlot;
type Slice = *mut Runahead;

macro_rules! fast_paths {
    ($($name:literal fn $function:ident($($type:ty),*) $(-> $result:ty)?;)*) => {
        unsafe extern "C" {$(
            #[link_name = concat!("farside.", $name)]
            fn $function($(_: $type),*) $(-> $result)?;
        )*}
    };
}

fast_paths! {
    "resume" fn resume(*mut Slot, *mut i64, &Nest);
    "leave" fn leave(*mut Slot, *mut i64);
    "poll" fn poll(*mut Slot, *mut i64, &Nest, bool) -> Bit;
    "look_due" fn look_due(Slice) -> Bit;
    "look_ahead" fn look_ahead(Slice, &SliceDescriptor, *const usize);
    "mapped" fn mapped(Slot, usize, usize);
    "stream" fn stream(Slot, usize) -> usize;
    "field" fn field(Slot, usize, u64, u64, bool) -> usize;
    "append" fn append(Slot, usize, usize) -> usize;
    "append_keyed" fn append_keyed(Slot, usize, usize, usize) -> usize;
    "log_append" fn log_append(Slot, usize, usize, usize) -> usize;
    "log_copy" fn log_copy(&Slot, usize, usize, usize) -> usize;
    "scatter" fn scatter(Slot, usize, usize) -> usize;
    "gather" fn gather(Slot, usize, usize) -> usize;
    "hashed" fn hashed(Slot, usize, usize, usize, bool) -> usize;
    "latest" fn latest(Slot, usize, usize, usize, *mut u64) -> usize;
    "check_out" fn check_out(usize, usize, usize, *mut u8) -> *mut u8;
    "check_in" fn check_in(usize, usize, usize, *mut u8, *mut u8);
    "load_ahead" fn load_ahead(Slot, usize, Order) -> usize;
    "load_field_ahead" fn load_field_ahead(Slot, usize, Order, u64, u64) -> usize;
    "load_gathered_ahead" fn load_gathered_ahead(Slot, usize, Order, usize, &mut u16) -> usize;
    "load_hashed_ahead" fn load_hashed_ahead(Slot, usize, Order, usize, usize) -> usize;
    "want_gather" fn want_gather(Slot, usize, Order, usize);
    "runahead.first" fn first_iteration(Slice) -> usize;
    "runahead.may_begin" fn may_begin(Slice, usize) -> Bit;
    "runahead.suspend" fn suspend(Slice, usize) -> *mut Context;
    "runahead.waiting" fn first_waiting(Slice) -> *const Context;
    "runahead.may_resume" fn may_resume(Slice, *const Context) -> Bit;
    "runahead.pause" fn pause(Slice);
    "runahead.return" fn note_iteration(Slice, Order);
}

static SLICE: SliceDescriptor = SliceDescriptor {
    function: Loop::slice::<false>,
    argument_words: 5,
    context_bytes: size_of::<Context>() as u32,
    start: Start::AtLoopOrLimit,
    fan_out: FanOut::One,
    outer: NO_RUNAHEAD,
    takeover: Takeover::Never,
};

/// That of an inner loop, which takes over the sections of the first slice.
static INNER_SLICE: SliceDescriptor =
    SliceDescriptor { function: Loop::slice::<true>, outer: 0, takeover: Takeover::AtOnce, ..SLICE };

/// A step that a slice has suspended.
#[repr(C)]
struct Context {
    step: *const (),
    order: Order,
    /// The entry of the trace that it has wanted.
    entry: u16,
    /// How far it has got along its chain.
    link: u16,
}

/// From one record of a chain to the next.
pub const LINK_BYTES: usize = 64;
/// The address of the last step that a slice has begun.
pub static LAST_BEGUN: AtomicUsize = AtomicUsize::new(0);
/// How often a step of a slice has had to wait for a record other than its first.
pub static LATER_SUSPENSIONS: AtomicUsize = AtomicUsize::new(0);

/// A rewritten loop, with the runahead slices that its sections and forecasts name.
pub struct Loop {
    pub nest: &'static Nest,
    pub sections: &'static [Section],
    pub accesses: &'static [Access],
    /// How many records the step with this address loads, each only once the one before has arrived.
    pub links: Links,
    frame: Slot,
    countdown: Cell<i64>,
}

pub type Links = fn(usize) -> usize;

/// One iteration: the index of its access, and the address.
pub type Step = (usize, usize);

impl Loop {
    pub fn new(sections: Vec<Section>, accesses: Vec<Access>) -> Self {
        let (sections, accesses) = (&*sections.leak(), &*accesses.leak());
        let runaheads =
            sections.iter().map(|section| section.runahead).chain(accesses.iter().map(|access| access.forecaster));
        let nest = Box::leak(Box::new(Nest {
            state: AtomicPtr::default(),
            switching: Switching::OnEntry,
            section_count: sections.len() as u32,
            access_count: accesses.len() as u32,
            runahead_count: runaheads.filter(|&runahead| runahead != NO_RUNAHEAD).max().unwrap_or(0) + 1,
            sections: sections.as_ptr(),
            accesses: accesses.as_ptr(),
        }));
        Self { nest, sections, accesses, links: |_| 1, frame: std::ptr::null_mut(), countdown: Cell::new(0) }
    }

    pub unsafe fn enter(&mut self) {
        resume(&raw mut self.frame, self.countdown.as_ptr(), self.nest);
    }

    pub unsafe fn leave(&mut self) {
        leave(&raw mut self.frame, self.countdown.as_ptr());
    }

    /// Counts an iteration.
    pub unsafe fn poll(&self) {
        let mut frame = self.frame;
        assert!(!poll(&raw mut frame, self.countdown.as_ptr(), self.nest, false).is_set() && frame == self.frame);
    }

    /// The loop's header. The slices will predict `ahead`, one step an iteration.
    pub unsafe fn header(&self, ahead: &[Step]) {
        self.poll();
        for number in (0..self.nest.runahead_count as usize).rev() {
            self.look(number, false, ahead);
        }
    }

    /// One slice's part of a header. False if that made no call.
    pub unsafe fn look(&self, number: usize, is_inner: bool, ahead: &[Step]) -> bool {
        let slice = self.frame.add(self.accesses.len() + number).cast();
        let is_due = look_due(slice).is_set();
        if is_due {
            let Range { start, end } = ahead.as_ptr_range();
            let (nest, links) = (self.nest as *const Nest, &raw const self.links);
            let arguments = [nest as usize, number, start as usize, end as usize, links as usize];
            look_ahead(slice, if is_inner { &INNER_SLICE } else { &SLICE }, arguments.as_ptr());
        }
        is_due
    }

    unsafe extern "C" fn slice<const IS_INNER: bool>(frame: Slot, arguments: *mut u8) {
        let [nest, number, step, end, links] = &mut *arguments.cast::<[usize; 5]>();
        let (nest, number) = (&*(*nest as *const Nest), *number);
        let accesses = std::slice::from_raw_parts(nest.accesses, nest.access_count as usize);
        let slice = frame.add(accesses.len() + number).cast();
        // False if it has to wait, and there is no room for its context.
        let visit = |mut context: Context| loop {
            let ((index, first), order) = (*context.step.cast::<Step>(), context.order);
            let address = first + usize::from(context.link) * LINK_BYTES;
            let Access { section, effect, width, offset, .. } = accesses[index];
            let (spec, slot) = (&*nest.sections.add(section as usize), frame.add(index));
            let (width, offset) = (width as usize, offset as usize);
            note_iteration(slice, order);
            let is_forecast = |other: &Access| other.section == section && other.forecaster as usize == number;
            if let Some(forecast) = accesses.iter().position(is_forecast) {
                want_gather(frame.add(forecast), address - offset, order, 0);
                return true;
            }
            let is_needed = effect == Effect::Load || matches!(spec.kind, Kind::Gather | Kind::Shared);
            let found = match (spec.kind, spec.lookup) {
                _ if spec.runahead as usize != if IS_INNER { 0 } else { number } || !is_needed => return true,
                (Kind::Fields, _) => load_field_ahead(slot, address, order, inverse(spec), twos(spec)),
                (Kind::Gather, Lookup::InOrder) => {
                    load_gathered_ahead(slot, address, order, offset, &mut context.entry)
                }
                (Kind::Gather, Lookup::Hashed) => {
                    load_hashed_ahead(slot, address, order, width, spec.record_bytes as usize)
                }

                _ => load_ahead(slot, address, order),
            };
            if found == 0 {
                LATER_SUSPENSIONS.fetch_add(usize::from(context.link > 0), SeqCst);
                return suspend(slice, size_of::<Context>()).as_mut().map(|room| *room = context).is_some();
            }
            // A store to the shared cache only asks for room, and its address may not be read.
            if spec.kind != Kind::Shared || effect == Effect::Load {
                std::hint::black_box(std::slice::from_raw_parts(found as *const u8, width).to_vec());
            }
            context = Context { entry: u16::MAX, link: context.link + 1, ..context };
            if usize::from(context.link) == (*(*links as *const Links))(first) {
                return true;
            }
        };
        let mut waiting = first_waiting(slice);
        if waiting.is_null() {
            for at in (first_iteration(slice)..).take_while(|&at| may_begin(slice, at).is_set()) {
                let context =
                    Context { step: *step as *const (), order: Order::of(at as u16), entry: u16::MAX, link: 0 };
                LAST_BEGUN.store(*step, SeqCst);
                if *step == *end || !visit(context) {
                    return;
                }
                *step += size_of::<Step>();
            }
        } else {
            while may_resume(slice, waiting).is_set() {
                if !visit(waiting.read()) {
                    return;
                }
                waiting = waiting.add(1);
            }
        }
        pause(slice);
    }

    /// An atomic load of a word from a gather, and whether a buffer served it.
    #[allow(dead_code, reason = "the model has no atomics")]
    pub unsafe fn load_atomically(&self, index: usize, address: usize) -> (u64, bool) {
        let (found, mut copy) = (self.pointer(index, address) as usize, 0);
        let word = latest(self.frame.add(index), address, found, size_of::<u64>(), &raw mut copy);
        (AtomicU64::from_ptr(word as *mut u64).load(SeqCst), word != address)
    }

    /// A `memmove` that is first offered to the growth log.
    #[allow(dead_code, reason = "only the model copies")]
    pub unsafe fn copy(&self, from: usize, to: usize, bytes: usize) {
        std::ptr::copy(from as *const u8, to as *mut u8, log_copy(&self.frame, to, from, bytes));
    }

    /// Where an access finds its bytes.
    pub unsafe fn pointer(&self, index: usize, address: usize) -> *mut u8 {
        let (access, slot) = (self.accesses[index], self.frame.add(index));
        let (section, width) = (&self.sections[access.section as usize], access.width as usize);
        let stores = access.effect != Effect::Load;
        let found = match (section.kind, section.lookup) {
            (Kind::ListRanking, _) => unreachable!("only a slice follows a ranked list"),
            (Kind::Guard | Kind::Tile | Kind::Shared, _) => (mapped(slot, address, width), address).1,
            (Kind::Stream, _) => stream(slot, address),
            (Kind::Fields, _) => field(slot, address, inverse(section), twos(section), stores),
            (Kind::Combining, _) => append(slot, address, width),
            (Kind::Partition, _) => append_keyed(slot, address, width, key(address)),
            (Kind::Growth, _) => {
                let widths =
                    self.accesses.iter().filter(|other| other.section == access.section).map(|other| other.width);
                log_append(slot, address, width, widths.max().unwrap() as usize)
            }
            (Kind::Scatter, _) => scatter(slot, address, width),
            (Kind::Gather, Lookup::InOrder) => gather(slot, address, access.offset as usize),
            (Kind::Gather, Lookup::Hashed) => hashed(slot, address, width, section.record_bytes as usize, stores),
        };
        found as *mut u8
    }
}

/// Lends the bytes of an access that may go through the shared cache. If it `stores`, it must write them all.
pub unsafe fn with_shared(address: usize, width: usize, stores: bool, access: impl FnOnce(*mut u8)) {
    let mut scratch = [0; farside_abi::MAX_WIDTH];
    let used = check_out(address, 0, if stores { 0 } else { width }, scratch.as_mut_ptr());
    access(used);
    if stores {
        check_in(address, 0, width, scratch.as_mut_ptr(), used);
    }
}

/// A loop with one access, of eight bytes.
#[allow(dead_code, reason = "the model makes its own")]
pub fn simple_loop(kind: Kind, effect: Effect, density: f32) -> Loop {
    let (site, lookup, runahead) = (c"simple".as_ptr(), Lookup::InOrder, NO_RUNAHEAD);
    let section = Section { kind, runahead, stride: 0, record_bytes: 8, lookup, range_share: 0.0, density, site };
    let access =
        Access { section: 0, effect, width: 8, offset: 0, column_offset: 0, column_width: 0, forecaster: runahead };
    Loop::new(vec![section], vec![access])
}

/// A poor key: it changes within a block and stays the same across the ends of some, and cursors share it.
fn key(address: usize) -> usize {
    address / 3000 % 500
}

/// The power of two in a section's stride.
fn twos(section: &Section) -> u64 {
    section.stride.trailing_zeros().into()
}

/// The inverse of the odd part of a section's stride, modulo 2^64.
fn inverse(section: &Section) -> u64 {
    let odd = u64::from(section.stride.unsigned_abs()) >> twos(section);
    (0..5).fold(odd, |guess, _| guess.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(guess))))
}
