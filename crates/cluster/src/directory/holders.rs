//! The lenders that may hold data of which no other lender knows, dead and replaced ones included.
//!
//! The roster forgets a lender when another takes its address. This list keeps it until someone has seen that nothing was lost with it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use etcd_client::{Client, Compare, CompareOp, Error, KeyValue, Txn, TxnOp};
use farside_wire::{LenderId, Member, Secret};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use super::connection::Connection;
use super::mirror::Mirror;
use super::records::{self, Entries, HOLDERS, LenderRecord, Lenders};
use super::{access, signed};

/// How long the note lasts that a lender is struck off. By it the others tell that from a loss of etcd's data.
pub(crate) const STRIKE_NOTICE_TIME: Duration = Duration::from_hours(1);

/// A lender and its host, or `None` once it is struck off.
pub(crate) type Holder = Option<(LenderId, String)>;

/// The host of each lender that is not struck off.
pub(crate) fn parse(entries: &Entries) -> BTreeMap<LenderId, String> {
    entries
        .keys()
        .filter(|key| key.starts_with(HOLDERS))
        .filter_map(|key| records::decode::<Holder>(entries, key)?)
        .collect()
}

/// What the directory says of the lenders at one moment.
#[derive(Clone, Debug, Default)]
pub struct LenderLists {
    /// Every lender that has joined and has neither left in good order nor been replaced.
    pub roster: Vec<Member>,
    /// The host of each lender that is not struck off.
    pub holders: BTreeMap<LenderId, String>,
    /// Those on either list that hold their leases.
    pub leased: BTreeSet<LenderId>,
    /// Those that were told to stop and have lately left, unless another has taken their address.
    pub stopped: Vec<Member>,
}

impl LenderLists {
    pub(crate) fn parse(entries: &Entries) -> Self {
        let roster = Vec::from_iter(Lenders::parse(entries).roster.into_iter().map(|record| record.member));
        let mut stopped = records::parse_stopped(entries);
        stopped.retain(|old| roster.iter().all(|new| new.address != old.address || new.id == old.id));
        // One that has been restarted twice is expected back once.
        stopped.sort_by_key(|lender| lender.address);
        stopped.dedup_by_key(|lender| lender.address);
        let mut lists = Self { roster, holders: parse(entries), leased: BTreeSet::new(), stopped };
        lists.leased = lists.all().filter(|&lender| entries.contains_key(&records::alive_key(lender))).collect();
        lists
    }

    /// Those on either list that hold no lease.
    pub fn absent(&self) -> BTreeSet<LenderId> {
        self.all().filter(|lender| !self.leased.contains(lender)).collect()
    }

    fn all(&self) -> impl Iterator<Item = LenderId> {
        self.roster.iter().map(|member| member.id).chain(self.holders.keys().copied())
    }
}

/// A lender's or an agent's memory of the list. The dead cannot write their own entries again.
pub struct HolderKeeper {
    runtime: Handle,
    connection: Connection,
    mirror: Mirror,
    /// Each lender goes through these in an order of its own, so that they share the writes.
    known: HashMap<String, Vec<u8>>,
    restoring: Option<JoinHandle<()>>,
}

impl HolderKeeper {
    pub(crate) fn new(runtime: Handle, connection: Connection, mirror: Mirror) -> Self {
        Self { runtime, connection, mirror, known: HashMap::new(), restoring: None }
    }

    /// The lists as etcd last had them, or `None` while that is out of reach.
    pub(crate) fn lists(&self) -> Option<LenderLists> {
        self.mirror.borrow().as_ref().map(LenderLists::parse)
    }

    /// Keeps only what etcd has from now on.
    pub(crate) fn forget(&mut self) {
        self.known.clear();
        self.mirror.mark_changed();
    }

