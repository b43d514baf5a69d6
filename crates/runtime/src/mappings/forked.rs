//! The calls that change a mapping, in a forked child. No cache of its own serves what it has inherited, so the kernel does what it asks.
//!
//! But its far memory is a patchwork of anonymous mappings and of its window's file, whose missing pages the job serves by
//! their addresses. Calls that need one anonymous mapping get a local copy first.

use std::ffi::c_int;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::Range;

use farside_cache::Change;
use farside_gate::{Call, UNSEEN_ADVICE, Verdict, bypass};
use farside_shelter::proc::Mapping;
use libc::{MREMAP_DONTUNMAP, MREMAP_FIXED, MREMAP_MAYMOVE, PROT_READ, PROT_WRITE};
use rangemap::RangeMap;

use super::far::{change, pages};
use super::growth::copy_pages;
use super::local::{protection_if_plain, protection_of};
use super::placement;
use crate::fork;
use crate::state::backing::is_far;
use crate::state::mode::is_own;
use crate::state::withheld;

const ANONYMOUS: usize = (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS) as usize;

/// Whether an address is far memory that a worker has inherited.
pub(super) fn is_inherited(address: usize) -> bool {
    is_far(address) && !is_own(address)
}

/// The start and the size of each range that a call may change.
pub(super) fn ranges_named_by(call: &Call) -> Option<[(usize, usize); 2]> {
    let [address, bytes, new_bytes, _, target, _] = call.arguments;
    Some(match call.number {
        libc::SYS_shmat => [(call.arguments[1], placement::segment_bytes(call).unwrap_or(0)); 2],
        libc::SYS_mremap if call.int(3) & MREMAP_FIXED != 0 => [(address, bytes), (target, new_bytes)],
        libc::SYS_mmap if call.int(3) & (libc::MAP_FIXED | libc::MAP_FIXED_NOREPLACE) == 0 => return None,
        libc::SYS_mmap | libc::SYS_munmap | libc::SYS_mremap | libc::SYS_madvise | libc::SYS_mbind => {
            [(address, bytes); 2]
        }
        libc::SYS_mprotect | libc::SYS_pkey_mprotect | libc::SYS_mseal => [(address, bytes); 2],
        libc::SYS_mlock | libc::SYS_mlock2 | libc::SYS_munlock => [(address, bytes); 2],
        _ => return None,
    })
}

/// If a worker's call names such memory, says whether it names the worker's own too.
pub(super) fn concerns_inherited_memory(call: &Call) -> Option<bool> {
    let ends = |(start, bytes): (usize, usize)| [start, start.saturating_add(bytes.saturating_sub(1))];
    let mut named = ranges_named_by(call)?.into_iter().flat_map(ends);
    named.clone().any(is_inherited).then(|| named.any(is_own))
}

