//! What the calls that change a mapping do to far memory.
//!
//! The kernel knows the far range as anonymous memory that is mostly missing. Left to itself it would drop, move or
//! replace only the pages that happen to be local. So the program's calls on far addresses are given their meaning here:
//! the heap knows what is mapped, and the cache knows the bytes and the [`Attributes`](farside_cache::Attributes) of pages.
//!
//! `journal/system-calls-that-change-mappings.md` has a row for each call. Errors are `errno`s.

pub(crate) mod adoption;
mod advice;
mod far;
pub(crate) mod flags;
mod forked;
mod growth;
pub(crate) mod hidden;
mod hints;
mod io_uring;
mod local;
pub(crate) mod pins;
mod placement;
pub(crate) mod proc_files;
pub(crate) mod reservations;

use std::ffi::c_int;

use farside_abi::FAR_RANGE;
use farside_cache::Change;
use farside_gate::{Call, MIN_FAR_BYTES, Verdict, bypass};
use farside_heap::PAGE_BYTES;
use libc::PROT_READ;

pub(crate) use self::advice::{withhold, withholding_advice};
use self::far::{change, holds, pages, refuse};
pub(crate) use self::forked::private_mappings;
pub(crate) use self::growth::grow_into_far_memory;
pub(crate) use self::hints::map_with_hint;
pub(crate) use self::placement::{MAX_CHUNK_BYTES, lock_if_asked, map, may_be_a_reservation, set_stack};
use crate::job::{self, dormancy, local_ranges};
use crate::state::backing::is_far;
use crate::state::mode::{Mode, is_own};

pub(crate) fn serve(call: &Call) -> Verdict {
    // The kernel refuses it. Such calls are frequent under a hook (see `hooks`), and name any range.
    if call.number == libc::SYS_munmap && !call.arguments[0].is_multiple_of(PAGE_BYTES) {
        return Verdict::Proceed;
    }
    adoption::around(call, || decide_and_note(call))
}

/// Decides a call, and keeps track of the [local ranges](local_ranges) that it unmaps or moves.
fn decide_and_note(call: &Call) -> Verdict {
    let [address, bytes, new_bytes, ..] = call.arguments;
    let is_heap = || is_far(address) || local_ranges::contains(address);
    match call.number {
        _ if let Some(verdict) = proc_files::serve(call) => verdict,
        _ if !address.is_multiple_of(PAGE_BYTES) => decide(call),
        libc::SYS_munmap => {
            local_ranges::remove(address, bytes);
            decide(call)
        }
        libc::SYS_mremap if is_heap() || bytes < MIN_FAR_BYTES && new_bytes >= MIN_FAR_BYTES => {
            let old = local_ranges::remove(address, bytes);
            let target = Some(call.arguments[4]).filter(|_| call.int(3) & libc::MREMAP_FIXED != 0);
            let may_copy = (!old.is_empty() || forked::is_inherited(address)) && !is_own(address);
            let copied = target.filter(|&target| may_copy && is_far(target) && is_own(target)).and_then(|_| {
                hidden::note(call);
                forked::copy_into_own(call)
            });
            let result = copied.unwrap_or_else(|| match decide(call) {
                // SAFETY: the program has asked for it.
                Verdict::Proceed => unsafe { bypass(call) },
                Verdict::Return(result) => result,
            });
            if result.is_err() || call.int(3) & libc::MREMAP_DONTUNMAP != 0 {
                old.into_iter().for_each(|range| local_ranges::add(range.start, range.len()));
            }
            if let Some(start) = result.ok().filter(|&start| copied.is_none() && !(is_far(address) && is_far(start))) {
                local_ranges::add(start, new_bytes);
            }
            Verdict::Return(result)
        }
        _ => decide(call),
    }
}

