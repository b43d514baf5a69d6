# Could a fault on a page that is on its way sleep for ever?

**Status:** refuted, by reading.

- **Found by:** reading. 786 fuzzed runs had not shown it.
- **The suspicion:** a handler that finds its page `incoming` wakes nobody, and relies on the handler that fetches it.
- **Why it holds:** only `Order::new` sets that bit and only `map_next_piece` clears it, both under the line's lock; a record is never moved or replaced. Every order is run to its end by `finish`.
  Clearing the bit adds the page to that handler's `to_wake`, whether or not the piece was mapped. One page is ever taken out of that set again, the handler's own, and its loop then either wakes it or
  finds it `incoming` for a third handler, which does. A wake names addresses, not threads, and the sleeper was queued before its handler saw the bit. If the page is still missing, it faults again.
