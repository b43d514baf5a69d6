//! Who holds what, in which epoch: the lender's half of the replication protocol.
//!
//! It has no sockets and no clock, and is generic over the memory behind a copy, so that the simulator runs it.
//!
//! Two fences keep late messages harmless. A write must carry exactly its copy's epoch, so once a copy has been
//! fenced, nothing from an abandoned connection lands. And commands are taken only from a job's newest session, so a
//! `Free` that lingered in an abandoned connection cannot drop a copy that was made after it.
//!
//! What may happen to a silent job's copies is in [`absence`], and how copies are made in [`pulls`].
//! Each heap has an account; what they have in common is in [`jobs`].

mod absence;
mod jobs;
mod pulls;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use absence::Absence;
use farside_wire::control::{
    Answer, Books, Claim, Command, Help, Outcome, Piece, Place, Pull, Room, SESSIONS_PER_GENERATION,
};
use farside_wire::data::Status;
use farside_wire::{Epoch, JobId, LenderId, Member, SharedVersion, SlabId, Version, is_slab_size};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;

use crate::fill::Fill;
use crate::slack::{Promise, Slack};

/// One copy of one slab.
#[derive(Debug)]
pub struct Replica<M> {
    memory: M,
    bytes: u64,
    first_epoch: Epoch,
    /// Counts the writes that it has admitted, on top of those that its source had.
    version: SharedVersion,
    // Changed only through `&mut Ledger`, which orders them. They are atomic because replicas are shared.
    epoch: AtomicU32,
    is_complete: AtomicBool,
    /// See [`Condition`](crate::caretaker::Condition).
    is_frozen: AtomicBool,
    is_marked: AtomicBool,
    is_doomed: AtomicBool,
    /// Writes that were admitted and are not yet wholly applied.
    writers: AtomicU32,
    fill: Mutex<Fill>,
    /// See [`Held::arrived_bytes`](crate::caretaker::Held::arrived_bytes).
    arrived_bytes: AtomicU64,
    /// The one whose pieces may land.
    pull: Mutex<Option<Pull>>,
    /// See [`Held::cloned_into`](crate::caretaker::Held::cloned_into).
    cloned_into: Mutex<Option<Claim>>,
}

impl<M> Replica<M> {
    /// Its contents.
    pub fn memory(&self) -> &M {
        &self.memory
    }

    /// Its size.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The only epoch whose writes it takes.
    pub fn epoch(&self) -> Epoch {
        Epoch(self.epoch.load(Ordering::Relaxed))
    }

    /// The bytes that it has, while it is incomplete.
    pub fn fill(&self) -> MutexGuard<'_, Fill> {
        self.fill.lock()
    }

    /// Otherwise it takes writes, but is not read.
    pub fn is_complete(&self) -> bool {
        self.is_complete.load(Ordering::Acquire)
    }

    /// Whether it lacks a write that had completed at `version`.
    fn is_behind(&self, version: Version) -> bool {
        self.version.get() < version
    }

    /// Whether it has all that was written up to the epoch `floor`, unless the lender's memory has gone back.
    fn is_good(&self, floor: Epoch) -> bool {
        self.is_complete() && self.epoch() >= floor
    }
}

/// The right to apply one write. No fence of the copy is answered while it lives.
#[derive(Debug)]
pub struct WritePermit<M> {
    copy: Arc<Replica<M>>,
    is_filling: bool,
}

impl<M> WritePermit<M> {
    /// The copy to write to.
    pub fn replica(&self) -> &Replica<M> {
        &self.copy
    }

    /// If the copy is still being filled, note the write here, and hold this while it is applied.
    pub fn fill(&self) -> Option<MutexGuard<'_, Fill>> {
        self.is_filling.then(|| self.copy.fill())
    }
}

impl<M> Drop for WritePermit<M> {
    fn drop(&mut self) {
        self.copy.writers.fetch_sub(1, Ordering::Release);
    }
}

/// What to do about a command.
#[derive(Debug)]
pub enum Step<M> {
    /// Send this.
    Answer(Answer),
    /// A write is still being applied. Offer the same command again, before any later one.
    Retry,
    /// Send [`Ledger::announce_pull`], fill this copy from its source, then call [`Ledger::finish_pull`].
    Pull(Pull, Arc<Replica<M>>),
    /// Read this piece of the copy, and answer [`Outcome::Fetched`].
    Fetch(Place, Arc<Replica<M>>),
    /// Call [`Replica::land`], and then [`Ledger::finish_piece`].
    Deliver(Place, Piece, Arc<Replica<M>>),
    /// The session is over. Close its connection.
    Close,
}

#[derive(Debug)]
struct Account<M> {
    /// See [`Room::account`].
    number: u64,
    session: u64,
    copies: FxHashMap<SlabId, Arc<Replica<M>>>,
    /// One counts towards the slack unless its slab has a copy here. So a pull that fails leaves the promise as it was.
    promises: BTreeMap<(SlabId, LenderId), Promise>,
    /// The memory that is kept for this job alone. Only the account of the job itself has these three.
    held_bytes: u64,
    /// The part of that which its copies have not taken yet. Other jobs leave it all alone, whatever this one's promises are
    /// for now, since those may move.
    unfilled_bytes: u64,
    /// Its promises, as far as they lie within that part.
    covered: Slack,
    appeal: Option<Help>,
    commands: u64,
    has_said_goodbye: bool,
    /// See [`Command::LetGo`].
    has_let_go: bool,
    /// It has sent a [`Command::Lock`], and has not unlocked yet. The lock may have lapsed.
    counts_on_lock: bool,
    /// See [`Command::FindSlow`].
    finds_slow: bool,
    /// See [`Command::Shares`].
    shares: Vec<(LenderId, u64)>,
    absence: Absence,
}

