//! The runtime's side of scouts: how far they run, and in which rounds.

mod walk;
mod warmth;

pub(crate) use walk::{Launch, Phase, Walk};
pub(crate) use warmth::Warmth;
