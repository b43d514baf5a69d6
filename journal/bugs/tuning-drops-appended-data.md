# Tuning drops data that was appended to a program

**Status:** mended.

- **Found by:** a test of the operator's tools from outside.
- **How it showed:** a program that read its settings from the end of its own file fell back on its defaults once tuned. The tuned form of a program of mode 700 had mode 755, and a `.so.debug` in a folder failed `--library`.
- **Cause:** the seal covers only what is loaded.
- **Fix:** a file with an appendix is refused, and so is one with an unloaded section of its own that the second link lacks. Copying the appendix would break its offsets and signatures. The tuned file gets no right that the original lacks, and files without code are left alone.
- **Test:** `changed_inputs.rs`; each of its tests fails without the fix.
- **Cost:** none.
