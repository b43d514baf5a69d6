# A gather pinned a column that it could not keep

**Status:** mended.

- **Found by:** timing `join` against 1229e506. [The runs](../sections-batch-length.md#attempts-to-break-it) are on another page.
- **How it showed:** at 16 GiB and 8% local, `join` fetched one or both columns whole, read up to 4% of its bytes by faults, and took 5-10% longer.
- **Cause:** three races.
  1. The slice reaches the columns before the loop reaches its sums, so gathers bid first. Waits of 4 and 200 ms only made that rarer.
  2. A pin was idle once it had not been renewed for twice as long as a swap would take. Until a first load had ended that time was zero, and nothing renews a pin while it loads.
     So any bid displaced a pin that was loading, or one that its own nest had used a millisecond ago.
  3. A load went on after its pin had ended.
- **Fix:** a gather bids once every section of its frame that has no private buffers has bid. Such a section may never run, so the gather also bids after one iteration for each page of its object.
  Its bid first renews what those sections have pinned. A pin is not idle until it has loaded, and a load stops with its pin. No clock decides any of this.
- **Tests:** `bidding_order.rs` and `loading_pins.rs` in `crates/sections/tests`. Both failed before. The second pauses the lenders in the middle of a load.
- **Cost:** none that we found. A gather whose object fits beside the others now gets it after one report, and not after 200 ms.
