//! A lender's memory of the jobs, from which it writes back what etcd has lost. A job that is silent cannot do that itself.
//!
//! **Invariant:** an entry gives way only to a later generation or to the job's exit, and an exit is never undone.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use etcd_client::{Compare, CompareOp, KeyValue, PutOptions, Txn, TxnOp};
use farside_lender::reruns::{Farewell, Fate};
use farside_wire::{JobId, LenderId};

use super::connection::{Connection, Error};
use super::exits::{EXIT_NOTICE_TIME, announce_exit};
use super::records::{self, Cancellation, DORMANT_TIME, Dormant, Entries, FAREWELL_TIME, JobRecord};
use super::{history, signed};
use crate::host;

/// More jobs than end between two backups of etcd. Each takes a few dozen bytes.
const MAX_ENDED: usize = 1 << 16;
/// A dormant entry that vanishes so close to its end has run out, by somebody's clock.
const CLOCKS_MARGIN: Duration = Duration::from_hours(24);
/// So soon after its farewell a lender leaves the lists by itself, and the others need not all write that for it.
const LEAVING_TIME: Duration = Duration::from_secs(1);

/// Something that etcd has lost.
pub(crate) enum Loss {
    /// A key, its value, and how long that is to last.
    Note(String, Vec<u8>, Duration),
    Exit(JobId),
    Entry(Box<JobRecord>),
}

/// Each by its key.
type Farewells = BTreeMap<String, KeptFarewell>;

struct KeptFarewell {
    value: Vec<u8>,
    first_seen_at: Instant,
    /// When etcd last had it.
    seen_at: Instant,
}

struct Kept {
    record: JobRecord,
    /// The value from which that was read.
    value: Vec<u8>,
    /// If it is dormant: since when, in seconds since 1970.
    dormant_since: Option<u64>,
    /// The order to end it, with the time at which that runs out.
    order: Option<(Vec<u8>, Instant)>,
}

#[derive(Default)]
pub(crate) struct Keeper {
    jobs: BTreeMap<JobId, Kept>,
    /// The latest jobs to have ended, each with the order that has ended it. One that was silent may yet wake.
    ended: BTreeMap<JobId, Option<Vec<u8>>>,
    /// The keys of `ended`, oldest first.
    ended_in_order: VecDeque<JobId>,
    /// The ends that have yet to be [taken](Self::take_ends).
    new_ends: Vec<(JobId, Fate)>,
    /// Those of all lenders, since a backup can bring back a job that names any.
    farewells: Farewells,
    /// Whether it has read the notices of the exits from before its time.
    has_caught_up: bool,
}

impl Keeper {
    /// Takes in what etcd has, and returns what that lacks. The jobs with `accounts` on this lender must not stay dormant.
    pub fn compare(&mut self, entries: &Entries, accounts: &BTreeSet<JobId>) -> Vec<Loss> {
        if !std::mem::replace(&mut self.has_caught_up, true) {
            for (job, _) in records::jobs_under(entries, records::EXITED) {
                self.note_end(job, entries);
            }
        }
        self.read_farewells(entries);
        let mut losses = Vec::new();
        let mut current = BTreeSet::new();
        let listed = records::jobs_under(entries, records::STARTED).map(|(job, value)| (job, value, false));
        let dormant = records::jobs_under(entries, records::DORMANT)
            .filter(|&(job, _)| !accounts.contains(&job) && !entries.contains_key(&records::started_key(job)));
        for (job, value, is_dormant) in listed.chain(dormant.map(|(job, value)| (job, value, true))) {
            if let Some(order) = self.ended.get(&job) {
                if !entries.contains_key(&records::exit_key(job)) {
                    losses.extend(order.clone().map(|it| Loss::Note(records::cancel_key(job), it, EXIT_NOTICE_TIME)));
                    losses.push(Loss::Exit(job));
                }
            } else if self.read(job, value, is_dormant) {
                current.insert(job);
            }
        }

        for job in Vec::from_iter(self.jobs.keys().copied()) {
            if entries.contains_key(&records::exit_key(job)) {
                self.jobs.remove(&job);
                self.note_end(job, entries);
            }
        }
        let has_run_out = |since: u64| since + (DORMANT_TIME - CLOCKS_MARGIN).as_secs() < host::unix_seconds();
        self.jobs.retain(|job, kept| current.contains(job) || !kept.dormant_since.is_some_and(has_run_out));
        for (job, kept) in &mut self.jobs {
            kept.compare_notes(entries, &self.farewells, &mut losses);
            if !current.contains(job) {
                losses.push(Loss::Entry(Box::new(kept.record.clone())));
            }
        }
        losses
    }

