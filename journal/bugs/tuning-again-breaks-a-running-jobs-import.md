# Tuning a folder again broke a running job's later import

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** `ImportError`, for a package that the new tuning had left out.
- **Cause:** a process read the list of files at its start, and the tuning replaced the files. It could as well have loaded an extension of another version.
- **Fix:** each tuning has a tree of its own, `tuned` links to the latest, and a process keeps to the tree that it started with. A tuning removes trees that were replaced over a week ago; a job that is older gets the installed extension, with a warning.
  A lock on the tree was rejected: the script would see its descriptor, and locks need not cross machines.
- **Test:** `a_job_keeps_its_tuning_and_an_extension_that_cannot_be_loaded_gives_way` in `tuned_packages.rs`.
- **Cost:** the disk for a week's tunings.
