//! The program's threads: their stacks, their mutexes, and what all of them must do together.

pub(crate) mod given_stacks;
pub(crate) mod halting;
pub(crate) mod headroom;
pub(crate) mod ids;
pub(crate) mod mutexes;
pub(crate) mod pthread;
pub(crate) mod stacks;