impl<M> Account<M> {
    fn has_slabs(&self) -> bool {
        !(self.copies.is_empty() && self.promises.is_empty())
    }

    /// Only a heap that runs can take its finding back, so a silent one's does not count.
    fn has_finding(&self) -> bool {
        self.finds_slow && !self.is_silent()
    }

    /// The promises that count towards the slack.
    fn open_promises(&self) -> impl Iterator<Item = &Promise> {
        self.promises.iter().filter(|((slab, _), _)| !self.copies.contains_key(slab)).map(|(_, promise)| promise)
    }

    /// At most one for each of its two copies.
    fn promises_for(&self, slab: SlabId) -> impl Iterator<Item = &Promise> {
        self.promises.range((slab, LenderId(0))..=(slab, LenderId(u64::MAX))).map(|(_, promise)| promise)
    }
}

/// A lender's books.
#[derive(Debug)]
pub struct Ledger<M> {
    capacity_bytes: u64,
    /// The capacity that it should have.
    target_bytes: u64,
    used_bytes: u64,
    /// The sums over all accounts.
    unfilled_bytes: u64,
    covered: Slack,
    slack: Slack,
    served_bytes: AtomicU64,
    /// See [`Books::arrived_bytes`].
    arrived_bytes: AtomicU64,
    accounts: BTreeMap<JobId, Account<M>>,
    last_number: u64,
    /// The jobs that have been silent for a whole grace.
    abandoned: BTreeSet<JobId>,
    reclaimed: BTreeSet<JobId>,
    reclaimed_in_order: VecDeque<JobId>,
    /// The latest heaps and jobs that are known to have ended, and were not just given up.
    ended: VecDeque<JobId>,
    /// The heap that has sent a [`Command::Lock`], and in which session.
    lock: Option<(JobId, u64)>,
    /// The answer to [`Command::ListMembers`].
    pub members: Vec<Member>,
    /// See [`Answer::shed_connections`].
    pub shed_connections: AtomicU64,
    /// It has to be rid of all that it holds.
    pub is_draining: bool,
    /// See [`Room::is_stopping`].
    pub is_stopping: bool,
    /// See [`Room::is_overdue`].
    pub is_overdue: bool,
    /// A job has said that it [waits](Command::AwaitSuccessor) for this lender to make way. Whoever acts on that takes it back.
    pub is_successor_awaited: bool,
    /// How often jobs have said that its copies [are moving](Command::NoteMoves).
    pub notes_of_moves: u64,
    /// Incomplete copies take no writes while their [notes](Fill) take more memory than this.
    pub max_notes_bytes: usize,
    notes_bytes: Arc<AtomicUsize>,
}

impl<M> Ledger<M> {
    /// The books of an empty lender.
    pub fn new(capacity_bytes: u64) -> Self {
        let (slack, served_bytes, accounts, reclaimed, reclaimed_in_order) = Default::default();
        Self {
            capacity_bytes,
            target_bytes: capacity_bytes,
            used_bytes: 0,
            unfilled_bytes: 0,
            covered: Slack::default(),
            slack,
            served_bytes,
            accounts,
            last_number: 0,
            abandoned: BTreeSet::new(),
            reclaimed,
            reclaimed_in_order,
            ended: VecDeque::new(),
            lock: None,
            members: Vec::new(),
            arrived_bytes: AtomicU64::new(0),
            shed_connections: AtomicU64::new(0),
            is_draining: false,
            is_stopping: false,
            is_overdue: false,
            is_successor_awaited: false,
            notes_of_moves: 0,
            max_notes_bytes: usize::MAX,
            notes_bytes: Arc::default(),
        }
    }

    /// All that may be granted, slack included.
    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    /// Raises the capacity to `target_bytes`, or lowers it as far towards that as the copies and promises allow.
    pub fn resize(&mut self, target_bytes: u64) {
        (self.capacity_bytes, self.target_bytes) = (self.needed_bytes().max(target_bytes), target_bytes);
    }

    /// The part of the capacity that is beyond the latest target.
    pub fn excess_bytes(&self) -> u64 {
        self.capacity_bytes - self.target_bytes
    }

    /// The part of the capacity that copies use, or that has been promised for repairs to jobs which have not let it go.
    pub fn needed_bytes(&self) -> u64 {
        self.capacity_bytes.min(self.used_bytes + self.needed_slack_bytes())
    }

    /// The slack for the jobs which have not let it go.
    pub fn needed_slack_bytes(&self) -> u64 {
        let mut slack = self.slack.clone();
        for account in self.accounts.values().filter(|account| account.has_let_go) {
            account.open_promises().for_each(|promise| slack.remove(promise));
        }
        slack.bytes()
    }

    /// What only repair may use: the most that has been promised against the loss of any one lender.
    pub fn slack_bytes(&self) -> u64 {
        self.slack.bytes()
    }

    /// The size of all copies, complete or not.
    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    /// The free memory that is kept for jobs which have reserved it, beyond their promises.
    pub fn held_bytes(&self) -> u64 {
        self.accounts.values().map(|account| account.unfilled_bytes - account.covered.bytes()).sum()
    }

    /// The payload of all reads so far.
    pub fn served_bytes(&self) -> u64 {
        self.served_bytes.load(Ordering::Relaxed)
    }

