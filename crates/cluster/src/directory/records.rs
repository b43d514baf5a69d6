//! What is stored in etcd, and under which keys.
//!
//! | Key, under `/farside/1/` | Value | Lasts |
//! |---|---|---|
//! | `lenders/roster/ADDRESS` | [`LenderRecord`] | until the lender leaves in good order, or another takes its address |
//! | `lenders/alive/ID` | [`MARK`] | as long as the lender's lease |
//! | `lenders/holder/ID` | its id and host, while it [may hold data](super::holders) | until it is struck off, and an hour more as `null` |
//! | `lenders/draining/ID` | an order: whether it is to be emptied | until the lender leaves |
//! | `lenders/capacity/ID` | an order: the most that it should lend, in bytes | until the lender leaves |
//! | `lenders/stopped/ID` | Its [`Member`]: it was told to stop, and has left, empty or not | two minutes |
//! | `departed/ADDRESS` | the [`LenderRecord`] of one that has left in good order | ten minutes |
//! | `jobs/running/ID` | [`JobRecord`] | as long as the job's lease |
//! | `jobs/started/ID` | [`JobRecord`], once it has left the queue | until its exit, or until it is dormant |
//! | `jobs/dormant/ID` | [`Dormant`]: a job that has no lease, holds nothing and does not answer, for its rerun | until its exit, or 30 days |
//! | `jobs/farewell/ID` | the [`Farewell`](farside_lender::reruns::Farewell) of a lender that has left in good order, or `null` for one that has crashed | 90 days; `null` a day, or while a silent job names it |
//! | `jobs/exited/ID` | [`MARK`] | an hour |
//! | `jobs/cancel/FIRST-ID` | [`Cancellation`] | an hour |
//! | `jobs/budget/ID/TURN-ORDER` | [`BudgetOrder`], under a key that sorts after those of the job's earlier orders | an hour |
//! | `jobs/obeyed/FIRST-ID` | the [`Cancellation`] that its agent is carrying out | an hour |
//! | `reruns/NAME/OWNER/ACCOUNT` | the [`JobRecord`] of that owner's latest job with `--replaces NAME` | 90 days |
//! | `history/COUNTDOWN-ID` | [`EndedJob`](super::EndedJob), under a key by which the latest comes first | a week |
//! | `settling` | [`MARK`] | a few seconds after anyone has had to register again |
//! | `trial` | [`MARK`] | a few seconds after someone has tried whether etcd takes writes |
//! | `quotas/OWNER` | the most that the owner's jobs may reserve together, in bytes, or `null` | for good |
//!
//! All values but quotas are [signed](super::signed). A quota guards only against mistakes, and outlasts a change of the secret.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use etcd_client::KeyValue;
use farside_lender::reruns::{Claim, Fate};
use farside_wire::{JobId, LenderId, Member, Secret, unify_hosts};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::signed;
use super::text::{self, printable};

pub(crate) const LENDERS: &str = "/farside/1/lenders/";
pub(crate) const CAPACITIES: &str = "/farside/1/lenders/capacity/";
pub(crate) const DRAINS: &str = "/farside/1/lenders/draining/";
pub(crate) const HOLDERS: &str = "/farside/1/lenders/holder/";
pub(crate) const DEPARTED: &str = "/farside/1/departed/";
pub(crate) const JOBS: &str = "/farside/1/jobs/";
pub(crate) const DORMANT: &str = "/farside/1/jobs/dormant/";
pub(crate) const EXITED: &str = "/farside/1/jobs/exited/";
pub(crate) const FAREWELLS: &str = "/farside/1/jobs/farewell/";
pub(crate) const STARTED: &str = "/farside/1/jobs/started/";
/// The entries of jobs are the last keys under [`JOBS`], from this one on.
pub(crate) const FIRST_JOB_ENTRY: &str = "/farside/1/jobs/running/";
pub(crate) const HISTORY: &str = "/farside/1/history/";
pub(crate) const SETTLING: &str = "/farside/1/settling";
pub(crate) const TRIAL: &str = "/farside/1/trial";
pub(crate) const QUOTAS: &str = "/farside/1/quotas/";

/// For so long a job can be out of everybody's sight, and still be found by its rerun.
pub(crate) const DORMANT_TIME: Duration = Duration::from_hours(30 * 24);
/// A farewell outlasts the dormant entries that name its lender.
pub(crate) const FAREWELL_TIME: Duration = DORMANT_TIME.saturating_mul(3);

