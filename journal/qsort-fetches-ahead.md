# A comparator fetches ahead for `qsort`

**Problem.** C has one sort, and a join sorts pointers or row numbers with it. glibc calls the comparator, whose look-up is in no loop of ours, so each comparison took a page fault.
Sorting half a million indices of 256-byte rows in 56 MiB had not ended after ten minutes on crowded cores. [The tuned copy of `qsort`](keys-behind-pointers.md) that had served this [was deleted](no-stand-ins-for-sorts.md).

**Roofline.** Each key is fetched once for a group whose sectors fit in the shared cache, and once more for each level of merging above that.

## The options

| Option | Verdict |
|---|---|
| Really call the comparator on neighbours before the sort | It might trap on a pair that glibc never compares, or count its calls. Not built |
| Have the caller's twin imitate `qsort` by the comparator's twin | It serves small groups only, and needs a governed loop around the call. Not built |
| **The comparator itself starts a twin, which compares onward from its two arguments** | Chosen. It serves every level of a large sort. And as a twin may run beyond the array's end, it fetches the next groups with this one, where they lie in one array |

glibc gets the same arguments and the same comparator, so nothing can be told. [The rewrite](../crates/pass/src/rewrite/general/comparators.rs) is made where the plan expects a comparator's look-ups to be random.

**A miss of ours,** found by a test from outside: the textbook sort of `char *` by `strcmp` was not served, as no profile sees what the C library reads. Such a comparator now counts as random whenever it has run.

## What it gains

That sort takes 2.9 s on the same crowded cores, with 3 faults and 981 misses for 524,291 rows.

`ledger_recon`, a stranger's join that sorts each merchant's payments through pointers, took **5.0, 6.6 and 5.4 times** its local time. Before, all three runs were stopped at 14x.
That was on a quiet machine of 32 cores, at 3 GiB with 8% local, 4 threads and 4 lenders, beside three other jobs. Those runs also had [cheaper hits](cost-of-the-general-tier.md).

## What is left

- **Rows of over 32 bytes still [crawled](bugs/qsort-of-wide-rows-crawls.md),** until [the runtime fetched their pages in batches](qsort-of-wide-rows.md). glibc sorts pointers of its own to them, which we cannot see, and then moves each row along its cycle by a page fault.
  Fetching ahead can mend neither. What could: have glibc sort our own pointers with the same comparator, which makes the same comparisons, and then move the rows in batches.
  That is a stand-in again. It must fall back on quicksort exactly where glibc does, and needs room for a second array.
- A test from outside found that one protected page just behind the array of indices stops the fetching: 117,190 misses for 547. By reading: the page restricts its whole line of 2 MiB, and a twin reads nothing in such a line.
  The kernel's copy of a page, which serves unknown local memory, will not do: its `mincore` on far memory goes to the gate, while `mprotect` may be waiting for the episode. The twin must learn which pages are plain, without a lock.
- The comparator must be named at the call, in the same module, and the width be a constant.
