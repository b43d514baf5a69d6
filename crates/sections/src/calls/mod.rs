//! The calls that compiled loops make; `farside-abi` says when. Each is the slow half of an inline fast path.
//!
//! A nest that runs to its end makes `farside_enter_2`, then a `farside_miss` or `farside_reach` for each access that
//! misses its slot, a `farside_look_ahead` for each batch, and `farside_leave`. If its body calls `printf`, it leaves
//! before that and makes `farside_resume` afterwards.
//!
//! A nest that is resumed where no frame can be had, as in a forked child, gets slots that belong to no frame. Every
//! access through them runs in place.
//!
//! All but the shortest answers are worked out on the runtime's own stack, and runahead slices run there too.

mod growth;
pub mod mutexes;
pub mod shared;

use std::ops::Range;
use std::ptr::NonNull;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::{AccessSlot, Entry, Header, Nest, Order, Runahead, SliceDescriptor, UNTIMED_ALLOWANCE};
use farside_cache::Intent;
use farside_critical::Critical;
use farside_sampler::Cost;

use crate::frame::Frame;
use crate::governing::{meter::OriginalMeter, overstay};
use crate::job::Job;
use crate::mapped::expect::start_sweep;
use crate::mapped::pinned::PINNED;
use crate::runahead::Launch;
use crate::shared::wants::access_ahead_quickly;
use crate::{faults, frame, nests, polls, stack, thread};

/// The frame that an access slot belongs to, and its index there.
#[inline]
unsafe fn owner<'a>(slot: *mut AccessSlot) -> Option<(&'a mut Frame, usize)> {
    // SAFETY: compiled code passes its own thread's slots, and no other call into their frame is under way.
    unsafe { Some((((*slot).frame as *mut Frame).as_mut()?, (*slot).index)) }
}

/// The header of the slots that begin with `slots`, and their frame.
#[inline]
unsafe fn header<'a>(slots: *mut AccessSlot) -> (&'a mut Header, Option<&'a mut Frame>) {
    // SAFETY: as above, and the header comes before the access slots.
    unsafe {
        let header = slots.sub(1).cast::<Header>();
        (&mut *header, ((*header).frame as *mut Frame).as_mut())
    }
}

/// Runs the slow half of an access.
///
/// # Safety
///
/// The caller is a nest that has a frame.
#[inline(always)]
unsafe fn in_nest<T>(work: impl FnOnce() -> T) -> T {
    // SAFETY: a nest runs as a critical section.
    unsafe {
        farside_critical::on_own_stack(move || {
            let _sampled = farside_sampler::enter(Cost::RuntimeTime);
            work()
        })
    }
}

#[inline(always)]
fn enter(nest: &'static Nest, job: &'static Job, is_from_outside: bool) -> Option<NonNull<AccessSlot>> {
    let section = Critical::begin();
    let enter = || {
        let _sampled = farside_sampler::enter(Cost::RuntimeTime);
        // SAFETY: the thread was inside no nest, so nothing borrows the frame, which lives until it has left.
        unsafe {
            let frame = thread::enter(job, nest)?.as_mut();
            frame.enter();
            if is_from_outside {
                frame.note_entry();
            }
            section.begin_long_section(&frame.header().has_signal);
            NonNull::new(frame.slots())
        }
    };
    // SAFETY: a section is open.
    unsafe { farside_critical::on_own_stack(enter) }
}

/// The job, unless the nest has no use for a frame or can have none.
#[inline(always)]
fn job_short_of_memory() -> Option<&'static Job> {
    Job::current().filter(|job| !job.cache.is_roomy() && !stack::is_unfit())
}

/// The iterations after which a timed version without a frame must report.
#[inline(always)]
fn original_allowance(known: &'static nests::NestState) -> usize {
    let _section = Critical::begin();
    let allowance = thread::with_original(known, |meter| meter.allowance()).flatten();
    allowance.or_else(|| outside_nest(|| thread::begin_original(known))).unwrap_or(UNTIMED_ALLOWANCE)
}