/// The value of a key that says all by being there.
pub(crate) const MARK: &[u8] = b"true";

/// Keys and their values.
pub(crate) type Entries = BTreeMap<String, Vec<u8>>;

/// A lender's entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LenderRecord {
    /// What jobs need to know of it.
    pub member: Member,
    /// Its process on its own host.
    pub pid: u32,
    /// The capacity that it started with, which it cannot exceed.
    #[serde(default)]
    pub max_capacity_bytes: u64,
}

/// A job's entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobRecord {
    /// What tells it from every other job. Its host and pid do not: containers share them.
    pub id: JobId,
    /// Its `--name`.
    #[serde(deserialize_with = "text::deserialize")]
    pub name: String,
    /// Its `--owner`.
    #[serde(deserialize_with = "text::deserialize")]
    pub owner: String,
    /// Without an `--owner`, the name or number of its user id. Two users' environments may give one name.
    pub account: Option<String>,
    /// The program's file name.
    #[serde(deserialize_with = "text::deserialize")]
    pub program: String,
    /// Its machine.
    #[serde(deserialize_with = "text::deserialize")]
    pub host: String,
    /// Its process there.
    pub pid: u32,
    /// Its `--local-memory`, as it is now.
    pub local_memory_bytes: u64,
    /// Its `--local-memory-max`.
    pub max_local_memory_bytes: Option<u64>,
    /// What has come of each [`BudgetOrder`] that it has obeyed lately.
    #[serde(default)]
    pub budget_answers: Vec<BudgetAnswer>,
    /// Its `--reserve`, or 0.
    pub reserved_bytes: u64,
    /// When `farside run` was started, in seconds since 1970 by its machine's clock.
    pub submitted_at: u64,
    /// It is in the queue for its reservation, and its program has not started.
    pub is_waiting: bool,
    /// Its entry in [`Jobs::places`], once it knows that. So it keeps its place when it has to register again.
    pub place: Option<i64>,
    /// It waits for more than the present lenders have, or for the job that it replaces, so later jobs may pass it.
    #[serde(default)]
    pub stands_aside: bool,
    /// Its `--replaces`.
    pub replaces: Option<String>,
    /// Its program has not started, as the job that it replaces may still run.
    #[serde(default)]
    pub awaits_predecessor: bool,
    /// Lenders without a lease that it does without: it began while they were away, or has had two copies of everything elsewhere since.
    #[serde(default)]
    pub unused_lenders: BTreeSet<LenderId>,
    /// The size of all its slabs, counting one copy, as of its agent's last look. `None` before the first.
    pub far_bytes: Option<u64>,
    /// What it has lately done. `None` if it has not answered, as when it is stopped.
    pub activity: Option<Activity>,
    /// Where it has lately been.
    pub step: Option<Step>,
    /// Where lenders can find out whether it is suspended.
    pub agent_address: Option<SocketAddr>,
    /// The lenders on whose word it may run while it cannot hear etcd. Its rerun has to tell enough of them.
    #[serde(default)]
    pub witnesses: Vec<Witness>,
    /// Where its processes can be seen: see [`process_space`](crate::host::process_space).
    pub process_space: Option<String>,
    /// Some of its processes lack the runtime, and would show no life if its helpers were killed.
    #[serde(default)]
    pub has_unseen_processes: bool,
    /// Grows with each change to the witnesses, or to the last field.
    #[serde(default)]
    pub generation: u64,
}

impl JobRecord {
    /// Whether it waits neither for its reservation nor for the job that it replaces.
    pub fn has_started(&self) -> bool {
        !self.is_waiting && !self.awaits_predecessor
    }

    /// What the entry says of unseen processes.
    pub fn claim(&self) -> Claim {
        Claim { generation: self.generation, has_unseen_processes: self.has_unseen_processes }
    }
}

/// The entry of a job that does not [count](crate::jobs::list) any more.
#[derive(Serialize, Deserialize)]
pub(crate) struct Dormant {
    pub record: JobRecord,
    /// In seconds since 1970.
    pub since: u64,
}

