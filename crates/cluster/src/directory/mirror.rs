//! A local copy of all signed keys under a prefix, kept current by a watch.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use etcd_client::{Compare, CompareOp, Event, PutOptions, Txn, TxnOp, WatchOptions};
use farside_wire::JobId;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::connection::{Connection, Error, RETRY_PAUSE, root_cause};
use super::records::{self, BudgetOrder, Cancellation, Entries, JobRecord};
use super::{access, exits, history, signed};

/// The copy; `None` while etcd is out of reach, for then nothing is known.
pub(crate) type Mirror = watch::Receiver<Option<Entries>>;

/// Mirrors `prefix` until the result is dropped.
pub(crate) fn start(runtime: &Handle, connection: Connection, prefix: &str) -> Mirror {
    start_range(runtime, connection, prefix, prefix)
}

/// Likewise for the keys under the `first` prefix, those under the `last`, and all between.
pub(crate) fn start_range(runtime: &Handle, connection: Connection, first: &str, last: &str) -> Mirror {
    let ((sender, receiver), first, last) = (watch::channel(None), first.to_owned(), last.to_owned());
    runtime.spawn(async move {
        loop {
            tokio::select! {
                () = sender.closed() => return,
                Err(error) = follow(&connection, [&first, &last], &sender) => tracing::debug!(%error, first, "a watch broke"),
            }
            sender.send_replace(None);
            sleep(RETRY_PAUSE).await;
        }
    });
    receiver
}

async fn follow(
    connection: &Connection,
    [first, last]: [&str; 2],
    copy: &watch::Sender<Option<Entries>>,
) -> Result<Infallible, Error> {
    let mut client = connection.client().await?;
    let mut listing = Entries::new();
    let take = |page: Vec<_>| listing.extend(records::entries(&connection.secret, &page));
    let revision = access::read_range(connection, &mut client, (first, access::end_of(last)), take).await?;
    let options = WatchOptions::new().with_range(access::end_of(last)).with_start_revision(revision.saturating_add(1));
    let mut changes = connection.bounded(client.watch(first, Some(options))).await?;
    copy.send_replace(Some(listing));
    loop {
        let batch = match changes.message().await {
            Ok(Some(batch)) if !batch.canceled() => batch,
            Ok(_) => return Err(connection.give_up("the watch was cancelled".to_owned()).await),
            Err(error) => return Err(connection.give_up(root_cause(&error)).await),
        };
        copy.send_if_modified(|entries| {
            let (entries, mut is_news) = (entries.get_or_insert_default(), false);
            // A deletion has no value, and so no signature. The client panics if it is asked for an unknown event's type.
            for pair in batch.events().iter().filter_map(Event::kv) {
                let mut is_a_jobs_update = false;
                match signed::open(&connection.secret, pair) {
                    Some((key, value)) => {
                        let is_of_a_job = key.starts_with(records::JOBS) && *key >= *records::FIRST_JOB_ENTRY;
                        is_a_jobs_update = entries.insert(key, value).is_some() && is_of_a_job;
                    }
                    None => drop(pair.key_str().ok().and_then(|key| entries.remove(key))),
                }
                // Every job's figures would wake every lender, up to once a second.
                is_news |= !is_a_jobs_update;
            }
            is_news
        });
    }
}

/// Waits until the mirror changes, or for `patience`.
pub(crate) fn wait(runtime: &Handle, mirror: &mut Mirror, patience: Duration) {
    runtime.block_on(async {
        let _ = timeout(patience, mirror.changed()).await;
    });
}

/// What the directory says of a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobState {
    /// It holds its lease.
    Running,
    /// Its process has ended.
    Exited,
    /// It holds no lease: its machine has died, or is cut off from etcd.
    Lapsed,
    /// etcd is out of reach.
    Unknown,
}

