//! The three processes that serve a job from outside: its [`gatekeeper`], its [`agent`] and its [`guardian`].
//!
//! `farside run` starts the gatekeeper, which starts the agent, which starts the guardian. Each runs the `farside` program.

pub mod agent;
pub mod gatekeeper;
pub mod guardian;
pub mod os;
pub mod remedy;
