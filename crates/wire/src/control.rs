//! The commands by which a job creates, fences, copies and frees its slabs, and their framing.
//!
//! A lender carries out a session's commands in order, and answers each once. Only a [`Command::Pull`] that
//! has begun gets further answers, while it moves and when it ends, unless it is carried; and a [`Command::Reach`] that succeeds.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Checksum, Epoch, FrameError, JobId, LenderId, Member, SlabId, Version};

/// The limit on an encoded [`Command`].
pub const MAX_MESSAGE_BYTES: usize = PADDING_BYTES + 256;
/// The limit on an encoded [`Answer`], some of which have an entry for each lender.
pub const MAX_ANSWER_BYTES: usize = 1 << 20;
/// A message's length and its checksum.
const PREFIX_BYTES: usize = 8;

/// More than fits in a jumbo frame.
const PADDING_BYTES: usize = 16 << 10;

/// A job carries a copy in pieces that are no larger than a probe, so that they hold up no other answer for longer.
pub const PIECE_BYTES: usize = PADDING_BYTES;
/// A carried copy has this many pieces on their way.
pub const CARRIED_PIECES: u32 = 16;

/// Each owner of a heap numbers its sessions from another multiple of this. To a new owner, all that a lender has of the heap is [`News`].
pub const SESSIONS_PER_GENERATION: u64 = 1 << 40;

/// The most entries in one [`Outcome::News`].
pub const MAX_NEWS: usize = 1024;

/// Bytes that mean nothing, and make a message large.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Padding;

impl Serialize for Padding {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&[0; PADDING_BYTES])
    }
}

impl<'de> Deserialize<'de> for Padding {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(|_| Self)
    }
}

/// Which piece of a carried copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The slab.
    pub slab: SlabId,
    /// That of its [`Pull`].
    pub epoch: Epoch,
    /// Counts from the slab's start.
    pub index: u32,
}

impl Place {
    /// Its bytes of the slab.
    pub fn range(self) -> Range<usize> {
        let start = self.index as usize * PIECE_BYTES;
        start..start + PIECE_BYTES
    }

    /// Whether a slab of this size has such a piece.
    pub fn is_within(self, slab_bytes: u64) -> bool {
        self.range().end as u64 <= slab_bytes
    }

    /// The place that lies so many pieces further on.
    pub fn ahead(self, pieces: u32) -> Self {
        Self { index: self.index.saturating_add(pieces), ..self }
    }
}

/// The contents of a [`Place`].
#[derive(Clone, PartialEq, Eq)]
pub struct Piece(pub Box<[u8; PIECE_BYTES]>);

impl Default for Piece {
    fn default() -> Self {
        Self(Box::new([0; PIECE_BYTES]))
    }
}

impl std::fmt::Debug for Piece {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Piece")
    }
}

impl Serialize for Piece {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&*self.0)
    }
}

impl<'de> Deserialize<'de> for Piece {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = Box::<[u8]>::from(<&[u8]>::deserialize(deserializer)?);
        bytes.try_into().map(Self).map_err(|_| D::Error::custom("a piece of the wrong size"))
    }
}

