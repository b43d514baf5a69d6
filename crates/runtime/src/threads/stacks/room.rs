//! Tells a function that may recurse whether its stack has room for its tuned frame. If not, it runs its plain copy.
//!
//! A stack that we have enlarged has room at its top, for at most as much as we have added. Below that, the program still has all that it
//! asked for. Any other stack has only what the program asked for, so a thread may have only [`MAX_COUNTED`] tuned frames on such stacks,
//! and a recursion there runs plain copies from its second level on.
//!
//! A program may also measure its own depth against a limit that we cannot know. So even in that room, tuned frames lie only in the first
//! [`SHALLOW_BYTES`], and [`MAX_DEEP`] more below. What tuning adds to a stack does not grow with a recursion's depth.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicUsize};

use farside_abi::{FRAME_IS_FREE, FRAME_IS_REFUSED};

use super::bounds;
use super::limits::{Limits, is_filtered};
use crate::c_library::glibc::next;

/// What a thread runs.
pub(crate) type Routine = unsafe extern "C" fn(*mut c_void) -> *mut c_void;

/// Enough for the calls that lead from a fiber's start to its loops.
const MAX_COUNTED: usize = 8;

/// Enough for a recursion that halves its work.
const SHALLOW_BYTES: usize = 64 << 10;
/// Enough for code that runs below a large local array, or below an interpreter.
const MAX_DEEP: usize = 64;

/// The main thread is given its room in such steps, each only if the program has not lowered its limit.
const STEP_BYTES: usize = 64 << 10;

static MAIN_ROOM: OnceLock<Range<usize>> = OnceLock::new();
static MAIN_IS_FOUND: AtomicBool = AtomicBool::new(false);
/// The limit on the main stack, when its room was set.
static FIRST_LIMIT: OnceLock<u64> = OnceLock::new();
/// For threads that have been created and have not started. A thread that finds none free has no room.
static STARTS: [Start; 1024] = [const { Start::new() }; _];

thread_local! {
    /// Where this thread's room begins and ends, once that is known.
    static ROOM: Cell<Option<[usize; 2]>> = const { Cell::new(None) };
    /// How far down the main thread's room may yet be extended; zero for no further.
    static FLOOR: Cell<usize> = const { Cell::new(0) };
    /// The places and the functions of its tuned frames elsewhere, or zeros. One that is left by a jump or an exception keeps its entry, which then
    /// serves only a frame at the same place.
    static COUNTED: [Cell<(usize, usize)>; MAX_COUNTED] = const { [const { Cell::new((0, 0)) }; _] };
    /// The depths in the room at which the deep tuned frames began, in rising order, and how many those are. Some may have ended.
    static DEEP: ([Cell<u32>; MAX_DEEP], Cell<usize>) = const { ([const { Cell::new(0) }; _], Cell::new(0)) };
}

/// What a new thread is told. It is not on the heap, as a thread that frees anything makes glibc reserve an arena.
struct Start {
    /// Zero while it is free.
    stack_bytes: AtomicUsize,
    room_bytes: AtomicUsize,
    routine: AtomicUsize,
    argument: AtomicPtr<c_void>,
}

/// It is returned in two registers.
#[repr(C)]
pub(crate) struct ThreadCall(pub usize, pub *mut c_void);

impl Start {
    const fn new() -> Self {
        Self {
            stack_bytes: AtomicUsize::new(0),
            room_bytes: AtomicUsize::new(0),
            routine: AtomicUsize::new(0),
            argument: AtomicPtr::new(std::ptr::null_mut()),
        }
    }
}

/// Call it once tuned code has been loaded, on any thread.
pub(super) fn prepare(main_room: Range<usize>) {
    FIRST_LIMIT.get_or_init(limit);
    MAIN_ROOM.get_or_init(|| main_room);
    // Later, a filter may forbid asking which thread this is.
    room();
}

