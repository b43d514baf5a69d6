//! A cluster's membership and job leases, on etcd.
//!
//! Every call blocks; the asynchronous runtime that etcd's client needs stays inside [`Directory`]. Whatever lasts (a
//! [`Registration`], a [`MemberWatch`], a [`JobWatch`]) reconnects by itself and rides out any outage.
//!
//! **Invariant:** nothing here is on the data path, and silence from etcd never means that anyone has gone.
//!
//! **Invariant:** no lender, job or order is believed without the signature of the cluster's secret.

mod connection;
mod lease;
mod local;
mod members;
mod mirror;
mod records;
mod signed;
mod text;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use etcd_client::{Client, Compare, CompareOp, GetOptions, GetResponse, PutOptions, Txn, TxnOp};
use farside_wire::{JobId, LenderId, Member, Secret};
use tokio::runtime::Runtime;

use connection::Connection;
pub use connection::{Cluster, Error, Tls};
pub use lease::{LEASE_TIME, Registration};
pub use local::LocalEtcd;
pub use members::MemberWatch;
pub use mirror::{JobState, JobWatch, OrderWatch, Orders};
pub use records::{Activity, Cancellation, JobRecord, Jobs, LenderRecord};
use records::{Lenders, MARK};
pub use text::printable;

/// How long the notice of a job's exit stays, for lenders that were cut off when it was posted.
const EXIT_NOTICE_TIME: Duration = Duration::from_secs(3600);

/// A client of the directory.
pub struct Directory {
    runtime: Runtime,
    connection: Connection,
}

