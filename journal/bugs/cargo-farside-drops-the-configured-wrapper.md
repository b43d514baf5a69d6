# `cargo farside` ignored `build.rustc-wrapper`

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** a wrapper that adds flags gave another program.
- **Cause:** only the wrapper in `RUSTC_WRAPPER` was called.
- **Fix:** cargo's configuration is read too. One that is given by `--config` is not.
- **Test:** `cargo_with_a_wrapper_in_its_configuration` in `tests/e2e/tests/toolchain/builds.rs`; seen to fail without the fix.
- **Cost:** one more crate, `cargo-config2`.
- **Attempts to break it:** a tester's notes: A relative path, a bare name, an empty setting, a workspace wrapper, and an empty `RUSTC_WRAPPER` over a broken setting all
  built; both scripts were called.
