//! Mapped lines: far memory that is used in place. All of this is hints, so none of it can change an answer.
//!
//! Say a loop updates each row of a table in turn. Its [tile] fetches the next lines while it works in this one, and
//! retires the lines that it has left. If the loop also looks each row up in a small dictionary, that object may be
//! [pinned]: mapped whole, and evicted last.

pub mod expect;
pub mod pinned;
pub mod prefetch;
pub mod tile;
