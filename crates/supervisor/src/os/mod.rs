//! Finding, starting and watching processes, and what a process leaves to the one that replaces it.

pub(crate) mod beacon;
pub(crate) mod checkpoint;
pub(crate) mod detached;
pub mod family;
pub mod mark;
pub mod processes;
pub mod tools;
