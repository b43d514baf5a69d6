//! The runtime's side of runahead slices: how far they run, and in which [rounds].
//!
//! A slice is a copy of a loop that only computes addresses. Take `for key in keys { sum += rows[index[key]] }`, and a
//! batch of 4,096 iterations. In the first round each iteration wants `index[key]`, and is suspended. When those
//! records have arrived, the second round resumes each, and wants its row. When the rows have arrived, the loop itself
//! runs the batch without a wait: two round trips in place of 8,192.
//!
//! If `index` is pinned, [`group_prefetch`] uses the same rounds to hide the processor's own misses. If the keys form a
//! linked list, [`list_ranking`] tells the slice where each is.

pub mod group_prefetch;
pub mod list_ranking;
pub mod rounds;

pub(crate) use self::group_prefetch::{GroupPrefetch, PROCESSOR_CACHE_BYTES};
pub(crate) use self::rounds::{Launch, Phase, Rounds};