/// What a job tells a lender.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Asks for a sign of life.
    Ping,
    /// Asks for one that takes packets of the largest size, both ways. A path may lose only those.
    Probe(Padding),
    /// Has the lender send such a probe to another. The answer is [`Outcome::Pong`], and [`Outcome::Reached`] follows if it passes.
    Reach(LenderId, SocketAddr),
    /// Creates a copy that reads as zeros, in the first epoch.
    Reserve {
        /// Its id.
        slab: SlabId,
        /// Its size.
        bytes: u64,
        /// A lost lender, for want of which the copy may take any slack that the repairs of that loss do not need.
        replaces: Option<LenderId>,
    },
    /// Moves a copy on to an epoch. Once this is answered, no write of an earlier epoch changes the copy. A copy that was
    /// frozen while the job was silent takes writes again.
    Fence {
        /// The slab.
        slab: SlabId,
        /// The new epoch.
        epoch: Epoch,
        /// A copy in an earlier epoch than this may have missed writes, and counts as missing.
        floor: Epoch,
        /// One that is behind this has lost writes, and is dropped.
        version: Version,
    },
    /// Checks a copy as a fence does, and leaves a good one as it is. The answer is [`Outcome::Pong`] or [`Outcome::Missing`].
    Verify {
        /// The slab.
        slab: SlabId,
        /// As for a fence.
        floor: Epoch,
        /// Likewise.
        version: Version,
    },
    /// A fence, after which the copy is frozen, and left to the lenders' caretakers until the next. The job reaches no lender that could
    /// take a second copy, but they may.
    Entrust {
        /// The slab.
        slab: SlabId,
        /// Its latest epoch.
        epoch: Epoch,
        /// As for a fence.
        floor: Epoch,
        /// Likewise.
        version: Version,
    },
    /// Makes a copy from another lender's. One that is here already is taken over if it is good, and otherwise replaced.
    Pull(Pull),
    /// Drops a copy, complete or not, if there is one.
    Free {
        /// The slab.
        slab: SlabId,
        /// Unless the slab is released, the earliest epoch whose copies hold every write. Such a copy stays if it is complete:
        /// it may have come to be one of the last, unknown to the job. The job gets [`News`] of it.
        floor: Option<Epoch>,
    },
    /// Asks for a promise of room for a copy, should another lender be lost.
    StandBy {
        /// The slab.
        slab: SlabId,
        /// Its size.
        bytes: u64,
        /// The lender whose copy would be replaced.
        against: LenderId,
        /// The lender of the other copy. The promise stays good if that copy moves within its host.
        partner: LenderId,
        /// Comes back in the answer.
        ticket: u64,
    },
    /// Ends such a promise, if there is one.
    StandDown {
        /// The slab.
        slab: SlabId,
        /// The lender whose copy would have been replaced.
        against: LenderId,
    },
    /// Whether, for the rest of this session, the job's promises are no reason for the lender to stay or to keep its memory.
    /// They still hold for as long as it does. The answer is [`Outcome::Pong`].
    LetGo(bool),
    /// Keeps this much memory for this job alone, in place of what was kept before. All its heaps' copies and promises count towards it.
    Hold {
        /// How much; 0 ends the hold.
        bytes: u64,
    },
    /// A hold in the place of [`Abandoned`] jobs, which keep their memory until they are [forfeited](Self::Forfeit).
    /// So a reservation has all its room, out of any rival's reach, before it takes a heap.
    HoldInstead {
        /// How much.
        bytes: u64,
        /// The room that those jobs will leave here.
        freed_bytes: u64,
    },
    /// The whole job is about to end: take its memory back once its last connection has closed. The answer is [`Outcome::Pong`].
    Goodbye,
    /// The heap has ended, by an exit or an `exec`: take its memory back now. The job's agent says so, in any session.
    /// In the name of the job itself, it ends all its heaps. The answer is [`Outcome::Pong`].
    Reclaim,
    /// Something is about to be refused for want of room: take that job's memory, if it is [`Abandoned`]. Anyone may say so, in
    /// any session, but for a heap whose [lock](Self::Lock) has lapsed: rivals may have got the room meanwhile. The answer is [`Outcome::Pong`].
    Forfeit(JobId),
    /// Asks for the cluster's lenders, in case the job's agent does not tell of them.
    ListMembers,
    /// Asks for the lender's [`Books`].
    Survey,
    /// Whether other heaps get no more room here for now, except for repairs. A job says so before it [forfeits](Self::Forfeit) another, so that
    /// its request will still fit. It has no effect while another heap has said so, and ends when this one falls silent. It is answered as a ping.
    Lock(bool),
    /// Has the lender ask every other job that has copies or promises there to make room. It is answered as a ping.
    Appeal(Help),
    /// How many bytes of the job's copies here have their second on each other lender. Those that have a further copy, or stand by for one,
    /// are listed too, for the caretaker. It is answered as a ping.
    Shares(Vec<(LenderId, u64)>),
    /// Says that the job has done what it could about the appeals so far. It is answered as a ping.
    Helped,
    /// Asks the source of a carried copy for a piece. The epoch is [`Pull::floor`].
    Fetch(Place, Epoch),
    /// Gives the target its next piece. The last makes the copy complete.
    Deliver(Place, Piece),
    /// Says that the job has acted on the [`News`] up to this serial number, and asks for more.
    CatchUp(u64),
    /// Whether the job finds this lender far slower than the others, for [its verdict](Room::is_slow). It is answered as a ping.
    /// It holds for this session, while the job is not silent.
    FindSlow(bool),
    /// The slabs with these [serial numbers](SlabId::serial) are gone for good, wherever they were. It is answered as a ping.
    Release(Vec<Range<u64>>),
    /// Tells a lender that is stopping that an allocation, a write or a sync waits for its successor. It is answered as a ping.
    AwaitSuccessor,
    /// Tells a lender that drains that copies are being made to replace its own, which it may not see. It is answered as a ping.
    NoteMoves,
}

