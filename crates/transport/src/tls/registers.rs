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

/// Clears the sixteen further registers of AVX-512. The C library's `memcpy` moves keys through those, and little else uses them.
pub(super) fn clear_further_registers() {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the processor has them, and any call may change them.
        unsafe {
            std::arch::asm!(
                ".irp n, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31",
                "vpxord zmm\\n, zmm\\n, zmm\\n",
                ".endr",
                clobber_abi("C"),
                options(nostack, preserves_flags)
            );
        }
    }
}
