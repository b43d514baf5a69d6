//! Write buffers: stores that the loop does not read back, so that nothing is fetched for them.
//!
//! In `out[next[p]++] = row`, each partition `p` appends at a cursor of its own. Those stores are [combined](combining)
//! in a block for each cursor, which drains as one write when it is full. In `rank[v] = x`, with `v` at random, there
//! is nothing to combine, so each address and value is [logged](scatter), and a full log drains as one request for each
//! slab. Appends to vectors that [grow](growth) are logged too, with their copies. All drain at a release.

pub mod combining;
pub mod growth;
mod held;
pub mod log;
pub mod overdue;
pub mod scatter;
