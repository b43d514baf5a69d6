//! The lenders that may hold data of which no other lender knows, dead and replaced ones included.
//!
//! The roster forgets a lender when another takes its address. This list keeps it until someone has seen that nothing was lost with it.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use etcd_client::{Compare, CompareOp, Txn, TxnOp};
use farside_wire::LenderId;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use super::connection::Connection;
use super::mirror::Mirror;
use super::records::{self, Entries, HOLDERS};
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

/// A lender's memory of the list. The dead cannot write their own entries again.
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