    /// Counts the payload of a read.
    pub fn count_served(&self, bytes: u64) {
        self.served_bytes.fetch_add(bytes, Ordering::Relaxed);
    }

    /// How many heaps find it slow.
    pub fn slowed_jobs(&self) -> u64 {
        self.accounts.values().filter(|account| account.has_finding()).count() as u64
    }

    /// See [`Room::is_slow`]. A heap that has left it for that still counts as a user.
    fn is_slow(&self) -> bool {
        let users = || self.accounts.values().filter(|it| it.has_finding() || !it.copies.is_empty()).count() as u64;
        let findings = self.slowed_jobs();
        findings > 0 && 3 * findings >= users()
    }

    /// Every copy, complete or not.
    pub fn copies(&self) -> impl Iterator<Item = (JobId, SlabId, &Replica<M>)> {
        self.accounts.iter().flat_map(|(job, account)| account.copies.iter().map(|(id, copy)| (*job, *id, &**copy)))
    }

    /// Every copy that has all of its slab.
    pub fn complete_copies(&self) -> impl Iterator<Item = (JobId, SlabId, &Replica<M>)> {
        self.copies().filter(|(_, _, copy)| copy.is_complete())
    }

    /// Whether there is a copy of the slab here, complete or not.
    pub fn holds(&self, job: JobId, slab: SlabId) -> bool {
        self.accounts.get(&job).is_some_and(|account| account.copies.contains_key(&slab))
    }

    /// Every copy that it stands by for.
    pub fn promises(&self) -> impl Iterator<Item = (JobId, SlabId, Promise)> {
        let accounts = self.accounts.iter();
        accounts.flat_map(|(&job, it)| it.promises.iter().map(move |(&(slab, _), &promise)| (job, slab, promise)))
    }

    /// The slabs for whose repair there is room here, each with the lender whose loss that is for.
    pub fn sound_promises(&self) -> impl Iterator<Item = (JobId, SlabId, LenderId)> {
        let promises = self.promises().map(|(job, slab, promise)| (job, slab, promise.against));
        promises.filter(|&(_, _, against)| self.slack.against(against) <= self.free_bytes())
    }

    /// Fences the job's earlier sessions. False if the job was reclaimed.
    pub fn open_session(&mut self, job: JobId, session: u64) -> bool {
        if self.was_reclaimed(job) {
            return false;
        }
        self.abandoned.remove(&job.job());
        let (copies, promises, held_bytes, unfilled_bytes, covered, appeal, commands, has_said_goodbye) =
            Default::default();
        self.last_number += 1;
        let new = Account {
            number: self.last_number,
            session,
            copies,
            promises,
            held_bytes,
            unfilled_bytes,
            covered,
            appeal,
            commands,
            has_said_goodbye,
            has_let_go: false,
            counts_on_lock: false,
            finds_slow: false,
            shares: Vec::new(),
            absence: Absence::default(),
        };
        let account = self.accounts.entry(job).or_insert(new);
        account.has_let_go &= session <= account.session;
        account.finds_slow &= session <= account.session;
        account.counts_on_lock &= session <= account.session;
        let has_new_owner = session / SESSIONS_PER_GENERATION > account.session / SESSIONS_PER_GENERATION;
        account.session = account.session.max(session);
        if has_new_owner {
            self.hand_over(job);
        }
        true
    }

