//! glibc's `M_PERTURB`, which fills new blocks and freed ones with a pattern, for the far heap.

use std::ffi::c_int;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

/// glibc would unmap a larger block, and not fill it.
const MAX_FREED_BYTES: usize = 128 << 10;

static VALUE: AtomicI32 = AtomicI32::new(0);

/// Reads the environment, as glibc has.
pub(crate) fn prepare() {
    let variable = |name| crate::c_library::environment::get(name)?.to_str();
    let tunable = || variable("GLIBC_TUNABLES")?.split(':').find_map(|it| it.strip_prefix("glibc.malloc.perturb="));
    let parse =
        |text: &str| text.strip_prefix("0x").map_or_else(|| text.parse(), |it| c_int::from_str_radix(it, 16)).ok();
    set(tunable().or_else(|| variable("MALLOC_PERTURB_")).and_then(parse).unwrap_or(0));
}

pub(crate) fn set(value: c_int) {
    VALUE.store(value, Relaxed);
}

#[inline]
pub(crate) fn is_off() -> bool {
    VALUE.load(Relaxed) == 0
}

/// # Safety
/// The block has that many bytes, which are dead.
pub(crate) unsafe fn fill_new(block: usize, bytes: usize) {
    // SAFETY: passed on to the caller.
    unsafe { fill(block, bytes, u8::MAX) }
}

/// # Safety
/// Likewise.
pub(crate) unsafe fn fill_freed(block: usize, bytes: usize) {
    // SAFETY: passed on to the caller.
    unsafe { fill(block, if bytes < MAX_FREED_BYTES { bytes } else { 0 }, 0) }
}

unsafe fn fill(block: usize, bytes: usize, flipped_bits: u8) {
    if !is_off() {
        let pattern = VALUE.load(Relaxed).to_le_bytes()[0] ^ flipped_bits;
        // SAFETY: passed on to the caller.
        unsafe { std::ptr::with_exposed_provenance_mut::<u8>(block).write_bytes(pattern, bytes) };
    }
}