fn limit() -> u64 {
    Limits::get().stack_bytes.unwrap_or(u64::MAX)
}

#[inline(always)]
fn stack_pointer() -> usize {
    let pointer;
    // SAFETY: it reads a register.
    unsafe { std::arch::asm!("mov {}, rsp", out(reg) pointer, options(nomem, nostack, preserves_flags)) };
    pointer
}

#[inline]
fn room() -> Range<usize> {
    #[cold]
    fn find() -> [usize; 2] {
        // SAFETY: these have no preconditions.
        let is_main = !MAIN_IS_FOUND.load(Relaxed) && !is_filtered() && unsafe { libc::gettid() == libc::getpid() };
        let main_room = MAIN_ROOM.get().filter(|_| is_main).inspect(|room| FLOOR.set(room.start));
        MAIN_IS_FOUND.fetch_or(main_room.is_some(), Relaxed);
        let room = if is_main { main_room.map(|room| [room.end; 2]) } else { Some([0; 2]) };
        ROOM.set(room);
        room.unwrap_or_default()
    }
    let [start, end] = ROOM.get().unwrap_or_else(find);
    start..end
}

/// Extends the main thread's room to a step below `here`, if that is allowed.
#[cold]
fn extend_room(here: usize) -> bool {
    if !is_filtered() && FIRST_LIMIT.get().is_some_and(|&first| limit() >= first) {
        ROOM.set(Some([FLOOR.get().max(here - STEP_BYTES), room().end]));
    } else {
        FLOOR.set(0);
    }
    room().contains(&here)
}

/// Notes a tuned frame at this depth in the room, unless there are too many.
fn admit(depth_bytes: usize) -> bool {
    DEEP.with(|(depths, count)| {
        if depth_bytes < SHALLOW_BYTES {
            count.set(0);
            return true;
        }
        let Ok(depth) = u32::try_from(depth_bytes) else { return false };
        // Those that began no higher up have ended.
        let above = depths[..count.get()].iter().rposition(|other| other.get() < depth).map_or(0, |last| last + 1);
        let Some(entry) = depths.get(above) else { return false };
        entry.set(depth);
        count.set(above + 1);
        true
    })
}

/// Any answer but the two that have names is a ticket for [`farside_end_frame`].
#[unsafe(no_mangle)]
#[unsafe(naked)]
extern "C" fn farside_begin_frame() -> usize {
    std::arch::naked_asm!(".cfi_startproc", "mov rdi, [rsp]", "jmp {begin}", ".cfi_endproc", begin = sym begin_frame)
}

/// The asking `function` is known by its return address.
extern "C" fn begin_frame(function: usize) -> usize {
    let here = stack_pointer();
    let room = room();
    let is_in_room =
        room.contains(&here) || FLOOR.get() != 0 && (FLOOR.get()..room.start).contains(&here) && extend_room(here);
    if is_in_room && admit(room.end - here) {
        return FRAME_IS_FREE;
    }
    COUNTED.with(|counted| {
        let is_caller =
            |(place, other): (usize, usize)| other == function && (here + 1..here + SHALLOW_BYTES).contains(&place);
        if counted.iter().any(|entry| is_caller(entry.get())) {
            return FRAME_IS_REFUSED;
        }
        let with = |place| counted.iter().find(|entry| entry.get().0 == place);
        with(here).or_else(|| with(0)).inspect(|entry| entry.set((here, function))).map_or(FRAME_IS_REFUSED, |_| here)
    })
}

#[unsafe(no_mangle)]
extern "C" fn farside_end_frame(ticket: usize) {
    COUNTED.with(|counted| counted.iter().filter(|entry| entry.get().0 == ticket).for_each(|entry| entry.set((0, 0))));
}

