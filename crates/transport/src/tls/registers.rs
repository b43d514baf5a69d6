//! The cipher leaves its key in a vector register, which few programs ever overwrite. A forked child and a core dump would have it.

/// Runs `work`, and then clears the vector registers.
pub(super) fn leaving_no_key<T>(work: impl FnOnce() -> T) -> T {
    let result = work();
    // SAFETY: it changes only registers that any call may change. Without AVX nothing uses their upper halves; with it, the cipher clears those.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!(
            ".irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15",
            "pxor xmm\\n, xmm\\n",
            ".endr",
            clobber_abi("C"),
            options(nostack, preserves_flags)
        );
    }
    result
}
