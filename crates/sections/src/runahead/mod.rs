//! The runtime's side of runahead slices: how far they run, and in which rounds.

pub mod group_prefetch;
pub mod list_ranking;
pub mod rounds;

pub(crate) use self::group_prefetch::GroupPrefetch;
pub(crate) use self::rounds::{Launch, Phase, Rounds};
