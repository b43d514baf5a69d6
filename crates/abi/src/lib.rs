//! What compiled loops and the runtime agree on: the far address range, a few `repr(C)` layouts, and the calls below.
//!
//! The pass describes each loop nest that it rewrites in a [`Nest`]. A thread that runs the nest has a *frame* for it: a
//! [`Header`], an [`AccessSlot`] for each access, and a [`Runahead`] for each runahead slice. An access tests its slot
//! inline, with the code of `farside-fast-paths`, and calls the runtime only when that test misses.
//!
//! Nothing in a [`Nest`] can make a program wrong, as long as each [`Access`] tells the truth about its width and its
//! [`Effect`], and obeys the rules of its section's [`Kind`].
//!
//! # Versions
//!
//! A tuned program has all of this compiled in, and meets whichever runtime its machine has. So each tuned file first calls
//! `farside_load_3`, whose number moves on whenever an address, a layout or a call's meaning changes, or earlier tunings are known to be
//! wrong. The runtime keeps each earlier name, and refuses those who call it.
//!
//! # Calls of a nest
//!
//! | Call | When |
//! |---|---|
//! | `farside_enter_2(*Nest) -> Entry` | Before a nest. The [`Entry`] says which version to run. It is an acquire. |
//! | `farside_ran(*Nest, iterations)` | The original version has stopped, and its entry asked for it to be timed. |
//! | `farside_leave(frame)` | On every exit, and before every call or atomic that may synchronise. It is a release. |
//! | `farside_resume(*Nest) -> frame` | After such a call, on its unwind edge too. Never null, but maybe another frame. |
//! | `farside_poll(frame, *Nest, may_switch) -> frame` | Between iterations, when [`Header::countdown`] has run out. It may leave, let a signal in, and resume. Null, which only a loop that may switch gets, means that it has left and must enter again. |
//! | `farside_acquire(frame)` | After such an atomic, instead of leaving and resuming, if the nest buffers no store. |
//! | `farside_guard_block(frame, block)` | The allocator is about to free or move a far block, or has just filled one. |
//! | `farside_log_copy(frame, to, from, bytes) -> bytes` | In a nest with a growth log, instead of a copy's guards. The copy then has the length that is returned. |
//! | `farside_log_free(frame, block) -> block`, `farside_log_realloc(frame, block, bytes) -> block` | Likewise, instead of guarding a block that is to be freed or resized. The allocator is then called only if the result is null. |
//! | `farside_reach(*AccessSlot, address, bytes)` | An access that always runs in place missed its view. It then runs unchanged. |
//! | `farside_miss(*AccessSlot, address) -> pointer` | A buffered access missed. It must use the pointer before any other call. |
//! | `farside_validate(*AccessSlot, address) -> int` | An atomic load was served from a buffer. Zero means: use the address instead. |
//! | `farside_copy_out(*AccessSlot, address, bytes, copy) -> pointer` | A call is about to read a range of a hashed gather. `copy` has room for [`MAX_WIDTH`]. |
//! | `farside_look_ahead(*Runahead, *SliceDescriptor, arguments)` | [`Runahead::countdown`] has run out. |
//! | `farside_miss_ahead(*AccessSlot, address, order) -> pointer` | A slice's access missed. Null means that the bytes are not here yet. |
//! | `farside_expect(address, bytes, writes)` | A long copy or fill is about to sweep this range. |
//! | `farside_may_reorder(array) -> int` | A stable sort begins. Zero means: merge in the library's order. It needs no frame. |
//!
//! # Calls into the shared cache
//!
//! These need no frame. An access looks its line up in [`Reaches`], and calls unless the line is mapped, or its page
//! has a bit in the array that the global `farside_split_pages` points to. `scratch` is on the stack.
//!
//! | Call | What it does |
//! |---|---|
//! | `farside_load(address, bytes, scratch)`, `farside_store(address, bytes, scratch)` | A plain access. With `_1`, `_4`, `_8` or `_16` after the name, one of that width. |
//! | `farside_load_string(address, scratch) -> pointer` | Copies a string of up to [`MAX_WIDTH`] bytes, or declines. |
//! | `farside_load_atomic(address, width, scratch) -> int` | Loads into two words of `scratch`, or declines with zero. |
//! | `farside_exchange(address, width, scratch) -> int` | Stores the first word if memory still holds the second. |
//! | `farside_compare(left, right, bytes) -> int` | `memcmp`. |
//! | `farside_find(start, byte, bytes) -> pointer` | `memchr`. |
//! | `farside_copy(to, from, bytes)`, `farside_fill(to, byte, bytes)` | `memmove` and `memset`. |
//! | `farside_lock(mutex) -> int`, `farside_unlock(mutex) -> int` | `pthread_mutex_lock` and `pthread_mutex_unlock`. |
//!
//! # Calls of a function that may recurse
//!
//! | Call | What it does |
//! |---|---|
//! | `farside_begin_frame() -> ticket` | Says whether the stack has room for its tuned frame: [`FRAME_IS_REFUSED`], [`FRAME_IS_FREE`], or a ticket. |
//! | `farside_end_frame(ticket)` | The frame that had that ticket has returned. |
//!
//! A function that may be called on a stack of the program's own making first reads the runtime's variable `farside_own_stack`. That is the
//! offset from the thread pointer of two words: the start and the end of the addresses at which the thread may have tuned frames.

