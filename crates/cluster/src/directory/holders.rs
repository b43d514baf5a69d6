//! The lenders that may hold data of which no other lender knows, dead and replaced ones included.
//!
//! The roster forgets a lender when another takes its address. This list keeps it until someone has seen that nothing was lost with it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use etcd_client::{Compare, CompareOp, Txn, TxnOp};
use farside_wire::{LenderId, Member};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use super::connection::Connection;
use super::mirror::Mirror;
use super::records::{self, Entries, HOLDERS, Lenders};
use super::signed;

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
}

impl LenderLists {
    pub(crate) fn parse(entries: &Entries) -> Self {
        let roster = Lenders::parse(entries).roster.into_iter().map(|record| record.member).collect();
        let mut lists = Self { roster, holders: parse(entries), leased: BTreeSet::new() };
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
    pub fn keep(&mut self) {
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
        let lost = self.known.iter().filter(|&(key, _)| !entries.contains_key(key));
        let lost = Vec::from_iter(lost.map(|(key, value)| (key.clone(), value.clone())));
        if !lost.is_empty() {
            self.restoring = Some(self.runtime.spawn(restore(self.connection.clone(), mirror, lost)));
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
