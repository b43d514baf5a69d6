//! Fetching a whole line ahead of its use, for tiles and pinned objects alike.

use farside_abi::LINE_BYTES;
use farside_cache::{Cache, Home, Intent};

use crate::counters::Counters;
use crate::governing::footprint;

/// How many lines a thread has on their way: enough to overlap fetching with mapping, and for read-ahead to see a sweep.
pub(crate) const LINES_AHEAD: usize = 2;

/// Starts to fetch a line that is on the lenders. True if this call started it.
pub(crate) fn prefetch(cache: &Cache, line: usize, intent: Intent, counters: &Counters) -> bool {
    footprint::note_range(line..line + LINE_BYTES);
    let started = matches!(cache.home(line), Home::Lenders { .. }) && cache.pager.prefetch(line, intent);
    if started {
        counters.fetched(LINE_BYTES);
    }
    started
}
