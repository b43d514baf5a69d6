# With a linker in `rustflags`, what `cargo farside` built could not be tuned

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** with `-C linker=clang`, `farside tune` said that the program was not built with Farside.
- **Cause:** that flag came after cargo's own, and won.
- **Fix:** it is dropped for the target's crates, as cargo's `linker` key is overridden.
- **Test:** `only_our_linker_links_the_targets_crates` in `crates/driver/src/cargo.rs`. The finder's script failed without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: A crate with C++ inside was built and tuned with clang and gold named in `rustflags`, and with either kind of LTO for its
  C++. Nothing failed that had built before.