impl Directory {
    /// Prepares a client. It connects on first use.
    pub fn new(cluster: Cluster, secret: Secret) -> Result<Self, Error> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).thread_name("directory").enable_all().build()?;
        Ok(Self { runtime, connection: Connection::new(cluster, secret) })
    }

    /// The lenders that hold their leases now.
    pub fn members(&self) -> Result<Vec<Member>, Error> {
        let lenders = self.lenders()?;
        Ok(lenders.roster.into_iter().map(|each| each.member).filter(|each| lenders.alive.contains(&each.id)).collect())
    }

    /// Every lender that has joined and not left in good order, dead ones included, by address.
    pub fn roster(&self) -> Result<Vec<LenderRecord>, Error> {
        Ok(self.lenders()?.roster)
    }

    /// The addresses of lenders that were listed without the cluster's secret. They are no part of the roster.
    pub fn strangers(&self) -> Result<Vec<SocketAddr>, Error> {
        Ok(records::parse_strangers(&self.connection.secret, self.get(records::LENDERS)?.kvs()))
    }

    /// Removes the entry of one of [`Self::strangers`].
    pub fn forget_stranger(&self, address: SocketAddr) -> Result<(), Error> {
        let key = records::roster_key(address);
        self.runtime.block_on(self.connection.call(async |client| client.delete(key.as_str(), None).await.map(drop)))
    }

    /// The jobs that are not known to have exited.
    pub fn jobs(&self) -> Result<Jobs, Error> {
        Ok(records::parse_jobs(&self.connection.secret, self.get(records::JOBS)?.kvs()))
    }

    /// Whether there is a notice of the job's exit.
    pub fn has_exited(&self, job: JobId) -> Result<bool, Error> {
        Ok(!records::entries(&self.connection.secret, self.get(&records::exit_key(job))?.kvs()).is_empty())
    }

    /// Removes a job's entry, unless it has its lease again. If the job lives, its next lease brings the entry back.
    pub fn forget_job(&self, job: JobId) -> Result<(), Error> {
        self.runtime.block_on(self.connection.call(async |client| {
            let is_lapsed = Compare::version(records::job_key(job), CompareOp::Equal, 0);
            let forget = Txn::new().when([is_lapsed]).and_then([TxnOp::delete(records::started_key(job), None)]);
            client.txn(forget).await.map(drop)
        }))
    }

    /// For each owner who has a quota, the most that their jobs may reserve together.
    pub fn quotas(&self) -> Result<BTreeMap<String, u64>, Error> {
        Ok(records::parse_quotas(self.get(records::QUOTAS)?.kvs()))
    }

    /// Sets an owner's quota, or removes it.
    pub fn set_quota(&self, owner: &str, bytes: Option<u64>) -> Result<(), Error> {
        let key = format!("{}{}", records::QUOTAS, printable(owner));
        self.runtime.block_on(self.connection.call(async |client| match bytes {
            Some(bytes) => client.put(key.as_str(), records::encode(&bytes), None).await.map(drop),
            None => client.delete(key.as_str(), None).await.map(drop),
        }))
    }

    /// Asks a job's agent to end it.
    pub fn cancel_job(&self, job: JobId, order: &Cancellation) -> Result<(), Error> {
        self.runtime.block_on(self.connection.call(async |client| {
            let lease = client.lease_grant(EXIT_NOTICE_TIME.as_secs().cast_signed(), None).await?.id();
            self.put(client, &records::cancel_key(job), &records::encode(order), Some(lease)).await
        }))
    }

    /// Lists a lender, in place of any earlier one at its address, for as long as the result lives.
    pub fn register_lender(&self, record: &LenderRecord) -> Result<Registration<LenderRecord>, Error> {
        let entries = |record: &LenderRecord| {
            let (alive, roster) = (records::alive_key(record.member.id), records::roster_key(record.member.address));
            vec![(alive, MARK.to_vec(), true), (roster, records::encode(record), false)]
        };
        self.runtime.block_on(Registration::start(self.connection.clone(), record.clone(), entries))
    }

    /// Removes every trace of a lender that has stopped for good.
    pub fn forget_lender(&self, member: &Member) -> Result<(), Error> {
        let keys = [
            records::roster_key(member.address),
            records::alive_key(member.id),
            records::drain_key(member.id),
            records::capacity_key(member.id),
        ];
        self.runtime.block_on(self.connection.call(async |client| {
            for key in &keys {
                client.delete(key.as_str(), None).await?;
            }
            Ok(())
        }))
    }

    /// Asks all jobs to move their copies off a lender, or takes that back.
    pub fn set_draining(&self, lender: LenderId, draining: bool) -> Result<(), Error> {
        let key = records::drain_key(lender);
        self.runtime.block_on(self.connection.call(async |client| match draining {
            true => self.put(client, &key, MARK, None).await,
            false => client.delete(key.as_str(), None).await.map(drop),
        }))
    }

    /// Asks a lender to lend no more than `bytes`.
    pub fn set_capacity(&self, lender: LenderId, bytes: u64) -> Result<(), Error> {
        let (key, value) = (records::capacity_key(lender), records::encode(&bytes));
        self.runtime.block_on(self.connection.call(async |client| self.put(client, &key, &value, None).await))
    }

    /// Follows what operators ask of a lender.
    pub fn watch_orders(&self, lender: LenderId) -> OrderWatch {
        OrderWatch::new(mirror::start(self.runtime.handle(), self.connection.clone(), records::LENDERS), lender)
    }

    /// Holds a job's lease for as long as the result lives.
    pub fn register_job(&self, record: &JobRecord) -> Result<Registration<JobRecord>, Error> {
        self.runtime.block_on(Registration::start(self.connection.clone(), record.clone(), job_entries))
    }

    /// The same for a job that is running already, and so must not wait for etcd.
    pub fn register_job_later(&self, record: &JobRecord) -> Registration<JobRecord> {
        Registration::start_later(self.runtime.handle(), self.connection.clone(), record.clone(), job_entries)
    }

    /// Tells all lenders that a job's process has ended, so that they take its memory back at once.
    pub fn announce_exit(&self, job: JobId) -> Result<(), Error> {
        self.runtime.block_on(announce_exit(self.connection.clone(), job))
    }

    /// Tries that once, without waiting.
    pub fn announce_exit_later(&self, job: JobId) {
        self.runtime.spawn(announce_exit(self.connection.clone(), job));
    }

    /// The same for a heap that an `exec` has ended. The job's `present` entry is written first, so it is never unlisted.
    pub fn announce_exec(&self, ended: JobId, present: &JobRecord) -> Result<(), Error> {
        let (key, value) = (records::started_key(present.id), records::encode(present));
        self.runtime.block_on(self.connection.call(async |client| self.put(client, &key, &value, None).await))?;
        self.announce_exit(ended)
    }

    /// Follows the membership, starting from `known`.
    pub fn watch_members(&self, known: Vec<Member>) -> MemberWatch {
        let mirror = mirror::start(self.runtime.handle(), self.connection.clone(), records::LENDERS);
        MemberWatch::new(self.runtime.handle().clone(), mirror, known)
    }

    /// Follows the jobs' leases and exits.
    pub fn watch_jobs(&self) -> JobWatch {
        let mirror = mirror::start(self.runtime.handle(), self.connection.clone(), records::JOBS);
        JobWatch::new(self.runtime.handle().clone(), self.connection.clone(), mirror)
    }

    fn lenders(&self) -> Result<Lenders, Error> {
        let (secret, listing) = (&self.connection.secret, self.get(records::LENDERS)?);
        let lenders = Lenders::parse(&records::entries(secret, listing.kvs()));
        let stranger = lenders.roster.is_empty().then(|| records::parse_strangers(secret, listing.kvs()).pop());
        stranger.flatten().map_or(Ok(lenders), |address| Err(Error::WrongSecret(address)))
    }

    /// Stores a value with its signature.
    async fn put(
        &self,
        client: &mut Client,
        key: &str,
        value: &[u8],
        lease: Option<i64>,
    ) -> Result<(), etcd_client::Error> {
        let options = lease.map(|lease| PutOptions::new().with_lease(lease));
        client.put(key, signed::sign(&self.connection.secret, key, value), options).await.map(drop)
    }

    fn get(&self, prefix: &str) -> Result<GetResponse, Error> {
        let get = async |client: &mut Client| client.get(prefix, Some(GetOptions::new().with_prefix())).await;
        self.runtime.block_on(self.connection.call(get))
    }
}

async fn announce_exit(connection: Connection, job: JobId) -> Result<(), Error> {
    let mut client = connection.client().await?;
    let lease = connection.bounded(client.lease_grant(EXIT_NOTICE_TIME.as_secs().cast_signed(), None)).await?.id();
    let key = records::exit_key(job);
    let notice = signed::sign(&connection.secret, &key, MARK);
    let changes = [
        TxnOp::put(key, notice, Some(PutOptions::new().with_lease(lease))),
        TxnOp::delete(records::job_key(job), None),
        TxnOp::delete(records::started_key(job), None),
    ];
    connection.bounded(client.txn(Txn::new().and_then(changes))).await.map(drop)
}

/// A job in the queue holds nothing, so it leaves with its lease.
fn job_entries(record: &JobRecord) -> Vec<lease::Entry> {
    let started =
        (records::started_key(record.id), records::encode(&JobRecord { activity: None, ..record.clone() }), false);
    let running = (records::job_key(record.id), records::encode(record), true);
    if record.is_waiting { vec![running] } else { vec![running, started] }
}

/// Draws the id of a new job.
pub fn new_job_id() -> std::io::Result<JobId> {
    Ok(JobId(u64::from_le_bytes(farside_wire::random_bytes()?).max(1)))
}
