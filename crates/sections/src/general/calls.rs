//! The calls of general code and of twins; `farside_abi::general` says when.

use std::cell::UnsafeCell;
use std::ptr::NonNull;
use std::slice::from_raw_parts;

use farside_abi::Nest;
use farside_abi::general::{Answer, Episode, Library, Pace, Twin, TwinOf};
use farside_critical::Critical;
use farside_sampler::Cost;

use super::episode::Outcome;
use super::pass::{Launch, Pass};
use super::stacks::{SUSPEND, suspendable};
use super::{episode, library, registry};
use crate::job::Job;
use crate::{nests, stack, thread};

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_register_twins(rows: *const TwinOf, count: usize) {
    if Job::current().is_some() {
        // SAFETY: the pass emits that many rows.
        farside_critical::run(|| registry::add(unsafe { from_raw_parts(rows, count) }));
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_forget_twins(rows: *const TwinOf, count: usize) {
    if Job::current().is_some() {
        // SAFETY: as above.
        farside_critical::run(|| registry::remove(unsafe { from_raw_parts(rows, count) }));
    }
}

#[unsafe(no_mangle)]
extern "C" fn farside_thread_pace() -> *mut Pace {
    thread_local! {
        static PACE: UnsafeCell<Pace> = const { UnsafeCell::new(Pace { countdown: 0, floor: 0, is_general_call: false, list: 0 }) };
    }
    PACE.with(UnsafeCell::get)
}

#[unsafe(no_mangle)]
extern "C" fn farside_runs_general(nest: &'static Nest) -> bool {
    let _section = Critical::begin();
    nests::find(nest).and_then(|known| thread::with_original(known, |meter| meter.is_general())) == Some(true)
}

#[unsafe(no_mangle)]
extern "C" fn farside_wants_general(nest: &'static Nest) -> bool {
    nests::find(nest).is_some_and(|known| known.governed.needs_no_frame())
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_run_ahead(
    pace: NonNull<Pace>,
    twin: Twin,
    entry: u32,
    values: *const u8,
    bytes: usize,
    stack_pointer: usize,
) {
    // SAFETY: compiled code passes that many bytes on its stack, and its own thread's pace.
    let (values, list) = unsafe { (from_raw_parts(values, bytes), std::mem::take(&mut (*pace.as_ptr()).list)) };
    let launch = Launch { twin, entry, values, stack_pointer, list };
    let run = |pause| {
        Job::current().filter(|_| !stack::is_unfit())?;
        farside_critical::run(|| {
            let job = Job::current()?;
            let _sampled = farside_sampler::enter(Cost::LookAheadTime);
            // SAFETY: compiled code passes its own thread's pace, and a twin that the pass has built. After a pause it is
            // used only in the thread that has paused.
            unsafe { episode::run_ahead(job, pace, &launch, pause) }
        })
    };
    let mut outcome = run(None);
    if outcome.is_none() {
        // SAFETY: as above.
        unsafe { (*pace.as_ptr()).countdown = farside_abi::general::PATIENCE_STEPS };
    }
    while let Some(Outcome::Paused(pause)) = outcome {
        outcome = run(Some(pause));
    }
}

/// # Safety
///
/// The caller is a twin, which passes the episode that it was given. Nothing borrows that while a twin runs.
#[inline(always)]
unsafe fn pass<'a>(episode: *mut Episode) -> &'a mut Pass {
    // SAFETY: the caller's, and an episode is the first field of its pass.
    unsafe { &mut *episode.cast() }
}

suspendable!(farside_twin_load, load, fork);
suspendable!(farside_twin_library, imitate, fork);

unsafe extern "C" fn fork(episode: *mut Episode, stack_pointer: usize, call: usize) {
    // SAFETY: the caller's.
    unsafe { pass(episode).fork(stack_pointer, call) }
}

unsafe extern "C" fn load(episode: *mut Episode, address: usize, bytes: usize) -> Answer {
    // SAFETY: the caller's.
    let pass = unsafe { pass(episode) };
    let (lacked, answer) = (pass.memory.far.lacked, pass.memory.load(address, bytes));
    if pass.memory.far.lacked != lacked && pass.may_fork() { Answer { is_unknown: SUSPEND, ..answer } } else { answer }
}

unsafe extern "C" fn imitate(episode: *mut Episode, function: Library, a: usize, b: usize, c: usize) -> Answer {
    // SAFETY: the caller's.
    let pass = unsafe { pass(episode) };
    let (lacked, may_fork) = (pass.memory.far.lacked, pass.may_fork());
    // A move must not be made twice, so it waits for its source before it begins.
    if function == Library::Copy && may_fork && !pass.memory.only_shifts(a, b) && pass.memory.lacks(b, c) {
        return Answer { value: 0, is_unknown: SUSPEND };
    }
    let result = library::imitate(&mut pass.memory, function, [a, b, c]);
    let suspends = may_fork && pass.memory.far.lacked != lacked && library::only_reads(function);
    Answer { value: result.unwrap_or(0), is_unknown: if suspends { SUSPEND } else { result.is_none().into() } }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_twin_store(
    episode: *mut Episode,
    address: usize,
    bytes: usize,
    is_unknown: bool,
) -> usize {
    // SAFETY: the caller's.
    unsafe { pass(episode) }.memory.store(address, bytes, is_unknown)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_twin_refuel(episode: *mut Episode) -> bool {
    // SAFETY: the caller's.
    unsafe { pass(episode) }.refuel()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_twin_cross(episode: *mut Episode, level: usize) {
    // SAFETY: the caller's.
    unsafe { pass(episode) }.cross(level);
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_twin_find(episode: *mut Episode, function: usize, instruction_set: u64) -> Option<Twin> {
    // SAFETY: the caller's.
    unsafe { pass(episode) }.twins.find(function, instruction_set)
}
