# `make uninstall` deleted another folder if the prefix had a blank

**Status:** mended.

- **Found by:** a test of the operator's tools from outside.
- **How it showed:** `make uninstall PREFIX="/data/tools 2027"` deleted `/data/tools`, and ended with 0.
- **Cause:** make and the shell split the path, and `rm -rf` got its first word.
- **Fix:** `install` and `uninstall` refuse such a `PREFIX` or `DESTDIR`, with which `install` never worked. Only our own folder is deleted recursively.
- **Test:** `uninstalling_from_a_prefix_with_a_blank_is_refused_and_deletes_nothing`; seen to fail without the fix.
- **Cost:** none.
