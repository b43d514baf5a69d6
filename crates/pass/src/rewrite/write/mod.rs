//! The analyses that make appends to a write buffer cheap: of whole records, and of many cursors at once.

pub mod fills;
pub mod partitions;