pub(super) fn serve(call: &Call) -> Verdict {
    let [address, bytes, new_bytes, _, target, _] = call.arguments;
    let in_turn = |work: &dyn Fn() -> Result<usize, c_int>| Verdict::Return(fork::between_forks(work));
    let advise =
        |advice: c_int| in_turn(&|| kernel(libc::SYS_madvise, &[address, bytes, advice.cast_unsigned() as usize]));
    let as_it_is = || in_turn(&|| kernel(call.number, &call.arguments));
    let forget = |start, bytes| pages(start, bytes).iter().for_each(withheld::forget);
    let replacing = |start, bytes| in_turn(&|| kernel(call.number, &call.arguments).inspect(|_| forget(start, bytes)));
    let is_unseen = |advice| fork::is_served() && UNSEEN_ADVICE.contains(&advice);
    match (call.number, call.int(2)) {
        (libc::SYS_mremap, _) if is_far(address) => in_turn(&|| remap_with_advice(call)),
        (libc::SYS_mremap, _) if call.int(3) & MREMAP_FIXED != 0 && is_far(target) => replacing(target, new_bytes),
        (libc::SYS_process_madvise, _) if is_unseen(call.int(3)) => Verdict::Return(Err(libc::EINVAL)),
        _ if !is_far(address) => Verdict::Proceed,
        (libc::SYS_mmap | libc::SYS_munmap, _) => replacing(address, bytes),
        (
            libc::SYS_madvise,
            advice @ (libc::MADV_DONTFORK | libc::MADV_DOFORK | libc::MADV_DONTDUMP | libc::MADV_DODUMP),
        ) => {
            // Memory that is served keeps our own advice. `msync` only checks that the range is mapped.
            let tell = || match fork::is_served() {
                true => kernel(libc::SYS_msync, &[address, bytes, libc::MS_ASYNC as usize]),
                false => kernel(call.number, &call.arguments),
            };
            in_turn(&|| tell().and(pages(address, bytes)).map(|range| withheld::advise(range, advice)).map(|()| 0))
        }
        (libc::SYS_mprotect | libc::SYS_pkey_mprotect, _)
            if let Some(parts) = pages(address, bytes).ok().and_then(withheld::around_guards) =>
        {
            let protect = |part: Range<usize>| {
                kernel(call.number, &[part.start, part.len(), call.arguments[2], call.arguments[3]])
            };
            Verdict::Return(parts.into_iter().try_fold(0, |_, part| protect(part)))
        }
        // The next child would inherit it, and could be given zeros before it is served.
        (libc::SYS_madvise, libc::MADV_HUGEPAGE) if fork::is_served() => {
            Verdict::Return(kernel(call.number, &[address, bytes, libc::MADV_NOHUGEPAGE as usize]))
        }
        // A file's pages cannot be freed lazily.
        (libc::SYS_madvise, libc::MADV_FREE) => advise(libc::MADV_DONTNEED),
        (libc::SYS_madvise, libc::MADV_DONTNEED | libc::MADV_DONTNEED_LOCKED) => as_it_is(),
        (libc::SYS_madvise, advice) if is_unseen(advice) => Verdict::Return(Err(libc::EINVAL)),
        _ => Verdict::Proceed,
    }
}

fn remap_with_advice(call: &Call) -> Result<usize, c_int> {
    let [address, bytes, new_bytes, ..] = call.arguments;
    let old = pages(address, bytes)?;
    let forget_unmapped = |&start: &usize| {
        let new = start..start + new_bytes.next_multiple_of(farside_abi::PAGE_BYTES);
        if start == address {
            return withheld::forget(&(new.end..old.end));
        }
        withheld::forget(&new);
        if call.int(3) & MREMAP_DONTUNMAP == 0 {
            withheld::forget(&old);
        }
    };
    withheld::remap(&old, new_bytes, || remap(call).inspect(forget_unmapped))
}

/// An `mremap` of a child's inherited or local heap to a fixed address in its own far memory. The bytes are copied, so that they
/// can be evicted. `None` if far memory cannot stand in for that mapping.
pub(super) fn copy_into_own(call: &Call) -> Option<Result<usize, c_int>> {
    let ([address, bytes, new_bytes, _, target, _], flags) = (call.arguments, call.int(3));
    let old = address..address.checked_add(bytes.checked_next_multiple_of(farside_abi::PAGE_BYTES)?)?;
    let new = pages(target, placement::check_remap(&old, new_bytes, flags, target).ok()?).ok()?;
    let moving = address..address + old.len().min(new.len());
    let protection = match is_far(address) {
        true => fork::between_forks(|| protection_if_anonymous(&moving)).ok()??,
        false => protection_if_plain(&moving)?.cast_unsigned() as usize,
    };
    let on = |range: &Range<usize>, number, last| kernel(number, &[range.start, range.len(), last]);
    Some(placement::remap_with_advice(&old, new_bytes, || {
        placement::renew(new.clone(), PROT_READ | PROT_WRITE)?;
        on(&moving, libc::SYS_mprotect, protection | PROT_READ as usize)?;
        // SAFETY: the old pages are readable, and the new ones are zeros.
        unsafe { copy_pages(&moving, target) };
        on(&moving, libc::SYS_mprotect, protection)?;
        change(new, Change::Protect(c_int::try_from(protection).or(Err(libc::EINVAL))?, None))?;
        fork::between_forks(|| match flags & MREMAP_DONTUNMAP {
            0 => on(&old, libc::SYS_munmap, 0).inspect(|_| withheld::forget(&old)),
            _ => on(&old, libc::SYS_madvise, libc::MADV_DONTNEED_LOCKED as usize),
        })?;
        Ok(target)
    }))
}

