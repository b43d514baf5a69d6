//! `madvise` and `process_madvise`.

use std::ffi::c_int;
use std::ops::Range;

use farside_abi::FAR_RANGE;
use farside_cache::{Attributes, Change};
use farside_gate::{Call, MADV_GUARD_INSTALL, Verdict, bypass};
use farside_heap::Backing;

use super::far::{cache, change, heap, holds, pages, read, refuse};

const MADV_GUARD_REMOVE: c_int = 103;

pub(super) fn advise(address: usize, bytes: usize, advice: c_int) -> Result<(), c_int> {
    let range = pages(address, bytes)?;
    // The kernel says whether it knows the advice.
    in_kernel(&(address..address), advice)?;
    if holds(&range) {
        return advise_held(range, advice);
    }
    // As on Linux, holes are reported once the rest has been advised.
    heap().mapped_parts(&range).into_iter().try_for_each(|part| advise_held(part, advice)).and(Err(libc::ENOMEM))
}

fn advise_held(range: Range<usize>, advice: c_int) -> Result<(), c_int> {
    crate::state::withheld::advise(range.clone(), advice);
    cache()
        .restrictions
        .attributes(&range)
        .into_iter()
        .try_for_each(|(piece, attributes)| advise_piece(piece, attributes, advice))
}

fn advise_piece(range: Range<usize>, attributes: Attributes, advice: c_int) -> Result<(), c_int> {
    let backing = heap().backing();
    match advice {
        _ if attributes.is_overlaid => return in_kernel(&range, advice),
        libc::MADV_DONTNEED | libc::MADV_FREE | MADV_GUARD_INSTALL if attributes.is_locked => return Err(libc::EINVAL),
        libc::MADV_DONTNEED | libc::MADV_DONTNEED_LOCKED => backing.give_up(range),
        libc::MADV_FREE => backing.give_up_lazily(range),
        MADV_GUARD_INSTALL => {
            backing.zero(range.clone());
            change(range, Change::Guard(true))?;
        }
        MADV_GUARD_REMOVE => change(range, Change::Guard(false))?,
        // This is for shared memory only.
        libc::MADV_REMOVE => return Err(libc::EINVAL),
        libc::MADV_POPULATE_READ if attributes.protection & libc::PROT_READ == 0 => return Err(libc::EINVAL),
        libc::MADV_POPULATE_WRITE if attributes.protection & libc::PROT_WRITE == 0 => return Err(libc::EINVAL),
        libc::MADV_POPULATE_READ | libc::MADV_POPULATE_WRITE if attributes.is_guard => return Err(libc::EFAULT),
        // These concern only speed, or have been noted above.
        libc::MADV_NORMAL..=libc::MADV_WILLNEED
        | libc::MADV_DONTFORK..=libc::MADV_DODUMP
        | libc::MADV_KEEPONFORK..=libc::MADV_POPULATE_WRITE
        | libc::MADV_COLLAPSE => {}
        _ => {
            let why = format!("far memory cannot take advice {advice}, such as MADV_WIPEONFORK or MADV_HWPOISON");
            return Err(refuse("madvise", &why, libc::EINVAL));
        }
    }
    Ok(())
}

/// Which of `MADV_DONTFORK` and `MADV_DONTDUMP` a whole block has. For a local one that is slow, and only its first page counts.
pub(crate) fn withholding_advice(block: &Range<usize>) -> Vec<c_int> {
    if !FAR_RANGE.contains(&block.start) {
        return super::local::withholding_advice(block.start).unwrap_or_default();
    }
    crate::state::withheld::within(block)
        .into_iter()
        .filter(|(piece, _)| piece == block)
        .map(|(_, advice)| advice)
        .collect()
}

/// Gives one of those kinds of advice to the pages of a block, which has them to itself.
pub(crate) fn withhold(block: &Range<usize>, advice: c_int) -> Result<(), c_int> {
    if FAR_RANGE.contains(&block.start) {
        crate::state::withheld::advise(block.clone(), advice);
        return Ok(());
    }
    crate::state::pool::note(&Call::new(
        libc::SYS_madvise,
        &[block.start, block.len(), advice.cast_unsigned() as usize],
    ));
    in_kernel(block, advice)
}

fn in_kernel(range: &Range<usize>, advice: c_int) -> Result<(), c_int> {
    let call = Call::new(libc::SYS_madvise, &[range.start, range.len(), advice.cast_unsigned() as usize]);
    // SAFETY: the program has asked for it, and the cache has no page there.
    unsafe { bypass(&call) }.map(drop)
}

pub(super) fn advise_process(call: &Call) -> Verdict {
    let ([process, vector, count, _, flags, _], advice) = (call.arguments, call.int(3));
    // Only these can be given to another process, and they change no byte.
    if matches!(advice, libc::MADV_COLD | libc::MADV_PAGEOUT | libc::MADV_WILLNEED | libc::MADV_COLLAPSE) {
        return Verdict::Proceed;
    }
    let nothing = Call::new(libc::SYS_process_madvise, &[process, 0, 0, call.arguments[3], flags]);
    // SAFETY: with no ranges it only checks the other arguments, and that the process is this one.
    if count > libc::UIO_MAXIOV as usize || unsafe { bypass(&nothing) }.is_err() {
        return Verdict::Proceed;
    }
    let ranges = (0..count).map(|index| read::<[usize; 2]>(vector.wrapping_add(index * size_of::<libc::iovec>())));
    Verdict::Return(ranges.collect::<Result<Vec<_>, _>>().and_then(|ranges| {
        let mut done_bytes = 0;
        for [start, bytes] in ranges {
            let range = start..start.saturating_add(bytes);
            let result = if super::forked::is_inherited(start) {
                Err(libc::EINVAL)
            } else if range.start < FAR_RANGE.end && range.end > FAR_RANGE.start {
                advise(start, bytes, advice)
            } else {
                if advice == MADV_GUARD_INSTALL {
                    farside_sections::avoid(range.clone());
                }
                in_kernel(&range, advice)
            };
            match result {
                Ok(()) => done_bytes += bytes,
                Err(_) if done_bytes > 0 => break,
                Err(error) => return Err(error),
            }
        }
        Ok(done_bytes)
    }))
}
