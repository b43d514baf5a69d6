//! The general tier: what the general versions of loops and functions, their speculative twins, and the runtime agree on.
//!
//! General code sends every access through the shared cache, and counts a *step* at each iteration and each call. When its
//! [`Pace`] says so, it hands its live values to `farside_run_ahead`, which runs the function's [`Twin`] from that place.
//!
//! | Call | When |
//! |---|---|
//! | `farside_register_twins(*TwinOf, count)` | A module starts. `farside_forget_twins` undoes it when the module is unloaded. |
//! | `farside_thread_pace() -> *Pace` | A shared library needs the thread's [`Pace`]. |
//! | `farside_runs_general(*Nest) -> bool` | After an entry that has chosen a timed version without a frame. |
//! | `farside_wants_general(*Nest) -> bool` | Before a poll in an inner loop of a planned version. |
//! | `farside_overstayed(*Nest) -> allowance` | An inner loop of an original version is [`OVERSTAY`] beyond its allowance. Zero means that the general version is to go on. |
//! | `farside_run_ahead(*Pace, twin, entry, values, bytes, stack_pointer)` | A step is due. |
//! | `farside_twin_load(*Episode, address, bytes) -> Answer` | A twin's load missed its [`View`]. The answer is where to read. |
//! | `farside_twin_store(*Episode, address, bytes, is_unknown) -> pointer` | The same for a store. |
//! | `farside_twin_refuel(*Episode) -> bool` | [`Episode::fuel`] has run out. False means that the twin must leave its loop, or return. |
//! | `farside_twin_cross(*Episode, level)` | A twin is at the header of a loop that is not within the [`Episode::boundary`]. |
//! | `farside_twin_find(*Episode, function, instruction_set) -> twin` | A call through a pointer, or into another module. Null skips it. |
//! | `farside_twin_library(*Episode, Library, a, b, c) -> Answer` | A call to a function of the C or C++ library. |
//!
//! The runtime may copy a twin's stack during any of its calls, and return from that call any number of times.

/// The iterations for which an original version waits for its outermost loop, before it asks from an inner one.
pub const OVERSTAY: usize = 1024;
/// The room for a call's arguments, its result, or the live values at a loop's header.
pub const VALUES_BYTES: usize = 2048;
/// How many [`View`]s an episode has. An address uses the one of its sector's number, modulo this.
pub const VIEWS: usize = 512;
/// How many branches have a history of their own.
pub const HISTORIES: usize = 4096;
/// A step is due even in a deep frame, once [`Pace::countdown`] is this far below zero.
pub const PATIENCE_STEPS: i64 = 4096;

/// A function's speculative copy. It takes its values from [`Episode::values`], with a bit in `unknown` for each argument,
/// and starts at the function's entry (0) or at a numbered loop. It is safe to call with any values.
pub type Twin = unsafe extern "C" fn(episode: *mut Episode, unknown: u64, entry: u32);

/// The [`TwinOf::instruction_set`] that every processor has.
pub const BASIC_INSTRUCTION_SET: u64 = 0;

/// A row of a module's table of twins.
#[repr(C)]
pub struct TwinOf {
    /// The real function's address.
    pub function: usize,
    /// Its twin.
    pub twin: Twin,
    /// The processor that it needs. Unless that is the basic one, only twins with the same number may call it.
    pub instruction_set: u64,
}

/// When a thread next runs ahead. An executable defines it, as the thread-local `farside_pace`. All of it is a hint.
#[repr(C)]
pub struct Pace {
    /// Each step takes one off. A step is due below zero.
    pub countdown: i64,
    /// But not while the stack pointer is below this: a twin that starts so deep returns before it has got far.
    pub floor: usize,
    /// General code sets this before a call, and the callee then runs its general version too.
    pub is_general_call: bool,
    /// The address from which general code last loaded the head of a list. An episode may start in the middle of its walk.
    pub list: usize,
}

