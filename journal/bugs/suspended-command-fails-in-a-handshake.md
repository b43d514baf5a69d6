# A command that is suspended in a handshake fails

**Status:** mended.

- **Found by:** `no_rival_gets_the_room_for_which_a_drain_has_taken_a_heap` in `leases.rs`, once, on crowded cores.
- **How it showed:** `farside drain` was stopped and continued, and ended with "cannot ask …: Interrupted system call".
- **Cause, by reading:** a read on a socket with a timeout then fails with `EINTR`. The read of a report tried again, but that of the handshake did not.
- **Fix:** it does now.
- **Test:** that one, which meets the handshake only by chance.
