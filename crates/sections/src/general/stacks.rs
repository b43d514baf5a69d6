//! Runs twins on a part of the runtime's stack that can be copied away, and copied back to go on.
//!
//! Twins always start at one *base*, so a copy is right wherever it points into itself. They hold no lock and nothing that needs
//! to be dropped, so they can be abandoned at any call. While no twin runs, that part of the stack is free for other uses.

use std::arch::naked_asm;

use farside_abi::general::{Episode, Twin};

/// Calls a twin at `base`, where it keeps the way back.
///
/// # Safety
/// `base` is aligned to 16 bytes, in this thread's stack and below the caller's frame, with room for twins below it.
#[unsafe(naked)]
pub(super) unsafe extern "C" fn start(episode: *mut Episode, unknown: u64, entry: u32, twin: Twin, base: usize) {
    naked_asm!(
        "push rbx; push rbp; push r12; push r13; push r14; push r15",
        "xchg rsp, r8",
        "mov [rsp], r8",
        "call rcx",
        "mov rdi, rsp",
        "jmp {abandon}",
        abandon = sym abandon,
    )
}

/// Returns from the [`start`] or the [`resume`] that is under way.
///
/// # Safety
/// It was given this `base`, and no frame since has anything to drop.
#[unsafe(naked)]
pub(super) unsafe extern "C" fn abandon(base: usize) -> ! {
    // A return would be predicted to go elsewhere.
    naked_asm!("mov rsp, [rdi]", "pop r15; pop r14; pop r13; pop r12; pop rbp; pop rbx", "pop rax", "jmp rax")
}

/// Puts a copy of a twin's stack back, and makes the `call` in which it was copied again.
///
/// # Safety
/// As for [`start`]. The bytes are those from the stack pointer that [`suspendable`] gave, up to this `base`, in this episode.
#[unsafe(naked)]
pub(super) unsafe extern "C" fn resume(_: *mut Episode, stack: *const u8, bytes: usize, call: usize, base: usize) {
    naked_asm!(
        "push rbx; push rbp; push r12; push r13; push r14; push r15",
        // The stack pointer moves first, as a signal overwrites what lies below it.
        "xchg rsp, r8",
        "mov [rsp], r8",
        "sub rsp, rdx",
        "mov rdi, rsp",
        "mov rbx, rcx",
        "call [rip + {memcpy}@GOTPCREL]",
        "mov rax, rbx",
        "pop r15; pop r14; pop r13; pop r12; pop rbp; pop rbx",
        "pop r8; pop rcx; pop rdx; pop rsi; pop rdi",
        "jmp rax",
        memcpy = sym libc::memcpy,
    )
}

/// The address in a twin that a suspended call returns to.
///
/// # Safety
/// [`suspendable`] has given this stack pointer, and its call has not returned.
#[inline]
pub(super) unsafe fn site(stack_pointer: usize) -> usize {
    // SAFETY: it has pushed eleven registers since.
    unsafe { *(stack_pointer as *const usize).add(11) }
}

/// In [`Answer::is_unknown`](farside_abi::general::Answer): the call has lacked a sector, and is to be made again when that has come.
pub(super) const SUSPEND: usize = 2;

/// Defines the call `$name`, of up to five words, which `$serve` answers. If the answer is [`SUSPEND`], it saves the registers and calls
/// `$fork(episode, stack_pointer, call)`. If that returns, the call is made again at once.
macro_rules! suspendable {
    ($name:ident, $serve:ident, $fork:ident) => {
        #[unsafe(naked)]
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name() {
            std::arch::naked_asm!(
                "2: push rdi; push rsi; push rdx; push rcx; push r8",
                "call {serve}",
                "cmp rdx, {suspend}",
                "je 3f",
                "add rsp, 40",
                "ret",
                "3: mov rdi, [rsp + 32]",
                "push rbx; push rbp; push r12; push r13; push r14; push r15",
                "mov rsi, rsp",
                "lea rdx, [rip + 2b]",
                "call {fork}",
                "add rsp, 48",
                "pop r8; pop rcx; pop rdx; pop rsi; pop rdi",
                "jmp 2b",
                serve = sym $serve,
                fork = sym $fork,
                suspend = const super::stacks::SUSPEND,
            )
        }
    };
}
pub(super) use suspendable;
