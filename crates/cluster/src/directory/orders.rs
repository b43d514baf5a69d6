//! What operators have asked of a lender.
//!
//! An order is never deleted while its lender runs, but only replaced by another. So if one is missing, or one that was
//! replaced is there again, etcd has come back with an empty or an old disk. The lender then writes the latest back.

use std::collections::BTreeSet;

use etcd_client::TxnOp;
use farside_wire::LenderId;
pub use farside_wire::Orders;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::connection::{Connection, RETRY_PAUSE};
use super::mirror::Mirror;
use super::records::{self, Entries};
use super::{access, signed};

/// A lender's [`Orders`], kept current.
pub struct OrderWatch {
    task: JoinHandle<()>,
    orders: watch::Receiver<Option<Orders>>,
    mirror: Mirror,
}

impl OrderWatch {
    pub(crate) fn new(runtime: &Handle, connection: Connection, mirror: Mirror, lender: LenderId) -> Self {
        let (sender, orders) = watch::channel(None);
        Self { task: runtime.spawn(follow(connection, mirror.clone(), lender, sender)), orders, mirror }
    }

    /// `None` while etcd is out of reach.
    pub fn orders(&self) -> Option<Orders> {
        *self.orders.borrow()
    }

    /// Likewise, what etcd has for another lender.
    pub fn orders_for(&self, lender: LenderId) -> Option<Orders> {
        self.mirror.borrow().as_ref().map(|entries| decode(entries, lender))
    }
}

impl Drop for OrderWatch {
    fn drop(&mut self) {
        self.task.abort();
    }
}

fn decode(entries: &Entries, lender: LenderId) -> Orders {
    Orders {
        is_draining: records::decode_order(entries, &records::drain_key(lender)).unwrap_or(false),
        capacity_bytes: records::decode_order(entries, &records::capacity_key(lender)),
    }
}

async fn follow(connection: Connection, mut mirror: Mirror, lender: LenderId, orders: watch::Sender<Option<Orders>>) {
    let (keys, mut heard) = ([records::drain_key(lender), records::capacity_key(lender)], Entries::new());
    let mut replaced = BTreeSet::new();
    loop {
        let mut lost = Entries::new();
        orders.send_replace(mirror.borrow_and_update().as_ref().map(|entries| {
            for key in &keys {
                match entries.get(key).filter(|&value| !replaced.contains(value)) {
                    Some(value) => replaced.extend(heard.insert(key.clone(), value.clone()).filter(|old| old != value)),
                    None => lost.extend(heard.get(key).map(|value| (key.clone(), value.clone()))),
                }
            }
            decode(&heard, lender)
        }));
        for (key, value) in lost {
            write_back(&connection, &key, &value, &replaced).await;
        }
        if let Ok(Err(_)) = timeout(RETRY_PAUSE, mirror.changed()).await {
            return;
        }
    }
}

/// Leaves a newer order as it is. If this fails, the order is still lost at the next look.
async fn write_back(connection: &Connection, key: &str, value: &[u8], replaced: &BTreeSet<Vec<u8>>) {
    let Ok(mut client) = connection.client().await else { return };
    let secret = &connection.secret;
    let write = access::change(&mut client, key, |pair| match pair.and_then(|pair| signed::open(secret, pair)) {
        Some((_, present)) if !replaced.contains(&present) => Vec::new(),
        _ => vec![TxnOp::put(key, signed::sign(secret, key, value), None)],
    });
    let _ = connection.bounded(write).await;
}