    /// Carries out a command. `allocate` supplies zeroed memory for a copy that the books have room for.
    pub fn handle_command(
        &mut self,
        job: JobId,
        session: u64,
        command: Command,
        allocate: impl FnOnce(u64) -> Option<M>,
    ) -> Step<M> {
        let is_heard = |account: &&mut Account<M>| {
            let is_for_anyone = matches!(command, Command::Reclaim | Command::Forfeit(_) | Command::Probe(_));
            account.session == session || is_for_anyone
        };
        let locker = self.locked_by();
        // One that has lapsed must not return with its heap's next command.
        self.lock = locker.and(self.lock);
        let is_locked_out = locker.is_some_and(|locker| locker != job);
        let Some(account) = self.accounts.get_mut(&job).filter(is_heard) else { return Step::Close };
        account.commands += 1;
        account.appeal.take_if(|_| command == Command::Helped);
        let outcome = match command {
            Command::Ping | Command::Helped | Command::Reach(..) => {
                return Step::Answer(self.answer(job, Outcome::Pong));
            }
            Command::Survey => return Step::Answer(self.answer(job, Outcome::Books(self.books(job).into()))),
            Command::Lock(locks) => {
                account.counts_on_lock = locks;
                if !is_locked_out {
                    self.lock = locks.then_some((job, session));
                }
                Outcome::Pong
            }
            Command::Reserve { slab, .. } if is_locked_out => Outcome::Refused(slab),
            Command::StandBy { slab, ticket, .. } if is_locked_out => Outcome::Declined(slab, ticket),
            Command::Hold { bytes: 1.. } | Command::HoldInstead { .. } if is_locked_out => Outcome::NotHeld,
            Command::Pull(pull) if is_locked_out && !matches!(pull.claim, Claim::Repair(_)) => {
                Outcome::NoRoomToPull(pull.slab, pull.epoch)
            }
            Command::AwaitSuccessor => {
                self.is_successor_awaited = true;
                Outcome::Pong
            }
            Command::NoteMoves => {
                self.notes_of_moves += 1;
                Outcome::Pong
            }
            Command::Appeal(help) => {
                let others = self.accounts.iter_mut().filter(|(other, it)| **other != job && it.has_slabs());
                others.for_each(|(_, other)| other.appeal = other.appeal.max(Some(help)));
                Outcome::Pong
            }
            Command::Probe(padding) => return Step::Answer(self.answer(job, Outcome::Probed(padding))),
            Command::Shares(shares) => {
                account.shares = shares;
                Outcome::Pong
            }
            Command::Goodbye => {
                account.has_said_goodbye = true;
                Outcome::Pong
            }
            Command::LetGo(has_let_go) => {
                account.has_let_go = has_let_go;
                Outcome::Pong
            }
            Command::FindSlow(finds_slow) => {
                account.finds_slow = finds_slow;
                Outcome::Pong
            }
            Command::Reclaim => {
                self.end(job);
                Outcome::Pong
            }
            Command::Forfeit(_) if account.counts_on_lock && locker != Some(job) => Outcome::Pong,
            Command::Forfeit(silent) => {
                self.forfeit(silent);
                Outcome::Pong
            }
            Command::ListMembers => Outcome::Members(self.members.clone()),
            Command::Reserve { slab, bytes, replaces } => {
                let room_bytes = self.room_for_copy(job, slab, replaces.map_or(Claim::Unpromised, Claim::Shortfall));
                match self.create(job, slab, bytes, Epoch::default(), room_bytes, allocate) {
                    Some(copy) => {
                        copy.is_complete.store(true, Ordering::Relaxed);
                        Outcome::Reserved(slab)
                    }
                    None => Outcome::Refused(slab),
                }
            }
            Command::Verify { slab, floor, version } => match self.verify(job, slab, floor, version) {
                Some(_) => return Step::Answer(self.answer(job, Outcome::Pong)),
                None => Outcome::Missing(slab, floor),
            },
            Command::Fence { slab, epoch, floor, version } | Command::Entrust { slab, epoch, floor, version } => {
                match self.verify(job, slab, floor, version) {
                    Some(copy) => {
                        if copy.epoch.fetch_max(epoch.0, Ordering::Relaxed) < epoch.0 {
                            copy.thaw();
                        }
                        if matches!(command, Command::Entrust { .. }) {
                            copy.freeze();
                        }
                        if copy.writers.load(Ordering::Acquire) > 0 {
                            return Step::Retry;
                        }
                        Outcome::Fenced(slab, epoch)
                    }
                    None => Outcome::Missing(slab, epoch),
                }
            }
            Command::Pull(pull) => return self.begin_pull(job, pull, allocate),
            Command::Fetch(place, floor) => {
                // This session's fence has checked the version.
                let copy = self.admit_pull(job, place.slab, floor, Version::default()).ok();
                let copy = copy.filter(|copy| place.is_within(copy.bytes));
                return copy.map_or(Step::Close, |copy| Step::Fetch(place, copy));
            }
            Command::Deliver(place, piece) => {
                let copy = account.copies.get(&place.slab);
                let copy = copy.filter(|copy| copy.epoch() == place.epoch && !copy.is_complete() && !copy.is_frozen());
                return copy.map_or(Step::Close, |copy| Step::Deliver(place, piece, Arc::clone(copy)));
            }
            Command::Free { slab, floor } => {
                match account.copies.get(&slab).zip(floor) {
                    Some((copy, floor)) if copy.is_good(floor) => account.absence.note(slab),
                    _ => {
                        if floor.is_none() {
                            account.absence.note_release(slab.serial()..slab.serial() + 1);
                        }
                        self.discard(job, slab);
                    }
                }
                Outcome::Freed(slab)
            }
            Command::Release(runs) => {
                self.release(job, runs);
                Outcome::Pong
            }
            Command::CatchUp(noted) => Outcome::News(account.catch_up(noted)),
            Command::StandBy { slab, bytes, against, partner, ticket } => {
                match self.promise(job, slab, Promise { bytes, against, partner }) {
                    Some(()) => Outcome::Promised(slab, ticket),
                    None => Outcome::Declined(slab, ticket),
                }
            }
            Command::StandDown { slab, against } => {
                self.end_promise(job, slab, against);
                Outcome::StoodDown(slab, against)
            }
            Command::Hold { bytes } => match self.hold(job, bytes) {
                true => Outcome::Held,
                false => Outcome::NotHeld,
            },
            Command::HoldInstead { bytes, freed_bytes } => match self.hold_instead(job, bytes, freed_bytes) {
                true => Outcome::Held,
                false => Outcome::NotHeld,
            },
        };
        self.recount_hold(job);
        Step::Answer(self.answer(job, outcome))
    }

    /// The copy, if it has every write that the job has completed. One that has lost some is dropped, lest a caretaker count on it.
    fn verify(&mut self, job: JobId, slab: SlabId, floor: Epoch, version: Version) -> Option<Arc<Replica<M>>> {
        let copy = self.copy(job, slab).ok().filter(|copy| copy.is_good(floor))?;
        if !copy.is_behind(version) {
            return Some(Arc::clone(copy));
        }
        tracing::warn!(%job, bytes = copy.bytes, "dropped a copy that has lost writes: was this machine resumed from a snapshot?");
        self.discard(job, slab);
        None
    }