/// The state of all jobs, kept current. It must not outlive its directory.
pub struct JobWatch {
    runtime: Handle,
    connection: Connection,
    mirror: Mirror,
    /// The last entry that was seen of each job that is to stay listed.
    entries: BTreeMap<JobId, Vec<u8>>,
    /// Likewise the order to end it, with the time at which that runs out.
    cancellations: BTreeMap<JobId, (Vec<u8>, Instant)>,
    /// Those of them that had no lease at the last look.
    silent: BTreeSet<JobId>,
    /// The latest that were cancelled, or given up while they were silent, with their orders. They may yet wake.
    ended: VecDeque<(JobId, Option<Vec<u8>>)>,
    relisting: Option<JoinHandle<()>>,
}

const MAX_ENDED: usize = 1024;

impl JobWatch {
    pub(crate) fn new(runtime: Handle, connection: Connection, mirror: Mirror) -> Self {
        let (entries, cancellations, silent, ended) = Default::default();
        Self { runtime, connection, mirror, entries, cancellations, silent, ended, relisting: None }
    }

    /// Remembers the entries and the cancellations of these jobs, and writes back those that etcd has lost. A job that is silent cannot do so itself.
    ///
    /// If one that was ended from outside is listed again, so is its end.
    pub fn keep_listed(&mut self, jobs: &BTreeSet<JobId>) {
        let Some(entries) = &*self.mirror.borrow() else { return };
        for (job, _) in self.entries.extract_if(.., |&job, _| entries.contains_key(&records::exit_key(job))) {
            let order = entries.get(&records::cancel_key(job)).cloned();
            self.ended.extend((order.is_some() || self.silent.contains(&job)).then_some((job, order)));
        }
        self.ended.drain(..self.ended.len().saturating_sub(MAX_ENDED));
        let revived = self.ended.iter().filter(|&&(job, _)| {
            entries.contains_key(&records::started_key(job)) && !entries.contains_key(&records::exit_key(job))
        });
        let revived = BTreeMap::from_iter(revived.cloned());
        self.silent = jobs.iter().copied().filter(|&job| !entries.contains_key(&records::job_key(job))).collect();
        self.entries.retain(|job, _| jobs.contains(job));
        self.cancellations.retain(|job, (_, until)| jobs.contains(job) && Instant::now() < *until);
        let (mut lost, mut lost_orders) = (Vec::new(), Vec::new());
        for &job in jobs.iter().filter(|&&job| !entries.contains_key(&records::exit_key(job))) {
            match entries.get(&records::started_key(job)) {
                Some(entry) => _ = self.entries.insert(job, entry.clone()),
                None => lost.extend(self.entries.get(&job).map(|entry| (job, entry.clone()))),
            }
            match (entries.get(&records::cancel_key(job)), self.cancellations.get(&job)) {
                (Some(order), Some((known, _))) if order == known => {}
                (Some(order), _) => {
                    self.cancellations.insert(job, (order.clone(), Instant::now() + exits::EXIT_NOTICE_TIME));
                }
                (None, known) => lost_orders.extend(known.map(|known| (job, known.clone()))),
            }
        }
        let until = Instant::now() + exits::EXIT_NOTICE_TIME;
        lost_orders.extend(revived.iter().filter_map(|(&job, order)| Some((job, (order.clone()?, until)))));
        if lost.len() + lost_orders.len() + revived.len() > 0
            && self.relisting.as_ref().is_none_or(JoinHandle::is_finished)
        {
            let connection = self.connection.clone();
            self.relisting = Some(self.runtime.spawn(async move {
                for (job, (order, until)) in lost_orders {
                    let _ = cancel_again(&connection, job, &order, until).await;
                }
                for job in revived.into_keys() {
                    let _ = exits::announce_exit(connection.clone(), job).await;
                }
                relist(connection, lost).await;
            }));
        }
    }

    /// Waits until something changes other than the contents of a job's entry, or for `patience`.
    pub fn wait(&mut self, patience: Duration) {
        wait(&self.runtime, &mut self.mirror, patience);
    }

    /// The order to end a job, if there is one.
    pub fn cancellation(&self, job: JobId) -> Option<Cancellation> {
        records::decode(self.mirror.borrow().as_ref()?, &records::cancel_key(job))
    }

