//! Mappings for which the program suggests an address.
//!
//! Far memory cannot be where the program asks. Most allocators that suggest an address take any other, and their heap must be
//! far. A program that needs its address gives the mapping back unused, and tries again. Once it is clear that it insists, the
//! kernel serves it, with local memory.

use std::ffi::c_int;
use std::ops::Range;
use std::sync::Once;

use farside_abi::{LINE_BYTES, PAGE_BYTES};
use farside_cache::Home;
use farside_gate::{Call, bypass};
use farside_shelter::PerProcess;
use rustix_futex_sync::Mutex;

use super::far::cache;
use crate::c_library::glibc::say;

/// It insists after this many tries in a row at different addresses. Go tries 128, and then takes any.
const MAX_TRIES: usize = 160;
/// Go 1.26 may name one address this often in a row, for a reservation, before it goes on to the next.
const MAX_REPEATS: usize = 4;
/// A mapping counts as unused if this many lines at its start are.
const LINES_CHECKED: usize = 64;

struct Tries {
    /// The last address that was asked for, and the far mapping that was given in its place.
    hint: usize,
    given: Range<usize>,
    is_given_back: bool,
    in_a_row: usize,
    /// How many of those were alike.
    repeats: usize,
}

static TRIES: PerProcess<Mutex<Option<Tries>>> = PerProcess::empty();

/// Makes a mapping that may be far, by `map_far` unless the program insists on `hint`.
pub(crate) fn map_with_hint(
    hint: usize,
    bytes: usize,
    protection: c_int,
    flags: c_int,
    map_far: impl FnOnce() -> Result<usize, c_int>,
) -> Result<usize, c_int> {
    static SAID: Once = Once::new();
    // Such a mapping may come between two tries.
    if hint == 0 {
        return map_far();
    }
    if let Some(result) = super::placement::map_again(hint, bytes, protection & super::flags::RIGHTS) {
        return result;
    }
    let failed = TRIES.lock().take().filter(|tries| tries.is_given_back);
    let is_alike = |tries: &&Tries| tries.hint == hint && tries.given.len() == bytes.next_multiple_of(PAGE_BYTES);
    let repeats = failed.as_ref().filter(is_alike).map_or(0, |tries| tries.repeats) + 1;
    if repeats > if protection == libc::PROT_NONE { MAX_REPEATS } else { 1 }
        || failed.as_ref().is_some_and(|tries| tries.in_a_row >= MAX_TRIES)
    {
        let [protection, flags] =
            [protection, flags | libc::MAP_FIXED_NOREPLACE].map(|word| word.cast_unsigned() as usize);
        // SAFETY: it replaces nothing.
        if let Ok(start) = unsafe { bypass(&Call::new(libc::SYS_mmap, &[hint, bytes, protection, flags, usize::MAX])) }
        {
            SAID.call_once(|| say("the program insists on the addresses of some mappings, so those are local and count against --local-memory"));
            *TRIES.lock() = failed;
            return Ok(start);
        }
    }
    let start = map_far()?;
    let (given, in_a_row) =
        (start..start + bytes.next_multiple_of(PAGE_BYTES), failed.map_or(0, |tries| tries.in_a_row) + 1);
    *TRIES.lock() = Some(Tries { hint, given, is_given_back: false, in_a_row, repeats });
    Ok(start)
}

/// Call it just before far memory is unmapped.
pub(super) fn note_unmapping(range: &Range<usize>) {
    if let Some(tries) = TRIES.lock().as_mut().filter(|tries| tries.given == *range) {
        let mut lines = range.clone().step_by(LINE_BYTES).take(LINES_CHECKED);
        tries.is_given_back = lines.all(|line| is_unused(line..range.end.min(line + LINE_BYTES)));
    }
}

/// While the heap fits in the budget, its lines are left to the kernel and count as mapped. A page that has been swapped out
/// passes for unused, which at worst makes a later mapping local.
fn is_unused(part: Range<usize>) -> bool {
    let mut residence = [0_u8; LINE_BYTES / PAGE_BYTES];
    let asking = Call::new(libc::SYS_mincore, &[part.start, part.len(), residence.as_mut_ptr().expose_provenance()]);
    match cache().home(part.start) {
        Home::Zero => true,
        // SAFETY: there is a byte for each page.
        Home::Mapped => unsafe { bypass(&asking) }.is_ok() && residence.iter().all(|page| page & 1 == 0),
        _ => false,
    }
}