    /// Remembers the list, and writes back what etcd has lost of it. It does not block.
    ///
    /// A backup also brings back lenders that have left since. Each that `has_left_empty` is taken off the lists again.
    pub fn keep(&mut self, has_left_empty: impl Fn(LenderId) -> bool) {
        let has_restored = self.restoring.take_if(|task| task.is_finished()).is_some();
        if self.restoring.is_some() || !(has_restored || self.mirror.has_changed().unwrap_or(false)) {
            return;
        }
        let mirror = self.mirror.clone();
        let Some(entries) = &*self.mirror.borrow_and_update() else { return };
        for (key, value) in entries.iter().filter(|(key, _)| key.starts_with(HOLDERS)) {
            if *value == records::encode(&Holder::None) {
                self.known.remove(key);
            } else if !self.known.contains_key(key) {
                self.known.insert(key.clone(), value.clone());
            }
        }
        let revenants = Vec::from_iter(parse(entries).into_keys().filter(|&lender| has_left_empty(lender)));
        if !revenants.is_empty() {
            let roster = Lenders::parse(entries).roster;
            self.restoring = Some(self.runtime.spawn(remove_again(self.connection.clone(), mirror, revenants, roster)));
            return;
        }
        let lost = self.known.iter().filter(|&(key, _)| !entries.contains_key(key));
        let lost = Vec::from_iter(lost.map(|(key, value)| (key.clone(), value.clone())));
        if !lost.is_empty() {
            self.restoring = Some(self.runtime.spawn(restore(self.connection.clone(), mirror, lost)));
        }
    }
}

/// Deletes a lender's entries, but for that among the holders. Another that has taken its address stays.
pub(crate) async fn unlist(client: &mut Client, secret: &Secret, member: &Member) -> Result<(), Error> {
    let roster_key = records::roster_key(member.address);
    let deletions = |pair: Option<&KeyValue>| {
        let entries = Entries::from_iter(pair.and_then(|pair| signed::open(secret, pair)));
        let is_listed =
            records::decode(&entries, &roster_key).is_some_and(|it: LenderRecord| it.member.id == member.id);
        let keys = [records::alive_key, records::drain_key, records::capacity_key].map(|key| key(member.id));
        keys.into_iter().chain(is_listed.then(|| roster_key.clone())).map(|key| TxnOp::delete(key, None)).collect()
    };
    access::change(client, &roster_key, deletions).await
}

/// Notes that no data depends on a lender.
pub(crate) async fn strike_off(client: &mut Client, secret: &Secret, lender: LenderId) -> Result<(), Error> {
    access::put(client, secret, &records::holder_key(lender), &records::encode(&Holder::None), Some(STRIKE_NOTICE_TIME))
        .await
}

/// Notes that a lender has left in good order, and so may only be restarting.
pub(crate) async fn note_departure(client: &mut Client, secret: &Secret, record: &LenderRecord) -> Result<(), Error> {
    const RESTARTING_TIME: Duration = Duration::from_secs(600);
    let key = format!("{}{}", records::DEPARTED, record.member.address);
    access::put(client, secret, &key, &records::encode(record), Some(RESTARTING_TIME)).await
}

/// Does for lenders that have left what each did itself. What fails is tried again by the next call of [`HolderKeeper::keep`].
async fn remove_again(connection: Connection, mirror: Mirror, mut lenders: Vec<LenderId>, roster: Vec<LenderRecord>) {
    // Each lender goes through them in an order of its own, so that they share the writes.
    fastrand::shuffle(&mut lenders);
    for lender in lenders {
        let is_holder =
            |entries: &Entries| records::decode::<Holder>(entries, &records::holder_key(lender)).flatten().is_some();
        if !mirror.borrow().as_ref().is_some_and(is_holder) {
            continue;
        }
        let Ok(mut client) = connection.client().await else { return };
        let listed = roster.iter().find(|record| record.member.id == lender);
        if let Some(record) = listed
            && (connection.bounded(note_departure(&mut client, &connection.secret, record)).await.is_err()
                || connection.bounded(unlist(&mut client, &connection.secret, &record.member)).await.is_err())
        {
            return;
        }
        if connection.bounded(strike_off(&mut client, &connection.secret, lender)).await.is_err() {
            return;
        }
    }
}

/// What fails is tried again by the next call of [`HolderKeeper::keep`].
async fn restore(connection: Connection, mirror: Mirror, lost: Vec<(String, Vec<u8>)>) {
    for (key, value) in lost {
        if mirror.borrow().as_ref().is_none_or(|entries| entries.contains_key(&key)) {
            continue;
        }
        let is_absent = Compare::version(key.as_str(), CompareOp::Equal, 0);
        let put = TxnOp::put(key.as_str(), signed::sign(&connection.secret, &key, &value), None);
        let Ok(mut client) = connection.client().await else { return };
        if connection.bounded(client.txn(Txn::new().when([is_absent]).and_then([put]))).await.is_err() {
            return;
        }
    }
}
