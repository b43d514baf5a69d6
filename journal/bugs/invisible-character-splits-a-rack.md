# An invisible character made one rack pass for two

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** with a trailing space, a carriage return or a byte order mark in one `--host`, both copies went to one rack, and its loss ended jobs. `--owner 'alice '` escaped a quota.
- **Cause:** names were compared byte for byte.
- **Fix:** hosts, owners and jobs' names lose surrounding blanks and characters of no width. An empty host is refused. A quota that was stored under such a name counts for the plain name, unless that has its own.
- **Test:** `what_cannot_be_seen…` and `what_cannot_be_seen_makes_no_other_owner_or_job` in `input.rs`. Seen to fail without the fix.
- **Cost:** names that differed only so are now one.
- **Left:** letters that merely look alike, or are composed otherwise, still differ.
