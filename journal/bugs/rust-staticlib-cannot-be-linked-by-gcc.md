# A `staticlib` from `cargo farside` cannot be linked by GNU ld

**Status:** open.

- **Found by:** a tester of users' programs.
- **How it showed:** "file format not recognized". `farside-cc` and lld link it rightly.
- **Cause:** every crate is compiled to bitcode alone. No fix was tried.
- **Test:** `tests/bugs/rust-staticlib-cannot-be-linked-by-gcc`, expected to fail.
