//! Gather buffers: records from anywhere in an object, which a runahead slice requests a batch at a time.
//!
//! In `for key in keys { sum += table[hash(key)].value }`, the slice computes `&table[hash(key)]` for a few thousand
//! keys, and *wants* each record. At the end of its round the wants are [sorted by slab and fetched](records), in one
//! request for each lender. Then the loop runs those iterations. It finds the records again [in the order](ordered) in
//! which the slice wanted them, or else [by hashing](hashed) their addresses. Meanwhile the slice fills [further
//! buffers](crate::buffers::pipeline). The few records that later rounds want may come with [the bytes that follow them](windows).

pub mod batch;
pub mod claimed;
pub mod forecast;
pub mod hashed;
pub mod ordered;
pub mod records;
mod shares;
pub mod table;
pub mod trace;
mod windows;