impl JobRecord {
    /// Marks the witness that is this lender as [forgotten](Witness::is_forgotten).
    pub fn forget_witness(&mut self, lender: LenderId) {
        for witness in self.witnesses.iter_mut().filter(|witness| witness.lender == Some(lender)) {
            witness.is_forgotten = true;
        }
    }
}

/// One of a job's [witnesses](crate::reruns::witnesses).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    /// Its host.
    pub host: String,
    /// Where it listens.
    pub address: SocketAddr,
    /// Its id. Entries of earlier releases may lack that.
    pub lender: Option<LenderId>,
    /// It only keeps the job's claims, as its rack would otherwise have over half of the votes.
    #[serde(default)]
    pub is_spare: bool,
    /// An operator has said that it is down for good. The job never says so, and so takes that back with its next word to etcd.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_forgotten: bool,
}

impl Witness {
    /// Whether the two share their host or their address. A host keeps one of those when it reboots, or its lender's pod is replaced.
    pub fn is_near(&self, other: &Self) -> bool {
        self.host == other.host || self.address == other.address
    }
}

impl From<&Member> for Witness {
    fn from(lender: &Member) -> Self {
        Self {
            host: lender.host.clone(),
            address: lender.address,
            lender: Some(lender.id),
            is_spare: false,
            is_forgotten: false,
        }
    }
}

/// What a job has done between the last two looks at it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Activity {
    /// Payload read from lenders and written to them.
    pub bytes_per_second: f64,
    /// The part of its threads' working time in which they waited for far memory.
    pub stalled_share: f64,
}

/// The process in which a job is working.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// Its name, as `ps` shows it.
    #[serde(deserialize_with = "text::deserialize")]
    pub program: String,
    /// Its id on the job's machine.
    pub pid: u32,
    /// A `file:line`, or a function and its library. It has yet to be made [printable](super::printable).
    pub line: Option<String>,
}

/// An operator's order to change a job's `--local-memory`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BudgetOrder {
    /// A random number, by which the job's entry answers it.
    pub id: u64,
    /// Who gave it.
    #[serde(deserialize_with = "text::deserialize")]
    pub by: String,
    /// The new budget.
    pub size: BudgetSize,
    /// The new `--local-memory-max`, if that is given.
    pub ceiling_bytes: Option<u64>,
}

/// The budget that an order asks for. Only the job's agent adds, so orders that are given at once all count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BudgetSize {
    /// This many bytes.
    Exactly(u64),
    /// This many bytes more than the job has.
    More(u64),
}

impl BudgetSize {
    /// The bytes that it comes to for a job that has `present_bytes`.
    pub fn bytes_from(self, present_bytes: u64) -> u64 {
        match self {
            Self::Exactly(bytes) => bytes,
            Self::More(bytes) => present_bytes.saturating_add(bytes),
        }
    }
}

/// What a job's agent has made of a [`BudgetOrder`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BudgetAnswer {
    /// The order's id.
    pub order: u64,
    /// The budget that it asked for.
    pub wanted_bytes: u64,
    /// The budget that the job got.
    pub granted_bytes: u64,
    /// The job's `--local-memory-max` afterwards.
    pub ceiling_bytes: Option<u64>,
    /// The job is still evicting, and a final answer will replace this one. Later orders wait meanwhile.
    #[serde(default)]
    pub is_pending: bool,
    /// The most that a hard limit lets each process keep local, if that is less than the job got.
    #[serde(default)]
    pub process_bound_bytes: Option<u64>,
}

/// An operator's order to end a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cancellation {
    /// Who gave it.
    #[serde(deserialize_with = "text::deserialize")]
    pub by: String,
    /// The time between SIGTERM and SIGKILL.
    pub grace: Duration,
}

impl Cancellation {
    /// An order without a grace, such as a rerun's, takes the job's permit away.
    pub(crate) fn into_fate(self) -> Option<Fate> {
        self.grace.is_zero().then_some(Fate::Replaced(self.by))
    }
}

pub(crate) fn roster_key(address: SocketAddr) -> String {
    format!("{LENDERS}roster/{address}")
}

pub(crate) fn alive_key(lender: LenderId) -> String {
    format!("{LENDERS}alive/{lender}")
}

pub(crate) fn holder_key(lender: LenderId) -> String {
    format!("{HOLDERS}{lender}")
}

