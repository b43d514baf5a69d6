//! Owners' quotas. They are not signed, so an operator may also have written them by hand.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use etcd_client::{KeyValue, TxnOp};
use farside_wire::{decode_text, visible_text};

use super::records::{self, QUOTAS};
use super::{Directory, Error, printable};

impl Directory {
    /// For each owner who has a quota that can be read, the most that their jobs may reserve together.
    pub fn quotas(&self) -> Result<BTreeMap<String, u64>, Error> {
        Ok(self.quota_entries()?.into_iter().filter_map(|(owner, bytes)| Some((owner, bytes.ok()?))).collect())
    }

    /// The same, with an error for each entry that is no size.
    pub fn quota_entries(&self) -> Result<BTreeMap<String, Result<u64, Error>>, Error> {
        let name = |pair: &KeyValue| String::from_utf8_lossy(&pair.key()[QUOTAS.len()..]).into_owned();
        let is_exact = |pair: &KeyValue| name(pair) == visible_text(&name(pair));
        // A name may have been stored with blanks. That entry yields to a quota for the plain name, and to a later removal of one.
        let (mut pairs, mut quotas) = (self.get(QUOTAS)?, BTreeMap::new());
        pairs.sort_by_cached_key(|pair| (is_exact(pair) && parse(pair).is_some(), pair.mod_revision()));
        for pair in &pairs {
            let owner = printable(&visible_text(&name(pair)));
            match parse(pair) {
                Some(bytes) => _ = quotas.insert(owner.clone(), bytes.map_err(|text| Error::BadQuota { owner, text })),
                None if is_exact(pair) => _ = quotas.remove(&owner),
                None => {}
            }
        }
        Ok(quotas)
    }

    /// Sets an owner's quota, or removes it.
    pub fn set_quota(&self, owner: &str, bytes: Option<u64>) -> Result<(), Error> {
        let key = format!("{QUOTAS}{}", printable(&visible_text(owner)));
        // A deleted key would look unchanged to the late write of a first quota.
        self.change(&key, |_| vec![TxnOp::put(key.as_str(), records::encode(&bytes), None)])
    }
}

/// The bytes, or the text that is no size. `None` for a quota that was removed.
fn parse(pair: &KeyValue) -> Option<Result<u64, String>> {
    let text = visible_text(&decode_text(pair.value()).unwrap_or_default());
    let size = text.trim_matches('"').parse::<ByteSize>();
    (text != "null").then(|| size.map(|size| size.as_u64()).map_err(|_| printable(&text)))
}
