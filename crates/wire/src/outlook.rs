//! What one of a job's programs has learnt of the cluster, for those that start later.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use crate::{LenderId, Member, can_repair_any_loss, grantable_bytes};

/// A lender that was told to stop is expected back for this long after it has left, or was due to. A machine's reboot takes less.
pub const LONGEST_RESTART: Duration = Duration::from_secs(120);

/// The cluster as one program sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outlook {
    /// The listed lenders that answer it.
    pub lenders: Vec<Member>,
    /// Those that have told it that they are stopping, and have lately gone.
    pub stopped: Vec<LenderId>,
    /// What its job is due.
    pub whole: Whole,
}

/// The cluster before its latest losses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whole {
    /// The most heap that it could hold with room for repair.
    pub bytes: u64,
    /// Each has its latest capacity other than none.
    pub lenders: Vec<Member>,
    /// The losses that may only be restarts. The agent alone lists them.
    pub departures: Vec<Departure>,
}

/// A lender that was told to stop, and has left.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Departure {
    /// As it was last listed.
    pub lender: Member,
    /// When the job first heard of that, by its own machine's clock.
    pub at: SystemTime,
    /// Likewise when it first saw another lender listed at that address.
    pub succeeded_at: Option<SystemTime>,
}

impl Departure {
    /// One that the job has just heard of.
    pub fn new(lender: Member) -> Self {
        Self { lender, at: SystemTime::now(), succeeded_at: None }
    }

    /// For how much longer its successor is expected.
    pub fn rest(&self) -> Duration {
        LONGEST_RESTART.saturating_sub(self.at.elapsed().unwrap_or_default())
    }
}

impl Whole {
    /// A cluster that has lost none of these lenders yet.
    pub fn of(lenders: Vec<Member>) -> Self {
        let sizes: Vec<_> = lenders.iter().map(|it| (it.host.as_str(), it.capacity_bytes)).collect();
        let is_repairable = can_repair_any_loss(sizes.iter().map(|&(host, _)| host));
        let bytes = if is_repairable { grantable_bytes(&sizes) } else { 0 };
        Self { bytes, lenders, departures: Vec::new() }
    }
}
