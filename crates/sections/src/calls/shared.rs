//! The calls of accesses that may go through sectors; `farside-abi` says when. They need no frame.
//!
//! Each falls back on the address itself, which is always right: in a forked child, and on an unfit [`stack`].

use std::ffi::c_int;
use std::slice::{from_raw_parts, from_raw_parts_mut};
use std::sync::atomic::Ordering::Release;
use std::sync::atomic::{AtomicPtr, AtomicUsize};

use farside_abi::{FAR_BITS, LINE_BYTES, MAX_WIDTH, Reaches, SECTOR_BYTES};
use farside_cache::{Cache, bytes_in_first_sector, try_load_again};

use crate::governing::meter;
use crate::governing::meter::Stopwatch;
use crate::job::Job;
use crate::shared::{alarm, trips};
use crate::stack;

/// The addresses of the C library's functions that have imitations, in the order that `shared.ll` of the fast paths expects.
#[unsafe(export_name = "farside_imitated")]
pub static IMITATED: [AtomicUsize; 4] = [const { AtomicUsize::new(0) }; 4];

#[unsafe(export_name = "farside_reaches")]
static REACHES: Reaches = Reaches { lines: AtomicUsize::new(0), table: AtomicPtr::new(std::ptr::null_mut()) };

#[unsafe(export_name = "farside_split_pages")]
static SPLIT_PAGES: AtomicPtr<u64> = AtomicPtr::new(std::ptr::null_mut());

/// Call it before any rewritten code runs.
pub(crate) fn start(cache: &Cache) {
    SPLIT_PAGES.store(cache.table.split_pages().cast_mut(), Release);
    REACHES.table.store(cache.table.reaches().cast_mut(), Release);
    REACHES.lines.store((1 << FAR_BITS) / LINE_BYTES, Release);
}

/// The cache, if this thread may lock its ways.
#[inline(always)]
fn cache_for_locking() -> Option<&'static Cache> {
    if stack::is_unfit() { None } else { Job::current().map(|job| job.cache) }
}

/// The cache, if this thread may also share lines and add sectors.
#[inline]
pub(crate) fn cache() -> Option<&'static Cache> {
    Job::current().filter(|job| !stack::is_unfit() && !meter::declines_sharing(job)).map(|job| job.cache)
}

/// As [`cache`], unless the address is in a page that a fault has mapped. Finding that out under a lock takes a microsecond.
#[inline]
fn cache_for(address: usize) -> Option<&'static Cache> {
    cache().filter(|cache| !cache.table.is_in_split_page(address))
}

/// Compiled code has looked at the page in which its record starts, unless an earlier release has tuned it. This comes before the
/// predictor, whose misses are dear.
#[inline(always)]
fn is_in_split_page(address: usize) -> bool {
    Job::current().is_some_and(|job| job.cache.table.is_in_split_page(address))
}

/// Runs work on sectors that may make system calls. If it misses a sector, the loop is made to
/// run ahead sooner.
#[inline(never)]
pub fn slowly<T>(work: impl FnOnce() -> T) -> T {
    farside_critical::run(move || {
        let _sampled = farside_sampler::enter(farside_sampler::Cost::RuntimeTime);
        let misses = farside_cache::own_sector_misses();
        let (stopwatch, result) = (Stopwatch::start(), work());
        if Job::current().is_some_and(|job| job.cache.shared.take_has_passed_landmark()) {
            crate::general::note_landmark();
        }
        if farside_cache::own_sector_misses() != misses {
            crate::general::note_miss(stopwatch.cycles());
            alarm::raise();
            Job::current().inspect(|job| trips::charge(job.cache));
        }
        result
    })
}

/// A look among the ways that the thread remembers, and a copy. That takes no lock, so any stack will do.
#[unsafe(no_mangle)]
unsafe extern "C" fn farside_load(address: usize, bytes: usize, into: *mut u8) {
    // SAFETY: the program reads these bytes, and compiled code has room for them on its stack.
    unsafe {
        if is_in_split_page(address) {
            return into.copy_from_nonoverlapping(address as *const u8, bytes);
        }
        let into = from_raw_parts_mut(into, bytes);
        let done = Job::current().map_or(0, |job| job.cache.shared.load_predicted(address, into));
        if done < bytes {
            load_unpredicted(address + done, &mut into[done..]);
        }
    }
}

#[inline(never)]
unsafe fn load_unpredicted(address: usize, into: &mut [u8]) {
    // SAFETY: the program reads these bytes.
    unsafe {
        match cache_for(address) {
            Some(cache) => slowly(move || cache.shared.load(address, into)),
            None => into.copy_from_slice(from_raw_parts(address as *const u8, into.len())),
        }
    }
}

