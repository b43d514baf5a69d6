//! The calls that compiled loops make; `farside-abi` says when. Each is the slow half of an inline fast path.
//!
//! A nest that is resumed where no frame can be had, as in a forked child, gets slots that belong to no frame. Every
//! access through them runs in place.

use std::ptr::NonNull;

use farside_abi::{Nest, Order, Route, Scout, Window};
use farside_cache::Intent;
use farside_sampler::Cost;

use crate::errno::Call;
use crate::expect::expect;
use crate::frame::{self, Frame};
use crate::job::Job;
use crate::scout::Launch;
use crate::{buffers, stack, thread};

/// The frame that a window belongs to, and its index there.
#[inline]
unsafe fn owner<'a>(window: *mut Window) -> Option<(&'a mut Frame, usize)> {
    // SAFETY: compiled code passes its own thread's windows, and no other call into their frame is under way.
    unsafe { Some((((*window).frame as *mut Frame).as_mut()?, (*window).index)) }
}

fn enter(nest: &'static Nest, job: &'static Job) -> Option<*mut Window> {
    let _call = Call::new(Cost::RuntimeTime);
    // SAFETY: the thread was inside no nest, so nothing borrows the frame.
    let frame = unsafe { thread::enter(job, nest)?.as_mut() };
    frame.enter();
    Some(frame.windows())
}

#[unsafe(no_mangle)]
extern "C" fn farside_enter(nest: &'static Nest) -> *mut Window {
    let job = Job::with_sections().filter(|job| !job.cache.is_roomy() && !stack::is_unfit());
    job.and_then(|job| enter(nest, job)).unwrap_or(std::ptr::null_mut())
}

#[unsafe(no_mangle)]
extern "C" fn farside_resume(nest: &'static Nest) -> *mut Window {
    Job::with_sections().and_then(|job| enter(nest, job)).unwrap_or_else(|| thread::open_windows(nest))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_leave(windows: *mut Window) {
    // SAFETY: the slot before the windows names their frame.
    if let Some((frame, _)) = unsafe { owner(windows.sub(1)) } {
        let _call = Call::new(Cost::RuntimeTime);
        frame.leave();
        thread::leave();
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_acquire(windows: *mut Window) {
    // SAFETY: the slot before the windows names their frame.
    if let Some((frame, _)) = unsafe { owner(windows.sub(1)) }
        && frame.stale_section().is_some()
    {
        let _call = Call::new(Cost::RuntimeTime);
        frame.acquire();
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_reach(window: *mut Window, address: usize, bytes: usize) {
    let _call = Call::new(Cost::RuntimeTime);
    // SAFETY: the caller's.
    if let Some((frame, index)) = unsafe { owner(window) } {
        frame.reach(index, address, bytes);
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_miss(window: *mut Window, address: usize) -> usize {
    let _call = Call::new(Cost::RuntimeTime);
    // SAFETY: the caller's.
    unsafe { owner(window) }.map_or(address, |(frame, index)| frame.miss(index, address))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_vouch(window: *mut Window, address: usize) -> u32 {
    // SAFETY: the caller's.
    unsafe { owner(window) }.is_some_and(|(frame, index)| frame.vouch(index, address)).into()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_copy_out(window: *mut Window, address: usize, bytes: usize, copy: *mut u8) -> usize {
    let _call = Call::new(Cost::RuntimeTime);
    // SAFETY: the caller's.
    let found = unsafe { owner(window) }.and_then(|(frame, index)| frame.find_range(index, address, bytes));
    found.map_or(address, |found| {
        // SAFETY: a range that is found is no wider than the caller's copy.
        unsafe { copy.copy_from_nonoverlapping(found as *const u8, bytes) };
        copy as usize
    })
}

/// A scout calls for nearly every sliver, so the usual answers about those need no frame.
#[unsafe(no_mangle)]
unsafe extern "C" fn farside_peek(window: *mut Window, address: usize, order: Order) -> usize {
    // SAFETY: the caller's; `look_ahead` borrows nothing while its scout runs.
    unsafe { buffers::peek_quickly(&mut *window, address).unwrap_or_else(|| peek(window, address, order)) }
}

#[inline(never)]
unsafe extern "C" fn peek(window: *mut Window, address: usize, order: Order) -> usize {
    // SAFETY: the caller's.
    unsafe { owner(window) }.map_or(0, |(frame, index)| frame.peek(index, address, order))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_look_ahead(scout: *mut Scout, route: &'static Route, arguments: *const u64) {
    let _call = Call::new(Cost::LookAheadTime);
    // SAFETY: compiled code passes its own thread's slot, with that scout's route and arguments.
    unsafe {
        let Scout { frame, index, .. } = *scout;
        let launch = Launch { route, arguments: std::slice::from_raw_parts(arguments, route.argument_words as usize) };
        match NonNull::new(frame as *mut Frame) {
            Some(frame) => thread::with_reader(|reader| frame::look_ahead(frame, reader, index, launch)),
            None => (*scout).credit = i64::MAX,
        }
    }
}

#[unsafe(no_mangle)]
extern "C" fn farside_expect(address: usize, bytes: usize, writes: u32) {
    let intent = if writes == 0 { Intent::Read } else { Intent::Write };
    expect(address..address.saturating_add(bytes), intent);
}
