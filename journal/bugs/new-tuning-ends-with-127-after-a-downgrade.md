# After a downgrade, a newly tuned program ends with 127

**Status:** not changed.

- **Found by:** a test from outside.
- **How it showed:** under 0.3.0 it ends with 127 and `undefined symbol: farside_load_3`, not with 78.
- **Cause:** the entry point's name carries the version of the layouts, and 0.3.0 lacks this one.
- **Fix:** none. That is the refusal: the dynamic linker makes it before the program's `main`. The guide now gives this status too.
- **Test:** none, as it takes the older release.
- **Cost:** none.
