//! The seccomp filter: the [`RULES`] in classic BPF.
//!
//! It looks at the call's number first, so the kernel can tell in advance that most numbers are always allowed, and
//! does not run it for those.

use std::collections::BTreeSet;
use std::ffi::c_long;
use std::io;
use std::mem::offset_of;
use std::ops::Range;
use std::os::fd::{FromRawFd, OwnedFd, RawFd};

use farside_abi::{FAR_RANGE, PAGE_BYTES};
use libc::{
    BPF_ABS, BPF_ADD, BPF_ALU, BPF_AND, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_JSET, BPF_LD, BPF_MISC, BPF_RET, BPF_TAX,
};
use libc::{BPF_JA, BPF_K, BPF_OR, BPF_RSH, BPF_W, BPF_X, seccomp_data, sock_filter};
use rustix::process::{Resource, getrlimit};

use crate::addresses::{EXECUTABLES, LOW_ADDRESSES, USUAL_LIBRARIES, main_stacks};
use crate::bypass::RETURN_ADDRESS;
use crate::c_library::CLibrary;
use crate::foreign::{I386_STOPPED, X32_BIT};
use crate::rules::{FAR_ENTRIES, MIN_FAR_BYTES, RULES, When};

pub(crate) const AUDIT_ARCH_X86_64: u32 = 0xc000_003e;

/// Puts the calling thread and all its descendants behind the gate, and returns the listener for the gatekeeper.
///
/// Returns `None` if a filter above it has a listener already. That is a gatekeeper's if the process descends from a job.
pub fn install() -> io::Result<Option<OwnedFd>> {
    // The process may have inherited the switch that `append_merging` keeps off. A kernel without KSM refuses.
    // SAFETY: the option takes no pointer.
    unsafe { libc::prctl(libc::PR_SET_MEMORY_MERGE, 0_usize, 0_usize, 0_usize, 0_usize) };
    let program = compile();
    match load(&program) {
        // Without `CAP_SYS_ADMIN`, the kernel takes a filter only from a process that can gain no privileges.
        Err(error) if error.raw_os_error() == Some(libc::EACCES) => {
            rustix::thread::set_no_new_privs(true)?;
            load(&program)
        }
        loaded => loaded,
    }
}

fn load(program: &[sock_filter]) -> io::Result<Option<OwnedFd>> {
    let len = program.len().try_into().map_err(io::Error::other)?;
    let program = libc::sock_fprog { len, filter: program.as_ptr().cast_mut() };
    // A call that is being served must not be restarted by a signal, or it would be served twice. And the filter is no
    // sandbox, so it is no reason for the kernel to slow the job down with defences against speculation.
    let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER
        | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
        | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    // SAFETY: the kernel copies the program.
    let returned =
        unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &raw const program) };
    match RawFd::try_from(returned) {
        // SAFETY: the descriptor is new, and nobody else's.
        Ok(listener @ 0..) => Ok(Some(unsafe { OwnedFd::from_raw_fd(listener) })),
        _ => match io::Error::last_os_error() {
            error if error.raw_os_error() == Some(libc::EBUSY) => Ok(None),
            error => Err(error),
        },
    }
}

/// One instruction of a rule.
enum Step {
    Do(u32, u32),
    /// Goes on to the next rule unless the comparison has this outcome.
    Require(u32, u32, bool),
    /// Skips so many steps unless the comparison holds.
    SkipUnless(u32, u32, u8),
}

pub(crate) fn compile() -> Vec<sock_filter> {
    let (mut program, c_library) = (Vec::new(), CLibrary::locate());
    append_merging(&mut program);
    append_foreign(&mut program);
    append_start(&mut program);
    // Each number's rules end in a verdict, so other calls pass them in one jump, with their number still loaded.
    program.push(instruction(BPF_LD | BPF_W | BPF_ABS, low(offset_of!(seccomp_data, nr)), 0, 0));
    for number in BTreeSet::from_iter(RULES.iter().map(|&(number, _)| number)) {
        let rules = compile_rules_of(number, &c_library);
        program.push(instruction(BPF_JMP | BPF_JEQ, number.try_into().expect("a call's number is small"), 1, 0));
        program.push(instruction(BPF_JMP | BPF_JA, low(rules.len()), 0, 0));
        program.extend(rules);
    }
    append(&mut program, &[], libc::SECCOMP_RET_ALLOW);
    program
}

