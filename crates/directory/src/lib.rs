//! A cluster's membership and job leases, on etcd.
//!
//! Every call blocks; the asynchronous runtime that etcd's client needs stays inside [`Directory`]. Whatever lasts (a
//! [`Registration`], a [`MemberWatch`], a [`JobWatch`]) reconnects by itself and rides out any outage.
//!
//! **Invariant:** nothing here is on the data path, and silence from etcd never means that anyone has gone.

mod connection;
mod lease;
mod local;
mod members;
mod mirror;
mod records;

use std::collections::BTreeMap;
use std::time::Duration;

use etcd_client::{GetOptions, GetResponse, PutOptions};
use farside_wire::{JobId, LenderId, Member};
use tokio::runtime::Runtime;

use connection::Connection;
pub use connection::{Cluster, Error, Tls};
pub use lease::{LEASE_TIME, Registration};
pub use local::LocalEtcd;
pub use members::MemberWatch;
pub use mirror::{JobState, JobWatch, OrderWatch, Orders};
pub use records::{Activity, Cancellation, JobRecord, LenderRecord};
use records::{Entries, Lenders};

/// How long the notice of a job's exit stays, for lenders that were cut off when it was posted.
const EXIT_NOTICE_TIME: Duration = Duration::from_secs(3600);

/// A client of the directory.
pub struct Directory {
    runtime: Runtime,
    connection: Connection,
}

impl Directory {
    /// Prepares a client. It connects on first use.
    pub fn new(cluster: Cluster) -> Result<Self, Error> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).thread_name("directory").enable_all().build()?;
        Ok(Self { runtime, connection: Connection::new(cluster) })
    }

    /// The lenders that hold their leases now.
    pub fn members(&self) -> Result<Vec<Member>, Error> {
        let lenders = Lenders::parse(&self.list(records::LENDERS)?);
        Ok(lenders.roster.into_iter().map(|each| each.member).filter(|each| lenders.alive.contains(&each.id)).collect())
    }

    /// Every lender that has joined and not left in good order, dead ones included, by address.
    pub fn roster(&self) -> Result<Vec<LenderRecord>, Error> {
        Ok(Lenders::parse(&self.list(records::LENDERS)?).roster)
    }

    /// The jobs that hold their leases now, in the order of their arrival.
    pub fn jobs(&self) -> Result<Vec<JobRecord>, Error> {
        Ok(records::parse_jobs(self.get(records::JOBS)?.kvs()))
    }

    /// For each owner who has a quota, the most that their jobs may reserve together.
    pub fn quotas(&self) -> Result<BTreeMap<String, u64>, Error> {
        let entries = self.list(records::QUOTAS)?;
        let quota =
            |key: &String| Some((key.strip_prefix(records::QUOTAS)?.to_owned(), records::decode(&entries, key)?));
        Ok(entries.keys().filter_map(quota).collect())
    }

    /// Sets an owner's quota, or removes it.
    pub fn set_quota(&self, owner: &str, bytes: Option<u64>) -> Result<(), Error> {
        let key = format!("{}{owner}", records::QUOTAS);
        self.runtime.block_on(self.connection.call(async |client| match bytes {
            Some(bytes) => client.put(key.as_str(), records::encode(&bytes), None).await.map(drop),
            None => client.delete(key.as_str(), None).await.map(drop),
        }))
    }

    /// Asks a job's agent to end it.
    pub fn cancel_job(&self, job: JobId, order: &Cancellation) -> Result<(), Error> {
        self.runtime.block_on(self.connection.call(async |client| {
            let lease = client.lease_grant(EXIT_NOTICE_TIME.as_secs().cast_signed(), None).await?.id();
            let options = PutOptions::new().with_lease(lease);
            client.put(records::cancel_key(job), records::encode(order), Some(options)).await.map(drop)
        }))
    }

    /// Lists a lender, in place of any earlier one at its address, for as long as the result lives.
    pub fn register_lender(&self, record: &LenderRecord) -> Result<Registration<LenderRecord>, Error> {
        let entries = |record: &LenderRecord| {
            let (alive, roster) = (records::alive_key(record.member.id), records::roster_key(record.member.address));
            vec![(alive, Vec::new(), true), (roster, records::encode(record), false)]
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
            true => client.put(key.as_str(), [], None).await.map(drop),
            false => client.delete(key.as_str(), None).await.map(drop),
        }))
    }

    /// Asks a lender to lend no more than `bytes`.
    pub fn set_capacity(&self, lender: LenderId, bytes: u64) -> Result<(), Error> {
        let (key, value) = (records::capacity_key(lender), records::encode(&bytes));
        self.runtime.block_on(self.connection.call(async |client| client.put(&*key, &*value, None).await.map(drop)))
    }

    /// Follows what operators ask of a lender.
    pub fn watch_orders(&self, lender: LenderId) -> OrderWatch {
        OrderWatch::new(mirror::start(self.runtime.handle(), self.connection.clone(), records::LENDERS), lender)
    }

    /// Holds a job's lease for as long as the result lives.
    pub fn register_job(&self, record: &JobRecord) -> Result<Registration<JobRecord>, Error> {
        let entries = |record: &JobRecord| vec![(records::job_key(record.id), records::encode(record), true)];
        self.runtime.block_on(Registration::start(self.connection.clone(), record.clone(), entries))
    }

    /// Tells all lenders that a job's process has ended, so that they take its memory back at once.
    pub fn announce_exit(&self, job: JobId) -> Result<(), Error> {
        self.runtime.block_on(self.connection.call(async |client| {
            let lease = client.lease_grant(EXIT_NOTICE_TIME.as_secs().cast_signed(), None).await?.id();
            client.put(records::exit_key(job), [], Some(PutOptions::new().with_lease(lease))).await?;
            client.delete(records::job_key(job), None).await.map(drop)
        }))
    }

    /// Follows the membership, starting from `known`.
    pub fn watch_members(&self, known: Vec<Member>) -> MemberWatch {
        let mirror = mirror::start(self.runtime.handle(), self.connection.clone(), records::LENDERS);
        MemberWatch::new(self.runtime.handle().clone(), mirror, known)
    }

    /// Follows the jobs' leases and exits.
    pub fn watch_jobs(&self) -> JobWatch {
        let mirror = mirror::start(self.runtime.handle(), self.connection.clone(), records::JOBS);
        JobWatch::new(self.runtime.handle().clone(), mirror)
    }

    fn list(&self, prefix: &str) -> Result<Entries, Error> {
        Ok(records::entries(self.get(prefix)?.kvs()))
    }

    fn get(&self, prefix: &str) -> Result<GetResponse, Error> {
        let get =
            async |client: &mut etcd_client::Client| client.get(prefix, Some(GetOptions::new().with_prefix())).await;
        self.runtime.block_on(self.connection.call(get))
    }
}

/// Draws the id of a new job.
pub fn new_job_id() -> std::io::Result<JobId> {
    Ok(JobId(u64::from_le_bytes(farside_wire::random_bytes()?).max(1)))
}
