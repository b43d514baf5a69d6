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
pub struct QuietX87 {
    control: u16,
    status: u16,
}

/// The six exception masks of the x87 unit's control word.
const X87_MASKS: u16 = 0x3f;
/// The bits of its status word that tell of exceptions.
const X87_FLAGS: u16 = 0x80ff;

impl QuietX87 {
    /// Storing or loading the unit's environment takes hundreds of cycles, so that is done only if it has to change.
    #[inline]
    pub fn begin() -> Self {
        let (control, status) = read_x87();
        if control & X87_MASKS != X87_MASKS {
            write_x87(control | X87_MASKS, status);
        }
        Self { control, status }
    }
}

impl Drop for QuietX87 {
    #[inline]
    fn drop(&mut self) {
        let (control, status) = read_x87();
        if control != self.control || (status ^ self.status) & X87_FLAGS != 0 {
            write_x87(self.control, self.status);
        }
    }
}

/// The control word and the status word.
#[inline]
fn read_x87() -> (u16, u16) {
    let mut control = 0u16;
    let status;
    // SAFETY: it stores two bytes. Neither instruction delivers an exception that is pending.
    unsafe {
        asm!("fnstcw [{}]", "fnstsw ax", in(reg) &raw mut control, out("ax") status, options(nostack, preserves_flags))
    };
    (control, status)
}

#[cold]
fn write_x87(control: u16, status: u16) {
    let mut environment = [0u32; 7];
    // SAFETY: the first stores 28 bytes and masks every exception, without delivering one that is pending. The second loads
    // them again with words that the unit has had; its register stack is empty between calls.
    unsafe {
        asm!("fnstenv [{}]", in(reg) &raw mut environment, options(nostack));
        (environment[0], environment[1]) = (control.into(), status.into());
        asm!("fldenv [{}]", in(reg) &raw const environment, options(nostack, readonly));
    }
}
