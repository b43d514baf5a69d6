# The auxiliary vector behind the environment looked empty

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a program that walked there found a page size of 0.
- **Cause:** the room of Farside's two variables was filled with nulls. The rule: the initial stack keeps the layout of the ABI.
- **Fix:** the two words become an `AT_IGNORE` entry. If the user's `LD_PRELOAD` stays, a third variable makes it two words again.
- **Test:** `stand_ins.rs`: `the_auxiliary_vector_follows_the_environment`; seen to fail without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** a second engineer walked to it after `exec` with an empty environment, with `LD_PRELOAD`, and with that
  variable twice; found nothing.
