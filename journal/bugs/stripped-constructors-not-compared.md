# The second link's constructors were not compared in a stripped file

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** by reading. A second link that [reordered constructors](static-library-constructors-reordered.md) would have
  been written if the file was stripped, had lost its local symbols, or had one name for the constructors of several objects.
- **Cause:** constructors were known only by their names. The rule: each second link is compared with the first.
- **Fix:** if their names do not tell them apart, both links are made again with all symbols and a map, and each constructor is
  known by its name and its object (`crates/driver/src/link/structors.rs`). A constructor that only one of the two has is still
  let pass, as an optimiser may do its work at compile time.
- **Test:** `constructors_are_compared_although_their_names_do_not_tell_them_apart` in `crates/driver/src/link/relink/mod.rs`; seen to
  fail without the fix.
- **Cost:** two more links for such a file; with LTO, as in Rust, the first of them compiles the program again. Not measured.
- **Attempts to break it:** a tester's notes: stripped links of three files of one name, with priorities, archives, ThinLTO, --exclude-libs and packed relocations, were
  tuned with the stock order and no false refusal. Constructors in `.ctors` run in the tuned program but not in the built one, which the comparison accepts
  ([ctors-sections-do-not-run](ctors-sections-do-not-run.md)).
