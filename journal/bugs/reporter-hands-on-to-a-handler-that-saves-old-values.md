# A handler that passed for a crash reporter handed on to code that saved old values

**Status:** mended. It was never released.

- **Found by:** a test of [the sparing of crash reporters](../crash-reporters-keep-their-buffers.md) from outside.
- **How it showed:** a tuned loop divided by zero at row 20,011. The fault's handler called `abort`, raised `SIGTERM`, or wrote to a pipe. The handler or thread behind that saved 16,128 rows, and the job ended with 0.
- **Cause:** the reading of a handler's machine code took those calls for unable to run the program's code, so the loop kept its buffers.
- **Fix:** the reading is deleted. Only the reporters of known libraries are spared. By reading, the handler of Python's `signal` module hands on too, and is no longer among them.
- **The first form of that fix** compared only the beginning of a library's name. A further test from outside had a `libucsc.so` pass for UCX's, and save old values. The name must now end there.
- **Tests:** `code_to_which_a_faults_handler_hands_on…`, and the last three cases of `only_a_librarys_crash_reporter…`; both seen to fail without the fix.
- **Cost:** a program's own reporter takes its loops' buffers, as it did in the last release.
