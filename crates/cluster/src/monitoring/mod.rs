//! What lenders and jobs serve to a monitoring system.

pub mod health;
pub mod http;
pub mod metrics;
