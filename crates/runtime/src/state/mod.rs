//! What the runtime keeps for the process and for each thread. It uses nothing else in this crate.

pub(crate) mod backing;
pub(crate) mod growth;
pub(crate) mod heap_budget;
pub(crate) mod hook_backlog;
pub(crate) mod local_heap;
pub(crate) mod mode;
pub(crate) mod placeholders;
pub(crate) mod pool;
pub(crate) mod spared;
pub(crate) mod thread;
pub(crate) mod withheld;