/// A look among the ways that the thread remembers, and a copy under a lock that no other core is likely to have touched.
#[unsafe(no_mangle)]
unsafe extern "C" fn farside_store(address: usize, bytes: usize, from: *const u8) {
    // SAFETY: the program writes these bytes, which are on its stack.
    unsafe {
        if is_in_split_page(address) {
            return from.copy_to_nonoverlapping(address as *mut u8, bytes);
        }
        let from = from_raw_parts(from, bytes);
        let done = cache_for_locking().map_or(0, |cache| cache.shared.store_predicted(address, from));
        if done < bytes {
            store_unpredicted(address + done, &from[done..]);
        }
    }
}

#[inline(never)]
unsafe fn store_unpredicted(address: usize, from: &[u8]) {
    // SAFETY: the program writes these bytes.
    unsafe {
        match cache_for(address) {
            Some(cache) => slowly(move || cache.shared.store(address, from)),
            None => from.as_ptr().copy_to_nonoverlapping(address as *mut u8, from.len()),
        }
    }
}

/// Defines the same calls for one width each, which take half as many instructions.
macro_rules! fixed_widths {
    ($($bytes:literal: $load:ident, $store:ident;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $load(address: usize, _: usize, into: *mut u8) {
            /// It is apart, so that a load from a sector that was just used saves no register.
            #[inline(never)]
            unsafe extern "C" fn anew(address: usize, _: usize, into: *mut u8) {
                // SAFETY: the arguments are those of the function around it.
                unsafe {
                    if is_in_split_page(address) {
                        into.copy_from_nonoverlapping(address as *const u8, $bytes);
                    } else if !Job::current().is_some_and(|job| job.cache.shared.try_load(address, from_raw_parts_mut(into, $bytes))) {
                        farside_load(address, $bytes, into);
                    }
                }
            }

            // SAFETY: the program reads these bytes, and compiled code has room for them on its stack.
            unsafe {
                if !try_load_again(address, from_raw_parts_mut(into, $bytes)) {
                    anew(address, $bytes, into);
                }
            }
        }

        #[unsafe(no_mangle)]
        unsafe extern "C" fn $store(address: usize, _: usize, from: *const u8) {
            // SAFETY: the program writes these bytes, which are on its stack.
            unsafe {
                if is_in_split_page(address) {
                    from.copy_to_nonoverlapping(address as *mut u8, $bytes);
                } else if !cache_for_locking().is_some_and(|cache| cache.shared.try_store(address, from_raw_parts(from, $bytes))) {
                    farside_store(address, $bytes, from);
                }
            }
        }
    )*};
}