/// Decides a call that is known to have this `number`.
fn compile_rules_of(number: c_long, c_library: &CLibrary) -> Vec<sock_filter> {
    let (mut program, caller) = (Vec::new(), offset_of!(seccomp_data, instruction_pointer));
    let is_bypass = [
        load_word(caller),
        Step::Require(BPF_JEQ, low(RETURN_ADDRESS), true),
        load_word(caller + 4),
        Step::Require(BPF_JEQ, high(RETURN_ADDRESS), true),
    ];
    append(&mut program, &is_bypass, libc::SECCOMP_RET_ALLOW);
    for &(_, when) in RULES.iter().filter(|rule| rule.0 == number) {
        let callers = if when.spares_the_c_library() {
            vec![from_elsewhere(&c_library.page_offsets(number)), steps(When::InExecutable, c_library)]
        } else {
            vec![Vec::new()]
        };
        for caller in callers {
            let stop = Vec::from_iter(steps(when, c_library).into_iter().chain(caller));
            append(&mut program, &stop, libc::SECCOMP_RET_USER_NOTIF);
        }
    }
    append(&mut program, &[], libc::SECCOMP_RET_ALLOW);
    program
}

/// Has `prctl(PR_SET_MEMORY_MERGE)` succeed and do nothing. It would let KSM merge far pages, and before Linux's commit
/// 990d6c2194a9 a merged page loses userfaultfd's write protection, so the cache would miss the next store.
///
/// The switch outlasts `fork` and `exec`, and the child of a `vfork` sets it for its parent, so no process behind the gate may have it.
fn append_merging(program: &mut Vec<sock_filter>) {
    const I386_PRCTL: u32 = 172;
    const X86_64_PRCTL: u32 = 157;
    for (is_x86_64, number) in [(true, X86_64_PRCTL), (false, I386_PRCTL)] {
        let steps = [
            load_word(offset_of!(seccomp_data, arch)),
            Step::Require(BPF_JEQ, AUDIT_ARCH_X86_64, is_x86_64),
            load_word(offset_of!(seccomp_data, nr)),
            Step::Require(BPF_JEQ, number, true),
            load_word(offset_of!(seccomp_data, args)),
            Step::Require(BPF_JEQ, libc::PR_SET_MEMORY_MERGE.cast_unsigned(), true),
        ];
        // An `errno` of 0 is a success.
        append(program, &steps, libc::SECCOMP_RET_ERRNO);
    }
}

/// Stops each new program once, so that the gatekeeper can see to its limits on memory. No job is asked about this call.
fn append_start(program: &mut Vec<sock_filter>) {
    const ARCH_PRCTL: u32 = 158;
    // It gives a thread its own variables. Every C library and Go do that once, before a program's own code runs.
    const ARCH_SET_FS: u32 = 0x1002;
    let steps = [
        load_word(offset_of!(seccomp_data, nr)),
        Step::Require(BPF_JEQ, ARCH_PRCTL, true),
        load_word(offset_of!(seccomp_data, args)),
        Step::Require(BPF_JEQ, ARCH_SET_FS, true),
    ];
    append(program, &steps, libc::SECCOMP_RET_USER_NOTIF);
}

