//! Libraries that hook our `munmap` by changing its code, as Open MPI does.

use std::ffi::c_int;

use farside_abi::PAGE_BYTES;

use crate::backing::is_far;

/// Call it before one of the heap's far blocks is freed or resized. A library that has hooked `munmap` must hear that the pages may
/// go, or it would go on using its registration of them with a network card. On such a block that call itself does nothing.
pub(crate) fn warn_hook(block: usize, bytes: impl FnOnce() -> usize) {
    unsafe extern "C" {
        fn __real_munmap(address: usize, bytes: usize) -> c_int;
        fn __wrap_munmap();
    }
    // SAFETY: both copies begin with the same instruction, of four bytes.
    let first_bytes = |function: *const ()| unsafe { function.cast::<[u8; 4]>().read_volatile() };
    if is_far(block) && first_bytes(__real_munmap as _) != first_bytes(__wrap_munmap as _) {
        let (start, errno) = (block - block % PAGE_BYTES, crate::glibc::errno());
        // SAFETY: a hook has the function's signature.
        unsafe { __real_munmap(start, block + bytes() - start) };
        crate::glibc::set_errno(errno);
    }
}