    /// The copy to read from. A read may be ahead of its copy's epoch: the job reads on while a fence is under way.
    /// It may also be behind, if it was meant for this very copy: a fence takes nothing away from that.
    /// A frozen copy may have come here since the read was sent, and so vouches for no later epoch than its own.
    pub fn admit_read(
        &self,
        job: JobId,
        slab: SlabId,
        epoch: Epoch,
        version: Version,
    ) -> Result<Arc<Replica<M>>, Status> {
        let copy = self.copy(job, slab)?;
        if !copy.is_complete() {
            return Err(Status::UnknownSlab);
        }
        let is_admitted = epoch >= copy.first_epoch && (epoch <= copy.epoch() || !copy.is_frozen());
        if is_admitted && !copy.is_behind(version) { Ok(Arc::clone(copy)) } else { Err(Status::WrongEpoch) }
    }

    /// The right to write, for a request that has wholly arrived. The copy need not be complete.
    pub fn admit_write(
        &self,
        job: JobId,
        slab: SlabId,
        epoch: Epoch,
        version: Version,
    ) -> Result<WritePermit<M>, Status> {
        let copy = self.copy(job, slab)?;
        if !copy.is_complete() && self.notes_bytes.load(Ordering::Relaxed) > self.max_notes_bytes {
            return Err(Status::UnknownSlab);
        }
        if epoch != copy.epoch() || copy.is_frozen() {
            return Err(Status::WrongEpoch);
        }
        // Otherwise new writes would make up its count for the lost ones.
        if copy.is_behind(version) {
            return Err(Status::WrongEpoch);
        }
        copy.version.count_write(epoch);
        copy.writers.fetch_add(1, Ordering::Relaxed);
        Ok(WritePermit { copy: Arc::clone(copy), is_filling: !copy.is_complete() })
    }

    /// An answer with the room as it is now.
    pub fn answer(&self, job: JobId, outcome: Outcome) -> Answer {
        Answer {
            outcome,
            room: self.room(job),
            served_bytes: self.served_bytes(),
            written_bytes: 0,
            shed_connections: self.shed_connections.load(Ordering::Relaxed),
            slowest_request: Duration::ZERO,
        }
    }

    fn locked_by(&self) -> Option<JobId> {
        let (heap, session) = self.lock?;
        self.accounts.get(&heap).is_some_and(|it| it.session == session && !it.is_silent()).then_some(heap)
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes - self.used_bytes
    }

    /// The free memory, less what is held for other jobs. Only a repair may take that.
    fn free_bytes_for(&self, job: JobId) -> u64 {
        let own_bytes = self.unfilled_bytes_of(job).unwrap_or(0);
        self.free_bytes().saturating_sub(self.unfilled_bytes - own_bytes)
    }

    /// How much of that is kept against the loss of each lender.
    fn kept_for(&self, job: JobId) -> impl Iterator<Item = (LenderId, u64)> {
        let own = self.accounts.get(&job.job()).map(|account| &account.covered);
        self.slack.iter().map(move |(lost, bytes)| {
            (lost, (bytes + own.map_or(0, |own| own.against(lost))).saturating_sub(self.covered.against(lost)))
        })
    }

    fn books(&self, job: JobId) -> Books {
        let others = self.accounts.iter().filter(|&(&other, _)| other != job);
        let helpers = others.clone().filter(|(_, it)| it.appeal.is_some() && it.has_slabs());
        let own_held_bytes = self.unfilled_bytes_of(job).unwrap_or(0);
        let mut shared = BTreeMap::<_, u64>::new();
        for &(other, bytes) in self.accounts.values().flat_map(|account| &account.shares).filter(|it| it.1 > 0) {
            shared.insert(other, bytes.saturating_add(shared.get(&other).copied().unwrap_or(0)));
        }
        Books {
            shared,
            used_bytes: self.used_bytes,
            free_bytes: self.free_bytes_for(job),
            overbooked_bytes: (self.unfilled_bytes - own_held_bytes).saturating_sub(self.free_bytes()),
            own_held_bytes,
            others_held_bytes: self.unfilled_bytes - own_held_bytes,
            others_covered_bytes: others.filter(|it| *it.0 != job.job()).map(|(_, it)| it.covered.bytes()).sum(),
            kept: self.kept_for(job).collect(),
            helpers: helpers.map(|(&other, account)| (other, account.commands)).collect(),
            own_hold_bytes: self.accounts.get(&job.job()).map_or(0, |account| account.held_bytes),
            locked_by: self.locked_by(),
            abandoned: self.abandoned(),
            holders: self.holders().collect(),
            silent: self.silent_holders(),
            arrived_bytes: self.arrived_bytes.load(Ordering::Relaxed),
        }
    }

    fn room(&self, job: JobId) -> Room {
        let free_bytes = self.free_bytes();
        let bytes = self.free_bytes_for(job).saturating_sub(self.kept_for(job).map(|it| it.1).max().unwrap_or(0));
        let appeal = self.accounts.get(&job).and_then(|account| account.appeal);
        Room {
            bytes,
            used_bytes: self.used_bytes,
            free_bytes,
            is_overpromised: self.slack_bytes() > free_bytes,
            held_bytes: self.unfilled_bytes_of(job),
            shrinks_to_bytes: (self.excess_bytes() > 0 || self.target_bytes == 0).then_some(self.target_bytes),
            is_draining: self.is_draining,
            is_stopping: self.is_stopping,
            is_overdue: self.is_overdue,
            is_slow: self.is_slow(),
            appeal,
            has_news: self.accounts.get(&job).is_some_and(|account| account.absence.has_news()),
            account: self.accounts.get(&job).map_or(0, |account| account.number),
        }
    }

