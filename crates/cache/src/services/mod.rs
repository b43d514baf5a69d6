//! The top of the stack: background threads, and services that the runtime calls. None of them uses another.

pub mod buffers;
pub mod faults;
pub mod forks;
pub mod janitor;
pub mod keeper;
pub mod protection;
pub mod sync;
