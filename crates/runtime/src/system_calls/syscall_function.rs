//! The C library's `syscall`.

use std::arch::naked_asm;
use std::ffi::{c_int, c_long};

use farside_gate::{Call, bypass, is_gated};

use crate::c_library::caller::Caller;
use crate::c_library::limits::ExecNotice;
use crate::system_calls::mmap::{mmap_for, mremap_for};
use crate::system_calls::syscalls::{make, returned};
use crate::system_calls::{folders, priorities, references, transfers};
use crate::threads::ids::note_new_user;

/// All of x86-64's calls have lower numbers.
const CALL_NUMBERS: usize = 512;

const TRANSFERS_AT_THE_POSITION: u32 =
    1 << libc::SYS_read | 1 << libc::SYS_write | 1 << libc::SYS_readv | 1 << libc::SYS_writev;

/// For each call's number, whether the gate has a rule for it, or it may show or affect the runtime's threads.
static IS_GATED: [bool; CALL_NUMBERS] = {
    let (mut table, mut index, mut number) = ([false; CALL_NUMBERS], 0, 0);
    while index < CALL_NUMBERS {
        table[index] = is_gated(number)
            || folders::is_served(number)
            || priorities::is_watched(number)
            || matches!(number, libc::SYS_read | libc::SYS_readv);
        (index, number) = (index + 1, number + 1);
    }
    table
};

/// A call that the gate never stops is made right here, with no frame of ours on the stack: it may be a `clone`.
#[unsafe(no_mangle)]
#[unsafe(naked)]
unsafe extern "C" fn syscall() {
    naked_asm!(
        ".cfi_startproc",
        "cmp rdi, {numbers}",
        "jae 2f",
        "cmp byte ptr [rip + {has_sought}], 0",
        "je 5f",
        "cmp edi, 32",
        "jae 5f",
        "mov eax, {transfers_at_the_position}",
        "bt eax, edi",
        "jc 3f",
        "5:",
        "lea rax, [rip + {is_gated}]",
        "cmp byte ptr [rax + rdi], 0",
        "je 2f",
        // Ordinary futex operations are too frequent to go by the rules.
        "cmp rdi, {futex}",
        "jne 3f",
        "mov eax, {writing_futex_operations}",
        "bt eax, edx",
        "jc 3f",
        "2:",
        "mov rax, rdi",
        "mov rdi, rsi",
        "mov rsi, rdx",
        "mov rdx, rcx",
        "mov r10, r8",
        "mov r8, r9",
        "mov r9, [rsp + 8]",
        "syscall",
        "cmp rax, -4095",
        "jae 4f",
        "ret",
        "4:",
        "mov edi, eax",
        "jmp {fail}",
        // The caller's address and the last argument go on the stack again, as the eighth and the seventh.
        "3:",
        "sub rsp, 24",
        ".cfi_adjust_cfa_offset 24",
        "mov rax, [rsp + 32]",
        "mov [rsp], rax",
        "mov rax, [rsp + 24]",
        "mov [rsp + 8], rax",
        "call {gated}",
        "add rsp, 24",
        ".cfi_adjust_cfa_offset -24",
        "ret",
        ".cfi_endproc",
        numbers = const CALL_NUMBERS,
        futex = const libc::SYS_futex,
        writing_futex_operations = const references::WRITING_FUTEX_OPERATIONS,
        has_sought = sym transfers::HAS_SOUGHT,
        transfers_at_the_position = const TRANSFERS_AT_THE_POSITION,
        is_gated = sym IS_GATED,
        fail = sym fail,
        gated = sym gated_syscall,
    )
}

extern "C" fn fail(negated_error: c_int) -> c_long {
    returned(Err(-negated_error))
}

pub(crate) unsafe extern "C" fn gated_syscall(
    number: c_long,
    first: usize,
    second: usize,
    third: usize,
    fourth: usize,
    fifth: usize,
    sixth: usize,
    caller: Caller,
) -> c_long {
    let call = Call::new(number, &[first, second, third, fourth, fifth, sixth]);
    // SAFETY: the caller's contract is passed on.
    unsafe {
        if number == libc::SYS_mmap {
            // tcmalloc's own `mmap` comes this way.
            return mmap_for(first, second, call.int(2), call.int(3), call.int(4), sixth, caller);
        }
        if number == libc::SYS_mremap {
            return mremap_for(first, second, third, call.int(3), fifth, caller);
        }
        if farside_gate::sets_user(number) {
            crate::job::expect_loss_of_rights();
            return returned(note_new_user(|| bypass(&call)));
        }
        // The runtime itself needs the kernel's `pagemap`.
        if caller.is_runtime() {
            return returned(make(&call, caller));
        }
        priorities::expect(number, first);
        if let Some(result) = folders::serve(&call) {
            return result;
        }
        let is_exec = matches!(number, libc::SYS_execve | libc::SYS_execveat);
        if is_exec && !crate::spawning::children::announce_local_program() {
            return returned(Err(libc::ENOSYS));
        }
        let _notice = is_exec.then(ExecNotice::show);
        transfers::serve(&call).unwrap_or_else(|| transfers::amend(&call, returned(make(&call, caller))))
    }
}
