//! The settings of one run.

use std::path::PathBuf;
use std::time::Duration;

use farside_wire::{JobId, Member, Secret, Whole};
use serde::{Deserialize, Serialize};

/// Everything that a job needs to start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settings {
    /// The identity of this program's heap.
    pub job: JobId,
    /// Its place in the [`SharedJobState`](crate::SharedJobState).
    pub slot: usize,
    /// Otherwise they allocate locally, and only a forked one that syncs joins the job.
    pub has_far_children: bool,
    /// `None` if no child can join.
    pub invitation: Option<crate::Invitation>,
    /// The cluster's secret; in a program of the job, only its heap's key.
    pub secret: Secret,
    /// The most to which the [budget](crate::SharedJobState::budget_bytes) could ever be raised.
    pub machine_bytes: u64,
    /// The bound on its far memory, counting one copy.
    pub far_limit_bytes: Option<u64>,
    /// The heap for which lenders hold memory, or 0.
    pub reserved_bytes: u64,
    /// How long a read waits while both copies are unreachable.
    pub unreachable_timeout: Duration,
    /// Whether it waits without a limit while it lacks only a second host.
    pub awaits_second_host: bool,
    /// Whether it ends when the lenders have no room for an allocation.
    pub exits_if_full: bool,
    /// The mechanisms that are switched off.
    pub without: Without,
    /// How the governor chooses.
    pub governing: Governing,
    /// Where to write [`Stats`](crate::Stats); absolute.
    pub stats_path: Option<PathBuf>,
    /// A call from the usual addresses that returns to one of these offsets in its page can set a handler unseen, or place code that does.
    pub unseen_offsets: Vec<usize>,
    /// The lenders at the job's start.
    pub members: Vec<Member>,
    /// What the job was due when this program started.
    pub whole: Whole,
}

/// How a job chooses among the ways of running each loop.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Governing {
    /// Each keeps to its plan unless it crawls.
    #[default]
    Measured,
    /// Likewise, but each begins from what it has cost in an earlier run.
    Learnt(Vec<crate::LoopStats>),
    /// It keeps to the plan.
    Off,
    /// At random, once a millisecond. That tests that no change of way alters a result.
    Restless,
    /// Every loop that has a general version runs that, so that the general tier can be tested and timed alone.
    General,
}

/// The switches of `--without`. `true` means switched *off*.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Without {
    /// Nothing is fetched before it is needed.
    pub prefetch: bool,
    /// Lines are not retired behind the work.
    pub hints: bool,
    /// Whole rows move instead of selected fields.
    pub fields: bool,
    /// One generic mapped section with read-ahead serves everything.
    pub sections: bool,
    /// Requests ignore the lenders' credits.
    pub credits: bool,
    /// Dirty lines are not cleaned continuously.
    pub pacing: bool,
    /// Reads always go to a slab's first copy, and hot slabs stay where they are.
    pub balancing: bool,
    /// Compressing writes and large replies while the link is the narrowest place.
    pub packing: bool,
    /// Far memory has only small pages.
    pub huge_pages: bool,
    /// Pages are copied, and never moved.
    pub moves: bool,
}