/// What a lender has of a slab on which it has acted without the job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct News {
    /// Counts this lender's changes for the job.
    pub serial: u64,
    /// The slab.
    pub slab: SlabId,
    /// The epoch of its copy, if it has a complete one. That holds every write which has completed in this epoch or before.
    pub copy: Option<Epoch>,
    /// The lenders against whose loss it has promised room for one.
    pub promises: Vec<LenderId>,
}

/// What one job asks of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Help {
    /// To drop the copies that they do not need.
    DropSpares,
    /// That, and to move copies and promises until each lender has the room that is wanted of it.
    Rearrange {
        /// Whether promises may move to lenders that are draining.
        uses_draining_lenders: bool,
        /// The room that is wanted of this one.
        bytes: u64,
    },
    /// Standbys are lacking although all would fit. To give back the promises that keep copies off this lender, to move others
    /// into room that is going to waste, and to send their [`Command::Shares`].
    MakeWay {
        /// The size of those copies.
        bytes: u64,
        /// If the job that asks has no slab whose move would help, for how many rounds it has had no success. The others then move theirs.
        fruitless_rounds: Option<u32>,
    },
}

/// Which of a lender's free memory a new copy may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// What is not promised to another slab, nor held for another job.
    Unpromised,
    /// For want of this lender, also the slack that the repairs of its loss do not need.
    Shortfall(LenderId),
    /// As a repair of this lender's loss, also what is held for other jobs, and what the slab was promised.
    Repair(LenderId),
}

/// What a job needs to know of a lender to plan where its slabs go.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Books {
    /// The size of all jobs' copies.
    pub used_bytes: u64,
    /// The free memory, less what is held for other jobs.
    pub free_bytes: u64,
    /// By how much those holds exceed the free memory, as after a [`Command::HoldInstead`].
    pub overbooked_bytes: u64,
    /// What is held for this job, and not yet taken by its copies.
    pub own_held_bytes: u64,
    /// Likewise for all other jobs.
    pub others_held_bytes: u64,
    /// The part of that which is promised for the repair of those jobs' own slabs.
    pub others_covered_bytes: u64,
    /// The part of `free_bytes` that is kept against the loss of each other lender.
    pub kept: Vec<(LenderId, u64)>,
    /// The sums of the jobs' latest [`Command::Shares`].
    pub shared: BTreeMap<LenderId, u64>,
    /// The other jobs that have not yet answered an appeal. Each has the count of its commands, which shows whether it lives.
    pub helpers: Vec<(JobId, u64)>,
    /// All that is held for this job, taken or not.
    pub own_hold_bytes: u64,
    /// See [`Command::Lock`].
    pub locked_by: Option<JobId>,
    /// The jobs whose memory could be had.
    pub abandoned: Vec<Abandoned>,
    /// All jobs for which it keeps anything.
    pub holders: Vec<JobId>,
    /// Those of them that it has not heard from lately.
    pub silent: Vec<JobId>,
    /// All that has ever arrived for new copies, of any job, but for those that were dropped half made. It shows that moves are under way.
    pub arrived_bytes: u64,
}

/// What a lender keeps for a job that has been silent for its whole grace. The job has it until it is [forfeited](Command::Forfeit).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abandoned {
    /// The job.
    pub job: JobId,
    /// The size of its copies.
    pub used_bytes: u64,
    /// What is held for it, and not taken by its copies.
    pub held_bytes: u64,
    /// Its part of [`Books::kept`].
    pub kept: BTreeMap<LenderId, u64>,
}

