//! The sockets between jobs and lenders, in the clear or under TLS.
//!
//! Both ends set up their sockets ([`tcp`]), move bytes ([`Stream`]) and wait for each other ([`Spinner`]) in the same
//! way. Whether a connection is encrypted is its lender's choice, which the caller learns in the handshake.
//!
//! Invariant: nothing here knows what follows the handshake, and without TLS a read or a write is one system call.

mod progress;
mod spin;
mod stream;
pub mod tcp;
mod tls;

pub use progress::Progress;
pub use spin::Spinner;
pub use stream::Stream;
pub use tls::is_handling_keys;
