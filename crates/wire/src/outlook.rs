//! What one of a job's programs has learnt of the cluster, for those that start later.

use serde::{Deserialize, Serialize};

use crate::Member;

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
