//! What one of a job's programs has learnt of the cluster, for those that start later.

use serde::{Deserialize, Serialize};

use crate::{Member, can_repair_any_loss, grantable_bytes};

/// The cluster as one program sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outlook {
    /// The listed lenders that answer it.
    pub lenders: Vec<Member>,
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
}

impl Whole {
    /// A cluster that has lost none of these lenders yet.
    pub fn of(lenders: Vec<Member>) -> Self {
        let sizes: Vec<_> = lenders.iter().map(|it| (it.host.as_str(), it.capacity_bytes)).collect();
        let is_repairable = can_repair_any_loss(sizes.iter().map(|&(host, _)| host));
        Self { bytes: if is_repairable { grantable_bytes(&sizes) } else { 0 }, lenders }
    }
}
