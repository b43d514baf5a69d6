//! The program's signal handlers, and the signals that have to wait for the runtime.

pub(crate) mod signal_queue;
pub(crate) mod signals;
