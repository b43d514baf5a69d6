//! A key that stays in etcd while its owner lives, and comes back after an outage.
//!
//! etcd fails renewals as soon as it is a second behind with its writes, and every lender watches each write. So whoever has failed
//! keeps its lease if that has lasted, and writes nothing that is there already. Otherwise a large cluster would never let etcd catch up.

use std::time::Duration;

use etcd_client::{Client, PutOptions, TxnOp};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout_at};

use super::connection::{Connection, Error, RETRY_PAUSE};
use super::{access, records, signed};

/// How long a lease outlasts its last renewal.
pub const LEASE_TIME: Duration = Duration::from_secs(10);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// When etcd is back after an outage, everyone who lives registers again within this time.
pub const SETTLING_TIME: Duration = Duration::from_secs(3);

/// A key, its value, and whether it ends with the lease. A record's first entry guards the others against late writes.
pub(crate) type Entry = (String, Vec<u8>, bool);

/// The record that etcd has last answered for, and whether it had room for that.
type Written<R> = Option<(R, bool)>;

/// A lease that is renewed in the background, and taken out anew if it was lost. Dropping it lets the lease lapse.
#[derive(Debug)]
pub struct Registration<R> {
    task: JoinHandle<()>,
    record: watch::Sender<R>,
    settles_at: watch::Receiver<Option<Instant>>,
    renewed_at: watch::Receiver<Option<Instant>>,
    written: watch::Receiver<Written<R>>,
}

impl<R: Clone + PartialEq + Send + Sync + 'static> Registration<R> {
    /// Writes the `entries` of `record`, and again whenever the record has changed or the lease is new.
    pub(crate) async fn start(connection: Connection, record: R, entries: fn(&R) -> Vec<Entry>) -> Result<Self, Error> {
        let (sender, record) = watch::channel(record);
        let mut holder = Holder::new(connection, record, entries, Some(Instant::now()));
        let (settles_at, written) = (holder.settles_at.subscribe(), holder.written.subscribe());
        let renewed_at = holder.renewed_at.subscribe();
        let lease = holder.register(&mut None).await?;
        Ok(Self { task: tokio::spawn(holder.hold(lease)), record: sender, settles_at, renewed_at, written })
    }

    /// The same for a record that another process has held until now. It does not wait for etcd.
    pub(crate) fn resume(runtime: &Handle, connection: Connection, record: R, entries: fn(&R) -> Vec<Entry>) -> Self {
        let (sender, record) = watch::channel(record);
        let mut holder = Holder::new(connection, record, entries, None);
        let (settles_at, written) = (holder.settles_at.subscribe(), holder.written.subscribe());
        let renewed_at = holder.renewed_at.subscribe();
        let task = runtime.spawn(async move {
            let lease = holder.await_lease(None).await;
            holder.settles_at.send_replace(Some(Instant::now() + SETTLING_TIME));
            holder.hold(lease).await;
        });
        Self { task, record: sender, settles_at, renewed_at, written }
    }

    /// The record as it is now.
    pub fn record(&self) -> R {
        self.record.borrow().clone()
    }

    /// Changes the record. This does not wait: etcd learns of it as soon as it can be reached.
    pub fn update(&self, record: R) {
        self.record.send_if_modified(|current| std::mem::replace(current, record) != *current);
    }

    /// What etcd has said to the record as it is now, if it has answered yet.
    pub fn outcome(&self) -> Option<Result<(), Error>> {
        let (record, had_room) = self.written.borrow().clone()?;
        (record == *self.record.borrow()).then_some(if had_room { Ok(()) } else { Err(Error::Full) })
    }
}

impl<R> Registration<R> {
    /// False from a failed renewal until shortly after the next lease. Others' entries may be missing meanwhile, too.
    pub fn is_settled(&self) -> bool {
        self.settled_since().is_some()
    }

    /// While this stays the same, no break in the lease has been noticed.
    pub fn settled_since(&self) -> Option<std::time::Instant> {
        self.settles_at.borrow().filter(|&at| Instant::now() >= at).map(Instant::into_std)
    }

    /// When the latest renewal that has succeeded was asked for. The lease lasts for at least [`LEASE_TIME`] from then.
    pub fn renewed_at(&self) -> Option<std::time::Instant> {
        self.renewed_at.borrow().map(Instant::into_std)
    }

    /// Writes the entries again, as somebody has deleted or replaced them. This does not wait.
    pub fn restore(&self) {
        self.record.send_modify(|_| {});
    }

    /// Lets the lease lapse, as dropping this does.
    pub fn end(&self) {
        self.task.abort();
    }
}

impl<R> Drop for Registration<R> {
    fn drop(&mut self) {
        self.end();
    }
}

struct Holder<R> {
    connection: Connection,
    record: watch::Receiver<R>,
    entries: fn(&R) -> Vec<Entry>,
    settles_at: watch::Sender<Option<Instant>>,
    renewed_at: watch::Sender<Option<Instant>>,
    written: watch::Sender<Written<R>>,
    /// The record of the last write, and any one other that has been tried since. Such a try may still land, until a write fences it off.
    tried: Vec<R>,
}

