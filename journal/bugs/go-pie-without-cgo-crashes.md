# A position-independent Go program without cgo crashes

**Status:** open.

- **Found by:** a trial of Go 1.26.
- **How it showed:** status 139, with no message. At 0e2a4fd6 too.
- **Cause:** it has a dynamic linker, and so gets the runtime. gdb shows the fault in the stand-in for its handler, at a thread-local variable: Go sets the thread's pointer itself.
- **Fix:** none tried.
- **Test:** [an expected failure](../../tests/bugs/go-pie-without-cgo-crashes/run).
- **Cost:** none.
