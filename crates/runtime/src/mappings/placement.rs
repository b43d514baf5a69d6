//! The calls that put a mapping at an address, or take it away: `mmap`, `munmap`, `mremap` and `shmat`.

use std::ffi::c_int;
use std::ops::Range;

use farside_cache::Change;
use farside_gate::{Call, Verdict, bypass};
use farside_heap::{Access, Backing, Claim, MappingError, PAGE_BYTES, Tag};
use libc::{
    MAP_ANONYMOUS, MAP_FIXED, MAP_FIXED_NOREPLACE, MAP_PRIVATE, MREMAP_DONTUNMAP, MREMAP_FIXED, MREMAP_MAYMOVE,
};
use libc::{PROT_EXEC, PROT_NONE, PROT_READ, PROT_WRITE};

use super::far::{cache, change, errno_of, heap, holds, open_and_change, pages, read, refuse};
use super::flags::{self, RIGHTS};
use crate::state::backing::is_far;
use crate::state::mode::is_own;
use crate::state::thread::Thread;
use crate::state::withheld;

/// The refusal of more than this does not show that the lenders are full: programs probe for how much they can have.
pub(crate) const MAX_CHUNK_BYTES: usize = 1 << 30;
const READ_WRITE: c_int = PROT_READ | PROT_WRITE;

/// A vast range of zeros that can only be read takes no memory from the kernel. It stays local if the lenders have no room.
pub(crate) fn may_be_a_reservation(bytes: usize, protection: c_int) -> bool {
    protection == PROT_READ && bytes > MAX_CHUNK_BYTES
}

/// Makes a new far mapping.
pub(crate) fn map(tag: Tag, bytes: usize, protection: c_int) -> Result<usize, c_int> {
    let bytes = bytes.checked_next_multiple_of(PAGE_BYTES).ok_or(libc::ENOMEM)?;
    let protection = protection & RIGHTS;
    let access = if protection == PROT_NONE { Access::Reserved } else { Access::Open };
    let refuse = |why| if may_be_a_reservation(bytes, protection) { libc::ENOMEM } else { errno_of(why, bytes) };
    let start = heap().map(tag, bytes, access).map_err(|why| refuse(why.into()))?;
    if protection != READ_WRITE {
        change(start..start + bytes, Change::Protect(protection, None))
            .inspect_err(|_| heap().unmap(start..start + bytes))?;
    }
    Ok(start)
}

/// Makes a new far mapping at `hint`, if the program has unmapped those addresses.
pub(super) fn map_again(hint: usize, bytes: usize, protection: c_int) -> Option<Result<usize, c_int>> {
    let range = pages(hint, bytes).ok().filter(|range| heap().claim(range, Claim::Holes).is_ok())?;
    Some(renew(range.clone(), protection).inspect_err(|_| heap().unmap(range)).map(|()| hint))
}

/// Locks the far mapping that `call` has just made, if that asks for it. If it cannot, it removes the mapping.
pub(crate) fn lock_if_asked(call: &Call, start: usize) -> Result<usize, c_int> {
    if flags::is_locked(call) && is_far(start) {
        let range = pages(start, call.arguments[1])?;
        change(range.clone(), Change::Lock(0)).inspect_err(|_| heap().unmap(range)).or(Err(libc::EAGAIN))?;
    }
    Ok(start)
}

/// Says whether whole far pages are a thread's stack, which is local. Its holes and its guards are left as they are.
pub(crate) fn set_stack(stack: Range<usize>, is_stack: bool) -> Result<(), c_int> {
    let stack = pages(stack.start, stack.len())?;
    let parts = if !is_stack || holds(&stack) { vec![stack] } else { heap().mapped_parts(&stack) };
    let pieces = parts.iter().flat_map(|part| cache().restrictions.attributes(part));
    let mut due = pieces.filter(|(_, old)| if is_stack { old.protection & PROT_WRITE != 0 } else { old.is_stack });
    due.try_for_each(|(piece, _)| change(piece, Change::Stack(is_stack)))
}

