//! A real lender, against a client that is driven by hand.

mod client;
mod link;
mod lost_packets;
mod packed;
mod storm;
mod strangers;
mod vanished;