impl Abandoned {
    /// The jobs that may be forfeited, the smallest first. Each lender comes with its entries, and all the jobs that it keeps anything for.
    ///
    /// A job must be abandoned wherever it holds memory. If only some lenders let go of it, it would be ruined, and still in the way.
    pub fn agreed<'a>(lenders: impl IntoIterator<Item = (&'a [Self], &'a [JobId])>) -> Vec<JobId> {
        let (mut bytes, mut spared) = (BTreeMap::<JobId, u64>::new(), BTreeSet::<JobId>::new());
        for (abandoned, holders) in lenders {
            abandoned.iter().for_each(|it| *bytes.entry(it.job).or_default() += it.used_bytes + it.held_bytes);
            spared.extend(holders.iter().filter(|&&job| abandoned.iter().all(|it| it.job != job)));
        }
        let mut jobs = Vec::from_iter(bytes.keys().copied().filter(|job| !spared.contains(job)));
        jobs.sort_by_key(|job| bytes[job]);
        jobs
    }

    /// Those of the `jobs` that a request needs gone, with what `place` makes of it then. `None` if there are none, or all are not enough.
    ///
    /// Each is spared in its turn if the rest will do. So few are lost, and requests that race tend to choose the same.
    pub fn fewest<T>(mut jobs: Vec<JobId>, mut place: impl FnMut(&[JobId]) -> Option<T>) -> Option<(Vec<JobId>, T)> {
        let mut placed = jobs.first().and_then(|_| place(&jobs))?;
        for spared in jobs.clone() {
            let rest = Vec::from_iter(jobs.iter().copied().filter(|&job| job != spared));
            if let Some(better) = place(&rest) {
                (jobs, placed) = (rest, better);
            }
        }
        Some((jobs, placed))
    }
}

/// A copy from one lender to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pull {
    /// The slab.
    pub slab: SlabId,
    /// That of the new copy. The source takes no more writes of earlier ones.
    pub epoch: Epoch,
    /// A copy in an earlier epoch than this may have missed writes, and is no source.
    pub floor: Epoch,
    /// Nor is one that is behind this.
    pub version: Version,
    /// The slab's size.
    pub bytes: u64,
    /// The lender to copy from.
    pub source: LenderId,
    /// Where the source listens.
    pub address: SocketAddr,
    /// Which memory it may take.
    pub claim: Claim,
    /// How long the source may be silent, at first. One that can still be reached is given longer.
    pub patience: Duration,
    /// How long it may be silent in all, between one piece and the next.
    pub longest_silence: Duration,
    /// The target does not call the source. The job brings it the pieces, by [`Command::Fetch`] and [`Command::Deliver`].
    pub is_carried: bool,
}

/// A lender's answer to a [`Command`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// What became of the command.
    pub outcome: Outcome,
    /// What the lender could grant this job just after it.
    pub room: Room,
    /// All that it has served so far, to any job. From this a job tells which lenders are hot.
    pub served_bytes: u64,
    /// Likewise, all that has been written to it, with what has arrived of the next writes.
    pub written_bytes: u64,
    /// How many connections it has closed because it was crowded. Losing one of those says nothing against the way to it.
    pub shed_connections: u64,
    /// How long the slowest of the requests that are still moving, of any job, has lately been waited for. A connection
    /// that has been quiet for no longer than that may just be waiting its turn.
    pub slowest_request: Duration,
}

/// A lender's free memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// For new slabs.
    pub bytes: u64,
    /// The size of all jobs' copies.
    pub used_bytes: u64,
    /// All that no copy uses, the slack for repair included.
    pub free_bytes: u64,
    /// A repair has taken so much that not all promises could be kept, if one more lender were lost.
    pub is_overpromised: bool,
    /// If it has a [`Command::Hold`] for this job, the part of that which the job's copies have not taken.
    pub held_bytes: Option<u64>,
    /// The capacity that it should have, if that is none, or less than is still in use.
    pub shrinks_to_bytes: Option<u64>,
    /// It is to be emptied. A job that has no entry for it from the directory goes by this.
    pub is_draining: bool,
    /// It has been told to stop. Mostly another will take its place.
    pub is_stopping: bool,
    /// It was due to have left [`LONGEST_RESTART`](crate::LONGEST_RESTART) ago, and stays for a last copy.
    pub is_overdue: bool,
    /// Another job needs room, and this one has not yet said that it has helped.
    pub appeal: Option<Help>,
    /// It has [`News`] for the job.
    pub has_news: bool,
    /// A third or more of the heaps that use it have [found](Command::FindSlow) it slow. So all jobs leave it.
    pub is_slow: bool,
    /// The number of the job's account there. Another number than before means that the old one was closed, with its news.
    pub account: u64,
}

