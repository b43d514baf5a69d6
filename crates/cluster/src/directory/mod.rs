//! A cluster's membership and job leases, on etcd.
//!
//! Every call blocks; the asynchronous runtime that etcd's client needs stays inside [`Directory`]. Whatever lasts (a
//! [`Registration`], a [`MemberWatch`], a [`JobWatch`]) reconnects by itself and rides out any outage.
//!
//! **Invariant:** nothing here is on the data path, and silence from etcd never means that anyone has gone.
//!
//! **Invariant:** no lender, job or order is believed without the signature of the cluster's secret.

mod access;
mod connection;
mod exits;
mod history;
mod holders;
mod keeper;
mod lease;
mod local;
mod members;
mod mirror;
mod orders;
mod quotas;
mod records;
mod signed;
mod text;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use etcd_client::{Client, Compare, CompareOp, KeyValue, PutOptions, Txn, TxnOp};
use farside_lender::reruns::Farewell;
use farside_wire::{JobId, LONGEST_RESTART, LenderId, Member, Secret};
use tokio::runtime::Runtime;

use connection::Connection;
pub use connection::{Cluster, Error, Pem, Tls};
use exits::{EXIT_NOTICE_TIME, announce_exit};
pub use history::EndedJob;
use holders::Holder;
pub(crate) use holders::STRIKE_NOTICE_TIME;
pub use holders::{HolderKeeper, LenderLists};
pub use lease::{LEASE_TIME, Registration, SETTLING_TIME};
pub use local::LocalEtcd;
pub use members::{MemberWatch, Standing};
pub use mirror::{JobState, JobWatch};
pub use orders::{OrderWatch, Orders};
pub use records::{
    Activity, BudgetAnswer, BudgetOrder, BudgetSize, Cancellation, JobRecord, Jobs, LenderRecord, Step, Witness,
};
use records::{Dormant, Entries, Lenders, MARK};
pub use text::{printable, whole_name};

/// A call gets this long even after the [deadline](Directory::set_deadline), so that one try can be made in no time.
const LEAST_CALL_TIME: Duration = Duration::from_secs(2);

/// A client of the directory.
pub struct Directory {
    runtime: Runtime,
    connection: Connection,
    /// When calls are given up, and how long each gets all the same.
    deadline: Mutex<Option<(Instant, Duration)>>,
}

