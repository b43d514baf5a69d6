//! Signatures on what is stored in etcd, so that the right to write there is no right in the cluster.
//!
//! A stored value is `{"signature":"HEX","value":JSON}`. The signature covers the key too, so a value cannot be moved.
//! A key with any other value counts as absent.

use etcd_client::KeyValue;
use farside_wire::Secret;

const BEFORE_SIGNATURE: &str = r#"{"signature":""#;
const BEFORE_VALUE: &str = r#"","value":"#;

/// What to store under `key` for `value`.
pub(crate) fn sign(secret: &Secret, key: &str, value: &[u8]) -> Vec<u8> {
    let signature = secret.sign(key.as_bytes(), value);
    [BEFORE_SIGNATURE.as_bytes(), signature.as_bytes(), BEFORE_VALUE.as_bytes(), value, b"}"].concat()
}

/// The key and the value, if a holder of the secret wrote them.
pub(crate) fn open(secret: &Secret, pair: &KeyValue) -> Option<(String, Vec<u8>)> {
    let ((signature, value), key) = (split(pair)?, pair.key_str().ok()?);
    secret.has_signed(key.as_bytes(), value.as_bytes(), signature).then(|| (key.to_owned(), value.into()))
}

/// The value, whoever wrote it. It may be a reason to hold back, but never one to act.
pub(crate) fn unverified(pair: &KeyValue) -> &[u8] {
    split(pair).map_or(pair.value(), |(_, value)| value.as_bytes())
}

fn split(pair: &KeyValue) -> Option<(&str, &str)> {
    pair.value_str().ok()?.strip_prefix(BEFORE_SIGNATURE)?.strip_suffix('}')?.split_once(BEFORE_VALUE)
}
