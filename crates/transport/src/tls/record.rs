//! The layout of a TLS 1.3 record (RFC 8446, section 5): a header in the clear; the text, its type and any padding, all encrypted; a tag.

use std::io;

/// The outer type, the version and the length of the rest.
pub(super) const HEADER_BYTES: usize = 5;
pub(super) const TAG_BYTES: usize = 16;
/// What a record without padding adds to its text.
pub(super) const OVERHEAD_BYTES: usize = HEADER_BYTES + 1 + TAG_BYTES;
pub(super) const MAX_TEXT_BYTES: usize = 16 << 10;
/// Padding counts as text here (section 5.4).
pub(super) const MAX_RECORD_BYTES: usize = MAX_TEXT_BYTES + OVERHEAD_BYTES;

pub(super) const ALERT: u8 = 21;
pub(super) const HANDSHAKE: u8 = 22;
/// It is also the outer type of every encrypted record.
pub(super) const DATA: u8 = 23;

/// Why a connection whose handshake went well has to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum BadRecord {
    #[error("a TLS record is too long")]
    TooLong,
    #[error("a TLS record was damaged or forged")]
    NotAuthentic,
    #[error("a TLS record holds what no peer may send now")]
    Unexpected,
    #[error("the peer sent the TLS alert {0}")]
    Alert(u8),
    #[error("too many TLS records in a row hold no data")]
    NoData,
}

impl From<BadRecord> for io::Error {
    fn from(error: BadRecord) -> Self {
        Self::new(io::ErrorKind::InvalidData, error)
    }
}

/// The header of a record with this much text, and no padding.
pub(super) fn header(text_bytes: usize) -> [u8; HEADER_BYTES] {
    assert!(text_bytes <= MAX_TEXT_BYTES);
    let [.., high, low] = (text_bytes + OVERHEAD_BYTES - HEADER_BYTES).to_be_bytes();
    [DATA, 3, 3, high, low]
}

/// The length of the record at the front of `bytes`, if all of it is there.
pub(super) fn whole_length(bytes: &[u8]) -> Result<Option<usize>, BadRecord> {
    let &[_, _, _, high, low, ..] = bytes else { return Ok(None) };
    let length = HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]));
    if length > MAX_RECORD_BYTES {
        return Err(BadRecord::TooLong);
    }
    Ok((length <= bytes.len()).then_some(length))
}