impl Directory {
    /// Prepares a client. It connects on first use.
    pub fn new(cluster: Cluster, secret: Secret) -> Result<Self, Error> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).thread_name("directory").enable_all().build()?;
        Ok(Self { runtime, connection: Connection::new(cluster, secret), deadline: Mutex::default() })
    }

    /// Beyond the `deadline`, an etcd that is silent holds up all calls together for two seconds at most.
    pub fn set_deadline(&self, deadline: Option<Instant>) {
        let mut current = self.deadline.lock().unwrap_or_else(PoisonError::into_inner);
        *current = deadline.map(|at| (at, current.map_or(LEAST_CALL_TIME, |(_, least)| least)));
    }

    /// Whether that deadline has passed.
    pub fn is_overdue(&self) -> bool {
        self.deadline.lock().unwrap_or_else(PoisonError::into_inner).is_some_and(|(at, _)| Instant::now() >= at)
    }

    /// The lenders that hold their leases now.
    pub fn members(&self) -> Result<Vec<Member>, Error> {
        Ok(self.members_and_gaps()?.0)
    }

    /// Those, and whether any other is in the roster or among the [holders](Self::holders).
    pub fn members_and_gaps(&self) -> Result<(Vec<Member>, bool), Error> {
        let (Lenders { roster, alive }, entries) = self.lenders()?;
        let is_any_missing =
            roster.len() > alive.len() || holders::parse(&entries).keys().any(|holder| !alive.contains(holder));
        let members = roster.into_iter().map(|each| each.member).filter(|each| alive.contains(&each.id));
        Ok((members.collect(), is_any_missing))
    }

    /// Those, as they will be once they have shrunk as they were ordered to.
    pub fn members_as_ordered(&self) -> Result<Vec<Member>, Error> {
        let entries = records::entries(&self.connection.secret, &self.get(records::LENDERS)?);
        let Lenders { roster, alive } = Lenders::parse(&entries);
        let members = roster.into_iter().map(|each| each.member).filter(|each| alive.contains(&each.id));
        let order = |lender| records::decode_order(&entries, &records::capacity_key(lender)).unwrap_or(u64::MAX);
        Ok(members.map(|it| Member { capacity_bytes: it.capacity_bytes.min(order(it.id)), ..it }).collect())
    }

    /// Every lender that has joined and not left in good order, dead ones included, by address.
    pub fn roster(&self) -> Result<Vec<LenderRecord>, Error> {
        Ok(self.lenders()?.0.roster)
    }

    /// The host of each lender that has joined and has not been struck off, whether or not the roster still has it.
    pub fn holders(&self) -> Result<BTreeMap<LenderId, String>, Error> {
        Ok(holders::parse(&records::entries(&self.connection.secret, &self.get(records::HOLDERS)?)))
    }

    /// The roster, the holders and their leases, all of one moment.
    pub fn lender_lists(&self) -> Result<LenderLists, Error> {
        Ok(LenderLists::parse(&records::entries(&self.connection.secret, &self.get(records::LENDERS)?)))
    }

    /// Notes that no data depends on a lender. If it lives and lends, it puts itself back among the [holders](Self::holders).
    pub fn strike_off(&self, lender: LenderId) -> Result<(), Error> {
        self.wait_for(
            self.connection.call(async |client| holders::strike_off(client, &self.connection.secret, lender).await),
        )
    }

    /// For a lender or an agent, which keeps the list of [holders](Self::holders) through a loss of etcd's data.
    pub fn holder_keeper(&self, members: &MemberWatch) -> HolderKeeper {
        HolderKeeper::new(self.runtime.handle().clone(), self.connection.clone(), members.mirror())
    }

    /// The lenders that have lately left in good order, and so may only be restarting.
    pub fn departed(&self) -> Result<Vec<LenderRecord>, Error> {
        Ok(Lenders::parse(&records::entries(&self.connection.secret, &self.get(records::DEPARTED)?)).roster)
    }

    /// Adds one to those.
    pub fn note_departure(&self, record: &LenderRecord) -> Result<(), Error> {
        self.wait_for(
            self.connection.call(async |client| holders::note_departure(client, &self.connection.secret, record).await),
        )
    }

    /// Tells the running jobs that a lender [has stopped](MemberWatch::has_stopped), and not crashed; and [new ones](LenderLists::stopped) too.
    pub fn note_stop(&self, lender: &Member) -> Result<(), Error> {
        self.put(&records::stop_key(lender.id), &records::encode(lender), Some(LONGEST_RESTART))
    }

    /// The addresses of lenders that were listed without the cluster's secret. They are no part of the roster.
    pub fn strangers(&self) -> Result<Vec<SocketAddr>, Error> {
        Ok(records::parse_strangers(&self.connection.secret, &self.get(records::LENDERS)?).into_keys().collect())
    }

    /// Those of them that hold leases.
    pub fn living_strangers(&self) -> Result<Vec<SocketAddr>, Error> {
        let strangers = records::parse_strangers(&self.connection.secret, &self.get(records::LENDERS)?);
        Ok(strangers.into_iter().filter_map(|(address, has_lease)| has_lease.then_some(address)).collect())
    }

    /// Removes the entry of one of [`Self::strangers`].
    pub fn forget_stranger(&self, address: SocketAddr) -> Result<(), Error> {
        let key = records::roster_key(address);
        self.change(&key, |pair| {
            let is_strange = pair.is_some_and(|pair| signed::open(&self.connection.secret, pair).is_none());
            Vec::from_iter(is_strange.then(|| TxnOp::delete(key.as_str(), None)))
        })
    }

    /// The jobs that are not known to have exited.
    pub fn jobs(&self) -> Result<Jobs, Error> {
        // There may be far more notices of exits than jobs.
        let read = async |client: &mut Client| {
            let (range, mut pairs) = ((records::FIRST_JOB_ENTRY, access::end_of(records::JOBS)), Vec::new());
            let revision = access::read_range(&self.connection, client, range, |page| pairs.extend(page)).await?;
            pairs.extend(access::read_keys(&self.connection, client, &records::exit_keys(&pairs), revision).await?);
            Ok(pairs)
        };
        Ok(records::parse_jobs(&self.connection.secret, &self.wait_for(self.connection.attempt(read))?))
    }

    /// Whether an outage has only just ended, so that entries may still be missing.
    pub fn is_settling(&self) -> Result<bool, Error> {
        Ok(!records::entries(&self.connection.secret, &self.get(records::SETTLING)?).is_empty())
    }

    /// Whether there is a notice of the job's exit.
    pub fn has_exited(&self, job: JobId) -> Result<bool, Error> {
        Ok(!records::entries(&self.connection.secret, &self.get(&records::exit_key(job))?).is_empty())
    }

    /// Whether the job holds its lease.
    pub fn has_lease(&self, job: JobId) -> Result<bool, Error> {
        Ok(self.read::<JobRecord>(&records::job_key(job))?.is_some())
    }

    /// Moves a job's entry from the [list](Self::jobs) to the [dormant](Self::dormant_jobs) ones, unless it has its lease or has changed.
    /// If the job lives, its next lease brings it back.
    pub fn make_dormant(&self, job: &JobRecord) -> Result<(), Error> {
        let (secret, started_key, key) =
            (&self.connection.secret, records::started_key(job.id), records::dormant_key(job.id));
        let dormant = Dormant { record: job.clone(), since: crate::host::unix_seconds() };
        let value = signed::sign(secret, &key, &records::encode(&dormant));
        let pairs = self.get(&started_key)?;
        let is_the_same = records::decode(&records::entries(secret, &pairs), &started_key).as_ref() == Some(job);
        let Some(pair) = pairs.first().filter(|_| is_the_same) else { return Ok(()) };
        self.wait_for(self.connection.call(async |client| {
            let lease = client.lease_grant(records::DORMANT_TIME.as_secs().cast_signed(), None).await?.id();
            let conditions = [
                Compare::version(records::job_key(job.id), CompareOp::Equal, 0),
                Compare::mod_revision(started_key.as_str(), CompareOp::Equal, pair.mod_revision()),
            ];
            let changes = [
                TxnOp::put(key.as_str(), value.clone(), Some(PutOptions::new().with_lease(lease))),
                TxnOp::delete(started_key.as_str(), None),
            ];
            client.txn(Txn::new().when(conditions).and_then(changes)).await.map(drop)
        }))
    }

    /// The jobs that were found without a lease, memory or agent, and are not known to have exited. Some may be among the [others](Self::jobs) again.
    pub fn dormant_jobs(&self) -> Result<Vec<JobRecord>, Error> {
        let entries = records::entries(&self.connection.secret, &self.get(records::DORMANT)?);
        Ok(entries.keys().filter_map(|key| records::decode(&entries, key)).map(|it: Dormant| it.record).collect())
    }

    /// The entry of a job that has left the queue, dormant or not.
    pub fn entry(&self, job: JobId) -> Result<Option<JobRecord>, Error> {
        let started = self.read::<JobRecord>(&records::started_key(job))?;
        let dormant = self.read::<Dormant>(&records::dormant_key(job))?.map(|it| it.record);
        Ok(dormant.into_iter().chain(started).max_by_key(|record| record.generation))
    }

    /// Writes a job's entry for it, unless there is a later one or the job has exited.
    pub fn list_again(&self, record: &JobRecord) -> Result<(), Error> {
        self.wait_for(keeper::list_again(&self.connection, record))
    }

    /// Notes in the job's entry, dormant or not, that one of its witnesses is down for good.
    pub fn forget_witness(&self, job: JobId, lender: LenderId) -> Result<(), Error> {
        // An entry that becomes dormant meanwhile is found by the second edit.
        self.edit(&records::started_key(job), |record: &mut JobRecord| record.forget_witness(lender))?;
        self.edit(&records::dormant_key(job), |dormant: &mut Dormant| dormant.record.forget_witness(lender))
    }

    /// Leaves a lender's last word to the reruns of the jobs whose witness it was. `None` only says that it has ended.
    pub fn note_farewell(&self, lender: LenderId, farewell: Option<&Farewell>) -> Result<(), Error> {
        // A lender may crash again and again. The others write back what a silent job's rerun still needs.
        let time = if farewell.is_some() { records::FAREWELL_TIME } else { Duration::from_hours(24) };
        self.put(&records::farewell_key(lender), &records::encode(&farewell), Some(time))
    }

    /// What has been [noted](Self::note_farewell) for a witness, if anything.
    pub fn farewell(&self, witness: &Witness) -> Result<Option<Option<Farewell>>, Error> {
        witness.lender.map_or(Ok(None), |lender| self.read(&records::farewell_key(lender)))
    }

    /// Writes a key that nobody reads. An etcd that is full still answers every read.
    pub fn try_writing(&self) -> Result<(), Error> {
        self.put(records::TRIAL, MARK, Some(LEASE_TIME))
    }

    /// Asks a job's agent to end it.
    pub fn cancel_job(&self, job: JobId, order: &Cancellation) -> Result<(), Error> {
        self.put(&records::cancel_key(job), &records::encode(order), Some(EXIT_NOTICE_TIME))
    }

    /// Asks a job's agent to change its budget.
    pub fn order_budget(&self, job: JobId, order: &BudgetOrder) -> Result<(), Error> {
        let standing = records::entries(&self.connection.secret, &self.get(&records::budget_prefix(job))?);
        self.put(&records::budget_key(job, order, &standing), &records::encode(order), Some(EXIT_NOTICE_TIME))
    }

    /// The order to end a job, if there is one.
    pub fn cancellation(&self, job: JobId) -> Result<Option<Cancellation>, Error> {
        self.read(&records::cancel_key(job))
    }

    /// If there is an order to kill the job at once: a number that changes whenever that is written again, as after a loss.
    pub fn killing_order_stamp(&self, job: JobId) -> Result<Option<i64>, Error> {
        let (key, pairs) = (records::cancel_key(job), self.get(&records::cancel_key(job))?);
        let order = records::decode::<Cancellation>(&records::entries(&self.connection.secret, &pairs), &key);
        Ok(pairs.first().map(KeyValue::lease).filter(|_| order.is_some_and(|order| order.grace.is_zero())))
    }

    /// The agent's answer: it will have killed the job when the order's grace is over.
    pub fn confirm_cancellation(&self, job: JobId, order: &Cancellation) -> Result<(), Error> {
        self.put(&records::obeyed_key(job), &records::encode(order), Some(EXIT_NOTICE_TIME))
    }

    /// The order that the job's agent has confirmed last.
    pub fn confirmed_cancellation(&self, job: JobId) -> Result<Option<Cancellation>, Error> {
        self.read(&records::obeyed_key(job))
    }

    fn read<T: serde::de::DeserializeOwned>(&self, key: &str) -> Result<Option<T>, Error> {
        Ok(records::decode(&records::entries(&self.connection.secret, &self.get(key)?), key))
    }

    /// Lists a lender, in place of any earlier one at its address, for as long as the result lives.
    pub fn register_lender(&self, record: &LenderRecord) -> Result<Registration<LenderRecord>, Error> {
        let entries = |record: &LenderRecord| {
            let Member { id, address, host, .. } = &record.member;
            vec![
                (records::roster_key(*address), records::encode(record), false),
                (records::alive_key(*id), MARK.to_vec(), true),
                (records::holder_key(*id), records::encode(&Holder::Some((*id, host.clone()))), false),
            ]
        };
        self.wait_for(Registration::start(self.connection.clone(), record.clone(), entries))
    }

    /// Unlists a lender that has stopped for good, but [strikes](Self::strike_off) nothing off. Another that has taken its address stays.
    pub fn forget_lender(&self, member: &Member) -> Result<(), Error> {
        self.wait_for(
            self.connection.call(async |client| holders::unlist(client, &self.connection.secret, member).await),
        )
    }

    /// Asks all jobs to move their copies off a lender, or takes that back.
    pub fn set_draining(&self, lender: LenderId, draining: bool) -> Result<(), Error> {
        self.put(&records::drain_key(lender), &records::encode_order(&draining)?, None)
    }

    /// The present moment, for [`Self::begin_drain`] and [`Self::begin_resize`].
    pub fn revision(&self) -> Result<i64, Error> {
        let get = async |client: &mut Client| client.get(records::DRAINS, None).await;
        Ok(self.wait_for(self.connection.call(get))?.header().map_or(0, |header| header.revision()))
    }

    /// Marks a lender as draining, unless any lender has been given an order after `revision`. Says whether it did.
    pub fn begin_drain(&self, lender: LenderId, revision: i64) -> Result<bool, Error> {
        self.put_next_order(&records::drain_key(lender), &records::encode_order(&true)?, revision)
    }

    /// Likewise for [`Self::set_capacity`].
    pub fn begin_resize(&self, lender: LenderId, bytes: u64, revision: i64) -> Result<bool, Error> {
        self.put_next_order(&records::capacity_key(lender), &records::encode_order(&bytes)?, revision)
    }

    fn put_next_order(&self, key: &str, order: &[u8], revision: i64) -> Result<bool, Error> {
        let put = TxnOp::put(key, signed::sign(&self.connection.secret, key, order), None);
        let are_older = [records::DRAINS, records::CAPACITIES]
            .map(|orders| Compare::mod_revision(orders, CompareOp::Less, revision + 1).with_prefix());
        let begin = Txn::new().when(are_older).and_then([put]);
        self.wait_for(self.connection.call(async |client| Ok(client.txn(begin.clone()).await?.succeeded())))
    }

    /// Asks a lender to lend no more than `bytes`.
    pub fn set_capacity(&self, lender: LenderId, bytes: u64) -> Result<(), Error> {
        self.put(&records::capacity_key(lender), &records::encode_order(&bytes)?, None)
    }

    /// Follows what operators ask of a lender.
    pub fn watch_orders(&self, lender: LenderId) -> OrderWatch {
        let mirror =
            mirror::start_range(self.runtime.handle(), self.connection.clone(), records::CAPACITIES, records::DRAINS);
        OrderWatch::new(self.runtime.handle(), self.connection.clone(), mirror, lender)
    }

    /// Holds a job's lease for as long as the result lives.
    pub fn register_job(&self, record: &JobRecord) -> Result<Registration<JobRecord>, Error> {
        self.wait_for(Registration::start(self.connection.clone(), record.clone(), job_entries))
    }

    /// The same for a job whose agent has died. It registers as soon as etcd can be reached.
    pub fn resume_job(&self, record: &JobRecord) -> Registration<JobRecord> {
        Registration::resume(self.runtime.handle(), self.connection.clone(), record.clone(), job_entries)
    }

    /// Leaves word of a job with `--replaces`, for those that it replaces and that are out of touch.
    pub fn note_rerun(&self, rerun: &JobRecord) -> Result<(), Error> {
        const KEEPING_TIME: Duration = Duration::from_hours(90 * 24);
        let [name, account] = [&rerun.replaces, &rerun.account].map(|it| it.as_deref().unwrap_or_default());
        let key = format!("{}{}/{}", records::reruns_prefix(name), printable(&rerun.owner), printable(account));
        self.put(&key, &records::encode(rerun), Some(KEEPING_TIME))
    }

    /// Each owner's latest job with `--replaces NAME`.
    pub fn reruns(&self, name: &str) -> Result<Vec<JobRecord>, Error> {
        let entries = records::entries(&self.connection.secret, &self.get(&records::reruns_prefix(name))?);
        Ok(entries.keys().filter_map(|key| records::decode(&entries, key)).collect())
    }

    /// Tells all lenders that a job has ended, so that they take its memory back at once.
    pub fn announce_exit(&self, job: JobId) -> Result<(), Error> {
        self.wait_for(announce_exit(self.connection.clone(), job))
    }

    /// Tries that once, without waiting.
    pub fn announce_exit_later(&self, job: JobId) {
        self.runtime.spawn(announce_exit(self.connection.clone(), job));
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

    /// Follows only the [cancellation](JobWatch::cancellation) of this job.
    pub fn watch_cancellation(&self, job: JobId) -> JobWatch {
        self.watch_order(&records::cancel_key(job))
    }

    /// Follows only the [orders on the budget](JobWatch::budget_orders) of this job.
    pub fn watch_budget(&self, job: JobId) -> JobWatch {
        self.watch_order(&records::budget_prefix(job))
    }

    fn watch_order(&self, key: &str) -> JobWatch {
        let mirror = mirror::start(self.runtime.handle(), self.connection.clone(), key);
        JobWatch::new(self.runtime.handle().clone(), self.connection.clone(), mirror)
    }

    fn wait_for<T>(&self, call: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let deadline = || self.deadline.lock().unwrap_or_else(PoisonError::into_inner);
        let Some((at, least)) = *deadline() else { return self.runtime.block_on(call) };
        let time = at.saturating_duration_since(Instant::now()).max(least);
        self.runtime.block_on(async { tokio::time::timeout(time, call).await }).unwrap_or_else(|_| {
            deadline().iter_mut().for_each(|(_, least)| *least = Duration::ZERO);
            Err(self.connection.unreachable("silent until the time was up"))
        })
    }

    fn lenders(&self) -> Result<(Lenders, Entries), Error> {
        let (secret, listing) = (&self.connection.secret, self.get(records::LENDERS)?);
        let entries = records::entries(secret, &listing);
        let lenders = Lenders::parse(&entries);
        let stranger = lenders.roster.is_empty().then(|| records::parse_strangers(secret, &listing).into_keys().next());
        stranger.flatten().map_or(Ok((lenders, entries)), |address| Err(Error::WrongSecret(address)))
    }

    /// Stores a value with its signature, for a `time` or for good.
    fn put(&self, key: &str, value: &[u8], time: Option<Duration>) -> Result<(), Error> {
        self.wait_for(
            self.connection.call(async |client| access::put(client, &self.connection.secret, key, value, time).await),
        )
    }

    /// Changes an entry, if there is one, and leaves it under its lease.
    fn edit<T>(&self, key: &str, action: impl Fn(&mut T)) -> Result<(), Error>
    where
        T: serde::Serialize + serde::de::DeserializeOwned,
    {
        let secret = &self.connection.secret;
        self.change(key, |pair| {
            let entries = Entries::from_iter(pair.and_then(|pair| signed::open(secret, pair)));
            let Some(mut value) = records::decode(&entries, key) else { return Vec::new() };
            action(&mut value);
            let signed = signed::sign(secret, key, &records::encode(&value));
            vec![TxnOp::put(key, signed, Some(PutOptions::new().with_ignore_lease()))]
        })
    }

    fn change(&self, key: &str, changes: impl Fn(Option<&KeyValue>) -> Vec<TxnOp>) -> Result<(), Error> {
        self.wait_for(self.connection.call(async |client| access::change(client, key, &changes).await))
    }

    fn get(&self, prefix: &str) -> Result<Vec<KeyValue>, Error> {
        self.wait_for(self.connection.attempt(async |client| {
            let (range, mut pairs) = ((prefix, access::end_of(prefix)), Vec::new());
            access::read_range(&self.connection, client, range, |page| pairs.extend(page)).await.map(|_| pairs)
        }))
    }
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
    Ok(JobId(u64::from_le_bytes(farside_wire::random_bytes()?)).job().max(JobId(1)))
}
