# A signal waits for hundreds of round trips in a planned loop

**Status:** open.

- **Found by:** reading; then reproduced.
- **How it showed:** after 50,000 quick walks, one of 400 hops let in 9 ticks of a timer. About 130 come if the loop has been slow from its start.
- **Cause:** a loop polls after as many iterations as lately took a millisecond. Besides, a batch of look-ahead takes up to 64 rounds, for which a signal or an `mprotect` waits.
- **Fix:** none yet. A miss was made to end the countdown if a signal was waiting. That changed nothing, as compiled code keeps the countdown in a register. The gathers' slow paths would have to store and reload it.
  To cut a batch short was weighed, and dropped: under a periodic timer no batch would ever end, and each access would take a round trip.
- **Test:** `tests/bugs/signal-waits-for-a-long-chain`, which is expected to fail.
- **Cost:** none.
