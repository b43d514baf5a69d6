//! Gather buffers: records from anywhere in an object, which a runahead slice requests a batch at a time.
//!
//! The loop finds them again [in the order](ordered) in which the slice asked, or else [by hashing](hashed) their addresses.

pub mod batch;
pub mod claimed;
pub mod double;
pub mod forecast;
pub mod hashed;
pub mod ordered;
pub mod records;
pub mod table;
pub mod trace;
