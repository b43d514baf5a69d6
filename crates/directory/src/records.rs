//! What is stored in etcd, and under which keys.
//!
//! | Key, under `/farside/1/` | Value | Lasts |
//! |---|---|---|
//! | `lenders/roster/ADDRESS` | [`LenderRecord`] | until the lender leaves in good order, or another takes its address |
//! | `lenders/alive/ID` | empty | as long as the lender's lease |
//! | `lenders/drain/ID` | empty | until cancelled, or the lender leaves |
//! | `lenders/capacity/ID` | the most that it should lend, in bytes | until the lender leaves |
//! | `jobs/running/ID` | [`JobRecord`] | as long as the job's lease |
//! | `jobs/exited/ID` | empty | an hour |

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use etcd_client::KeyValue;
use farside_wire::{JobId, LenderId, Member};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) const LENDERS: &str = "/farside/1/lenders/";
pub(crate) const JOBS: &str = "/farside/1/jobs/";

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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobRecord {
    /// The id that its slabs carry.
    pub id: JobId,
    /// The program's file name.
    pub program: String,
    /// Its machine.
    pub host: String,
    /// Its process there.
    pub pid: u32,
    /// Its `--local-memory`.
    pub local_memory_bytes: u64,
}

pub(crate) fn roster_key(address: SocketAddr) -> String {
    format!("{LENDERS}roster/{address}")
}

pub(crate) fn alive_key(lender: LenderId) -> String {
    format!("{LENDERS}alive/{lender}")
}

pub(crate) fn drain_key(lender: LenderId) -> String {
    format!("{LENDERS}drain/{lender}")
}

pub(crate) fn capacity_key(lender: LenderId) -> String {
    format!("{LENDERS}capacity/{lender}")
}

pub(crate) fn job_key(job: JobId) -> String {
    format!("{JOBS}running/{job}")
}

pub(crate) fn exit_key(job: JobId) -> String {
    format!("{JOBS}exited/{job}")
}

pub(crate) fn encode(record: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(record).expect("records are plain data")
}

pub(crate) fn decode<T: DeserializeOwned>(entries: &Entries, key: &str) -> Option<T> {
    serde_json::from_slice(entries.get(key)?).ok()
}

pub(crate) fn entry(pair: &KeyValue) -> (String, Vec<u8>) {
    (String::from_utf8_lossy(pair.key()).into_owned(), pair.value().to_vec())
}

pub(crate) fn entries(pairs: &[KeyValue]) -> Entries {
    pairs.iter().map(entry).collect()
}

/// The entries under [`JOBS`]. Only running jobs have a record.
pub(crate) fn parse_jobs(entries: &Entries) -> impl Iterator<Item = JobRecord> {
    entries.values().filter_map(|value| serde_json::from_slice(value).ok())
}

/// The entries under [`LENDERS`].
#[derive(Debug, Default)]
pub(crate) struct Lenders {
    /// Ordered by address, with `draining` set if an operator or the lender itself has asked for it.
    pub roster: Vec<LenderRecord>,
    /// Those of the roster that hold their leases.
    pub alive: BTreeSet<LenderId>,
}

impl Lenders {
    pub fn parse(entries: &Entries) -> Self {
        let mut lenders = Self::default();
        for mut record in entries.values().filter_map(|value| serde_json::from_slice::<LenderRecord>(value).ok()) {
            record.member.draining |= entries.contains_key(&drain_key(record.member.id));
            if entries.contains_key(&alive_key(record.member.id)) {
                lenders.alive.insert(record.member.id);
            }
            lenders.roster.push(record);
        }
        lenders.roster.sort_by_key(|record| record.member.address);
        lenders
    }
}
