# After the disk had once been full, no run with `--learn-from` started

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** with `--learn-from run.json --stats run.json`, a night that filled the disk left half a file. Every later run ended with 78.
- **Cause:** when its draft failed, the last write emptied the file and wrote in place; so did a job's start. A file that could not be parsed was fatal.
- **Fix:** the file is never emptied. A write in place first takes its room with blanks, which leave the old text valid. A file that is empty or cut short costs a warning. Text that is no such file is still refused, and so now is another program's JSON, which `--stats` would have overwritten. A byte order mark is allowed.
- **Options:** `fallocate` would take the room too, but not on NFS 3.
- **Tests:** `tests/e2e/tests/supervision/learning.rs`. Those of the full disk, the cut file and the foreign JSON were seen to fail without the fix.
- **Wrong guess:** the first tests demanded that a learnt loop be in the next file. A job keeps only the loops of its own program.
- **Cost:** none.