impl<R: Clone + PartialEq> Holder<R> {
    fn new(
        connection: Connection,
        record: watch::Receiver<R>,
        entries: fn(&R) -> Vec<Entry>,
        settles_at: Option<Instant>,
    ) -> Self {
        Self {
            connection,
            record,
            entries,
            settles_at: watch::Sender::new(settles_at),
            renewed_at: watch::Sender::new(None),
            written: watch::Sender::new(None),
            tried: Vec::new(),
        }
    }

    /// Has the entries stand under the `latest` lease, which is replaced if it has lapsed.
    async fn register(&mut self, latest: &mut Option<i64>) -> Result<i64, Error> {
        let asked_at = Instant::now();
        let (mut client, lease) = match *latest {
            Some(lease) if self.renew_once(lease).await? => (self.connection.client().await?, lease),
            _ => self.connection.grant(LEASE_TIME).await?,
        };
        *latest = Some(lease);
        self.write(&mut client, lease).await?;
        self.renewed_at.send_replace(Some(asked_at));
        Ok(lease)
    }

    /// False if the lease has lapsed.
    async fn renew_once(&self, lease: i64) -> Result<bool, Error> {
        let mut client = self.connection.client().await?;
        let renewal = async {
            match client.lease_keep_alive(lease).await {
                Err(etcd_client::Error::LeaseKeepAliveError(_)) => Ok(false),
                outcome => outcome.map(|_| true),
            }
        };
        self.connection.bounded(renewal).await
    }

    async fn await_lease(&mut self, mut latest: Option<i64>) -> i64 {
        loop {
            match self.register(&mut latest).await {
                Ok(lease) => return lease,
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Tells newcomers, who have not seen the outage, that others' entries may be missing for a while.
    async fn announce_settling(&self) -> Result<(), Error> {
        let (mut client, lease) = self.connection.grant(SETTLING_TIME).await?;
        let mark = signed::sign(&self.connection.secret, records::SETTLING, records::MARK);
        let options = PutOptions::new().with_lease(lease);
        self.connection.bounded(client.put(records::SETTLING, mark, Some(options))).await.map(drop)
    }

    async fn write(&mut self, client: &mut Client, lease: i64) -> Result<(), Error> {
        let record = self.record.borrow_and_update().clone();
        let outcome = self.write_unless_there(&record, client, lease).await;
        self.written.send_replace(matches!(outcome, Ok(()) | Err(Error::Full)).then_some((record, outcome.is_ok())));
        outcome
    }

    async fn write_unless_there(&mut self, record: &R, client: &mut Client, lease: i64) -> Result<(), Error> {
        let entries = (self.entries)(record);
        if !self.tried.contains(record) {
            self.tried.truncate(1);
            self.tried.push(record.clone());
        } else if self.tried.len() == 1 && self.are_there(&entries, client, lease).await? {
            return Ok(());
        }
        let put = |(key, value, is_leased): Entry| {
            let value = signed::sign(&self.connection.secret, &key, &value);
            TxnOp::put(key, value, is_leased.then(|| PutOptions::new().with_lease(lease)))
        };
        let write = access::change(client, &entries[0].0, |_| entries.iter().cloned().map(put).collect());
        self.connection.bounded(write).await?;
        self.tried = vec![record.clone()];
        Ok(())
    }

    async fn are_there(&self, entries: &[Entry], client: &mut Client, lease: i64) -> Result<bool, Error> {
        let keys = Vec::from_iter(entries.iter().map(|(key, ..)| key.clone()));
        let pairs = access::read_keys(&self.connection, client, &keys, 0).await?;
        let found = pairs.iter().filter_map(|pair| {
            signed::open(&self.connection.secret, pair).map(|(key, value)| (key, value, pair.lease() == lease))
        });
        Ok(found.eq(entries.iter().cloned()))
    }

    async fn hold(mut self, mut lease: i64) {
        loop {
            let Err(error) = self.renew(lease).await;
            tracing::warn!(%error, "the lease could not be renewed; carrying on, and trying again");
            self.settles_at.send_replace(None);
            while self.announce_settling().await.is_err() {
                sleep(RETRY_PAUSE).await;
            }
            lease = self.await_lease(Some(lease)).await;
            self.settles_at.send_replace(Some(Instant::now() + SETTLING_TIME));
            tracing::info!("registered with the directory again");
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn renew(&mut self, lease: i64) -> Result<std::convert::Infallible, Error> {
        let mut client = self.connection.client().await?;
        let (mut keeper, mut answers) = self.connection.bounded(client.lease_keep_alive(lease)).await?;
        loop {
            let due = Instant::now() + RENEWAL_INTERVAL;
            if matches!(*self.written.borrow(), Some((_, false))) {
                self.record.mark_changed();
            }
            while Instant::now() < due && matches!(timeout_at(due, self.record.changed()).await, Ok(Ok(()))) {
                // An etcd that is full still renews a lease, but grants no new one.
                match self.write(&mut client, lease).await {
                    Err(Error::Full) => {}
                    outcome => outcome?,
                }
            }
            let asked_at = Instant::now();
            self.connection.bounded(keeper.keep_alive()).await?;
            if self.connection.bounded(answers.message()).await?.is_none_or(|answer| answer.ttl() <= 0) {
                return Err(self.connection.give_up("the lease has lapsed".to_owned()).await);
            }
            self.renewed_at.send_replace(Some(asked_at));
        }
    }
}
