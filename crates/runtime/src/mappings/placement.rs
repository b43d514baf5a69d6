//! The calls that put a mapping at an address, or take it away: `mmap`, `munmap`, `mremap` and `shmat`.

use std::ffi::c_int;
use std::ops::Range;

use farside_cache::{Attributes, Change};
use farside_gate::{Call, Verdict, bypass};
use farside_heap::{Access, Backing, MappingError, PAGE_BYTES, Tag};
use libc::{MAP_ANONYMOUS, MAP_FIXED, MAP_PRIVATE, MREMAP_DONTUNMAP, MREMAP_FIXED, MREMAP_MAYMOVE};
use libc::{PROT_EXEC, PROT_NONE, PROT_READ, PROT_WRITE};

use super::far::{cache, change, errno_of, heap, holds, open, open_and_change, pages, read, refuse};
use crate::backing::is_far;
use crate::mode::is_own;
use crate::thread::Thread;
use crate::withheld;

/// Flags that say nothing of what a mapping means.
const INDIFFERENT_FLAGS: c_int = libc::MAP_NORESERVE | libc::MAP_POPULATE | libc::MAP_NONBLOCK;
/// The refusal of more than this does not show that the lenders are full: programs probe for how much they can have.
pub(crate) const MAX_CHUNK_BYTES: usize = 1 << 30;
const READ_WRITE: c_int = PROT_READ | PROT_WRITE;

fn is_anonymous(flags: c_int) -> bool {
    flags & !INDIFFERENT_FLAGS == MAP_PRIVATE | MAP_ANONYMOUS
}

/// Whether a new mapping is the kind that allocators make.
pub(crate) fn may_be_far(protection: c_int, flags: c_int) -> bool {
    is_anonymous(flags) && protection & !(READ_WRITE | PROT_EXEC) == 0
}

/// A vast range of zeros that can only be read takes no memory from the kernel. It stays local if the lenders have no room.
pub(crate) fn may_be_a_reservation(bytes: usize, protection: c_int) -> bool {
    protection == PROT_READ && bytes > MAX_CHUNK_BYTES
}