    /// The slab's own promise is about to be fulfilled, and so is not in the way.
    fn room_for_copy(&self, job: JobId, slab: SlabId, claim: Claim) -> u64 {
        let own_bytes = |lost| self.accounts[&job].promises.get(&(slab, lost)).map_or(0, |promise| promise.bytes);
        let kept =
            self.kept_for(job).filter(|&(lost, _)| claim == Claim::Unpromised || claim == Claim::Shortfall(lost));
        let kept_bytes = kept.map(|(lost, bytes)| bytes.saturating_sub(own_bytes(lost))).max().unwrap_or(0);
        match claim {
            Claim::Repair(lost) if own_bytes(lost) > 0 => self.free_bytes(),
            Claim::Repair(lost) => self.free_bytes().saturating_sub(self.slack.against(lost)),
            Claim::Unpromised | Claim::Shortfall(_) => self.free_bytes_for(job).saturating_sub(kept_bytes),
        }
    }

    fn promise(&mut self, job: JobId, slab: SlabId, promise: Promise) -> Option<()> {
        let free_bytes = self.free_bytes_for(job);
        let added_bytes = |lost| if lost == promise.against { promise.bytes } else { 0 };
        let fits = is_slab_size(promise.bytes)
            && promise.bytes <= free_bytes
            && self.kept_for(job).all(|(lost, bytes)| bytes + added_bytes(lost) <= free_bytes);
        let account = self.accounts.get_mut(&job)?;
        let key = (slab, promise.against);
        if !is_slab_size(promise.bytes)
            || account.promises.contains_key(&key)
            || account.promises_for(slab).count() == 2
        {
            return None;
        }
        if !account.copies.contains_key(&slab) {
            (fits && !self.slack.is_full()).then(|| self.slack.add(&promise))?;
        }
        account.promises.insert(key, promise);
        Some(())
    }

    fn end_promise(&mut self, job: JobId, slab: SlabId, against: LenderId) {
        if let Some(account) = self.accounts.get_mut(&job)
            && let Some(promise) = account.promises.remove(&(slab, against))
            && !account.copies.contains_key(&slab)
        {
            self.slack.remove(&promise);
        }
    }

    fn copy(&self, job: JobId, slab: SlabId) -> Result<&Arc<Replica<M>>, Status> {
        self.accounts.get(&job).and_then(|account| account.copies.get(&slab)).ok_or(Status::UnknownSlab)
    }

    /// A new, incomplete copy. One that exists already is never replaced: that would destroy data.
    fn create(
        &mut self,
        job: JobId,
        slab: SlabId,
        bytes: u64,
        epoch: Epoch,
        room_bytes: u64,
        allocate: impl FnOnce(u64) -> Option<M>,
    ) -> Option<Arc<Replica<M>>> {
        let account = self.accounts.get_mut(&job)?;
        if !is_slab_size(bytes) || bytes > room_bytes || account.copies.contains_key(&slab) {
            return None;
        }
        let (is_complete, is_frozen, is_marked, is_doomed, writers, pull) = Default::default();
        let (first_epoch, epoch) = (epoch, AtomicU32::new(epoch.0));
        let copy = Arc::new(Replica {
            memory: allocate(bytes)?,
            bytes,
            first_epoch,
            version: SharedVersion::default(),
            epoch,
            is_complete,
            is_frozen,
            is_marked,
            is_doomed,
            writers,
            arrived_bytes: AtomicU64::new(0),
            fill: Mutex::new(Fill::new(Arc::clone(&self.notes_bytes))),
            pull,
            cloned_into: Mutex::new(None),
        });
        account.copies.insert(slab, Arc::clone(&copy));
        account.promises_for(slab).for_each(|promise| self.slack.remove(promise));
        self.used_bytes += bytes;
        Some(copy)
    }