#[unsafe(no_mangle)]
extern "C" fn farside_enter_2(nest: &'static Nest) -> Entry {
    let original = |allowance| Entry { frame: std::ptr::null_mut(), allowance };
    let Some(job) = job_short_of_memory() else { return original(UNTIMED_ALLOWANCE) };
    let known = nests::find(nest).unwrap_or_else(|| outside_nest(|| nests::get(nest)));
    if known.governed.runs_original() {
        return original(original_allowance(known));
    }
    enter(nest, job, true).map_or(original(UNTIMED_ALLOWANCE), |frame| Entry { frame: frame.as_ptr(), allowance: 0 })
}

/// The planned version cannot be entered at an inner loop. If that is the one to run, the general version stands in for
/// it, but only once page faults have proved dearer.
#[unsafe(no_mangle)]
extern "C" fn farside_overstayed(nest: &'static Nest) -> usize {
    if job_short_of_memory().is_none() {
        return UNTIMED_ALLOWANCE;
    }
    match nests::find(nest).filter(|known| known.governed.runs_original()) {
        Some(known) if known.governed.needs_no_frame() => 0,
        Some(known) => original_allowance(known),
        None if outside_nest(overstay::is_crawling) => 0,
        None => UNTIMED_ALLOWANCE,
    }
}

#[unsafe(no_mangle)]
extern "C" fn farside_ran(nest: &'static Nest, iterations: usize) {
    let _section = Critical::begin();
    if let Some(known) = nests::find(nest).filter(|_| Job::current().is_some())
        && thread::with_original(known, |meter| meter.ran(iterations)) == Some(true)
    {
        outside_nest(|| {
            // A nest that has left its plan renews no pin, so those lapse.
            let has_left = |meter: &mut OriginalMeter| meter.poll() && (known.governed.has_plan || meter.is_general());
            if thread::with_original(known, has_left) == Some(true) {
                Job::current().inspect(|job| PINNED.expire(job.cache, job.now()));
            }
        });
    }
}

/// Runs the slow half of a call from a nest's original version.
#[inline(never)]
fn outside_nest<T>(work: impl FnOnce() -> T) -> T {
    farside_critical::run(|| {
        let _sampled = farside_sampler::enter(Cost::RuntimeTime);
        work()
    })
}

#[unsafe(no_mangle)]
extern "C" fn farside_resume(nest: &'static Nest) -> *mut AccessSlot {
    let entered = Job::current().filter(|_| !stack::is_unfit()).and_then(|job| enter(nest, job, false));
    entered.map_or_else(|| farside_critical::run(|| thread::frameless_slots(nest)), NonNull::as_ptr)
}

