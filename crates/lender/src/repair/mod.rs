//! What a lender does among other lenders: it fills copies, probes them, and runs its caretaker's rounds.

pub mod bridges;
pub mod gossip;
pub mod pull;
pub mod reach;
pub mod rounds;