    /// The standing orders to change a job's budget, oldest first.
    pub fn budget_orders(&self, job: JobId) -> Vec<BudgetOrder> {
        let (mirror, prefix) = (self.mirror.borrow(), records::budget_prefix(job));
        let Some(entries) = mirror.as_ref() else { return Vec::new() };
        entries.keys().filter(|key| key.starts_with(&prefix)).filter_map(|key| records::decode(entries, key)).collect()
    }

    /// Where a job's agent listens.
    pub fn agent_address(&self, job: JobId) -> Option<SocketAddr> {
        records::decode::<JobRecord>(self.mirror.borrow().as_ref()?, &records::started_key(job))?.agent_address
    }

    /// The state of each of `jobs`.
    pub fn states(&self, jobs: impl IntoIterator<Item = JobId>) -> BTreeMap<JobId, JobState> {
        let entries = self.mirror.borrow();
        let state = |job| match &*entries {
            None => JobState::Unknown,
            Some(entries) if entries.contains_key(&records::exit_key(job)) => JobState::Exited,
            Some(entries) if entries.contains_key(&records::job_key(job)) => JobState::Running,
            Some(_) => JobState::Lapsed,
        };
        jobs.into_iter().map(|job| (job, state(job))).collect()
    }
}

/// Leaves a newer order as it is.
async fn cancel_again(connection: &Connection, job: JobId, order: &[u8], until: Instant) -> Result<(), Error> {
    let (key, (mut client, lease)) = (records::cancel_key(job), connection.grant(until - Instant::now()).await?);
    let (order, options) = (signed::sign(&connection.secret, &key, order), PutOptions::new().with_lease(lease));
    let write = Txn::new().when([Compare::version(key.as_str(), CompareOp::Equal, 0)]);
    connection.bounded(client.txn(write.and_then([TxnOp::put(key, order, Some(options))]))).await.map(drop)
}

/// Writes the entry of each job that still has none, and has not exited. What fails is tried again by the next call.
async fn relist(connection: Connection, jobs: Vec<(JobId, Vec<u8>)>) {
    for (job, entry) in jobs {
        // The notice of its exit may have come and gone while this lender was away.
        let Ok(record) = serde_json::from_slice(&entry) else { continue };
        let Ok(has_ended) = history::has_ended(&connection, &record).await else { continue };
        if has_ended {
            let _ = exits::announce_exit(connection.clone(), job).await;
            continue;
        }
        let key = records::started_key(job);
        let are_absent = [&key, &records::exit_key(job)].map(|key| Compare::version(key.as_str(), CompareOp::Equal, 0));
        let put = TxnOp::put(key.as_str(), signed::sign(&connection.secret, &key, &entry), None);
        if let Ok(mut client) = connection.client().await {
            let _ = connection.bounded(client.txn(Txn::new().when(are_absent).and_then([put]))).await;
        }
    }
    sleep(RETRY_PAUSE).await;
}

#[cfg(test)]
mod tests {
    use farside_wire::Secret;

    use super::*;
    use crate::directory::{Directory, LocalEtcd};

    #[test]
    fn a_jobs_update_is_mirrored_but_wakes_nobody() {
        let folder = tempfile::tempdir().unwrap();
        let etcd = LocalEtcd::start(folder.path()).unwrap();
        let directory = Directory::new(etcd.cluster(), Secret::from_bytes(b"secret")).unwrap();
        let mut mirror = directory.watch_jobs().mirror;
        let mut wakes = |key: &str, value: &[u8]| {
            mirror.mark_unchanged();
            directory.put(key, value, None).unwrap();
            while mirror.borrow().as_ref().and_then(|it| it.get(key)).is_none_or(|it| it != value) {
                std::thread::sleep(Duration::from_millis(1));
            }
            mirror.has_changed().unwrap()
        };
        for (key, is_entry) in [(records::job_key(JobId(1)), true), (records::cancel_key(JobId(1)), false)] {
            assert!(wakes(&key, b"1"));
            assert_eq!(wakes(&key, b"2"), !is_entry);
        }
    }
}