/// `MAP_FIXED` on far memory: how allocators commit and decommit, and how a file is put into reserved addresses.
pub(super) fn map_fixed(call: &Call) -> Result<(), c_int> {
    let [address, bytes, protection, flags, descriptor, offset] = call.arguments;
    let range = pages(address, bytes)?;
    if range.is_empty() || !offset.is_multiple_of(PAGE_BYTES) {
        return Err(libc::EINVAL);
    }
    if call.int(3) & MAP_FIXED_NOREPLACE != 0 {
        let mut replacing = *call;
        replacing.arguments[3] = flags & !(MAP_FIXED_NOREPLACE as usize);
        return with_addresses(&range, Claim::All, || map_fixed(&replacing));
    }
    if flags::is_ordinary(call) {
        return renew(range, call.int(2) & RIGHTS).and_then(|()| lock_if_asked(call, address)).map(drop);
    }
    // It is made elsewhere first, so that a bad argument leaves the old contents alone.
    let anywhere = [0, bytes, protection, flags & !(MAP_FIXED as usize), descriptor, offset];
    // SAFETY: the new mapping replaces nothing, and nobody else knows it.
    unsafe {
        let made = bypass(&Call::new(libc::SYS_mmap, &anywhere))?;
        let moving = [made, bytes, bytes, (MREMAP_MAYMOVE | MREMAP_FIXED) as usize, address];
        overlay(range, call.int(2), &Call::new(libc::SYS_mremap, &moving))
            .inspect_err(|_| _ = bypass(&Call::new(libc::SYS_munmap, &[made, bytes])))
    }
}

/// Makes a range read as zeros, with this protection and no other attribute.
pub(super) fn renew(range: Range<usize>, protection: c_int) -> Result<(), c_int> {
    with_addresses(&range, Claim::Rest, || renew_held(range.clone(), protection))
}

fn renew_held(range: Range<usize>, protection: c_int) -> Result<(), c_int> {
    if protection != PROT_NONE
        && let Err(error @ MappingError::Exhausted(_)) = heap().open(range.clone())
    {
        return Err(errno_of(error, range.len()));
    }
    // Pages that are merely protected must not be open to other threads in between.
    for (piece, old) in cache().restrictions.attributes(&range) {
        if old.stays_local() || old.is_guard {
            change(piece, Change::Free)?;
        }
    }
    if protection != PROT_NONE {
        heap().backing().zero(range.clone());
        withheld::forget(&range);
        return change(range, Change::Protect(protection, None));
    }
    change(range.clone(), Change::Protect(PROT_NONE, None))?;
    if heap().close(range.clone()).is_err() {
        heap().backing().zero(range.clone());
    }
    withheld::forget(&range);
    Ok(())
}

/// Has the kernel put another mapping in the place of `range`.
///
/// # Safety
/// `placing` does that and no more.
unsafe fn overlay(range: Range<usize>, protection: c_int, placing: &Call) -> Result<(), c_int> {
    // SAFETY: passed on to the caller; and the cache has ceded the lines when it calls this.
    let place = || change(range.clone(), Change::Overlay(protection, &|| unsafe { bypass(placing) }.map(drop)));
    with_addresses(&range, Claim::Rest, place)?;
    withheld::forget(&range);
    Ok(())
}

/// Calls `place` once all of `range` is the program's. If that fails, what was free is so again.
fn with_addresses(range: &Range<usize>, claim: Claim, place: impl FnOnce() -> Result<(), c_int>) -> Result<(), c_int> {
    let claimed = match heap().claim(range, claim) {
        Ok(claimed) => claimed,
        Err(_) if claim != Claim::Rest => return Err(libc::EEXIST),
        Err(_) if holds(range) => Vec::new(),
        Err(_) => return Err(refuse("a mapping at a fixed address", "those far addresses are malloc's", libc::ENOMEM)),
    };
    place().inspect_err(|_| claimed.into_iter().for_each(|part| heap().unmap(part)))
}

pub(super) fn unmap(range: Range<usize>) -> Result<(), c_int> {
    if range.is_empty() {
        return Err(libc::EINVAL);
    }
    heap().unmap(range);
    Ok(())
}

pub(super) fn remap(call: &Call) -> Verdict {
    let ([address, bytes, new_bytes, _, target, _], flags) = (call.arguments, call.int(3));
    let is_fixed = flags & MREMAP_FIXED != 0;
    if is_far(address) {
        let remap = |old| remap_with_advice(&old, new_bytes, || remap_far(old.clone(), new_bytes, flags, target));
        return Verdict::Return(pages(address, bytes).and_then(remap));
    }
    if !(is_fixed && is_far(target)) {
        return Verdict::Proceed;
    }
    Verdict::Return(move_over_with_advice(call))
}

/// See [`withheld::remap`]. No fork comes between the move of the bytes and that of their advice.
pub(super) fn remap_with_advice(
    old: &Range<usize>,
    new_bytes: usize,
    remap: impl FnOnce() -> Result<usize, c_int>,
) -> Result<usize, c_int> {
    let remap = || withheld::remap(old, new_bytes, remap);
    if withheld::within(old).is_empty() { remap() } else { crate::fork::between_forks(remap) }
}

