# Tuning reads installed archives and embedded files anew

**Status:** mended.

- **Found by:** a test of the operator's tools from outside.
- **How it showed:** a program printed 19, and its tuned form 7, after an archive under `/usr/local/lib` had changed. So it did with a file that `--format=binary` embeds, and an archive that a linker script names.
- **Cause:** the bundle only names those, and nothing compared them.
- **Fix:** the bundle has a digest of each, and the tuning is refused if one differs. Storing them would put all of a large installed library into each program. Replaying the whole first link and comparing seals would refuse every machine with another `libgcc.a`; the compiler's and glibc's own archives may differ.
- **Test:** `changed_inputs.rs`; each of its tests fails without the fix.
- **Cost:** each link reads those files once more. Such a program must be linked again before it is tuned.
