//! The gate: brings a job the system calls that concern its far memory, however they are made.
//!
//! Standing in for the C library's functions is not enough. The C library calls itself directly, and programs use the
//! `syscall` instruction. So `farside run` installs a seccomp filter, which stops the calls that match the [`RULES`].
//!
//! ```text
//!  a thread's call ─► filter ─► gatekeeper ─► the job's `Gate` ─► a result, or "proceed"
//!                       │           └─► "proceed", if the caller is not a job
//!                       └─► the kernel, if no rule matches or the call comes through `bypass`
//! ```
//!
//! A filter is inherited by every descendant, for good, and only one can have a listener. That is why the listener
//! belongs to a process of its own, the [`gatekeeper`], which outlives them all and serves any of them that is a job.

mod addresses;
mod bypass;
mod c_library;
mod calls;
mod children;
mod filter;
mod foreign;
pub mod gatekeeper;
mod handing_back;
pub mod instructions;
mod job;
pub mod limits;
mod listener;
mod messages;
mod rules;
mod same_memory;
mod sources;
mod syncs;
mod threads;
mod tracee;
mod trial;
mod unseen;

pub use addresses::{LOW_ADDRESSES, main_stacks, usual_range_at};
pub use bypass::bypass;
pub use c_library::CLibrary;
pub use children::{UNSEEN_ADVICE, has_called_exec, has_memory, tell_process};
pub use filter::install;
pub use handing_back::take_calls_back;
pub use job::{
    Gate, abandon_preparation, allow_tracing, announce_local_program, entrust_child, gatekeeper_id, is_behind_gate,
    own_mappings, prepare_without_threads, sync_from_outside, unseen_mappings,
};
pub use rules::{
    DEVICE_MAPPINGS, MADV_GUARD_INSTALL, MIN_FAR_BYTES, PAGEMAP_SCAN, REQUEST_ADVICE, RULES, When, is_gated, sets_user,
};
pub use syncs::Syncer;
pub use threads::file_of;
pub use trial::run_filter;

use std::ffi::{c_int, c_long};

/// glibc's `SIGSETXID`, which programs cannot block or handle. Every forked child of a job has the runtime's handler for it.
pub const CHILDRENS_SIGNAL: c_int = 33;

/// A system call.
#[derive(Clone, Copy, Debug)]
pub struct Call {
    /// One of `libc::SYS_*`.
    pub number: c_long,
    /// The registers. Those that the call does not use, and the upper halves of its `int`s, hold garbage.
    pub arguments: [usize; 6],
    /// The id of the thread that waits for it, if that is not the thread that decides it.
    pub thread: Option<i32>,
}

impl Call {
    /// A call with up to six arguments.
    pub fn new(number: c_long, given: &[usize]) -> Self {
        Self { number, arguments: std::array::from_fn(|index| given.get(index).copied().unwrap_or(0)), thread: None }
    }

    /// An argument that the kernel reads as an `int`.
    #[expect(clippy::cast_possible_truncation, reason = "so does the kernel")]
    pub fn int(&self, index: usize) -> c_int {
        (self.arguments[index] as u32).cast_signed()
    }
}

/// What becomes of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The kernel runs it unchanged, on the thread that made it.
    Proceed,
    /// It returns this value, or fails with this `errno`.
    Return(Result<usize, c_int>),
}