    /// The jobs whose exit it has seen since the last call, and what to tell each if it asks.
    pub fn take_ends(&mut self) -> Vec<(JobId, Fate)> {
        std::mem::take(&mut self.new_ends)
    }

    /// Whether a lender has left a farewell of its own, as only an empty one does, and has had time to leave the lists.
    pub fn has_left_empty(&self, lender: LenderId) -> bool {
        let crashed = records::encode(&None::<Farewell>);
        let farewell = self.farewells.get(&records::farewell_key(lender));
        farewell.is_some_and(|kept| kept.value != crashed && kept.first_seen_at.elapsed() >= LEAVING_TIME)
    }

    fn read_farewells(&mut self, entries: &Entries) {
        let now = Instant::now();
        let from_the_first = entries.range(records::FAREWELLS.to_owned()..);
        for (key, value) in from_the_first.take_while(|(key, _)| key.starts_with(records::FAREWELLS)) {
            if let Some(kept) = self.farewells.get_mut(key) {
                kept.seen_at = now;
            } else {
                self.farewells
                    .insert(key.clone(), KeptFarewell { value: value.clone(), first_seen_at: now, seen_at: now });
            }
        }
        self.farewells.retain(|_, kept| now - kept.seen_at < DORMANT_TIME);
    }

    /// Remembers a job's entry. False if it knows a later one.
    fn read(&mut self, job: JobId, value: &[u8], is_dormant: bool) -> bool {
        if self.jobs.get(&job).is_some_and(|kept| kept.value == value) {
            return true;
        }
        let read = if is_dormant {
            serde_json::from_slice(value).map(|Dormant { record, since }| (record, Some(since)))
        } else {
            serde_json::from_slice(value).map(|record: JobRecord| (record, None))
        };
        let Ok((record, dormant_since)) = read else { return true };
        if self.jobs.get(&job).is_some_and(|kept| kept.record.generation > record.generation) {
            return false;
        }
        let order = self.jobs.remove(&job).and_then(|kept| kept.order);
        self.jobs.insert(job, Kept { record, value: value.to_vec(), dormant_since, order });
        true
    }

    fn note_end(&mut self, job: JobId, entries: &Entries) {
        if self.ended.insert(job, entries.get(&records::cancel_key(job)).cloned()).is_none() {
            self.ended_in_order.push_back(job);
            let order = records::decode::<Cancellation>(entries, &records::cancel_key(job));
            self.new_ends.push((job, order.and_then(Cancellation::into_fate).unwrap_or(Fate::Forgotten)));
        }
        if self.ended_in_order.len() > MAX_ENDED
            && let Some(oldest) = self.ended_in_order.pop_front()
        {
            self.ended.remove(&oldest);
        }
    }
}

impl Kept {
    fn compare_notes(&mut self, entries: &Entries, farewells: &Farewells, losses: &mut Vec<Loss>) {
        let (job, now) = (self.record.id, Instant::now());
        self.order.take_if(|(_, until)| now >= *until);
        match (entries.get(&records::cancel_key(job)), &self.order) {
            (Some(order), Some((known, _))) if order == known => {}
            (Some(order), _) => self.order = Some((order.clone(), now + EXIT_NOTICE_TIME)),
            (None, Some((order, until))) => {
                losses.push(Loss::Note(records::cancel_key(job), order.clone(), *until - now))
            }
            (None, None) => {}
        }
        // A job that holds its lease replaces such witnesses.
        if entries.contains_key(&records::job_key(job)) {
            return;
        }
        for lender in self.record.witnesses.iter().filter_map(|witness| witness.lender) {
            let key = records::farewell_key(lender);
            if let Some(farewell) = farewells.get(&key).filter(|_| !entries.contains_key(&key)) {
                losses.push(Loss::Note(key, farewell.value.clone(), FAREWELL_TIME));
            }
        }
    }
}

