//! A local copy of all signed keys under a prefix, kept current by a watch.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use etcd_client::{Event, WatchOptions};
use farside_lender::reruns::Fate;
use farside_wire::{JobId, LenderId};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::connection::{Connection, Error, RETRY_PAUSE, root_cause};
use super::keeper::{Keeper, Loss};
use super::records::{self, BudgetOrder, Cancellation, Entries, JobRecord};
use super::{access, signed};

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
    keeper: Keeper,
    mending: Option<JoinHandle<()>>,
}

impl JobWatch {
    pub(crate) fn new(runtime: Handle, connection: Connection, mirror: Mirror) -> Self {
        Self { runtime, connection, mirror, keeper: Keeper::default(), mending: None }
    }

    /// For a lender that has these `accounts`: [remembers](super::keeper) all jobs, and writes back what etcd has lost. It does not block.
    pub fn keep_listed(&mut self, accounts: &BTreeSet<JobId>) {
        let Some(mut losses) = self.mirror.borrow().as_ref().map(|it| self.keeper.compare(it, accounts)) else {
            return;
        };
        if losses.is_empty() || self.mending.as_ref().is_some_and(|task| !task.is_finished()) {
            return;
        }
        // Each lender goes through them in an order of its own, so that they share the writes. An order precedes its job's entry or exit.
        fastrand::shuffle(&mut losses);
        losses.sort_by_key(|loss| !matches!(loss, Loss::Note(..)));
        let (connection, mirror) = (self.connection.clone(), self.mirror.clone());
        self.mending = Some(self.runtime.spawn(async move {
            for loss in losses {
                if mirror.borrow().as_ref().is_some_and(|entries| !loss.is_mended(entries)) {
                    // What fails is still lost at the next call.
                    let _ = loss.mend(&connection).await;
                }
            }
            sleep(RETRY_PAUSE).await;
        }));
    }

    /// The exits that [`Self::keep_listed`] has seen since the last call, each with what to tell a job that still asks.
    pub fn take_ends(&mut self) -> Vec<(JobId, Fate)> {
        self.keeper.take_ends()
    }

    /// Whether [`Self::keep_listed`] has seen that a lender was empty when it left, even if etcd has lost that since.
    pub fn has_left_empty(&self, lender: LenderId) -> bool {
        self.keeper.has_left_empty(lender)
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
        self.entry(job)?.agent_address
    }

    /// The entry of a job that has left the queue.
    pub fn entry(&self, job: JobId) -> Option<JobRecord> {
        records::decode(self.mirror.borrow().as_ref()?, &records::started_key(job))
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
