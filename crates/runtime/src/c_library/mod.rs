//! Living beside the C library and the dynamic linker: finding their functions, and taking their place.

pub(crate) mod arenas;
pub(crate) mod bindings;
pub(crate) mod caller;
pub(crate) mod destructors;
pub(crate) mod diversion;
pub(crate) mod environment;
pub(crate) mod glibc;
pub(crate) mod hooks;
pub(crate) mod imitated;
pub(crate) mod interruptions;
pub(crate) mod jumps;
pub(crate) mod limits;
pub(crate) mod own_copies;
pub(crate) mod own_threads;
pub(crate) mod sanitizers;
pub(crate) mod small_stacks;
pub(crate) mod soft_dirty;
pub(crate) mod symbols;
pub(crate) mod uncancellable;
pub(crate) mod usual_addresses;
