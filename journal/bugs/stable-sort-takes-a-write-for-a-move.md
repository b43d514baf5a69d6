# A tuned `std::stable_sort` took a comparator's write for a move

**Status:** mended. It was in no release.

- **Found by:** reading [the first fix](../sorts.md#attempts-to-break-it) for comparators that write.
- **How it showed:** equal elements changed their order, with status 0, if the comparator wrote to a `mutable` member of equal elements in only one order of its arguments.
- **Cause:** the runtime learns which of two elements is the lesser by having the library merge copies of them. It compared the result with the elements as they had been before.
- **Fix:** it compares the first of the result with the library's scratch. The library compares the earlier element there, and copies it back afterwards, so both show the same writes.
  The second merge, and the way back to the library's own sort, are gone.
- **Test:** `a_cxx_comparator_may_write_to_a_mutable_member`, with the case `stable_mutable_one_way`; seen to give a wrong order without the fix.
- **Cost:** none. A comparison takes one merge, where a descent took two.
