# One member with a bad connection to etcd stopped the upkeep of all reservations

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** four lenders were restarted in turn, while a bystander's connections to etcd broke every second. No successor came to hold a share. A job without a reservation then took the room, and one that had reserved 100 MiB got 2.
- **Cause:** [an earlier fix](restored-backup-enlarges-reservations.md) put the upkeep off for as long as etcd had the `settling` mark, which any member renews whenever it registers again. The mark's other readers bound their wait.
- **Fix:** the upkeep waits for 6 s at most, as they do. The time counts from the first look that found the mark, until a look finds none. To begin anew after each try would have left each further lost share short for another 6 s.
- **The same mistake elsewhere:** it also waited while another lender answered at a listed one's address. A plain restart shows that only between the successor's listening and its registering, as the roster has one entry for each address.
  If the successor cannot register, the dead lender's lease ends the wait. But an address that leads to another lender from the job's host alone would have shown it for good, so that wait ends after 20 s. This half was found by reading, and has no test.
- **Test:** `a_member_that_keeps_losing_its_connection_does_not_stop_the_upkeep_of_reservations`.
- **Cost:** none for a plain job. Beside such a member, the first lost share is still made up 6 s late. A restore of etcd that follows may enlarge holds, until they are [divided anew](restart-of-several-lenders-keeps-the-queue-waiting.md).