/// Decides every call that is not one of x86-64's own.
fn append_foreign(program: &mut Vec<sock_filter>) {
    let number = || load_word(offset_of!(seccomp_data, nr));
    let is_i386 = |steps: Vec<Step>| -> Vec<Step> {
        let architecture = load_word(offset_of!(seccomp_data, arch));
        [architecture, Step::Require(BPF_JEQ, AUDIT_ARCH_X86_64, false)].into_iter().chain(steps).collect()
    };
    append(program, &is_i386(in_jobs_code()), libc::SECCOMP_RET_USER_NOTIF);
    for stopped in I386_STOPPED {
        append(program, &is_i386(vec![number(), Step::Require(BPF_JEQ, stopped, true)]), libc::SECCOMP_RET_USER_NOTIF);
    }
    append(program, &is_i386(Vec::new()), libc::SECCOMP_RET_ALLOW);
    // A negative number is a tracer's way to skip a call.
    let bit = u32::try_from(X32_BIT).expect("it is a bit of a call's number");
    let is_x32 = [number(), Step::Require(BPF_JGE, bit, true), Step::Require(BPF_JGE, bit << 1, false)];
    append(program, &is_x32, libc::SECCOMP_RET_USER_NOTIF);
}

fn in_jobs_code() -> Vec<Step> {
    let caller = load_word(offset_of!(seccomp_data, instruction_pointer) + 4);
    std::iter::once(caller).chain(USUAL_LIBRARIES.iter().chain([&LOW_ADDRESSES]).flat_map(outside)).collect()
}

/// Requires that the high half of an address, which has been loaded, is not in `range`.
fn outside(range: &Range<usize>) -> [Step; 2] {
    [Step::SkipUnless(BPF_JGE, high(range.start), 1), Step::Require(BPF_JGE, high(range.end), true)]
}

/// Requires that the call returns to none of these offsets in its page.
fn from_elsewhere(offsets: &[usize]) -> Vec<Step> {
    let caller = load_word(offset_of!(seccomp_data, instruction_pointer));
    let differs = offsets.iter().map(|&offset| Step::Require(BPF_JEQ, low(offset), false));
    [caller, Step::Do(BPF_ALU | BPF_AND | BPF_K, low(PAGE_BYTES - 1))].into_iter().chain(differs).collect()
}

