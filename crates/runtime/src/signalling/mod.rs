//! The program's signal handlers, and the signals that have to wait for the runtime.

mod reporters;
pub(crate) mod signal_queue;
pub(crate) mod signals;
