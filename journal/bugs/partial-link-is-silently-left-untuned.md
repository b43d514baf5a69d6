# Code that went through a partial link was left untuned without a word

**Status:** no longer silent. Such code is still not tuned, as [the limits](../../docs/reference/limits.md) say.

- **Found by:** a tester of users' programs.
- **How it showed:** after `ld -r`, no loop was rewritten, and nothing said why.
- **Cause:** a partial link drops its objects' bitcode, or strings it together.
- **Fix:** their seals stay, and no longer fit. So `farside explain` names the object.
- **Test:** `explain_names_an_object_that_a_partial_link_has_made` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: A partial link with `-flto`, and archives that were stripped or compressed, were tuned and right as before. The message was
  not tested.
