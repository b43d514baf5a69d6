//! Copying the top of a thread's stack: one's own, or that of a thread which is blocked in the kernel.

use std::arch::asm;
use std::sync::Mutex;

use farside_abi::{FAR_RANGE, PAGE_BYTES};
use farside_launch::{Costs, Registers, Sample};

/// How much of a stack is copied: enough for a few dozen frames.
const STACK_WORDS: usize = 2048;
/// No code and no stack lies outside these addresses.
const USER_ADDRESSES: std::ops::Range<usize> = 1 << 16..1 << 47;

/// Stacks that threads have copied and the sampler has not yet collected. It asks for about two between collections.
static TRAYS: [Mutex<Tray>; 4] = [const { Mutex::new(Tray::EMPTY) }; 4];

struct Tray {
    is_full: bool,
    thread: u32,
    costs: Costs,
    registers: Registers,
    length: usize,
    words: [usize; STACK_WORDS],
}

impl Tray {
    const EMPTY: Self = Self {
        is_full: false,
        thread: 0,
        costs: Costs([0; _]),
        registers: Registers { instruction: 0, stack: 0, frame: 0 },
        length: 0,
        words: [0; _],
    };
}

/// Leaves the calling thread's stack for the sampler, with the costs that it stands for, unless there is no room.
#[inline(never)]
pub(crate) fn copy_own(costs: impl FnOnce() -> Costs) {
    let Some(mut tray) = TRAYS.iter().filter_map(|tray| tray.try_lock().ok()).find(|tray| !tray.is_full) else {
        return;
    };
    let (instruction, stack, frame): (usize, usize, usize);
    // SAFETY: it only reads three registers. The outputs are named so that none of them can be `rbp`.
    unsafe {
        asm!("lea rax, [rip]", "mov rcx, rsp", "mov rdx, rbp", out("rax") instruction, out("rcx") stack, out("rdx") frame);
    }
    (tray.registers, tray.length) = read_programs_stack(Registers { instruction, stack, frame }, &mut tray.words);
    // SAFETY: it takes no argument.
    tray.thread = unsafe { libc::gettid() }.cast_unsigned();
    (tray.is_full, tray.costs) = (true, costs());
}

/// Takes the stacks that threads have left.
pub(crate) fn collect() -> impl Iterator<Item = Sample> {
    TRAYS.iter().filter_map(|tray| {
        let mut tray = tray.try_lock().ok()?;
        std::mem::take(&mut tray.is_full)
            .then(|| sample(tray.thread, tray.costs, tray.registers, &tray.words[..tray.length]))
    })
}

/// The stack of a thread that is blocked, in a page fault or in a system call. `None` if it is running.
pub(crate) fn copy_blocked(thread_id: u32, costs: impl FnOnce() -> Costs) -> Option<Sample> {
    // The line ends with the stack pointer and the instruction pointer.
    let line = std::fs::read_to_string(format!("/proc/self/task/{thread_id}/syscall")).ok()?;
    let mut numbers =
        line.split_whitespace().rev().map(|word| usize::from_str_radix(word.strip_prefix("0x")?, 16).ok());
    let registers = Registers { instruction: numbers.next()??, stack: numbers.next()??, frame: 0 };
    let mut words = [0; STACK_WORDS];
    let (registers, length) = read_programs_stack(registers, &mut words);
    Some(sample(thread_id, costs(), registers, &words[..length]))
}

/// Keeps only the words that could be a return address or a saved frame pointer.
fn sample(thread: u32, costs: Costs, registers: Registers, words: &[usize]) -> Sample {
    let is_link = |(_, word): &(u16, usize)| USER_ADDRESSES.contains(word) && !FAR_RANGE.contains(word);
    let mut words: Vec<_> = (0..).zip(words.iter().copied()).filter(is_link).collect();
    words.shrink_to_fit();
    Sample { costs, registers, words, thread, at_ns: Sample::now_ns() }
}

/// Reads the stack that `registers` point to, or if that is the runtime's own, the one that the thread came from.
fn read_programs_stack(registers: Registers, words: &mut [usize; STACK_WORDS]) -> (Registers, usize) {
    let length = read_stack(registers.stack, words);
    let Some(link) = farside_critical::way_back(registers.stack, &words[..length]) else { return (registers, length) };
    let Some(length) = read_stack(link, words).checked_sub(2) else { return (registers, 0) };
    let registers = Registers { instruction: words[1], stack: link + 2 * size_of::<usize>(), frame: words[0] };
    words.copy_within(2.., 0);
    (registers, length)
}

/// Returns how many words it has read. Nobody knows where a fiber's stack ends, so it may read beyond. That must have no
/// effect: the kernel makes the copy, and only of local pages that are in memory.
fn read_stack(start: usize, words: &mut [usize; STACK_WORDS]) -> usize {
    let is_present = |&page: &usize| {
        let mut residence = 0_u8;
        // SAFETY: it writes one byte for the one page.
        !FAR_RANGE.contains(&page)
            && unsafe { libc::syscall(libc::SYS_mincore, page, PAGE_BYTES, &raw mut residence) } == 0
            && residence & 1 == 1
    };
    let end = start.saturating_add(size_of_val(words));
    // SAFETY: any bytes are words, and `errno` is this thread's.
    unsafe {
        let errno = *libc::__errno_location();
        let absent = (start - start % PAGE_BYTES..end).step_by(PAGE_BYTES).find(|page| !is_present(page));
        let into = std::slice::from_raw_parts_mut(words.as_mut_ptr().cast(), size_of_val(words));
        let bytes = farside_shelter::peek(start..absent.unwrap_or(end).max(start), into);
        *libc::__errno_location() = errno;
        bytes / size_of::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_brings_no_page_in() {
        let (access, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        // SAFETY: the mapping is new.
        let start = unsafe {
            let start = libc::mmap(std::ptr::null_mut(), 8 * PAGE_BYTES, access, flags, -1, 0);
            libc::madvise(start, 8 * PAGE_BYTES, libc::MADV_NOHUGEPAGE);
            start.cast::<u8>().write_bytes(1, PAGE_BYTES);
            start.addr()
        };
        assert_eq!(read_stack(start + 8, &mut [0; _]), PAGE_BYTES / 8 - 1);
    }
}
