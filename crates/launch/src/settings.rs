//! The settings of one run.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Everything that a job needs to start. It holds the cluster's secret, so it has no `Debug`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Settings {
    /// The job's identity: random, never zero.
    pub job: u64,
    /// The cluster's secret, as read from its file and stripped of surrounding white space.
    pub secret: Vec<u8>,
    /// The bound on the whole process's peak resident size.
    pub local_memory_bytes: u64,
    /// How long a read waits while both copies are unreachable.
    pub unreachable_timeout: Duration,
    /// The mechanisms that are switched off.
    pub without: Without,
    /// Where to write [`Stats`](crate::Stats) at exit; absolute.
    pub stats_path: Option<PathBuf>,
    /// The lenders at the job's start.
    pub members: Vec<Member>,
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
}

/// One lender, as the directory lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Drawn at the lender's start, so that a restarted lender is a new one.
    pub id: u64,
    /// Where jobs and other lenders reach it.
    pub address: SocketAddr,
    /// Its failure domain: the two copies of a slab go to different hosts where there are several.
    pub host: String,
    /// What it lends in all.
    pub capacity_bytes: u64,
    /// It is being emptied: it takes no new slabs, and jobs move theirs away.
    pub draining: bool,
}