pub(crate) fn drain_key(lender: LenderId) -> String {
    format!("{DRAINS}{lender}")
}

pub(crate) fn capacity_key(lender: LenderId) -> String {
    format!("{CAPACITIES}{lender}")
}

pub(crate) fn job_key(job: JobId) -> String {
    format!("{JOBS}running/{job}")
}

pub(crate) fn started_key(job: JobId) -> String {
    format!("{STARTED}{job}")
}

pub(crate) fn dormant_key(job: JobId) -> String {
    format!("{DORMANT}{job}")
}

pub(crate) fn stop_key(lender: LenderId) -> String {
    format!("{LENDERS}stopped/{lender}")
}

pub(crate) fn parse_stopped(entries: &Entries) -> Vec<Member> {
    let prefix = format!("{LENDERS}stopped/");
    entries.keys().filter(|key| key.starts_with(&prefix)).filter_map(|key| decode(entries, key)).collect()
}

pub(crate) fn farewell_key(lender: LenderId) -> String {
    format!("{FAREWELLS}{lender}")
}

/// The values under a `prefix` whose keys end with the ids of jobs.
pub(crate) fn jobs_under<'a>(entries: &'a Entries, prefix: &'a str) -> impl Iterator<Item = (JobId, &'a Vec<u8>)> {
    let under =
        entries.range(prefix.to_owned()..).map_while(move |(key, value)| Some((key.strip_prefix(prefix)?, value)));
    under.filter_map(|(id, value)| Some((JobId(u64::from_str_radix(id, 16).ok()?), value)))
}

pub(crate) fn cancel_key(job: JobId) -> String {
    format!("{JOBS}cancel/{job}")
}

pub(crate) fn budget_prefix(job: JobId) -> String {
    format!("{JOBS}budget/{job}/")
}

/// The key of an order that follows the `standing` ones. Orders that are given at once may share a turn.
pub(crate) fn budget_key(job: JobId, order: &BudgetOrder, standing: &Entries) -> String {
    let prefix = budget_prefix(job);
    let turn_of = |key: &String| key.strip_prefix(&prefix)?.split_once('-')?.0.parse::<u32>().ok();
    let turn = standing.keys().filter_map(turn_of).max().map_or(0, |last| last.saturating_add(1));
    format!("{prefix}{turn:010}-{:x}", order.id)
}

pub(crate) fn reruns_prefix(name: &str) -> String {
    format!("/farside/1/reruns/{}/", printable(name))
}

pub(crate) fn obeyed_key(job: JobId) -> String {
    format!("{JOBS}obeyed/{job}")
}

pub(crate) fn exit_key(job: JobId) -> String {
    format!("{EXITED}{job}")
}

pub(crate) fn encode(record: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(record).expect("records are plain data")
}

pub(crate) fn decode<T: DeserializeOwned>(entries: &Entries, key: &str) -> Option<T> {
    serde_json::from_slice(entries.get(key)?).ok()
}

/// An order to a lender. It comes with a random number, by which the lender knows one that it has had before.
pub(crate) fn encode_order(order: &impl Serialize) -> std::io::Result<Vec<u8>> {
    Ok(encode(&(order, u64::from_le_bytes(farside_wire::random_bytes()?))))
}

pub(crate) fn decode_order<T: DeserializeOwned>(entries: &Entries, key: &str) -> Option<T> {
    decode::<(T, u64)>(entries, key).map(|(order, _)| order)
}

/// Those of the pairs that are signed.
pub(crate) fn entries(secret: &Secret, pairs: &[KeyValue]) -> Entries {
    pairs.iter().filter_map(|pair| signed::open(secret, pair)).collect()
}

/// The addresses in the roster whose entries are not signed, each with whether its lender seems to hold a lease.
pub(crate) fn parse_strangers(secret: &Secret, pairs: &[KeyValue]) -> BTreeMap<SocketAddr, bool> {
    let unsigned = Vec::from_iter(pairs.iter().filter(|pair| signed::open(secret, pair).is_none()));
    let leased = BTreeSet::from_iter(unsigned.iter().filter(|pair| pair.lease() != 0).map(|pair| pair.key()));
    let has_lease = |record: LenderRecord| leased.contains(alive_key(record.member.id).as_bytes());
    let stranger = |pair: &&KeyValue| {
        let address = pair.key_str().ok()?.strip_prefix(LENDERS)?.strip_prefix("roster/")?.parse().ok()?;
        Some((address, serde_json::from_slice(signed::unverified(pair)).is_ok_and(has_lease)))
    };
    unsigned.iter().filter_map(stranger).collect()
}