/// Signals that have been waiting are handled just before this returns.
#[unsafe(no_mangle)]
unsafe extern "C" fn farside_leave(slots: *mut AccessSlot) {
    // SAFETY: the caller's.
    if let (_, Some(frame)) = unsafe { header(slots) } {
        let section = Critical::begin();
        let leave = || {
            if !section.end_long_section() {
                faults::end_for_coming_back();
            }
            frame.leave();
            thread::leave();
        };
        // SAFETY: the caller is a nest, and it has a frame.
        unsafe { in_nest(leave) };
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_poll(slots: *mut AccessSlot, nest: &'static Nest, may_switch: bool) -> *mut AccessSlot {
    // SAFETY: the caller's.
    let (header, frame) = unsafe { header(slots) };
    let Some(frame) = frame else {
        header.countdown = UNTIMED_ALLOWANCE.cast_signed() as i64;
        return if may_switch { std::ptr::null_mut() } else { slots };
    };
    let poll = || (frame.poll(may_switch), frame.header().has_signal.load(Relaxed) && polls::is_due());
    // SAFETY: the caller is a nest, and it has a frame.
    let (switches, lets_signal_in) = unsafe { in_nest(poll) };
    if !switches && !lets_signal_in {
        return slots;
    }
    // SAFETY: the caller's.
    unsafe { farside_leave(slots) };
    if switches {
        return std::ptr::null_mut();
    }
    let slots = farside_resume(nest);
    polls::begin_stay();
    slots
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_acquire(slots: *mut AccessSlot) {
    // SAFETY: the caller's.
    unsafe {
        if let (_, Some(frame)) = header(slots)
            && frame.stale_section().is_some()
        {
            in_nest(|| frame.acquire());
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_guard_block(slots: *mut AccessSlot, block: usize) {
    // SAFETY: the caller's.
    unsafe {
        if let (_, Some(frame)) = header(slots)
            && let Some(object) = frame.claimed_around_block(block)
        {
            in_nest(|| frame.make_way(&object, true, None));
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_reach(slot: *mut AccessSlot, address: usize, bytes: usize) {
    // SAFETY: the caller's.
    unsafe {
        if let Some((frame, index)) = owner(slot) {
            in_nest(move || frame.reach(index, address, bytes));
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_miss(slot: *mut AccessSlot, address: usize) -> usize {
    // SAFETY: the caller's.
    unsafe { owner(slot).map_or(address, |(frame, index)| in_nest(move || frame.miss(index, address))) }
}

/// Whether all that an access's section has buffered is the latest at this moment, as an atomic load's value must be.
/// If not, the access is prepared to run in place.
#[unsafe(no_mangle)]
unsafe extern "C" fn farside_validate(slot: *mut AccessSlot, address: usize) -> u32 {
    // SAFETY: the caller's.
    let Some((frame, index)) = (unsafe { owner(slot) }) else { return 0 };
    if frame.is_current(index) {
        return 1;
    }
    // SAFETY: the caller's.
    unsafe { in_nest(move || frame.reach_past_stale(index, address)) };
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_copy_out(slot: *mut AccessSlot, address: usize, bytes: usize, copy: *mut u8) -> usize {
    // SAFETY: the caller's.
    let found =
        unsafe { owner(slot).and_then(|(frame, index)| in_nest(move || frame.find_range(index, address, bytes))) };
    found.map_or(address, |found| {
        // SAFETY: a range that is found is no wider than the caller's copy.
        unsafe { copy.copy_from_nonoverlapping(found as *const u8, bytes) };
        copy as usize
    })
}

/// A slice calls for nearly every sector, so the usual answers about sectors are found without the frame.
#[unsafe(no_mangle)]
unsafe extern "C" fn farside_miss_ahead(slot: *mut AccessSlot, address: usize, order: Order) -> usize {
    // SAFETY: the caller's; `look_ahead` borrows nothing while its slice runs.
    unsafe { access_ahead_quickly(&mut *slot, address).unwrap_or_else(|| access_ahead(slot, address, order)) }
}

#[inline(never)]
unsafe extern "C" fn access_ahead(slot: *mut AccessSlot, address: usize, order: Order) -> usize {
    // SAFETY: the caller's.
    unsafe { owner(slot) }.map_or(0, |(frame, index)| frame.access_ahead(index, address, order))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_look_ahead(
    runahead: *mut Runahead,
    descriptor: &'static SliceDescriptor,
    arguments: *const u64,
) {
    // SAFETY: compiled code passes its own thread's slot, with that slice's descriptor and arguments.
    unsafe {
        let Runahead { frame, index, .. } = *runahead;
        let launch =
            Launch { descriptor, arguments: std::slice::from_raw_parts(arguments, descriptor.argument_words as usize) };
        match NonNull::new(frame as *mut Frame) {
            Some(frame) => farside_critical::on_own_stack(|| {
                let _sampled = farside_sampler::enter(Cost::LookAheadTime);
                thread::with_reader(|reader| frame::look_ahead(frame, reader, index, launch));
            }),
            None => (*runahead).countdown = i64::MAX,
        }
    }
}

#[unsafe(no_mangle)]
extern "C" fn farside_expect(address: usize, bytes: usize, writes: u32) {
    let intent = if writes == 0 { Intent::Read } else { Intent::Write };
    expect(address..address.saturating_add(bytes), intent);
}

/// Starts to fetch a range that is about to be swept by page faults.
pub fn expect(bytes: Range<usize>, intent: Intent) {
    if !stack::is_unfit() {
        start_sweep(bytes, intent);
    }
}
