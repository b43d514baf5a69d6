//! The system calls of i386 (`int 0x80`) and of x32. They have numbers of their own, and so would get round every rule.
//!
//! A job refuses those that it is given: all that come from its own addresses. Elsewhere the caller may be an ordinary 32-bit
//! program, so only the calls that bear on a job are stopped, as they are for any static program.

use std::ffi::c_long;

use crate::Call;

/// Set in each of x32's numbers. A [`Call`] has it for i386's too, so that no rule takes it for one of x86-64's.
pub(crate) const X32_BIT: c_long = 0x4000_0000;
/// `fork`, `execve`, `signal`, `sigaction`, `clone`, `rt_sigaction`, `execveat` and `clone3`. None of i386's calls can name a far address.
pub(crate) const I386_STOPPED: [u32; 8] = [2, 11, 48, 67, 120, 174, 358, 435];

impl Call {
    /// Whether it starts a program, by x86-64's numbers or by i386's.
    pub(crate) fn is_exec(&self) -> bool {
        [libc::SYS_execve, libc::SYS_execveat, X32_BIT | 11, X32_BIT | 358].contains(&self.number)
    }

    /// Whether it is one of those.
    pub fn is_foreign(&self) -> bool {
        self.number & X32_BIT != 0
    }
}