/// The jobs that the directory knows, and of whose exit it has no notice.
#[derive(Debug)]
pub struct Jobs {
    /// Those that hold their leases, in the order of their arrival.
    pub leased: Vec<JobRecord>,
    /// Those that had started, and hold none. Each may be dead, suspended, cut off from etcd, or without its agent.
    pub lapsed: Vec<JobRecord>,
    /// For each leased job, a number that grows with the time of its arrival.
    pub places: BTreeMap<JobId, i64>,
    /// The leased jobs in the order in which etcd got their entries, whatever places they have kept or taken over.
    pub registered: Vec<JobId>,
}

/// The keys that notices of the exits of these jobs would have.
pub(crate) fn exit_keys(job_entries: &[KeyValue]) -> Vec<String> {
    let ids = job_entries.iter().filter_map(|pair| Some(pair.key_str().ok()?.rsplit_once('/')?.1));
    BTreeSet::from_iter(ids).into_iter().map(|id| format!("{EXITED}{id}")).collect()
}

/// The entries of jobs, and the notices of their exits.
pub(crate) fn parse_jobs(secret: &Secret, pairs: &[KeyValue]) -> Jobs {
    let (all, mut pairs) = (entries(secret, pairs), Vec::from_iter(pairs));
    pairs.sort_by_key(|pair| pair.create_revision());
    let under = |key_of: fn(JobId) -> String| {
        let jobs = pairs.iter().filter_map(|pair| {
            let key = pair.key_str().ok()?;
            decode::<JobRecord>(&all, key).filter(|job| key == key_of(job.id))
        });
        // A job's last update may land just after the notice of its exit.
        jobs.filter(|job| !all.contains_key(&exit_key(job.id))).collect::<Vec<_>>()
    };
    let (mut leased, mut lapsed) = (under(job_key), under(started_key));
    lapsed.retain(|job| !all.contains_key(&job_key(job.id)));
    // Revisions begin again when etcd loses its data, and a newcomer must still come behind the places from before.
    let created: BTreeMap<_, _> = pairs.iter().map(|pair| (pair.key(), pair.create_revision())).collect();
    let (mut places, mut last_place) = (BTreeMap::new(), 0);
    for job in &leased {
        let place = job.place.unwrap_or_else(|| {
            // Those may have registered again only after it. Only their clocks show that they were first.
            let older = leased.iter().filter(|it| it.submitted_at < job.submitted_at).filter_map(|it| it.place);
            created[job_key(job.id).as_bytes()].max(older.fold(last_place, i64::max) + 1)
        });
        places.insert(job.id, place);
        last_place = last_place.max(place);
    }
    let registered = leased.iter().map(|job| job.id).collect();
    leased.sort_by_key(|job| places[&job.id]);
    Jobs { leased, lapsed, places, registered }
}

/// The entries under [`LENDERS`].
#[derive(Clone, Debug, Default)]
pub(crate) struct Lenders {
    /// Ordered by address, with `draining` set if an operator or the lender itself has asked for it.
    pub roster: Vec<LenderRecord>,
    /// Those of the roster that hold their leases.
    pub alive: BTreeSet<LenderId>,
}

impl Lenders {
    pub fn parse(entries: &Entries) -> Self {
        let mut lenders = Self::default();
        for mut record in entries
            .values()
            .filter(|value| *value != MARK)
            .filter_map(|value| serde_json::from_slice::<LenderRecord>(value).ok())
        {
            record.member.host = printable(&record.member.host);
            record.member.hostname = record.member.hostname.as_deref().map(printable);
            record.member.rack = record.member.rack.as_deref().map(printable);
            record.member.draining |= decode_order(entries, &drain_key(record.member.id)).unwrap_or(false);
            if entries.contains_key(&alive_key(record.member.id)) {
                lenders.alive.insert(record.member.id);
            }
            lenders.roster.push(record);
        }
        unify_hosts(lenders.roster.iter_mut().map(|record| &mut record.member));
        lenders.roster.sort_by_key(|record| record.member.address);
        lenders
    }
}
