# A generated program had a data race, and the fuzzer blamed Farside

**Status:** mended.

- **Found by:** a long run of the fuzzer, at seed 910013.
- **How it showed:** the stock build gave 14 outputs in 40 runs.
- **Cause:** a partition wrote 512 bytes from its thread's first record, also where threads' records are interleaved.
- **Fix:** it takes only a view in blocks.
- **Test:** the stock build of that seed gave one output in 40 runs. No test in `make test` holds it.
- **Cost:** none.
