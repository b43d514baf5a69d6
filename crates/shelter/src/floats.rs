//! Keeps our floating-point arithmetic from the program, which may test the exception flags or have traps enabled.
//!
//! The runtime computes estimates, and a runahead slice repeats the program's arithmetic on values that the program never had.
//! Both run with every exception masked, and the flags are put back afterwards. The rounding mode stays the program's, so
//! that a slice arrives at the same addresses as its loop.

use std::arch::asm;

/// The six exception masks of the SSE unit's control and status register.
const SSE_MASKS: u32 = 0x3f << 7;

/// Masks the SSE unit's exceptions while it lives, and then restores its flags. That is all that Rust code uses.
pub struct QuietSse(u32);

impl QuietSse {
    /// Writing the register is slow and reading it is not, so it is written only if it has to change.
    #[inline]
    pub fn begin() -> Self {
        let saved = read_sse();
        if saved & SSE_MASKS != SSE_MASKS {
            write_sse(saved | SSE_MASKS);
        }
        Self(saved)
    }
}

impl Drop for QuietSse {
    #[inline]
    fn drop(&mut self) {
        if read_sse() != self.0 {
            write_sse(self.0);
        }
    }
}

#[inline]
fn read_sse() -> u32 {
    let mut register = 0u32;
    // SAFETY: it stores four bytes.
    unsafe { asm!("stmxcsr [{}]", in(reg) &raw mut register, options(nostack, preserves_flags)) };
    register
}

#[inline]
fn write_sse(register: u32) {
    // SAFETY: the value is one that the register had, with at most more exceptions masked.
    unsafe { asm!("ldmxcsr [{}]", in(reg) &raw const register, options(nostack, readonly)) };
}

/// The same for the x87 unit, which a slice uses for `long double`, and the maths library for some of its functions.
pub struct QuietX87([u32; 7]);

impl QuietX87 {
    /// It is slow, so it is only for the runs of a slice.
    pub fn begin() -> Self {
        let mut environment = [0; 7];
        // SAFETY: it stores 28 bytes, and then masks every exception. It does not deliver one that is pending.
        unsafe { asm!("fnstenv [{}]", in(reg) &raw mut environment, options(nostack)) };
        Self(environment)
    }
}

impl Drop for QuietX87 {
    fn drop(&mut self) {
        // SAFETY: this is the environment that the unit had, and its register stack is empty between calls.
        unsafe { asm!("fldenv [{}]", in(reg) &raw const self.0, options(nostack, readonly)) };
    }
}