fn decide(call: &Call) -> Verdict {
    let [address, bytes, ..] = call.arguments;
    let touches_far = address < FAR_RANGE.end && address.saturating_add(bytes) > FAR_RANGE.start;
    let done = |result: Result<(), c_int>| Verdict::Return(result.map(|()| 0));
    // These calls take any address, and round it down.
    let around = || pages(address - address % PAGE_BYTES, bytes.saturating_add(address % PAGE_BYTES));
    let has_hole = |range| far::heap().has_hole(&range);
    match call.number {
        // These flags name neither the present pages nor the future ones, or are unknown.
        libc::SYS_mlockall if !matches!(call.int(0), 1..=3 | 5..=7) => done(Err(libc::EINVAL)),
        libc::SYS_mlockall => done(Err(refuse("mlockall", "a job cannot keep all of its memory local", libc::ENOMEM))),
        // Its address is only a suggestion.
        libc::SYS_mmap
            if call.int(3) & libc::MAP_FIXED == 0 && !(touches_far && call.int(3) & libc::MAP_FIXED_NOREPLACE != 0) =>
        {
            Verdict::Proceed
        }
        libc::SYS_io_uring_setup if Mode::get() == Mode::Far || job::may_become_worker() => io_uring::set_up(call),
        libc::SYS_ioctl if Mode::get() == Mode::Far || crate::fork::is_served() => {
            placement::unregister_userfaults(call)
        }
        _ if Mode::get() == Mode::Forked => {
            if dormancy::is_dormant() {
                hidden::note(call);
            }
            forked::serve(call)
        }
        _ if let Some(is_mixed) = forked::concerns_inherited_memory(call) => match is_mixed {
            true if call.number == libc::SYS_mremap && forked::is_inherited(address) => {
                Verdict::Return(placement::move_over_with_advice(call))
            }
            true if call.number == libc::SYS_mremap => placement::remap(call),
            true => done(Err(refuse(
                "a call on both inherited and new far memory",
                "a forked child has two heaps",
                libc::EINVAL,
            ))),
            false => forked::serve(call),
        },
        libc::SYS_process_madvise => advice::advise_process(call),
        libc::SYS_mremap => {
            hidden::note(call);
            placement::remap(call)
        }
        libc::SYS_shmat => placement::attach(call),
        libc::SYS_munlockall => {
            let _ = change(crate::c_library::limits::plan().far.clone(), Change::Unlock);
            Verdict::Proceed
        }
        _ if !touches_far => {
            crate::state::pool::note(call);
            hidden::note(call);
            reservations::admit(call).map_or_else(|error| done(Err(error)), |()| Verdict::Proceed)
        }
        libc::SYS_mmap => Verdict::Return(placement::map_fixed(call).map(|()| address)),
        libc::SYS_munmap => {
            done(pages(address, bytes).or(Err(libc::EINVAL)).inspect(hints::note_unmapping).and_then(placement::unmap))
        }
        libc::SYS_mprotect => done(protect(call, None)),
        libc::SYS_pkey_mprotect => done(protect(call, Some(call.int(3)).filter(|&key| key != -1))),
        libc::SYS_madvise if address.checked_add(bytes).is_none() => done(Err(libc::EINVAL)),
        libc::SYS_madvise => done(advice::advise(address, bytes, call.int(2))),
        libc::SYS_mlock => done(around().and_then(|range| far::open_and_change(range, Change::Lock(0)))),
        libc::SYS_mlock2 => done(around().and_then(|range| far::open_and_change(range, Change::Lock(call.int(2))))),
        libc::SYS_msync | libc::SYS_mincore if pages(address, bytes).is_ok_and(has_hole) => done(Err(libc::ENOMEM)),
        libc::SYS_munlock if around().is_ok_and(has_hole) => done(Err(libc::ENOMEM)),
        libc::SYS_mbind if pages(address, bytes).is_ok_and(has_hole) => done(Err(libc::EFAULT)),
        libc::SYS_munlock => done(around().and_then(|range| change(range, Change::Unlock))),
        // Which node a page is on changes no result, and the cache's frames serve many addresses in turn.
        libc::SYS_mbind => done(pages(address, bytes).map(drop)),
        libc::SYS_mseal => done(Err(refuse("mseal", "the cache must be able to unmap far memory", libc::EPERM))),
        _ => Verdict::Proceed,
    }
}

fn protect(call: &Call, key: Option<c_int>) -> Result<(), c_int> {
    // The kernel accepts it, and does nothing.
    const PROT_SEM: c_int = 8;
    let (range, protection) = (pages(call.arguments[0], call.arguments[1])?, call.int(2) & !PROT_SEM);
    if protection & !(PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC) != 0 {
        return Err(libc::EINVAL);
    }
    // What nobody may access needs no memory that it does not have already.
    if protection == libc::PROT_NONE && key.is_none_or(|key| key == 0) {
        holds(&range).then_some(()).ok_or(libc::ENOMEM)?;
        return change(range, Change::Protect(protection, key));
    }
    far::open_and_change(range, Change::Protect(protection, key))
}