/// Like [`move_over`], for a local or an inherited mapping. In far memory the kernel cannot keep its advice.
pub(super) fn move_over_with_advice(call: &Call) -> Result<usize, c_int> {
    let [address, bytes, new_bytes, _, target, _] = call.arguments;
    if is_far(address) {
        let old = pages(address, bytes)?;
        let start = remap_with_advice(&old, new_bytes, || move_over(call))?;
        if call.int(3) & MREMAP_DONTUNMAP == 0 {
            withheld::forget(&old);
        }
        return Ok(start);
    }
    let (new, all_advice) = (pages(target, new_bytes)?, super::local::withholding_advice(address)?);
    crate::fork::between_forks(|| {
        move_over(call)?;
        for advice in all_advice {
            withheld::advise(new.clone(), advice);
        }
        Ok(target)
    })
}

/// Has the kernel move a mapping that the cache does not serve, to addresses that it does.
fn move_over(call: &Call) -> Result<usize, c_int> {
    let [_, _, new_bytes, _, target, _] = call.arguments;
    // The mapping keeps its protection, which we do not know. No change to it must seem needless.
    const UNKNOWN_PROTECTION: c_int = -1;
    // SAFETY: the call moves a local mapping to that range.
    let placed = pages(target, new_bytes).and_then(|range| unsafe { overlay(range, UNKNOWN_PROTECTION, call) });
    placed.map(|()| target)
}

/// Rejects the arguments that the kernel would. Returns the new size in whole pages.
pub(super) fn check_remap(old: &Range<usize>, new_bytes: usize, flags: c_int, target: usize) -> Result<usize, c_int> {
    let new_bytes = new_bytes.checked_next_multiple_of(PAGE_BYTES).ok_or(libc::EINVAL)?;
    let (may_move, must_move) = (flags & MREMAP_MAYMOVE != 0, flags & (MREMAP_FIXED | MREMAP_DONTUNMAP) != 0);
    if flags & !(MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP) != 0
        || old.is_empty()
        || new_bytes == 0
        || must_move && !may_move
        || flags & MREMAP_DONTUNMAP != 0 && new_bytes != old.len()
        || flags & MREMAP_FIXED != 0 && target < old.end && old.start < target.saturating_add(new_bytes)
    {
        return Err(libc::EINVAL);
    }
    Ok(new_bytes)
}

fn remap_far(old: Range<usize>, new_bytes: usize, flags: c_int, target: usize) -> Result<usize, c_int> {
    let new_bytes = check_remap(&old, new_bytes, flags, target)?;
    let (may_move, must_move) = (flags & MREMAP_MAYMOVE != 0, flags & (MREMAP_FIXED | MREMAP_DONTUNMAP) != 0);
    if !holds(&old) {
        return Err(libc::EFAULT);
    }
    let tag = Thread::current().tag.get();
    let resize = || {
        heap().remap(old.clone(), tag, new_bytes, may_move).map_err(|error| match error {
            MappingError::NotMapped => libc::EFAULT,
            MappingError::Exhausted(_) if !may_move => libc::ENOMEM,
            error => errno_of(error, new_bytes),
        })
    };
    let mut kinds: Vec<_> = cache().restrictions.attributes(&old).into_iter().map(|(_, kind)| kind).collect();
    // To the kernel a thread's stack is like the rest of its mapping.
    let has_stack = kinds.iter_mut().fold(false, |any, kind| any | std::mem::take(&mut kind.is_stack));
    kinds.dedup();
    let kind = match kinds[..] {
        _ if new_bytes <= old.len() && !must_move => {
            heap().unmap(old.start + new_bytes..old.end);
            return Ok(old.start);
        }
        // A thread may still be running there, so it has to stay local throughout.
        [_] if has_stack && !may_move => return Err(libc::ENOMEM),
        [only] if only.is_overlaid => return move_overlay(&old, new_bytes, flags, target),
        [only] if only.is_guard || only.key != 0 => {
            return Err(refuse("mremap", "it would move guard or keyed pages in far memory", libc::ENOMEM));
        }
        [only] if only.is_locked && !may_move => return Err(libc::ENOMEM),
        [only] => only,
        // The kernel, too, moves only what it knows as one mapping.
        _ => return Err(libc::EFAULT),
    };
    open_and_change(old.clone(), Change::Reset)?;
    let is_copied = must_move || kind.is_locked;
    let moved = if is_copied { move_by_copy(&old, new_bytes, flags, target, kind.is_locked) } else { resize() };
    if moved.is_err() || flags & MREMAP_DONTUNMAP != 0 {
        change(old.clone(), Change::Protect(kind.protection, None))?;
    }
    if moved.is_err() && kind.is_locked {
        change(old, Change::Lock(0))?;
    }
    let (start, protection) = (moved?, kind.protection);
    if is_far(start) && is_own(start) {
        change(start..start + new_bytes, Change::Protect(protection, None))?;
    } else {
        farside_sections::avoid(start..start + new_bytes);
        // SAFETY: the mapping is new, and the program's.
        unsafe { bypass(&Call::new(libc::SYS_mprotect, &[start, new_bytes, protection.cast_unsigned() as usize])) }?;
    }
    Ok(start)
}

