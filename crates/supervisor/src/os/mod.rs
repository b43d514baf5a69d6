//! Finding, starting and watching processes, and what a process leaves to the one that replaces it.

pub(crate) mod detached;
pub mod family;
pub mod mark;
pub(crate) mod notebook;
pub mod processes;
pub mod tools;
