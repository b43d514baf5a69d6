# A rehearsal ignores a background step's peak

**Status:** open.

- **Found by:** a test from outside.
- **How it showed:** it advised `--reserve 72MiB` for a job that needs 314.
- **Cause:** its figures come from `--stats`, which ends with the first process.
- **Fix:** none has been tried. The private cluster's history should have the whole job's peak.
- **Test:** `tests/bugs/rehearsal-ignores-a-background-steps-peak`.
- **Cost:** none.
