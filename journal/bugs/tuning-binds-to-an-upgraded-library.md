# Tuning binds to the new functions of an upgraded library

**Status:** mended.

- **Found by:** a test of the operator's tools from outside.
- **How it showed:** after a compatible upgrade, the tuned program called `price@V2` where the program called `price@V1`, and the library's new `helper` in place of its own.
- **Cause:** the check of the second link compared only exports.
- **Fix:** it also compares the versions of imports, and fails if a new import has the name of a function in an unused member of the program's archives. That [missed four cases](tuning-misses-other-upgrades.md).
- **Test:** `changed_inputs.rs`; each of its tests fails without the fix.
- **Cost:** a program that was linked against an older glibc may have to be linked again where it is tuned.
