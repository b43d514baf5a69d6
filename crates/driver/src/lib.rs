//! The tools that build a program for far memory.
//!
//! ```text
//! cargo-farside ─► rustc ─┐
//!                         ├─► farside-cc ─► clang ─► farside-ld ─► lld ─► job ─► farside-tune ─► job.tuned
//! make, CMake ────────────┘
//! ```
//!
//! **Invariant:** clang parses the user's command lines, and lld has the last word on any link that we cannot improve.
//! We only add to what they are given, so whatever builds with the stock tools builds with these.
//!
//! **Invariant:** an executable or a shared library carries all that is needed to link it again, apart from the system's own libraries.

pub mod cargo;
pub mod compiler;
pub mod link;
mod packages;
mod progress;
mod scratch;
mod seal;
mod section;
mod streams;
mod toolchain;
pub mod tune;

use std::process::ExitCode;

/// Ends a tool: an error becomes a line on standard error.
pub fn exit(tool: &str, outcome: anyhow::Result<ExitCode>) -> ExitCode {
    outcome.unwrap_or_else(|error| {
        eprintln!("{tool}: error: {error:#}");
        ExitCode::FAILURE
    })
}