fixed_widths! {
    1: farside_load_1, farside_store_1;
    2: farside_load_2, farside_store_2;
    4: farside_load_4, farside_store_4;
    8: farside_load_8, farside_store_8;
    16: farside_load_16, farside_store_16;
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_load_string(address: usize, into: *mut u8) -> usize {
    let mut length = 0;
    while length < MAX_WIDTH {
        let bytes = bytes_in_first_sector(address + length, MAX_WIDTH - length);
        // The program may stop short of the string's end, as `strtol` does, so nothing is read that might be protected.
        if !wants_sector(address + length) {
            break;
        }
        // SAFETY: the sector can be read, and there is room for `MAX_WIDTH` bytes.
        unsafe {
            farside_load(address + length, bytes, into.add(length));
            if from_raw_parts(into.add(length), bytes).contains(&0) {
                return into as usize;
            }
        }
        length += bytes;
    }
    address
}

#[inline]
fn wants_sector(address: usize) -> bool {
    Job::current().is_some_and(|job| job.cache.shared.wants_sector(address))
}

/// It loads no sector beyond the one that has the byte. A long search goes on in place, as a sweep.
#[unsafe(no_mangle)]
unsafe extern "C" fn farside_find(start: usize, byte: c_int, bytes: usize) -> usize {
    const MAX_SECTOR_BYTES: usize = 64 << 10;
    let (mut piece, mut done) = ([0; SECTOR_BYTES], 0);
    while done < bytes.min(MAX_SECTOR_BYTES) && wants_sector(start + done) {
        let piece = &mut piece[..bytes_in_first_sector(start + done, bytes - done)];
        // SAFETY: the program reads the first of these bytes, and they lie in one page.
        unsafe { farside_load(start + done, piece.len(), piece.as_mut_ptr()) };
        match piece.iter().position(|&one| one == byte.to_le_bytes()[0]) {
            Some(offset) => return start + done + offset,
            None => done += piece.len(),
        }
    }
    // SAFETY: it is the rest of the program's own search.
    unsafe { libc::memchr((start + done) as *const libc::c_void, byte, bytes - done) as usize }
}

/// It loads no sector beyond the first that differs.
#[unsafe(no_mangle)]
unsafe extern "C" fn farside_compare(left: usize, right: usize, bytes: usize) -> c_int {
    /// The size of glibc's result can depend on where its arguments lie in their pages, and our stack moves from run to run.
    #[repr(align(64))]
    struct Copies([[u8; SECTOR_BYTES]; 2]);
    let mut copies = Copies([[0; SECTOR_BYTES]; 2]);
    let (both, mut done) = (&mut copies.0, 0);
    while done < bytes {
        let length = bytes_in_first_sector(right + done, bytes_in_first_sector(left + done, bytes - done));
        let [left, right] = [(left, 0), (right, 1)].map(|(start, side)| {
            if !wants_sector(start + done) {
                return (start + done) as *const libc::c_void;
            }
            // SAFETY: the program reads these bytes, and they fit.
            unsafe { farside_load(start + done, length, both[side].as_mut_ptr()) };
            both[side].as_ptr().cast()
        });
        // SAFETY: that many bytes can be read at both.
        match unsafe { libc::memcmp(left, right, length) } {
            0 => done += length,
            order => return order,
        }
    }
    0
}

/// Has an expression compiled apart for the usual widths of atomics.
macro_rules! by_width {
    ($width:ident, $work:expr) => {
        match $width {
            $width @ 8 => $work,
            $width @ 4 => $work,
            _ => $work,
        }
    };
}

#[unsafe(no_mangle)]
extern "C" fn farside_load_atomic(address: usize, width: usize, [new, old]: &mut [[u8; 8]; 2]) -> c_int {
    let Some(cache) = cache_for(address).filter(|_| bytes_in_first_sector(address, width) == width) else { return 0 };
    let loaded = by_width!(width, cache.shared.try_load_shared(address, &mut old[..width]))
        || slowly(|| cache.shared.load_sector(address, &mut old[..width]));
    *new = *old;
    loaded.into()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_exchange(address: usize, width: usize, [new, old]: &[[u8; 8]; 2]) -> c_int {
    let Some(cache) = cache() else { return 0 };
    // SAFETY: the program writes these bytes.
    farside_critical::run(|| unsafe { by_width!(width, cache.shared.exchange(address, &old[..width], &new[..width])) })
        .into()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_copy(to: usize, from: usize, bytes: usize) {
    // SAFETY: the program makes this copy.
    unsafe {
        match cache() {
            Some(cache) if bytes <= SHORT_BYTES => copy_short(cache, to, from, bytes),
            Some(cache) => slowly(|| cache.shared.copy(from, to, bytes)),
            None => std::ptr::copy(from as *const u8, to as *mut u8, bytes),
        }
    }
}

/// A copy of up to so many bytes goes through the program's stack.
const SHORT_BYTES: usize = 2 * SECTOR_BYTES;

/// Loads and then stores as compiled code would, which needs no call of [`slowly`] if the sectors are here.
unsafe fn copy_short(cache: &Cache, to: usize, from: usize, bytes: usize) {
    let mut copy = [0; SHORT_BYTES];
    // SAFETY: the program makes this copy.
    unsafe {
        for (address, piece) in (from..).step_by(SECTOR_BYTES).zip(copy[..bytes].chunks_mut(SECTOR_BYTES)) {
            match cache.shared.wants_sector(address) {
                true => farside_load(address, piece.len(), piece.as_mut_ptr()),
                false => piece.copy_from_slice(from_raw_parts(address as *const u8, piece.len())),
            }
        }
        for (address, piece) in (to..).step_by(SECTOR_BYTES).zip(copy[..bytes].chunks(SECTOR_BYTES)) {
            match cache.shared.wants_sector(address) {
                true => farside_store(address, piece.len(), piece.as_ptr()),
                false => from_raw_parts_mut(address as *mut u8, piece.len()).copy_from_slice(piece),
            }
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_fill(to: usize, byte: c_int, bytes: usize) {
    let [byte, ..] = byte.to_le_bytes();
    // SAFETY: the program makes this fill.
    unsafe {
        match cache() {
            Some(cache) => slowly(|| cache.shared.fill(to, byte, bytes)),
            None => std::ptr::write_bytes(to as *mut u8, byte, bytes),
        }
    }
}
