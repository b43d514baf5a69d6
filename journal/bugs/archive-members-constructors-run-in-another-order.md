# The constructors of an archive's members ran in another order

**Status:** mended.

- **Found by:** a test of builds from outside.
- **How it showed:** a registry that three members fill gave 234, and 227 in the stock build, with no flags at all. The other of two weak definitions could win likewise.
- **Cause:** GNU ld goes through an archive in passes, and lld takes an earlier member at once. Their traces were compared as sets.
- **Fix:** if the order differs among objects whose place matters, lld [is given the objects in GNU ld's order](../../crates/driver/src/link/trace.rs). The bundle has that line, so tuning keeps it.
- **Wrong turn:** members of one name made two traces look alike. GNU ld's map tells those apart, by the symbol for which each was taken.
- **Weighed:** to let GNU ld make every first link. That is right by construction until the program is tuned, which needs lld and so all the same comparisons. To hand over only these links would leave most C++ with static libraries untuned.
- **Test:** the first four of `tests/e2e/tests/toolchain/linkers.rs`; seen to fail without the fix.
- **Cost:** such a link makes one or two more trials, and its bundle has the members that it takes twice. Not measured.
