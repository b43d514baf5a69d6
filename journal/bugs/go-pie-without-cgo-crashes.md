# A position-independent Go program without cgo crashes

**Status:** mended.

- **Found by:** a trial of Go 1.26.
- **How it showed:** status 139, with no message. At 0e2a4fd6 too.
- **Cause:** it has a dynamic linker, and so gets the runtime. gdb shows the fault in the stand-in for its handler, at a thread-local variable: Go sets the thread's pointer itself.
- **Fix:** on a thread that is not the C library's, the stand-in jumps straight to the handler: such a thread is never inside the runtime. A program that takes the C library's own signal by a bare instruction
  gets no stand-in for its default actions, and at a slow exit its threads are held by the agent.
- **Test:** `go_without_cgo` in `runtimes.rs`, seen to fail without the fix.
- **Cost:** none.