/// Calls `create` with what makes a thread note its stack and the room in it, and then run `routine`. Both return zero or an error.
pub(super) fn start_thread(
    stack_bytes: usize,
    room_bytes: usize,
    routine: Routine,
    argument: *mut c_void,
    create: impl FnOnce(Routine, *mut c_void) -> c_int,
) -> c_int {
    let take = |start: &&Start| start.stack_bytes.compare_exchange(0, stack_bytes, Acquire, Relaxed).is_ok();
    let Some(start) = STARTS.iter().find(take) else { return create(routine, argument) };
    start.room_bytes.store(room_bytes, Relaxed);
    start.routine.store(routine as usize, Relaxed);
    start.argument.store(argument, Relaxed);
    let error = create(run_thread, std::ptr::from_ref(start).cast_mut().cast());
    if error != 0 {
        start.stack_bytes.store(0, Release);
    }
    error
}

extern "C" fn note_room(start: &Start) -> ThreadCall {
    let (call, top) = (ThreadCall(start.routine.load(Relaxed), start.argument.load(Relaxed)), stack_pointer());
    ROOM.set(Some([top - start.room_bytes.load(Relaxed), top]));
    bounds::note_new_thread(start.stack_bytes.swap(0, Release));
    call
}

/// Defines a thread's routine that calls `$prepare`, and jumps to the [`ThreadCall`] that it returns. That leaves no frame behind,
/// which a cancelled thread would have to unwind.
macro_rules! before_routine {
    ($name:ident, $prepare:path) => {
        #[unsafe(naked)]
        unsafe extern "C" fn $name(start: *mut std::ffi::c_void) -> *mut std::ffi::c_void {
            std::arch::naked_asm!(
                ".cfi_startproc",
                "push rax", ".cfi_adjust_cfa_offset 8",
                "call {}",
                "pop rdi", ".cfi_adjust_cfa_offset -8",
                "mov rdi, rdx", "jmp rax",
                ".cfi_endproc",
                sym $prepare,
            )
        }
    };
}
pub(crate) use before_routine;

before_routine!(run_thread, note_room);

/// A stack that the program provides may be one of its local variables. The room then ends below that.
fn avoid(stack: &libc::stack_t) {
    let (room, low) = (room(), stack.ss_sp.addr());
    bounds::exclude(low);
    if room.contains(&low) || FLOOR.get() != 0 && (FLOOR.get()..room.start).contains(&low) {
        ROOM.set(Some([room.start.min(low), low]));
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sigaltstack(new: *const libc::stack_t, old: *mut libc::stack_t) -> c_int {
    // SAFETY: the caller's contract is passed on. If the kernel could read the new stack, so can we.
    unsafe {
        let result = libc::syscall(libc::SYS_sigaltstack, new, old);
        if let Some(new) = new.as_ref().filter(|_| result == 0) {
            avoid(new);
            crate::c_library::small_stacks::note_stack_for_signals(new.ss_sp.addr());
        }
        if result == 0 { 0 } else { -1 }
    }
}

/// Its arguments vary, so it keeps their registers and jumps to glibc's.
#[unsafe(no_mangle)]
#[unsafe(naked)]
unsafe extern "C" fn makecontext() {
    extern "C" fn note_stack(context: &libc::ucontext_t) -> usize {
        avoid(&context.uc_stack);
        crate::c_library::small_stacks::note_stack(context.uc_stack.ss_size);
        // SAFETY: only its address is used.
        unsafe { next!(c"makecontext" as unsafe extern "C" fn()) as usize }
    }
    std::arch::naked_asm!(
        ".cfi_startproc",
        "push rdi", "push rsi", "push rdx", "push rcx", "push r8", "push r9", "push rax", ".cfi_adjust_cfa_offset 56",
        "call {note_stack}", "mov r11, rax",
        "pop rax", "pop r9", "pop r8", "pop rcx", "pop rdx", "pop rsi", "pop rdi", ".cfi_adjust_cfa_offset -56",
        "jmp r11",
        ".cfi_endproc",
        note_stack = sym note_stack,
    )
}
