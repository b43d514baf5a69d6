//! How requests and reservations end.

use std::fmt;
use std::net::SocketAddr;

use farside_wire::SilentJobs;

/// The end of a request. Its memory is the caller's again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Completion {
    /// The request's token.
    pub token: u64,
    /// For a write, `Ok` means that two lenders hold it.
    pub result: Result<(), Unreachable>,
}

impl Completion {
    /// A read with this bit in its token may never be needed, and fails after an eighth of the unreachable timeout. Whoever does need
    /// its bytes asks again.
    pub const IMPATIENT: u64 = 1 << 63;
    /// A write with this bit does not wait for a repair, but is [withdrawn](Unreachable::is_withdrawn).
    pub const WITHDRAWABLE: u64 = 1 << 62;
}

/// A request could not be served within the unreachable timeout.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unreachable {
    /// The lenders that held the slab and did not answer. None, if they had moved it while the job was silent.
    pub lenders: Vec<SocketAddr>,
    /// One copy is still there, but a write needs a second.
    pub lacks_second_copy: bool,
    /// The reason is that no lender in reach on another host has room for one.
    pub lacks_room: bool,
    /// The timeout has not passed: the slab is [expendable](crate::Placement::expendable), and other lenders may have room for a new one.
    pub is_replaceable: bool,
    /// The timeout has not passed: the slab awaits a repair, and the write was [not to wait](Completion::WITHDRAWABLE) for that. Its bytes
    /// on the lenders are undefined until they are written again, which any channel may do.
    pub is_withdrawn: bool,
}

impl fmt::Display for Unreachable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let lenders = match self.lenders[..] {
            [] => "(unknown: chosen while the job was away)".to_owned(),
            _ => self.lenders.iter().map(ToString::to_string).collect::<Vec<_>>().join(" and "),
        };
        if self.lacks_second_copy {
            let why = match self.lacks_room {
                true => "no other lender that answers has room on a second host",
                false => {
                    "no new copy could be made. Check that the other lenders answer, and that large packets reach them"
                }
            };
            write!(f, "far memory cannot be written twice: {lenders} is unreachable, and {why}")
        } else {
            write!(f, "far memory is unreachable: its copies are on lenders {lenders}, which do not answer for it")
        }
    }
}

impl std::error::Error for Unreachable {}

/// The lenders in reach have no room for two copies of the slabs, and for their repair.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refused {
    /// What was asked for.
    pub bytes: u64,
    /// How many lenders do not answer, and might have had room.
    pub silent_lenders: usize,
    /// On how many hosts lenders answer, and are not draining, unless only to fit a smaller capacity.
    pub answering_hosts: usize,
    /// Set if no lender was asked, because the job would have gone over this limit of its own.
    pub limit_bytes: Option<u64>,
    /// By their ids.
    pub silent_jobs: SilentJobs,
}

impl fmt::Display for Refused {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(limit_bytes) = self.limit_bytes {
            return write!(
                f,
                "{} more bytes would take the job over its --reserve of {limit_bytes} bytes, to which its owner's quota binds it",
                self.bytes
            );
        }
        if self.answering_hosts == 0 && self.silent_lenders == 0 {
            return write!(f, "no lender is in service");
        }
        if self.answering_hosts == 1 {
            write!(f, "two copies need two hosts, and the lenders that answer, and are not draining, are on one: ")?;
            return match self.silent_lenders {
                0 => write!(f, "start a lender on another machine, with a --host of its own"),
                silent => write!(
                    f,
                    "no answer comes from {silent} of the lenders. Bring them back, or start one on another host"
                ),
            };
        }
        match self.silent_lenders {
            0 => write!(f, "the lenders have no room")?,
            silent => write!(f, "no answer comes from {silent} of the lenders, and the others have no room")?,
        }
        write!(f, " for two copies of {} more bytes and for their repair{}", self.bytes, self.silent_jobs)
    }
}

impl std::error::Error for Refused {}

/// The payload of the requests that one lender has answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Read from it.
    pub fetched_bytes: u64,
    /// Written to it.
    pub written_bytes: u64,
}
