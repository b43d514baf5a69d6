# A lender in a container lost a `SIGTERM` that came before it had joined

**Status:** mended.

- **Found by:** a test of the operator's tools from outside.
- **How it showed:** a pod that was deleted while it committed its memory, or waited for etcd, went on, joined and took data. It would have been killed a week later, without a drain.
- **Cause:** the kernel drops the signals that a container's first process does not handle, and the handlers were set only after joining.
- **Fix:** both signals are handled from the start. Until the lender has joined, they end it at once, with the status that they give outside a container.
- **Test:** `a_lender_that_is_a_containers_first_process_stops_when_told_to_while_it_waits_for_etcd`; without the fix it was still waiting after three minutes.
- **Cost:** none.
