//! Mapped lines: far memory that is used in place. All of this is hints, so none of it can change an answer.
//!
//! A [tile] fetches lines ahead of a loop and retires them behind it. An object that is used at random may be [pinned].

pub mod expect;
pub mod pinned;
pub mod prefetch;
pub mod tile;