/// What became of a [`Command`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The lender is alive.
    Pong,
    /// And large packets reach it.
    Probed(Padding),
    /// And large packets pass between it and this lender.
    Reached(LenderId),
    /// The copy exists.
    Reserved(SlabId),
    /// There is no room for the copy.
    Refused(SlabId),
    /// The copy is in this epoch.
    Fenced(SlabId, Epoch),
    /// There is no copy to fence, or none that is recent enough.
    Missing(SlabId, Epoch),
    /// The new copy is being filled. It takes writes.
    Pulling(SlabId, Epoch),
    /// Bytes have just come for a pull. It is said now and then, for as long as that goes on.
    Receiving,
    /// The new copy is complete.
    Pulled(SlabId, Epoch),
    /// There is no room for the new copy.
    NoRoomToPull(SlabId, Epoch),
    /// The source did not deliver. There is no new copy.
    NotPulled(SlabId, Epoch),
    /// There is no copy any more, unless the floor has kept it.
    Freed(SlabId),
    /// The promise with this ticket is made.
    Promised(SlabId, u64),
    /// There is no room for the promise with this ticket.
    Declined(SlabId, u64),
    /// There is no promise against this lender's loss any more.
    StoodDown(SlabId, LenderId),
    /// The memory is held for the job.
    Held,
    /// There is no room for that, and the earlier hold stands.
    NotHeld,
    /// The cluster's lenders. There are none if this one is not in touch with the directory.
    Members(Vec<Member>),
    /// In place of that, from a lender that cannot reach the directory: what other lenders have told it. It may be old.
    Gossip(Vec<Member>),
    /// The lender's books.
    Books(Box<Books>),
    /// The piece that was asked for.
    Fetched(Place, Piece),
    /// The piece is in the new copy.
    Delivered(Place),
    /// The oldest news that the job has not yet acted on.
    News(Vec<News>),
}

impl Outcome {
    /// Whether it tells of work between lenders, which may take any time.
    pub fn may_come_late(&self) -> bool {
        matches!(
            self,
            Self::Reached(_)
                | Self::Pulling(..)
                | Self::Receiving
                | Self::Pulled(..)
                | Self::NoRoomToPull(..)
                | Self::NotPulled(..)
        )
    }
}

/// Frames a message.
///
/// # Panics
/// If the message cannot be serialised in under 4 GiB.
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    let mut frame = postcard::to_extend(message, vec![0; PREFIX_BYTES]).expect("messages are plain data");
    let (prefix, body) = frame.split_at_mut(PREFIX_BYTES);
    prefix[..4].copy_from_slice(&u32::try_from(body.len()).expect("messages are small").to_le_bytes());
    prefix[4..].copy_from_slice(&Checksum::of(body).value().to_le_bytes());
    frame
}

/// The first message in `bytes` and the length of its frame, or `None` if more bytes are needed.
pub fn decode<T: DeserializeOwned>(bytes: &[u8], limit_bytes: usize) -> Result<Option<(T, usize)>, FrameError> {
    let Some((length, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*length) as usize;
    if length > limit_bytes {
        return Err(FrameError::Oversized);
    }
    let Some((sum, rest)) = rest.split_first_chunk() else { return Ok(None) };
    let Some(body) = rest.get(..length) else { return Ok(None) };
    if Checksum::of(body).value() != u32::from_le_bytes(*sum) {
        return Err(FrameError::Corrupt);
    }
    match postcard::take_from_bytes(body) {
        Ok((message, [])) => Ok(Some((message, PREFIX_BYTES + length))),
        _ => Err(FrameError::Malformed),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_and_undamaged_message_decodes() {
        let command = Command::Fence { slab: SlabId(u64::MAX), epoch: Epoch(9), floor: Epoch(8), version: Version(7) };
        let frame = encode(&command);
        assert_eq!(decode(&frame, MAX_MESSAGE_BYTES), Ok(Some((command, frame.len()))));
        for index in 0..frame.len() {
            assert_eq!(decode::<Command>(&frame[..index], MAX_MESSAGE_BYTES), Ok(None));
            let mut damaged = frame.clone();
            damaged[index] ^= 4;
            assert!(!matches!(decode::<Command>(&damaged, MAX_MESSAGE_BYTES), Ok(Some(_))));
        }
    }
}
