//! What `farside run` hands to a job, and what the job hands back.
//!
//! `farside run` starts a detached *agent*, which talks to the directory, and then becomes the job by `exec`. The two
//! share one socket. The job finds it with [`inherit`], reads its [`Settings`] from it, and then follows the cluster's
//! membership through the [`Feed`]. So no etcd client and no asynchronous runtime lives in the job's address space.
//!
//! **Invariant:** this crate knows nothing of etcd or of far addresses.

mod feed;
mod link;
mod samples;
mod settings;
mod stats;

pub use farside_wire::Member;
pub use feed::{Event, Feed, HANDOVER_VARIABLE, Report, handover_value, inherit, send_settings};
pub use link::Link;
pub use samples::{Cost, Costs, Findings, Registers, Sample, Samples, ThreadTime};
pub use settings::{Governing, Settings, Without};
pub use stats::{BudgetSample, LenderStats, LineStats, Overhead, PrefetchStats, SectionStats, Stats};

/// The status of a job that was refused before it started (`EX_CONFIG`).
pub const EXIT_REFUSED: i32 = 78;
