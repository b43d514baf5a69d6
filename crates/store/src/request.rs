//! What a caller asks of a [`Channel`](crate::Channel), and what it gets back.

use std::fmt;
use std::net::SocketAddr;

use farside_wire::{Class, Fields};

use crate::Slab;

/// One read or write of one slab.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    /// The slab that the operation's offsets refer to.
    pub slab: Slab,
    /// How urgent it is.
    pub class: Class,
    /// What to do.
    pub op: Op,
    /// Comes back in the [`Completion`].
    pub token: u64,
}

/// An operation on the caller's memory. Offsets are in bytes from the slab's start.
///
/// The payload (`into` or `from`) is at most [`MAX_PAYLOAD_BYTES`](crate::MAX_PAYLOAD_BYTES), and a list of
/// offsets at most [`MAX_ELEMENTS`](crate::MAX_ELEMENTS) long. Masks count bits from the lowest of their first byte.
#[derive(Clone, Copy, Debug)]
pub enum Op {
    /// Reads a range.
    Read {
        /// Where the range starts.
        offset: u32,
        /// As long as the range.
        into: *mut [u8],
    },
    /// Reads selected fields of evenly spaced rows.
    ReadFields {
        /// Where the first row starts.
        offset: u32,
        /// Bytes from one row to the next.
        stride: u32,
        /// How many rows.
        rows: u32,
        /// The fields, by their place in a row.
        fields: Fields,
        /// Columns: field 0 of every row, then field 1, and so on. Exactly `rows * fields.row_bytes()` long.
        into: *mut [u8],
    },
    /// Reads equally wide elements from anywhere in the slab.
    Gather {
        /// Bytes in an element.
        width: u32,
        /// Where each element starts.
        offsets: *const [u32],
        /// The elements, by position. Exactly `offsets.len() * width` long.
        into: *mut [u8],
    },
    /// Writes a range.
    Write {
        /// Where the range starts.
        offset: u32,
        /// Its new contents.
        from: *const [u8],
    },
    /// Writes one field of evenly spaced rows.
    WriteField {
        /// Where the first row's field starts.
        offset: u32,
        /// Bytes from one row to the next.
        stride: u32,
        /// How many rows.
        rows: u32,
        /// Bytes in the field.
        width: u32,
        /// The column. Exactly `rows * width` long.
        from: *const [u8],
        /// A bit a row, set for those to write. At least `rows.div_ceil(8)` long.
        mask: Option<*const [u8]>,
    },
    /// Writes equally wide elements anywhere in the slab, in order.
    Scatter {
        /// Bytes in an element.
        width: u32,
        /// Where each element starts.
        offsets: *const [u32],
        /// The elements, by position. Exactly `offsets.len() * width` long.
        from: *const [u8],
        /// A bit for each byte of `from`, set for those to write. At least `from.len().div_ceil(8)` long.
        mask: Option<*const [u8]>,
    },
}

// SAFETY: an `Op` only names memory. `Channel::submit`'s caller vouches for that memory, whichever thread pumps.
unsafe impl Send for Op {}

/// The end of a [`Request`]. Its memory is the caller's again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Completion {
    /// The request's token.
    pub token: u64,
    /// For a write, `Ok` means that two lenders hold it.
    pub result: Result<(), Unreachable>,
}

/// A request could not be served within the unreachable timeout.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unreachable {
    /// The lenders that held the slab and did not answer.
    pub lenders: Vec<SocketAddr>,
    /// One copy is still there, but a write found no lender with room for a second.
    pub lacks_second_copy: bool,
}

impl fmt::Display for Unreachable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let lenders = self.lenders.iter().map(ToString::to_string).collect::<Vec<_>>().join(" and ");
        if self.lacks_second_copy {
            write!(f, "far memory cannot be written twice: {lenders} is unreachable, and no other lender has room")
        } else {
            write!(f, "far memory is unreachable: its copies are on lenders {lenders}, which do not answer for it")
        }
    }
}

impl std::error::Error for Unreachable {}
