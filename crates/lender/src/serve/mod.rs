//! Serving connections: each [worker]'s event loop, from a socket's bytes to a request's reply.

pub mod buffers;
pub mod connection;
pub mod credits;
pub mod inbox;
pub mod intake;
pub mod outbox;
pub mod packed_write;
pub mod packer;
pub mod polling;
pub mod relay;
pub mod scheduler;
pub mod service;
pub mod tempo;
pub mod worker;
