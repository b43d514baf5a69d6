//! What instrumented code and the profiler agree on.
//!
//! An instrumented function begins with `farside_profile_enter`, which gives it this thread's [`Counts`]. It bumps its
//! counters and keeps the shadow stack inline, and calls the profiler for each access.

use std::sync::atomic::{AtomicU32, AtomicU64};

/// `fn(&Descriptor) -> &Counts`
pub const ENTER: &str = "farside_profile_enter";
/// `fn(&Counts, probe: u32, address)`
pub const ACCESS: &str = "farside_profile_access";
/// `fn(&Counts, probe: u32, address, bytes: usize)`
pub const BULK: &str = "farside_profile_bulk";

/// The depth at which the shadow stack wraps around. Only its top is ever read.
pub const STACK_DEPTH: usize = 256;

/// A mutable global that describes one instrumented function.
#[derive(Debug)]
#[repr(C)]
pub struct Descriptor {
    /// Its name in the profile.
    pub id: u64,
    /// How many probes it has.
    pub probe_count: u32,
    /// How many counters.
    pub counter_count: u32,
    /// The profiler's own number for it; 0 until it first runs.
    pub slot: AtomicU32,
}

/// One thread's counts for one function.
#[derive(Debug)]
#[repr(C)]
pub struct Counts {
    /// The thread's shadow stack.
    pub stack: &'static ShadowStack,
    /// The first of the function's counters.
    pub counters: &'static AtomicU64,
}

/// The calls that a thread is inside of.
#[derive(Debug)]
#[repr(C)]
pub struct ShadowStack {
    /// How many of the running functions make calls.
    pub depth: AtomicU64,
    /// The latest call of each, at its depth modulo [`STACK_DEPTH`].
    pub calls: [AtomicU64; STACK_DEPTH],
}
