# The kernel could fill a newborn child's evicted pages with zeros

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** with `MADV_COLLAPSE` standing in for khugepaged, and the guardian paused, a child found 12,882 pages zeroed.
- **Cause:** only a registered userfaultfd keeps a collapse from filling missing pages, and a child has none until the guardian answers.
- **Fix:** a child's first act is `MADV_NOHUGEPAGE`, which its own children inherit, and which the program cannot undo there. It then drops whatever was filled before, and that is fetched as usual.
- **Test:** `workers.rs`, `the_kernel_fills_no_page_of_a_newborn_childs…`.
- **Cost:** inherited memory gets no new huge pages until it is adopted.
- **Not chosen:** forbidding huge pages in the parent during each fork. Another thread's next program would inherit that.
- **What is left, by reading:** a collapse in the microseconds before that first act is missed without `/proc`, or if another thread had the line locked at the fork.
