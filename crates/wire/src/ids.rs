//! The names of things in a cluster. None of them is ever reused.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A job, or one of its heaps: each program that a job runs has its own.
///
/// Slabs and sessions belong to a heap. Leases, holds and the notice of an exit belong to its [job](Self::job).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobId(pub u64);

impl JobId {
    /// A job's heaps have numbers below this. They are the high bits of their ids.
    pub const HEAPS: u32 = 1 << 24;

    /// The job itself, which is also its heap 0.
    #[must_use]
    pub fn job(self) -> Self {
        Self(self.0 & u64::MAX >> Self::HEAPS.ilog2())
    }

    /// Which of its job's heaps this is.
    pub fn number(self) -> u32 {
        (self.0 >> u32::BITS) as u32 >> (u32::BITS - Self::HEAPS.ilog2())
    }

    /// The same job's heap of this number.
    #[must_use]
    pub fn heap(self, number: u32) -> Self {
        Self(self.job().0 | u64::from(number % Self::HEAPS).rotate_right(Self::HEAPS.ilog2()))
    }
}

/// One run of one lender: a lender that restarts is a new, empty one, even at the same address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LenderId(pub u64);

/// One slab of a job. Both of its copies carry the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SlabId(pub u64);

impl SlabId {
    /// So many of its low bits are the job's handle for the slab.
    pub const HANDLE_BITS: u32 = 24;

    /// Counts the ids that the job has used. It never uses a number again.
    pub fn serial(self) -> u64 {
        self.0 >> Self::HANDLE_BITS
    }
}

/// Counts the changes to a slab's set of copies. A lender refuses writes from any epoch but its copy's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u32);

impl Epoch {
    /// The epoch after this one.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Display for LenderId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// How urgent a request is. Lenders serve the classes in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Class {
    /// A thread is waiting for it.
    Demand,
    /// It frees local memory.
    WriteBack,
    /// Nobody needs it yet.
    Prefetch,
}

impl Class {
    /// Every class, the most urgent first. `class as usize` indexes this array.
    pub const ALL: [Self; 3] = [Self::Demand, Self::WriteBack, Self::Prefetch];

    pub(crate) fn from_code(code: u64) -> Option<Self> {
        Self::ALL.into_iter().find(|class| *class as u64 == code)
    }
}

/// What operators have asked of a lender.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orders {
    /// It is to be emptied.
    pub is_draining: bool,
    /// It is to lend no more than this.
    pub capacity_bytes: Option<u64>,
}
