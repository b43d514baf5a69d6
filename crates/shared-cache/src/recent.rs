//! The ways that a thread has just used, by the low bits of their sectors' addresses.
//!
//! Most accesses are to a sector that was used a moment ago: for a record's other fields, or in a sort of a few rows. A look here takes
//! one load, and one in the [predictor](crate::predictor) about seventy instructions. Either is only a guess, which the way's tag confirms.
//!
//! The table is an initial-exec variable, which stable Rust can declare only in assembly. Any other would take a call to find.

use std::arch::{asm, global_asm};

use farside_abi::SECTOR_BYTES;

use crate::ring::Way;

/// Enough for a group of a few dozen rows. They come out of each thread's stack.
const ENTRIES: usize = 128;

global_asm!(
    ".pushsection .tbss.farside_recent_ways, \"awT\", @nobits",
    ".globl farside_recent_ways",
    ".hidden farside_recent_ways",
    ".type farside_recent_ways, @tls_object",
    ".balign 8",
    "farside_recent_ways: .zero {bytes}",
    ".popsection",
    bytes = const ENTRIES * size_of::<Option<&Way>>(),
);

/// The way that this thread has last noted for an address like this one.
#[inline(always)]
pub(crate) fn find(address: usize) -> Option<&'static Way> {
    let way: *const Way;
    // SAFETY: the entry lies in this thread's table, and holds zero or what `note` has stored.
    unsafe {
        asm!(
            "mov {way}, qword ptr [rip + farside_recent_ways@GOTTPOFF]",
            "mov {way}, qword ptr fs:[{way} + 8 * {entry}]",
            way = out(reg) way,
            entry = in(reg) address / SECTOR_BYTES % ENTRIES,
            options(nostack, preserves_flags, readonly),
        );
        way.as_ref()
    }
}

/// Notes the way of an address's sector.
#[inline(always)]
pub(crate) fn note(address: usize, way: &'static Way) {
    // SAFETY: the entry lies in this thread's table. One instruction writes it, so a signal's handler never finds half of it.
    unsafe {
        asm!(
            "mov {table}, qword ptr [rip + farside_recent_ways@GOTTPOFF]",
            "mov qword ptr fs:[{table} + 8 * {entry}], {way}",
            table = out(reg) _,
            entry = in(reg) address / SECTOR_BYTES % ENTRIES,
            way = in(reg) std::ptr::from_ref(way),
            options(nostack, preserves_flags),
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_way_is_recent_for_its_sector_and_its_thread_until_another_takes_its_entry() {
        let [first, second] = [(); 2].map(|()| &*Box::leak(Box::<Way>::default()));
        let is = |address, way| find(address).is_some_and(|found| std::ptr::eq(found, way));
        note(3 * SECTOR_BYTES, first);
        assert!(is(4 * SECTOR_BYTES - 1, first) && find(4 * SECTOR_BYTES).is_none());
        assert!(std::thread::spawn(|| find(3 * SECTOR_BYTES).is_none()).join().unwrap());
        note((3 + ENTRIES) * SECTOR_BYTES, second);
        assert!(is(3 * SECTOR_BYTES, second));
    }
}
