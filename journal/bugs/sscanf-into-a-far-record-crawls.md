# A tuned loop that read into a far record by `sscanf` was slower than an untuned one

**Status:** mended for numbers.

- **Found by:** trying the look-ahead on the usual ways of reading CSV.
- **How it showed:** the loop updates a random record, and then has `sscanf` store a number in it. That took about 2 ms a row. On crowded cores 10,000 rows had not ended after 40 s, where the untuned program took 6.
- **Cause:** the update goes through sectors, and the library's store is a page fault, which recalls the line. The next visit must evict that dirty page to share the line again.
  So a row waits for two fetches and two writes, one after another. A line's own guard against this needs its recalls to come within 20 ms of each other, which they never do among a hundred lines.
  The governor does reach page faults in the end, but slowly: it counts no wait for more than a usual round trip, and the wait for the eviction not at all.
- **Fix:** where code uses sectors, `sscanf` gets a place on the stack for each number that is bound for far memory, and [the pass stores it after the call](../../crates/pass/src/rewrite/shared/scans.rs), if the call has counted it.
  Nothing can tell: `sscanf` calls none of the program's code, the stores keep their order, no text is stored after them, and if the input is far too, only the last is put off.
- **Test:** `sscanf_stores_numbers_into_far_records_without_a_fault`, which also has short rows, fields that overlap, and a text that its own numbers overwrite. Its 30,000 rows take 118 faults, 94 misses and 0.8 s.
  Without the fix its program was stopped after 70 s, at 5,387 faults and 1,350 misses.
- **Cost:** a test of each such pointer, and a store. A program gains only once it is tuned again.

| Option | Verdict |
|---|---|
| One guard for the whole job, which stops sharing while faults keep recalling lines | It would cover every library function, but only give the untuned speed, and would change all loops that mix sectors with faults. Not built |
| Copies for `fscanf` too | A stream can call the program's code between two fields. Not built |
| **Put off the numbers of `sscanf`** | Chosen |

**What is left.** By reading, any other store of the library's into a record that the loop also updates still goes back and forth so: `strcpy`, `snprintf`, `fscanf`, and in `sscanf` a text, the numbers before one, and a format that is not constant or has `%n`.