    fn discard(&mut self, job: JobId, slab: SlabId) {
        if let Some(copy) = self.accounts.get_mut(&job).and_then(|account| account.copies.remove(&slab)) {
            copy.end_pull();
            if !copy.is_complete() {
                *self.arrived_bytes.get_mut() -= copy.arrived_bytes.load(Ordering::Relaxed);
            }
            self.accounts[&job].promises_for(slab).for_each(|promise| self.slack.add(promise));
            self.used_bytes -= copy.bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use farside_wire::SLAB_UNIT_BYTES;

    use super::*;

    const JOB: JobId = JobId(1);
    const SLAB: SlabId = SlabId(1);

    fn run(ledger: &mut Ledger<()>, command: Command) -> Option<Outcome> {
        match ledger.handle_command(JOB, 1, command, |_| Some(())) {
            Step::Answer(answer) => Some(answer.outcome),
            _ => None,
        }
    }

    fn ledger_with_slab(units: u64) -> Ledger<()> {
        let mut ledger = Ledger::new(10 * SLAB_UNIT_BYTES);
        assert!(ledger.open_session(JOB, 1));
        let reserve = Command::Reserve { slab: SLAB, bytes: units * SLAB_UNIT_BYTES, replaces: None };
        assert_eq!(run(&mut ledger, reserve), Some(Outcome::Reserved(SLAB)));
        ledger
    }

    /// For both copies.
    fn stands_by(ledger: &mut Ledger<()>, slab: u64, copies: [u64; 2]) -> bool {
        let (slab, bytes, [one, other]) = (SlabId(slab), SLAB_UNIT_BYTES, copies.map(LenderId));
        [(one, other), (other, one)].into_iter().all(|(against, partner)| {
            run(ledger, Command::StandBy { slab, bytes, against, partner, ticket: 0 })
                == Some(Outcome::Promised(slab, 0))
        })
    }

    fn starts_pull(ledger: &mut Ledger<()>, slab: u64, replaces: Option<u64>) -> bool {
        let (slab, epoch, bytes) = (SlabId(slab), Epoch(1), SLAB_UNIT_BYTES);
        let claim = replaces.map(LenderId).map_or(Claim::Unpromised, Claim::Repair);
        let (source, address, patience) = (LenderId(0), ([127, 0, 0, 1], 1).into(), Duration::ZERO);
        let pull = Pull {
            slab,
            epoch,
            floor: Epoch(0),
            version: Version(0),
            bytes,
            source,
            address,
            claim,
            patience,
            longest_silence: patience,
            is_carried: false,
        };
        run(ledger, Command::Pull(pull)).is_none()
    }

    #[test]
    fn promises_share_their_room_unless_one_loss_calls_on_both() {
        let mut ledger = ledger_with_slab(9);
        assert!(stands_by(&mut ledger, 2, [1, 2]) && stands_by(&mut ledger, 3, [3, 4]));
        assert!(!stands_by(&mut ledger, 4, [2, 5]));
        assert_eq!(ledger.slack_bytes(), SLAB_UNIT_BYTES);
        ledger.reclaim(JOB);
        assert_eq!(ledger.slack_bytes(), 0);
    }

    #[test]
    fn a_finding_of_slowness_counts_only_while_its_job_is_heard_in_the_same_session() {
        let mut ledger = ledger_with_slab(1);
        run(&mut ledger, Command::FindSlow(true));
        assert!(ledger.is_slow());
        ledger.silent_jobs(Duration::ZERO, Duration::ZERO);
        assert!(!ledger.is_slow() && ledger.slowed_jobs() == 0);
        run(&mut ledger, Command::Ping);
        assert!(ledger.is_slow());
        // The word that took it back may have been lost with the old one.
        ledger.open_session(JOB, 2);
        assert!(!ledger.is_slow());
    }

    #[test]
    fn caretakers_learn_that_a_heap_has_gone_with_its_job() {
        let mut ledger = ledger_with_slab(1);
        ledger.reclaim(JOB);
        assert!(ledger.stock(JOB.heap(1)).was_reclaimed);
    }

    #[test]
    fn only_a_job_that_is_still_abandoned_can_be_forfeited() {
        let (mut ledger, other) = (ledger_with_slab(9), JobId(2));
        assert!(ledger.open_session(other, 1));
        let forfeit = |ledger: &mut Ledger<()>| {
            ledger.handle_command(other, 1, Command::Forfeit(JOB), |_| None);
            ledger.used_bytes() == 0
        };
        assert!(!forfeit(&mut ledger));
        ledger.set_abandoned([JOB].into());
        assert!(ledger.open_session(JOB, 2));
        assert!(!forfeit(&mut ledger));
        ledger.set_abandoned([JOB].into());
        assert_eq!(
            ledger.abandoned(),
            [farside_wire::control::Abandoned {
                job: JOB,
                used_bytes: 9 * SLAB_UNIT_BYTES,
                held_bytes: 0,
                kept: BTreeMap::new()
            }]
        );
        assert!(forfeit(&mut ledger) && !ledger.open_session(JOB, 3));
    }

    #[test]
    fn a_lower_capacity_keeps_copies_and_promises_and_grants_nothing_new() {
        let mut ledger = ledger_with_slab(4);
        assert!(stands_by(&mut ledger, 2, [1, 2]));
        ledger.resize(0);
        assert_eq!((ledger.capacity_bytes(), ledger.room(JOB).bytes), (5 * SLAB_UNIT_BYTES, 0));
        assert!(starts_pull(&mut ledger, 2, Some(1)));
        run(&mut ledger, Command::Free { slab: SLAB, floor: None });
        ledger.resize(0);
        assert_eq!(ledger.capacity_bytes(), SLAB_UNIT_BYTES);
    }

    #[test]
    fn held_memory_goes_only_to_its_job_and_passes_on_at_an_exec() {
        let (mut ledger, holder, [first, second]) = (ledger_with_slab(3), JobId(2), [1, 2].map(|it| JobId(2).heap(it)));
        let ask = |ledger: &mut Ledger<()>, job, command| {
            assert!(ledger.open_session(job, 1));
            let Step::Answer(answer) = ledger.handle_command(job, 1, command, |_| Some(())) else { panic!() };
            matches!(answer.outcome, Outcome::Held | Outcome::Reserved(_))
        };
        let hold = |units: u64| Command::Hold { bytes: units * SLAB_UNIT_BYTES };
        let reserve = |units: u64| Command::Reserve { slab: SlabId(9), bytes: units * SLAB_UNIT_BYTES, replaces: None };
        assert!(!ask(&mut ledger, holder, hold(8)) && ask(&mut ledger, holder, hold(7)));
        assert!(!ask(&mut ledger, JOB, reserve(1)) && !stands_by(&mut ledger, 2, [1, 2]));
        assert!(!starts_pull(&mut ledger, 2, None));
        assert!(ask(&mut ledger, holder, reserve(7)) && ledger.held_bytes() == 0);
        ask(&mut ledger, holder, Command::Free { slab: SlabId(9), floor: None });
        assert!(!ask(&mut ledger, JOB, reserve(1)), "what it frees is held again");
        assert!(!ask(&mut ledger, JobId(3), hold(7)));
        assert!(ask(&mut ledger, first, reserve(4)) && !ask(&mut ledger, second, reserve(4)));
        assert!(ask(&mut ledger, second, reserve(3)) && ledger.held_bytes() == 0, "its heaps share it");
        assert_eq!([first, second].map(|heap| ledger.reclaim(heap) / SLAB_UNIT_BYTES), [4, 3]);
        assert_eq!(ledger.held_bytes(), 7 * SLAB_UNIT_BYTES);
        assert!(starts_pull(&mut ledger, 2, Some(1)), "a repair comes first");
        assert!(ask(&mut ledger, holder.heap(3), reserve(1)));
        assert_eq!(ledger.reclaim(holder), SLAB_UNIT_BYTES);
        assert!(!ledger.open_session(holder.heap(4), 1), "the job has lost memory");
        assert_eq!(ledger.held_bytes(), 0);
    }

    #[test]
    fn only_the_promised_repair_gets_the_slack() {
        let mut ledger = ledger_with_slab(9);
        assert!(stands_by(&mut ledger, 2, [1, 2]));
        for _ in 0..2 {
            let (slab, bytes) = (SlabId(3), SLAB_UNIT_BYTES);
            for replaces in [None, Some(LenderId(1))] {
                assert_eq!(run(&mut ledger, Command::Reserve { slab, bytes, replaces }), Some(Outcome::Refused(slab)));
            }
            assert!(!starts_pull(&mut ledger, 3, None) && !starts_pull(&mut ledger, 3, Some(1)));
            assert!(starts_pull(&mut ledger, 2, Some(1)));
            assert_eq!(ledger.used_bytes(), ledger.capacity_bytes());
            assert_eq!(
                ledger.admit_read(JOB, SlabId(2), Epoch(1), Version(0)).err(),
                Some(Status::UnknownSlab),
                "not filled yet"
            );
            // The promise outlives a pull that is called off.
            run(&mut ledger, Command::Free { slab: SlabId(2), floor: None });
        }
    }

    #[test]
    fn bytes_of_a_copy_that_is_dropped_half_made_no_longer_count_as_arrived() {
        let mut ledger = ledger_with_slab(1);
        assert!(starts_pull(&mut ledger, 2, None));
        let copy = Arc::clone(ledger.copy(JOB, SlabId(2)).unwrap());
        ledger.count_arrival(&copy, 100);
        assert_eq!(ledger.books(JOB).arrived_bytes, 100);
        run(&mut ledger, Command::Free { slab: SlabId(2), floor: None });
        ledger.count_arrival(&copy, 100);
        assert_eq!(ledger.books(JOB).arrived_bytes, 0);
    }

    #[test]
    fn a_finished_copy_keeps_no_notes_of_pieces_that_never_had_to_land() {
        let mut ledger = ledger_with_slab(1);
        assert!(starts_pull(&mut ledger, 2, None));
        let copy = Arc::clone(ledger.copy(JOB, SlabId(2)).unwrap());
        (0..1 << 16).for_each(|word| copy.fill().note(word * 8..word * 8 + 8));
        let pull = copy.pull.lock().unwrap();
        ledger.finish_pull(JOB, &pull, &copy, true);
        ledger.max_notes_bytes = 1000;
        assert!(starts_pull(&mut ledger, 3, None) && ledger.admit_write(JOB, SlabId(3), Epoch(1), Version(0)).is_ok());
    }

    #[test]
    fn a_fence_stops_new_writes_and_waits_for_admitted_ones() {
        let mut ledger = ledger_with_slab(1);
        let permit = ledger.admit_write(JOB, SLAB, Epoch(0), Version(0)).unwrap();
        let fence = Command::Fence { slab: SLAB, epoch: Epoch(1), floor: Epoch(0), version: Version(0) };
        assert_eq!(run(&mut ledger, fence.clone()), None);
        assert_eq!(ledger.admit_write(JOB, SLAB, Epoch(0), Version(0)).err(), Some(Status::WrongEpoch));
        drop(permit);
        assert_eq!(run(&mut ledger, fence), Some(Outcome::Fenced(SLAB, Epoch(1))));
    }

    #[test]
    fn a_read_survives_a_fence_but_is_not_served_by_a_later_copy() {
        let mut ledger = ledger_with_slab(1);
        run(&mut ledger, Command::Fence { slab: SLAB, epoch: Epoch(1), floor: Epoch(0), version: Version(0) });
        assert!(ledger.admit_read(JOB, SLAB, Epoch(0), Version(0)).is_ok());
        run(&mut ledger, Command::Free { slab: SLAB, floor: None });
        let copy = ledger.create(JOB, SLAB, SLAB_UNIT_BYTES, Epoch(2), u64::MAX, |_| Some(())).unwrap();
        copy.is_complete.store(true, Ordering::Relaxed);
        assert_eq!(ledger.admit_read(JOB, SLAB, Epoch(1), Version(0)).err(), Some(Status::WrongEpoch));
    }

    #[test]
    fn old_sessions_other_jobs_and_reclaimed_jobs_get_nothing() {
        let mut ledger = ledger_with_slab(1);
        assert_eq!(ledger.admit_read(JobId(2), SLAB, Epoch(0), Version(0)).err(), Some(Status::UnknownSlab));
        assert!(ledger.open_session(JOB, 2));
        assert_eq!(run(&mut ledger, Command::Free { slab: SLAB, floor: None }), None);
        assert_eq!(ledger.reclaim(JOB), SLAB_UNIT_BYTES);
        assert!(!ledger.open_session(JOB, 3));
    }
}
