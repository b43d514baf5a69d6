//! The runtime's side of scouts: how far they run, and in which rounds.

mod caution;
mod pace;
mod walk;
mod warmth;

pub(crate) use caution::Caution;
pub(crate) use pace::{Outcome, Pace, Stride};
pub(crate) use walk::{Launch, Phase, Walk};
pub(crate) use warmth::Warmth;
