# The first call of a stand-in called `dlsym`

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** `dlopen` hung on a constructor that waited for a thread, and `dlerror` returned null.
- **Cause:** each stand-in looked its target up at first use. The rule: a stand-in takes no lock, and changes no state, that the
  real function does not.
- **Fix:** the linker gathers [all look-ups](../../crates/runtime/src/c_library/symbols/mod.rs) in one section, and the runtime's constructor
  makes them. A new stand-in cannot be forgotten.
- **Test:** `stand_ins.rs`: `first_calls_keep_dlerror`; seen to fail without the fix.
- **Cost:** about sixty calls of `dlsym` at the start; not measured.
- **Attempts to break it:** A second engineer checked a pending `dlerror` across [every stand-in](stand-ins-differ-from-glibc.md), in constructors and handlers too; it is kept.
  But where the runtime came after the C library, its constructor's `dlsym`s failed, and called the program's `malloc` 162 times, which could recurse. Now `dlsym` is asked only
  for what is there: `looking_functions_up_does_not_call_the_programs_allocator`, seen to fail without that.