impl Loss {
    /// Whether somebody else has written it back.
    pub fn is_mended(&self, entries: &Entries) -> bool {
        match self {
            Self::Note(key, ..) => entries.contains_key(key),
            Self::Exit(job) => entries.contains_key(&records::exit_key(*job)),
            Self::Entry(record) => records::decode::<JobRecord>(entries, &records::started_key(record.id))
                .is_some_and(|listed| listed.generation >= record.generation),
        }
    }

    /// Writes it back, unless etcd has something newer.
    pub async fn mend(self, connection: &Connection) -> Result<(), Error> {
        match self {
            Self::Note(key, value, time) => {
                let (mut client, lease) = connection.grant(time).await?;
                let value = signed::sign(&connection.secret, &key, &value);
                let is_absent = Compare::version(key.as_str(), CompareOp::Equal, 0);
                let put = TxnOp::put(key, value, Some(PutOptions::new().with_lease(lease)));
                connection.bounded(client.txn(Txn::new().when([is_absent]).and_then([put]))).await.map(drop)
            }
            Self::Exit(job) => announce_exit(connection.clone(), job).await,
            Self::Entry(record) => list_again(connection, &record).await,
        }
    }
}

/// When it returns, etcd has this entry of the job or a later one, or the notice of its exit.
pub(crate) async fn list_again(connection: &Connection, record: &JobRecord) -> Result<(), Error> {
    let (key, mut client) = (records::started_key(record.id), connection.client().await?);
    loop {
        let pair = connection.bounded(client.get(key.as_str(), None)).await?.take_kvs().pop();
        let listed = records::decode::<JobRecord>(&records::entries(&connection.secret, pair.as_slice()), &key);
        match listed {
            Some(listed) if listed.generation >= record.generation => return Ok(()),
            // The notice of its exit may have come and gone.
            None if history::has_ended(connection, record).await? => {
                return announce_exit(connection.clone(), record.id).await;
            }
            _ => {}
        }
        let revision = pair.as_ref().map_or(0, KeyValue::mod_revision);
        let exit_key = records::exit_key(record.id);
        let conditions = [
            Compare::mod_revision(key.as_str(), CompareOp::Equal, revision),
            Compare::version(exit_key.as_str(), CompareOp::Equal, 0),
        ];
        let put = TxnOp::put(key.as_str(), signed::sign(&connection.secret, &key, &records::encode(record)), None);
        let is_written = connection.bounded(client.txn(Txn::new().when(conditions).and_then([put]))).await?.succeeded();
        if is_written || connection.bounded(client.get(exit_key, None)).await?.count() > 0 {
            return Ok(());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lender has never heard of the job, which had ended before it started.
    #[test]
    fn a_farewell_comes_back_when_a_backup_brings_back_a_job_that_names_that_lender() {
        let entry =
            br#"{"id": 1, "name": "", "owner": "", "program": "", "host": "", "pid": 2, "local_memory_bytes": 0,
                         "reserved_bytes": 0, "submitted_at": 0, "is_waiting": false,
                         "witnesses": [{"host": "", "address": "127.0.0.1:1", "lender": 1}]}"#;
        let [named, other] = [1, 2].map(|id| records::farewell_key(LenderId(id)));
        let (mut keeper, accounts) = (Keeper::default(), BTreeSet::new());
        keeper.compare(&Entries::from([(named.clone(), b"[]".to_vec()), (other, b"[]".to_vec())]), &accounts);
        let losses = keeper.compare(&Entries::from([(records::started_key(JobId(1)), entry.to_vec())]), &accounts);
        assert!(matches!(&losses[..], [Loss::Note(key, value, _)] if *key == named && value == b"[]"));
    }

    #[test]
    fn each_exit_is_passed_on_once_with_the_order_that_has_caused_it() {
        let order = records::encode(&Cancellation { by: "a rerun".to_owned(), grace: Duration::ZERO });
        let mut entries = Entries::from([1, 2].map(|id| (records::exit_key(JobId(id)), records::MARK.to_vec())));
        entries.insert(records::cancel_key(JobId(2)), order);
        let mut keeper = Keeper::default();
        for ends in [vec![(JobId(1), Fate::Forgotten), (JobId(2), Fate::Replaced("a rerun".to_owned()))], Vec::new()] {
            keeper.compare(&entries, &BTreeSet::new());
            assert_eq!(keeper.take_ends(), ends);
        }
    }
}
