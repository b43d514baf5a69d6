# A program that was tuned into another folder loaded other libraries

**Status:** mended.

- **Found by:** a test from outside, at b145d9d3.
- **How it showed:** `bin/job` had the run path `$ORIGIN/../lib`. After the README's `farside tune -o job.tuned -- bin/job` it did not start, or silently loaded an older library from the folder above.
- **Cause:** the run path was copied word for word. So were names for `dlopen`. A needed name with the token could not be tuned at all, as lld took it for a path.
- **Fix:** [each `$ORIGIN`](../../crates/driver/src/link/origin.rs) becomes the path from the output's real folder to the original's. That is in the run path, in needed names, and in a wrapper of `dlopen` and `dlmopen`, which sees computed names too.
  A section keeps the wrapper's path for a later tuning. The profiled program gets the absolute folder in the same way.
  Libraries are tuned in place, so they need nothing. A package's extension is not copied if it names the token anywhere; only its run path had been looked at.

  | Option | Verdict |
  |---|---|
  | Write the file beside the original, and make the output a link | It would serve `/proc/self/exe` too. But that folder may be read-only, and a link does not survive a copy into an image |
  | An absolute path | Breaks a relocatable tree when it is shipped |
  | The new path, and then the old one | Where the stock program falls back on the system's library, the old path could find another. [Added later](tuned-program-needs-the-build-folder.md), with a check for that |
  | **A relative path** | Chosen |

- **Test:** `tests/e2e/tests/toolchain/origins.rs`. Its program could not be tuned before, and the reproducer loaded the other library.
- **Cost:** none for a program that is tuned beside its original, or uses neither the token nor `dlopen`. One that is tuned elsewhere and then moved to the original's place must now be tuned there.
- **What is left:** `/proc/self/exe` and a token in `LD_LIBRARY_PATH` mean the new folder.
