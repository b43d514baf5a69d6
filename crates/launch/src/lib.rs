//! What `farside run` hands to a job, and what the job hands back.
//!
//! `farside run` starts a detached *agent*, which talks to the directory, and then becomes the job by `exec`. The two
//! share one socket. Each program that the job runs finds it in its [`Handover`], gets its [`Settings`], and follows the
//! cluster's membership through the [`Feed`]. So no etcd client and no asynchronous runtime lives in the job's address space.
//! A child finds the agent by an [`Invitation`] instead, and all of them share the job's [`SharedJobState`].
//!
//! **Invariant:** this crate knows nothing of etcd or of far addresses.

mod early_release;
mod enquiry;
mod feed;
pub mod forks;
mod handover;
mod invitation;
mod job_state;
mod layout;
mod link;
pub mod memory;
mod orphaned_heaps;
mod program;
pub mod proxy;
mod runtime;
mod samples;
mod settings;
mod stats;
mod sums;
mod unseen;
mod windows;

pub use early_release::{EarlyRelease, ReleaseStage};
pub use enquiry::Enquiry;
pub use farside_wire::Member;
pub use feed::{Event, Feed, Hold, Report};
pub use handover::{
    Admission, CHILDREN_VARIABLE, HANDOVER_VARIABLE, Handover, PADDING_VARIABLE, PRELOAD_VARIABLE, Welcome, accept,
    send_admission, send_welcome,
};
pub use invitation::{Call, Door, Invitation, Wish};
pub use job_state::{ProcessSlot, SharedJobState};
pub use layout::{allows_own_addresses, most_argument_bytes, with_own_addresses};
pub use link::Link;
pub use orphaned_heaps::OrphanedHeaps;
pub use program::{
    HAS_SANITIZER, can_be_far, check_program, grants_privileges, is_a_program, is_executable, names_sanitizer,
    suits_a_child,
};
pub use runtime::Runtime;
pub use samples::{Build, Cost, Costs, Findings, Registers, Sample, Samples, ThreadTime};
pub use settings::{Governing, Settings, Without};
pub use stats::{BudgetSample, LenderStats, LineStats, LoopStats, Overhead, PrefetchStats, SectionStats, Stats};
pub use unseen::Unseen;
pub use windows::{LEAST_WINDOW_BYTES, Windows};

/// The status of a job that was refused before it started (`EX_CONFIG`).
pub const EXIT_REFUSED: i32 = 78;
/// The status of a job that could not start now, or has lost a helper process, and may succeed if it is tried again (`EX_TEMPFAIL`).
pub const EXIT_TRY_AGAIN: i32 = 75;
/// The status of a job that has thrashed for longer than it was allowed to.
pub const EXIT_THRASHED: i32 = 71;
