//! Write buffers: stores that the loop does not read back, so that nothing is fetched for them.
//!
//! Appends are [combined](combining) into blocks. Random stores are [logged](scatter). Both drain at a release.

pub mod combining;
pub mod log;
pub mod overdue;
pub mod scatter;