/// The part of a thread's speculative state that twins use inline.
#[repr(C)]
pub struct Episode {
    /// The steps until the next call to `farside_twin_refuel`.
    pub fuel: i64,
    /// The next free address for a twin's local variables. Such addresses exist only in the overlay.
    pub variables: usize,
    /// A twin that starts with a lower stack pointer returns at once.
    pub stack_limit: usize,
    /// See [`VALUES_BYTES`]. Each value starts at a multiple of eight.
    pub values: [u8; VALUES_BYTES],
    /// What an access uses if it has no place.
    pub sink: [u8; crate::SECTOR_BYTES],
    /// A translation cache, from addresses to the bytes that speculation sees there.
    pub views: [View; VIEWS],
    /// What each branch has lately done.
    pub histories: [u16; HISTORIES],
    /// A loop's *level* is its stack pointer less its depth in its function, so inner loops have lower ones. This is the lowest
    /// level whose headers call `farside_twin_cross`.
    pub boundary: usize,
}

/// One sector, as speculation sees it.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct View {
    /// The sector's address. If there is none, an address that belongs to another view.
    pub readable: usize,
    /// The same, but only if the bytes are a private copy.
    pub writable: usize,
    /// What to add to an address to find its byte.
    pub shift: usize,
    /// A bit for each byte whose value is not known.
    pub unknown: u64,
}

/// A word, which may not be known.
#[repr(C)]
pub struct Answer {
    /// The word, or any word.
    pub value: usize,
    /// Non-zero if it is not known.
    pub is_unknown: usize,
}

/// What the runtime imitates for twins. A pointer that is not known is passed as null.
#[repr(u32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Library {
    /// `malloc` and its kin. The block holds a copy of `b` bytes at `a`.
    Allocate,
    /// `memmove`.
    Copy,
    /// `memset`.
    Fill,
    /// `memcmp`.
    Compare,
    /// `strncmp`.
    CompareStrings,
    /// `memchr`.
    Find,
    /// `strlen`.
    Length,
    /// libstdc++'s `_Hash_bytes`.
    Hash,
    /// `pthread_mutex_lock`, which succeeds.
    Lock,
    /// `strchr`.
    FindCharacter,
    /// A function that reads the strings at `a` and `b`, with an unknown result.
    ReadStrings,
    /// A function that reads `c` bytes at `b`, and returns `a`.
    ReadBytes,
    /// `strtol`.
    ParseInteger,
    /// `strtod`.
    ParseFloat,
    /// `fgets`.
    ReadLine,
    /// POSIX's `getline`.
    ReadLineToBlock,
    /// `std::getline`.
    ExtractLine,
    /// `>>` into a string.
    ExtractWord,
    /// `>>` into an integer of `c` bytes.
    ExtractInteger,
    /// `>>` into a floating-point number of `c` bytes.
    ExtractFloat,
    /// `std::istream::read`.
    ExtractBytes,
    /// `std::ios::init`.
    AttachBuffer,
    /// `std::stringbuf::_M_sync`.
    OpenString,
    /// No call, but the start of a walk along the list whose head is at `a`. It may be a hash table's.
    WalkList,
    /// Comes before libstdc++'s `_M_need_rehash`, for a table of `c` elements whose policy is at `a`.
    MayRehash,
    /// OpenMP's `__kmpc_dispatch_next`. Which chunk a thread gets next is up to the others, so its twin stops there.
    NextChunk,
    /// `>>` into the character at `b`; or, if `c` is zero, `std::istream::get` into it.
    ExtractCharacter,
    /// The `std::istream::get` that returns its character.
    GetCharacter,
    /// `std::istream::peek`.
    PeekCharacter,
    /// `std::istream::ignore`.
    Ignore,
    /// `strtok_r`; or `strtok`, if `c` is null.
    NextToken,
    /// `strsep`.
    NextField,
    /// The first two arguments of `sscanf`.
    BeginTextScan,
    /// The first two arguments of `fscanf`.
    BeginFileScan,
    /// Each further argument of either. The last gives the call's result.
    ScanField,
}
