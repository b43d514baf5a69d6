# A child that a signal's handler had forked died in the access that it returned to

**Status:** mended.

- **Found by:** an attack on episodes that pause. e301a37 has it too.
- **How it showed:** a tuned loop went through sectors, a handler forked, and the child returned from the handler. Of 50 such children 18 died.
  Another program's child said "cannot get local memory". The parent was unharmed, as was a child that stayed in the handler.
- **Cause:** an access asks whether this process is the job before it holds signals back, and a load that hits never holds them back. So the child went on as if it were
  the job: it read the shared cache, which it had not inherited, or began to share a line.
- **Fix:** a child inherits the shared cache as zeros, in which every way is vacant, and it never shares a line. So the access misses, and is made in place.
  The calls that enter or time a nest, run ahead, sort or start a sweep ask again once signals are held back. Those were mended by reading.
- **Test:** `a_child_that_a_handler_has_forked_finishes_the_access_that_it_was_in` in `speculation.rs`. Its program was seen to fail without the fix.
- **Cost:** one more load in each of those calls, and for a line that is not shared yet. Hits pay nothing.
- **Attempts to break it:** 300 forks, of which none failed. Not tried: atomics and mutexes, or a fork while another thread records a new nest, whose lock the child could wait for.