/// Has the kernel move a file's mapping that lies in far memory. It cannot grow in place, as the kernel sees no gap there.
fn move_overlay(old: &Range<usize>, new_bytes: usize, flags: c_int, target: usize) -> Result<usize, c_int> {
    let call = Call::new(libc::SYS_mremap, &[old.start, old.len(), new_bytes, flags.cast_unsigned() as usize, target]);
    let is_within = flags & MREMAP_FIXED != 0 && is_far(target) && is_own(target);
    // SAFETY: the program has asked for it, and the cache has no page there.
    let start = if is_within { move_over(&call) } else { crate::fork::between_forks(|| unsafe { bypass(&call) }) }?;
    if flags & MREMAP_DONTUNMAP == 0 {
        change(old.clone(), Change::Free)?;
        heap().unmap(old.clone());
    }
    Ok(start)
}

/// `MREMAP_FIXED` and `MREMAP_DONTUNMAP`, and the growth of a locked mapping.
fn move_by_copy(
    old: &Range<usize>,
    new_bytes: usize,
    flags: c_int,
    target: usize,
    is_locked: bool,
) -> Result<usize, c_int> {
    let kind = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | if is_locked { libc::MAP_LOCKED } else { 0 };
    let mapping =
        Call::new(libc::SYS_mmap, &[target, new_bytes, READ_WRITE as usize, kind.cast_unsigned() as usize, usize::MAX]);
    let start = if flags & MREMAP_FIXED == 0 {
        lock_if_asked(&mapping, map(Thread::current().tag.get(), new_bytes, READ_WRITE)?)?
    } else if is_far(target) && is_own(target) {
        map_fixed(&mapping).map(|()| target)?
    } else {
        // SAFETY: the program has asked for those addresses to be replaced.
        crate::fork::between_forks(|| unsafe { bypass(&mapping) })?;
        withheld::forget(&(target..target + new_bytes));
        target
    };
    heap().backing().copy(old.start..old.start + old.len().min(new_bytes), start);
    if flags & MREMAP_DONTUNMAP == 0 {
        heap().unmap(old.clone())
    } else {
        heap().backing().zero(old.clone())
    }
    Ok(start)
}

/// `shmat` at a far address.
pub(super) fn attach(call: &Call) -> Verdict {
    let (address, flags) = (call.arguments[1], call.int(2));
    let start = if flags & libc::SHM_RND == 0 { address } else { address - address % PAGE_BYTES };
    let protection = if flags & libc::SHM_RDONLY == 0 { READ_WRITE } else { PROT_READ }
        | if flags & libc::SHM_EXEC == 0 { 0 } else { PROT_EXEC };
    let (claim, mut replacing) = (if flags & libc::SHM_REMAP == 0 { Claim::All } else { Claim::Rest }, *call);
    replacing.arguments[2] |= libc::SHM_REMAP as usize;
    let attach = |range: Range<usize>| {
        // SAFETY: the call replaces the segment's size.
        with_addresses(&range, claim, || unsafe { overlay(range.clone(), protection, &replacing) })
    };
    let attached = segment_bytes(call).and_then(|bytes| pages(start, bytes)).and_then(attach);
    Verdict::Return(attached.map_err(|error| if error == libc::EEXIST { libc::EINVAL } else { error }).map(|()| start))
}

/// The size of what a `shmat` attaches.
pub(super) fn segment_bytes(call: &Call) -> Result<usize, c_int> {
    // SAFETY: the description is plain integers, which the call fills.
    unsafe {
        let mut segment: libc::shmid_ds = std::mem::zeroed();
        let asking = [call.arguments[0], libc::IPC_STAT as usize, (&raw mut segment).expose_provenance()];
        bypass(&Call::new(libc::SYS_shmctl, &asking)).map(|_| segment.shm_segsz)
    }
}

/// The kernel lets no second userfaultfd register far memory, but before Linux 6.17 it lets one unregister ours.
pub(super) fn unregister_userfaults(call: &Call) -> Verdict {
    let far = farside_abi::FAR_RANGE;
    match read::<[usize; 2]>(call.arguments[2]) {
        Ok([start, bytes]) if start < far.end && start.saturating_add(bytes) > far.start => {
            Verdict::Return(Err(libc::EINVAL))
        }
        _ => Verdict::Proceed,
    }
}
