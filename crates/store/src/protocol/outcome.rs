//! How requests and reservations end.

use std::fmt;
use std::net::SocketAddr;

/// The end of a request. Its memory is the caller's again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Completion {
    /// The request's token.
    pub token: u64,
    /// For a write, `Ok` means that two lenders hold it.
    pub result: Result<(), Unreachable>,
}

/// A request could not be served within the unreachable timeout.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unreachable {
    /// The lenders that held the slab and did not answer.
    pub lenders: Vec<SocketAddr>,
    /// One copy is still there, but a write found no lender with room for a second.
    pub lacks_second_copy: bool,
}

impl fmt::Display for Unreachable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let lenders = self.lenders.iter().map(ToString::to_string).collect::<Vec<_>>().join(" and ");
        if self.lacks_second_copy {
            write!(f, "far memory cannot be written twice: {lenders} is unreachable, and no other lender has room")
        } else {
            write!(f, "far memory is unreachable: its copies are on lenders {lenders}, which do not answer for it")
        }
    }
}

impl std::error::Error for Unreachable {}

/// The cluster has no room for two copies of the slabs.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the lenders have no room for two copies of {bytes} more bytes")]
pub struct Refused {
    /// What was asked for.
    pub bytes: u64,
}

/// The payload of the requests that one lender has answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Read from it.
    pub fetched_bytes: u64,
    /// Written to it.
    pub written_bytes: u64,
}
