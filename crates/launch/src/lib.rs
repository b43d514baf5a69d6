//! What `farside run` hands to a job, and what the job hands back.
//!
//! `farside run` starts a detached *agent*, which talks to the directory, and then becomes the job by `exec`. The two
//! share one socket. The job finds it with [`inherit`], reads its [`Settings`] from it, and then follows the cluster's
//! membership through the [`Feed`]. So no etcd client and no asynchronous runtime lives in the job's address space.
//!
//! **Invariant:** this crate knows nothing of etcd or of far addresses.

mod feed;
mod link;
mod settings;
mod stats;

pub use farside_wire::Member;
pub use feed::{Event, Feed, HANDOVER_VARIABLE, handover_value, inherit};
pub use link::Link;
pub use settings::{Settings, Without};
pub use stats::{BudgetSample, LenderStats, PrefetchStats, SectionStats, Stats};

/// The status of a job that was refused before it started (`EX_CONFIG`).
pub const EXIT_REFUSED: i32 = 78;