fn steps(when: When, c_library: &CLibrary) -> Vec<Step> {
    let low_half = |argument| load_word(offset_of!(seccomp_data, args) + 8 * argument);
    let high_half = |argument| load_word(offset_of!(seccomp_data, args) + 8 * argument + 4);
    match when {
        // `compile` makes two rules of the last two.
        When::Always | When::Bare | When::Unwrapped => Vec::new(),
        When::Is { argument, value } => vec![low_half(argument), Step::Require(BPF_JEQ, value.cast_unsigned(), true)],
        When::Has { argument, bits } => vec![low_half(argument), Step::Require(BPF_JSET, bits.cast_unsigned(), true)],
        When::Lacks { argument, bits } => {
            vec![low_half(argument), Step::Require(BPF_JSET, bits.cast_unsigned(), false)]
        }
        When::IsLarge { argument } => vec![
            low_half(argument),
            Step::Do(BPF_ALU | BPF_RSH | BPF_K, MIN_FAR_BYTES.ilog2()),
            Step::Do(BPF_MISC | BPF_TAX, 0),
            high_half(argument),
            Step::Do(BPF_ALU | BPF_OR | BPF_X, 0),
            Step::Require(BPF_JEQ, 0, false),
        ],
        When::ReachesShelter { argument } => {
            let floor = farside_shelter::floor_under(getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX));
            vec![low_half(argument), Step::Require(BPF_JGE, floor.cast_unsigned(), true)]
        }
        When::IsAnotherUser => vec![
            low_half(0),
            // This one leaves the real user as it is.
            Step::Require(BPF_JEQ, libc::uid_t::MAX, false),
            Step::Require(BPF_JEQ, rustix::process::getuid().as_raw(), false),
        ],
        When::InExecutable => vec![
            load_word(offset_of!(seccomp_data, instruction_pointer) + 4),
            Step::Require(BPF_JGE, high(EXECUTABLES.end), false),
            // One that is not position-independent lies in the first 4 GiB, whose high half now wraps around.
            Step::Do(BPF_ALU | BPF_ADD | BPF_K, u32::MAX),
            Step::Require(BPF_JGE, high(EXECUTABLES.start) - 1, true),
        ],
        When::InJobsCode => in_jobs_code(),
        When::InLowMappings => {
            let caller = offset_of!(seccomp_data, instruction_pointer);
            vec![
                load_word(caller + 4),
                Step::Require(BPF_JEQ, 0, true),
                load_word(caller),
                Step::Require(BPF_JGE, 1 << 30, true),
            ]
        }
        When::OnMainStack => {
            let (caller, start) = (offset_of!(seccomp_data, instruction_pointer), main_stacks().start);
            vec![
                load_word(caller + 4),
                Step::Require(BPF_JGE, high(start), true),
                Step::SkipUnless(BPF_JEQ, high(start), 2),
                load_word(caller),
                Step::Require(BPF_JGE, low(start), true),
            ]
        }
        When::IsUsual { address } => {
            // It lies between the first range's start and the last one's end, and in neither gap.
            let [first, second, third] = USUAL_LIBRARIES;
            let within =
                [Step::Require(BPF_JGE, high(first.start), true), Step::Require(BPF_JGE, high(third.end), false)];
            let gaps = [first.end..second.start, second.end..third.start];
            std::iter::once(high_half(address)).chain(within).chain(gaps.iter().flat_map(outside)).collect()
        }
        When::MapsCLibrary => {
            let is = |argument, value| [low_half(argument), Step::Require(BPF_JEQ, low(value), true)];
            let pages = c_library.code_in_file();
            [is(1, pages.len()), is(5, pages.start)].into_iter().flatten().collect()
        }
        When::All(conditions) => conditions.iter().flat_map(|&when| steps(when, c_library)).collect(),
        When::FarEntry { offset } => vec![
            high_half(offset),
            Step::Require(BPF_JGE, high(FAR_ENTRIES.start), true),
            Step::Require(BPF_JGE, high(FAR_ENTRIES.end), false),
        ],
        When::Far { address, bytes } => {
            let mut steps = vec![high_half(address), Step::Require(BPF_JGE, high(FAR_RANGE.end), false)];
            if let Some(bytes) = bytes {
                steps.extend([
                    Step::Do(BPF_MISC | BPF_TAX, 0),
                    high_half(bytes),
                    Step::Do(BPF_ALU | BPF_ADD | BPF_X, 0),
                ]);
            }
            // One less, for the carry from the low halves.
            steps.push(Step::Require(BPF_JGE, high(FAR_RANGE.start) - 1, true));
            steps
        }
    }
}

/// Adds a rule that returns `action` if all that its steps require holds.
fn append(program: &mut Vec<sock_filter>, steps: &[Step], action: u32) {
    for (index, step) in steps.iter().enumerate() {
        let to_next_rule = u8::try_from(steps.len() - index).expect("a rule is short");
        program.push(match *step {
            Step::Do(code, operand) => instruction(code, operand, 0, 0),
            Step::SkipUnless(test, operand, steps) => instruction(BPF_JMP | test, operand, 0, steps),
            Step::Require(test, operand, true) => instruction(BPF_JMP | test, operand, 0, to_next_rule),
            Step::Require(test, operand, false) => instruction(BPF_JMP | test, operand, to_next_rule, 0),
        });
    }
    program.push(instruction(BPF_RET, action, 0, 0));
}

fn instruction(code: u32, k: u32, jt: u8, jf: u8) -> sock_filter {
    sock_filter { code: code.try_into().expect("a code has 16 bits"), jt, jf, k }
}

fn load_word(offset: usize) -> Step {
    Step::Do(BPF_LD | BPF_W | BPF_ABS, low(offset))
}

#[expect(clippy::cast_possible_truncation, reason = "that is its purpose")]
fn low(word: usize) -> u32 {
    word as u32
}

fn high(word: usize) -> u32 {
    low(word >> 32)
}