fn remap(call: &Call) -> Result<usize, c_int> {
    let ([address, bytes, new_bytes, ..], flags) = (call.arguments, call.int(3));
    let (old, new) = (pages(address, bytes)?, pages(address, new_bytes).map_err(|_| libc::EINVAL)?);
    let must_move = flags & (MREMAP_FIXED | MREMAP_DONTUNMAP) != 0;
    let is_valid =
        flags & !(MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP) == 0 && !old.is_empty() && !new.is_empty();
    let staying = address..old.end.min(new.end);
    // The kernel can shrink any mapping. It also deals with the program's own files, and with all errors.
    if is_valid
        && (must_move || new.end > old.end)
        && let Some(protection) = protection_if_anonymous(&staying)?
    {
        let growth =
            [old.end, new.len().saturating_sub(old.len()), protection, ANONYMOUS | libc::MAP_FIXED_NOREPLACE as usize];
        if !must_move && kernel(libc::SYS_mmap, &growth).is_ok() {
            return Ok(address);
        }
        if flags & MREMAP_MAYMOVE == 0 {
            return Err(if must_move { libc::EINVAL } else { libc::ENOMEM });
        }
        replace_by_copy(&staying, protection)?;
    }
    kernel(call.number, &call.arguments)
}

/// The protection of `range`, if the program would see it as one private anonymous mapping. Call it between forks.
pub(super) fn protection_if_anonymous(range: &Range<usize>) -> Result<Option<usize>, c_int> {
    uniform_protection(range).or_else(|_| fork::with_spare_descriptors(|| uniform_protection(range)))
}

fn uniform_protection(range: &Range<usize>) -> Result<Option<usize>, c_int> {
    let mappings = private_mappings()?;
    let mut protections = mappings.overlapping(range).map(|(_, kind)| kind.protection.cast_unsigned() as usize);
    let first = protections.next().filter(|_| mappings.gaps(range).next().is_none());
    Ok(first.filter(|&first| protections.all(|other| other == first)))
}

/// How some memory is mapped that the program knows as private and anonymous.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Kind {
    pub protection: c_int,
    pub is_window: bool,
}

pub(crate) fn private_mappings() -> Result<RangeMap<usize, Kind>, c_int> {
    let list = File::open("/proc/thread-self/maps").or_else(|_| farside_gate::own_mappings().map(File::from));
    let list = BufReader::new(list.map_err(|_| libc::ENOMEM)?);
    let parse = |line: Vec<u8>| {
        let mapping = Mapping::parse(&line).filter(Mapping::is_private)?;
        let is_window = mapping.name.split(|&byte| byte == b' ').next()?.ends_with(fork::WINDOW_NAME.to_bytes());
        let kind = Kind { protection: protection_of(mapping.rights), is_window };
        (mapping.file.is_none() || is_window).then_some((mapping.addresses, kind))
    };
    Ok(list.split(b'\n').map_while(Result::ok).filter_map(parse).collect())
}

/// Makes `range` one mapping that is all local, and which the job does not serve.
fn replace_by_copy(range: &Range<usize>, protection: usize) -> Result<(), c_int> {
    let protect = |start, protection| kernel(libc::SYS_mprotect, &[start, range.len(), protection]);
    let copy = kernel(libc::SYS_mmap, &[0, range.len(), (PROT_READ | PROT_WRITE) as usize, ANONYMOUS])?;
    let replace = || {
        protect(range.start, protection | PROT_READ as usize)?;
        // SAFETY: the range is readable, and the copy is ours.
        unsafe { copy_pages(range, copy) };
        protect(copy, protection)?;
        kernel(
            libc::SYS_mremap,
            &[copy, range.len(), range.len(), (MREMAP_MAYMOVE | MREMAP_FIXED) as usize, range.start],
        )
    };
    replace()
        .map(drop)
        .inspect_err(|_| _ = (protect(range.start, protection), kernel(libc::SYS_munmap, &[copy, range.len()])))
}

pub(super) fn kernel(number: libc::c_long, arguments: &[usize]) -> Result<usize, c_int> {
    // SAFETY: the program has asked for each call, or for something that allows it.
    unsafe { bypass(&Call::new(number, arguments)) }
}
