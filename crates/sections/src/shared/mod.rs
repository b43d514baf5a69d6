//! A nest's use of the shared cache, whose sectors all threads see, so that nothing drains at a release.
//!
//! In `lock(&bucket[h].mutex); bucket[h].count += 1; unlock(..)`, no private buffer would survive an iteration. So the
//! slice [wants] the sectors of the next few thousand buckets, the cache fetches them together, and the loop's own
//! accesses go [through the cache](crate::calls::shared). If one of them misses, it raises an [alarm], since the slice
//! may have gone wrong.

pub mod alarm;
pub mod trips;
pub mod wants;