mod buffers;
mod frame;
pub mod general;
mod nest;
pub mod profile;

use std::sync::atomic::{AtomicPtr, AtomicUsize};

pub use self::buffers::*;
pub use self::frame::*;
pub use self::nest::*;

/// The function must run its plain copy. It is zero, which is what a library takes for the answer if there is no runtime.
pub const FRAME_IS_REFUSED: usize = 0;
/// It may run its tuned body, and need not say when that ends.
pub const FRAME_IS_FREE: usize = 1;

/// If this variable is `true`, tuned code also runs on the stacks that a program provides itself, such as those of fibers.
// It spares their loops the page faults. Off by default because tuned frames are larger, and would overwrite what lies below a nearly
// full stack. Turn it on if every such stack has a guard page, or some KiB to spare. See journal/tuned-frames-on-fibers.md.
pub const TUNED_FIBERS_VARIABLE: &str = "FARSIDE_TUNED_FIBERS";

/// The file name and soname of the library that every program built with Farside's compilers depends on.
pub const RUNTIME_LIBRARY: &str = "libfarside_runtime.so";
/// The name of an ELF note. An executable has it if its loops keep their buffers over C++'s `new` or `delete`.
pub const TRUSTS_NEW_NOTE: &str = "Farside: trusts new";
/// The status of a job whose data stayed unreachable for the whole timeout (`EX_UNAVAILABLE`).
pub const EXIT_UNREACHABLE: i32 = 69;

/// The status of a job that needs what cannot be made right on far memory, or that cannot start (`EX_CONFIG`).
pub const EXIT_REFUSED: i32 = 78;
/// The LLVM that the pass links. It cannot read the bitcode of a later one.
pub const LLVM_MAJOR: u32 = 22;

/// The first far address. It is fixed, so that compiled code can treat it as a constant.
///
/// No layout of the kernel's reaches the range, even with `vm.mmap_rnd_bits=32`. Executables and libraries usually lie above
/// `0x5555 << 32`. Libraries lie below `0x1556 << 32` if the stack has no limit, and below `0x3aab << 32` under `setarch -L`.
pub const FAR_BASE: usize = 4 << FAR_BITS;
/// The width of an offset in [`FAR_RANGE`].
pub const FAR_BITS: u32 = 44;
/// All far addresses.
pub const FAR_RANGE: std::ops::Range<usize> = FAR_BASE..FAR_BASE + (1 << FAR_BITS);
/// The smallest unit in which memory is mapped.
pub const PAGE_BYTES: usize = 4096;
/// A line: the huge page in which far memory is mapped, and in which objects are striped over lenders.
pub const LINE_BYTES: usize = 2 << 20;
/// A sector: the unit in which the shared cache holds and moves bytes.
pub const SECTOR_BYTES: usize = 64;
/// The widest access that a section may buffer, and the widest gathered record, in bytes.
pub const MAX_WIDTH: usize = 256;
/// A nest keeps its frame, and so keeps signals waiting, over a copy, a fill or a comparison of up to so many bytes.
pub const BRIEF_RANGE_BYTES: u64 = 1 << 20;

/// How a far line is best reached. Using the address itself is right in any case.
#[repr(u8)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// Through the runtime, which decides.
    Elsewhere = 0,
    /// By its address.
    Mapped = 1,
    /// Through the shared cache.
    Shared = 2,
}

/// The type of the runtime's global `farside_reaches`.
#[repr(C)]
#[derive(Debug)]
pub struct Reaches {
    /// How many far lines there are. Outside a job there are none.
    pub lines: AtomicUsize,
    /// A [`Reach`] for each.
    pub table: AtomicPtr<u8>,
}

#[cfg(test)]
mod versions {
    use super::*;

    #[test]
    fn what_is_compiled_in_changes_only_with_the_name_of_the_entry() {
        let descriptors = [size_of::<Nest>(), size_of::<Section>(), size_of::<Access>(), size_of::<SliceDescriptor>()];
        let frames = [size_of::<Header>(), size_of::<AccessSlot>(), size_of::<Runahead>(), size_of::<Reaches>()];
        assert_eq!(
            (FAR_BASE, FAR_BITS, descriptors, frames),
            (4 << 44, 44, [40, 40, 28, 32], [64, 128, 128, 16]),
            "these are version 2's"
        );
    }
}
