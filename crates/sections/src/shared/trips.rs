//! Maps the shared lines that have [earned a frame](farside_governor::trips) by their round trips.

use farside_abi::LINE_BYTES;
use farside_cache::{Cache, Intent};
use farside_governor::trips::Trips;
use parking_lot::Mutex;

use crate::governing::footprint;

static TRIPS: Mutex<Trips> = Mutex::new(Trips::new());

/// Charges this thread's last small round trip, if it has made one since the last call. That trip is over.
pub(crate) fn charge(cache: &Cache) {
    let Some(address) = farside_cache::take_small_trip() else { return };
    footprint::note_range(address..address + 1);
    let frames = cache.budget_bytes().saturating_sub(cache.usage().buffer_bytes) / LINE_BYTES;
    let is_bought = TRIPS.lock().buys(address / LINE_BYTES, frames);
    if is_bought && cache.shared.is_shared(address) {
        cache.pager.require(address, Intent::Read);
    }
}
