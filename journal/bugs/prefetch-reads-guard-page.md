# A strip read keys from a guard page that the program never touches

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** `sum += table[keys[i]]` died of `SIGSEGV` when `keys` ended at a protected page.
- **Cause:** a strip loads the key of 48 iterations later, to prefetch its entry, and trusted its view for that. A view in place
  says nothing of what is readable. The rule: looking ahead reads only what is known not to trap.
- **Fix:** in place, a strip reads ahead only within the page that it has just read, which needs no list of holes. Buffers are
  read ahead as before. Slices and twins already ask for restrictions.
- **Test:** `a_strip_reads_no_key_from_a_guard_page` in `tests/e2e/tests/tuning/rewrites.rs`, forwards and backwards; its program was
  seen to crash without the fix.
- **Cost:** four instructions for each prefetch, and in place no prefetch for the last 48 keys of each page. For the core jobs,
  see [the wrong plan](inner-loop-crawls-unseen-by-governor.md).
- **Attempts to break it:** a second engineer tried keys that end with a sentinel just before a page under `pkey_mprotect`, with
  several budgets and governors; found nothing.
