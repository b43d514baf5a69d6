//! Reading any number of keys, and writing such that a try which arrives late does no harm.

use std::time::Duration;

use etcd_client::{Client, Compare, CompareOp, GetOptions, KeyValue, PutOptions, Txn, TxnOp, TxnOpResponse};
use farside_wire::Secret;

use super::connection::{Connection, Error};
use super::signed;

/// The client takes no answer of more than 4 MiB. Pages of large values are made shorter until they fit.
const PAGE_KEYS: i64 = 4096;
/// etcd's default limit on a transaction is 128.
const KEYS_PER_TRANSACTION: usize = 100;

/// The first key beyond all that begin with `prefix`, which is ASCII.
pub(crate) fn end_of(prefix: &str) -> Vec<u8> {
    let mut end = prefix.as_bytes().to_vec();
    *end.last_mut().expect("no prefix is empty") += 1;
    end
}

/// Passes the pairs from `first` up to `end` to `take`, a page at a time. All are of one revision, which it returns.
pub(crate) async fn read_range(
    connection: &Connection,
    client: &mut Client,
    (first, end): (&str, Vec<u8>),
    mut take: impl FnMut(Vec<KeyValue>),
) -> Result<i64, Error> {
    let (mut next, mut page_keys, mut revision) = (first.as_bytes().to_vec(), PAGE_KEYS, 0);
    loop {
        let options = GetOptions::new().with_range(end.clone()).with_limit(page_keys).with_revision(revision);
        let get = async {
            match client.get(next.clone(), Some(options)).await {
                Err(error) if page_keys > 1 && is_too_long(&error) => Ok(None),
                outcome => outcome.map(Some),
            }
        };
        let Some(mut page) = connection.bounded(get).await? else {
            page_keys /= 4;
            continue;
        };
        if revision == 0 {
            revision = page.header().map_or(0, |header| header.revision());
        }
        let rest = page.kvs().last().filter(|_| page.more()).map(|last| [last.key(), b"\0"].concat());
        take(page.take_kvs());
        let Some(rest) = rest else { return Ok(revision) };
        next = rest;
    }
}

fn is_too_long(error: &etcd_client::Error) -> bool {
    matches!(error, etcd_client::Error::GRpcStatus(status) if status.code() == tonic::Code::OutOfRange)
}

/// The pairs that were under these keys at `revision`.
pub(crate) async fn read_keys(
    connection: &Connection,
    client: &mut Client,
    keys: &[String],
    revision: i64,
) -> Result<Vec<KeyValue>, Error> {
    let mut pairs = Vec::new();
    for keys in keys.chunks(KEYS_PER_TRANSACTION) {
        let gets = keys.iter().map(|key| TxnOp::get(key.as_str(), Some(GetOptions::new().with_revision(revision))));
        for answer in connection.bounded(client.txn(Txn::new().and_then(Vec::from_iter(gets)))).await?.op_responses() {
            if let TxnOpResponse::Get(mut answer) = answer {
                pairs.extend(answer.take_kvs());
            }
        }
    }
    Ok(pairs)
}

/// Makes the `changes` that suit the present pair under `key`. They should include one to that key.
///
/// A try that has timed out may lie in a paused member's socket, and be carried out long after newer changes. So each is
/// on the condition that the key has not changed since it was read.
pub(crate) async fn change(
    client: &mut Client,
    key: &str,
    changes: impl Fn(Option<&KeyValue>) -> Vec<TxnOp>,
) -> Result<(), etcd_client::Error> {
    loop {
        let pair = client.get(key, None).await?.take_kvs().pop();
        let is_unchanged =
            Compare::mod_revision(key, CompareOp::Equal, pair.as_ref().map_or(0, KeyValue::mod_revision));
        if client.txn(Txn::new().when([is_unchanged]).and_then(changes(pair.as_ref()))).await?.succeeded() {
            return Ok(());
        }
    }
}

/// Stores a value with its signature, for a `time` or for good.
pub(crate) async fn put(
    client: &mut Client,
    secret: &Secret,
    key: &str,
    value: &[u8],
    time: Option<Duration>,
) -> Result<(), etcd_client::Error> {
    let (value, mut options) = (signed::sign(secret, key, value), PutOptions::new());
    if let Some(time) = time {
        options = options.with_lease(client.lease_grant(time.as_secs().cast_signed(), None).await?.id());
    }
    change(client, key, |_| vec![TxnOp::put(key, value.clone(), Some(options.clone()))]).await
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::directory::{Directory, LocalEtcd};

    #[test]
    fn a_change_that_another_has_overtaken_is_not_made() {
        let folder = tempfile::tempdir().unwrap();
        let etcd = LocalEtcd::start(folder.path()).unwrap();
        let directory = Directory::new(etcd.cluster(), farside_wire::Secret::from_bytes(b"")).unwrap();
        let (key, is_first_try) = (format!("{}alice", crate::directory::records::QUOTAS), Cell::new(true));
        let overtaken = |_: Option<&KeyValue>| {
            if !is_first_try.replace(false) {
                return Vec::new();
            }
            std::thread::scope(|scope| _ = scope.spawn(|| directory.set_quota("alice", Some(2)).unwrap()));
            vec![TxnOp::put(key.as_str(), "1", None)]
        };
        directory.change(&key, overtaken).unwrap();
        assert_eq!(directory.quotas().unwrap()["alice"], 2);
    }
}
