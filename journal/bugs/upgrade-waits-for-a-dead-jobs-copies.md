# An upgrade waited for ever for a dead job's copies

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** the old lenders stayed for a last copy, and the new `cancel --forget` said that no lender answers.
- **Cause:** a lender of another protocol passed for a silent one.
- **Fix:** the job then counts as possibly connected, so `--forget` takes its id, and names that. The old lenders read the notice in etcd.
- **Test:** none in the project, as it takes an earlier release.
- **Cost:** none.