/// Makes a new far mapping.
pub(crate) fn map(tag: Tag, bytes: usize, protection: c_int) -> Result<usize, c_int> {
    let bytes = bytes.checked_next_multiple_of(PAGE_BYTES).ok_or(libc::ENOMEM)?;
    let access = if protection == PROT_NONE { Access::Reserved } else { Access::Open };
    let refuse = |why| if may_be_a_reservation(bytes, protection) { libc::ENOMEM } else { errno_of(why, bytes) };
    let start = heap().map(tag, bytes, access).map_err(|why| refuse(why.into()))?;
    if protection != READ_WRITE {
        change(start..start + bytes, Change::Protect(protection, None))
            .inspect_err(|_| heap().unmap(start..start + bytes))?;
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
    if call.int(3) & libc::MAP_FIXED_NOREPLACE != 0 {
        return Err(libc::EEXIST);
    }
    if is_anonymous(call.int(3) & !(MAP_FIXED | libc::MAP_STACK)) {
        return renew(range, call.int(2) & (READ_WRITE | PROT_EXEC));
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

/// Makes a range that the program holds read as zeros, with this protection and no other attribute.
pub(super) fn renew(range: Range<usize>, protection: c_int) -> Result<(), c_int> {
    require_held(&range)?;
    if protection != PROT_NONE {
        open(&range)?;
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
    require_held(&range)?;
    // SAFETY: passed on to the caller; and the cache has ceded the lines when it calls this.
    open_and_change(range.clone(), Change::Overlay(protection, &|| unsafe { bypass(placing) }.map(drop)))?;
    withheld::forget(&range);
    Ok(())
}

fn require_held(range: &Range<usize>) -> Result<(), c_int> {
    let why = "those far addresses are not the program's. Map over a reservation without unmapping it first";
    holds(range).then_some(()).ok_or_else(|| refuse("a mapping at a fixed address", why, libc::ENOMEM))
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
        let remap = |old| withheld::remap(&old, new_bytes, || remap_far(old.clone(), new_bytes, flags, target));
        return Verdict::Return(pages(address, bytes).and_then(remap));
    }
    if !(is_fixed && is_far(target)) {
        return Verdict::Proceed;
    }
    Verdict::Return(move_over(call))
}

/// Has the kernel move a mapping that the cache does not serve, to addresses that it does.
pub(super) fn move_over(call: &Call) -> Result<usize, c_int> {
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
    let protection = match kinds[..] {
        [Attributes::PLAIN] if !has_stack => READ_WRITE,
        _ if new_bytes <= old.len() && !must_move => {
            heap().unmap(old.start + new_bytes..old.end);
            return Ok(old.start);
        }
        // A thread may still be running there, so it has to stay local throughout.
        [_] if has_stack && !may_move => return Err(libc::ENOMEM),
        [only] if !(only.is_overlaid || only.is_locked || only.is_guard || only.key != 0) => only.protection,
        [_] => {
            return Err(refuse("mremap", "it would move a file's, locked or keyed pages in far memory", libc::ENOMEM));
        }
        // The kernel, too, moves only what it knows as one mapping.
        _ => return Err(libc::EFAULT),
    };
    open_and_change(old.clone(), Change::Reset)?;
    let moved = if must_move { move_by_copy(&old, new_bytes, flags, target) } else { resize() };
    if moved.is_err() || flags & MREMAP_DONTUNMAP != 0 {
        change(old, Change::Protect(protection, None))?;
    }
    let start = moved?;
    if is_far(start) && is_own(start) {
        change(start..start + new_bytes, Change::Protect(protection, None))?;
    } else {
        farside_sections::avoid(start..start + new_bytes);
        // SAFETY: the mapping is new, and the program's.
        unsafe { bypass(&Call::new(libc::SYS_mprotect, &[start, new_bytes, protection.cast_unsigned() as usize])) }?;
    }
    Ok(start)
}

/// `MREMAP_FIXED` and `MREMAP_DONTUNMAP`.
fn move_by_copy(old: &Range<usize>, new_bytes: usize, flags: c_int, target: usize) -> Result<usize, c_int> {
    let start = if flags & MREMAP_FIXED == 0 {
        map(Thread::current().tag.get(), new_bytes, READ_WRITE)?
    } else if is_far(target) && is_own(target) {
        renew(pages(target, new_bytes)?, READ_WRITE).map(|()| target)?
    } else {
        let local =
            [target, new_bytes, READ_WRITE as usize, (MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED) as usize, usize::MAX];
        // SAFETY: the program has asked for those addresses to be replaced.
        crate::fork::between_forks(|| unsafe { bypass(&Call::new(libc::SYS_mmap, &local)) })?;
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

/// `shmat` with `SHM_REMAP`.
pub(super) fn attach(call: &Call) -> Verdict {
    let (address, flags) = (call.arguments[1], call.int(2));
    let start = if flags & libc::SHM_RND == 0 { address } else { address - address % PAGE_BYTES };
    let protection = if flags & libc::SHM_RDONLY == 0 { READ_WRITE } else { PROT_READ }
        | if flags & libc::SHM_EXEC == 0 { 0 } else { PROT_EXEC };
    // SAFETY: the description is plain integers, which the first call fills. The second replaces the segment's size.
    Verdict::Return(unsafe {
        let mut segment: libc::shmid_ds = std::mem::zeroed();
        let asking = [call.arguments[0], libc::IPC_STAT as usize, (&raw mut segment).expose_provenance()];
        bypass(&Call::new(libc::SYS_shmctl, &asking))
            .and_then(|_| overlay(pages(start, segment.shm_segsz)?, protection, call))
            .map(|()| start)
    })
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
