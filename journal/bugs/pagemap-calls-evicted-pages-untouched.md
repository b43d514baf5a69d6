# `/proc/self/pagemap` shows evicted pages as never touched

**Status:** open.

- **Found by:** a test of stock and tuned programs from outside, at 1a2f8d8f.
- **How it showed:** a program that zeroes only the pages that are present or swapped skipped most of 32,768, with status 0.
- **Cause:** an evicted page is a missing page of an anonymous mapping.
- **Fix:** none yet, and none tried. A filter cannot see the file's name, so refusing it would take stand-ins for every `open`, and would fail programs that read it for other memory. Linux reports userfaultfd's markers as swapped, but those keep their page tables.
- **Test:** [an expected failure](../../tests/bugs/pagemap-calls-evicted-pages-untouched/run).
- **Cost:** none.
