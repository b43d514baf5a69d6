# A pause of etcd shuffled the queue

**Status:** mended.

- **How it showed:** after 12 s without etcd, seven reservations were served in a random order.
- **Found by:** a tester of the operator's tools.
- **Cause:** the order was that of the leased keys' creation, and all had been created anew.
- **Fix:** a waiting job keeps its place in its entry, also when etcd loses its data. After registering again it lets 3 s pass, for those ahead
  of it to do the same.
- **Test:** `tests/e2e/tests/supervision/scheduling.rs`, `the_queue_keeps_its_order_when_everyone_has_to_register_again`; seen to fail without the fix.
- **Cost:** the queue moves again 3 s later after an outage.
- **Attempts to break it:** a tester's notes: nine waiting jobs, with newcomers between two wipes, two restarts and two 13 s pauses of etcd, were served in order each
  time.
