//! What caretakers ask of each other's lenders, and of their own.

use std::ops::Range;

use farside_wire::control::{Claim, Pull, Room};
use farside_wire::{Epoch, JobId, LenderId, SlabId, Version};
use serde::{Deserialize, Serialize};

use crate::slack::Promise;

/// A question or an order about one job. A lender that hears from that job touches only frozen copies, and makes no promise.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RepairRequest {
    /// The job.
    pub job: JobId,
    /// What to do.
    pub task: Task,
}

/// What an [`RepairRequest`] asks for. One that names an epoch does nothing to a copy that is in another.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Task {
    /// Asks for the lender's [`Stock`].
    TakeStock,
    /// Makes an [open](Condition::Open) copy [frozen](Condition::Frozen).
    Freeze(SlabId, Epoch),
    /// Freezes a copy, and says whether it is [marked](Condition::Marked). Only the lender's own caretaker orders this.
    Mark(SlabId, Epoch, bool),
    /// Says whether a marked copy is [doomed](Held::is_doomed). Only the lender's own caretaker orders this.
    Doom(SlabId, Epoch, bool),
    /// Drops a copy if it is still doomed, or [being filled](Condition::Filling). Only the lender's own caretaker orders this.
    Drop(SlabId, Epoch),
    /// Creates a frozen copy from another lender's frozen copy, or refreshes an older one.
    Clone(Pull),
    /// Makes a promise, if there is room for it.
    StandBy(SlabId, Promise),
    /// Ends the promise against this lender's loss.
    StandDown(SlabId, LenderId),
    /// Passes on the start and the end of a run of [`Stock::released`].
    Release(u64, u64),
    /// Passes on [`Stock::has_ended`].
    End,
}

/// What a lender has of one job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stock {
    /// It has lately had a command from the job.
    pub is_heard: bool,
    /// It has taken the job's memory back.
    pub was_reclaimed: bool,
    /// It has been told that the job has ended. Other lenders may have missed that.
    pub has_ended: bool,
    /// How much it has to be rid of, of all jobs, because it drains or shrinks. `None` if it does neither.
    pub owed_bytes: Option<u64>,
    /// What it could grant the job.
    pub room: Room,
    /// Its copies, complete or not.
    pub copies: Vec<Held>,
    /// The [serial numbers](SlabId::serial) of the slabs that it knows to be gone for good. Their lenders may not have heard of that.
    pub released: Vec<Range<u64>>,
    /// Its promises.
    pub promises: Vec<(SlabId, Promise)>,
}

impl Stock {
    /// Whether the lender is left as if it had crashed, and may stop at any moment.
    pub fn is_out_of_time(&self) -> bool {
        self.room.shrinks_to_bytes == Some(0)
    }
}

/// One copy in a [`Stock`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Held {
    /// The slab.
    pub slab: SlabId,
    /// Its size.
    pub bytes: u64,
    /// What has arrived from another copy to fill it, as it travelled. It shows that a repair is under way.
    pub arrived_bytes: u64,
    /// The copy's epoch.
    pub epoch: Epoch,
    /// Of two copies in one epoch, the one that is behind may have lost writes, or only lack some that never completed.
    pub version: Version,
    /// It is complete, and is being brought up to date where it lies.
    pub is_refreshing: bool,
    /// If a caretaker has ordered it, and the job has not taken it over: the room that it was given, which says whose copy it replaces.
    pub cloned_into: Option<Claim>,
    /// What may be done with it.
    pub condition: Condition,
    /// It is marked, and is dropped if the next round sees its replacements again. That round's evidence may be seconds old by
    /// then. So `farside status` does not count the copy, or an operator might stop a lender on the strength of it.
    pub is_doomed: bool,
}

impl Held {
    /// Whether it lacks a write of its epoch that `other` has. Only the job knows whether that write has completed.
    ///
    /// Writes of earlier epochs do not count: the fence or the pull that brought a copy into this one has seen to those.
    pub fn lags_behind(&self, other: &Self) -> bool {
        let are_complete = self.condition.is_complete() && other.condition.is_complete();
        are_complete && self.epoch == other.epoch && self.version.max(Version::start_of(self.epoch)) < other.version
    }
}

/// The state of a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// Incomplete, and ordered by the job.
    Filling,
    /// Incomplete, and ordered by a caretaker.
    Cloning,
    /// A write may still change it.
    Open,
    /// No write changes it, until the job fences it into a later epoch.
    Frozen,
    /// Frozen, and its lender means to drop it. So no other copy of its epoch is dropped on the strength of this one.
    Marked,
}

impl Condition {
    /// Whether it has all of its slab.
    pub fn is_complete(self) -> bool {
        !matches!(self, Self::Filling | Self::Cloning)
    }
}
