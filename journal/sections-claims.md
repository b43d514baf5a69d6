# Keeping buffers invisible: claims, checked at run time

**Problem.** A rewritten loop keeps some far bytes in private buffers, while its other accesses, other threads and libc
go on using mapped memory. Nothing that the pass can prove about aliasing is enough: the three core jobs alone pass their
arrays through OpenMP's captured pointers and rayon's closures, and reload them inside the loops.

**Options.** These were reasoned through, not built.

| Option | Why not, or why |
|---|---|
| Prove it statically, and buffer only then | Fails on nearly every real loop, and a mistake in the proof is a wrong answer. |
| Let page protection find conflicts | Works for a thread's own stores. But another thread may map a line that I have pending stores for, and then I read it without a fault. The mapper would have to take stores from a running thread. |
| Check each access against each buffer | The cost grows with the number of buffers. |
| **One window an access, and claims on whole objects** | Every access makes one comparison, whatever its kind. No window ever covers an address that conflicts with a claim, so a conflict is an ordinary miss. |

**Consequences.**

- The plan is only advice. That is what lets the fuzzer use random plans, and the planner be crude.
- An arena is one object, so one stray store into it ends the buffering of all of it. Sites have arenas of their own for
  that reason.
- Every fast path returns a pointer, for stores too, so the pass only swaps an operand. A store that straddles two
  gathered lines gets scratch memory, and the trace is parked until the next call has committed it.
- A release waits for its acknowledgements. An asynchronous release needs an order between different threads' writes, and
  was left out. The price: pagerank writes 32 KiB of ranks between two calls of OpenMP's scheduler, so that cursor
  becomes a tile, and its lines are fetched although they are overwritten (1.3 GB of 29 in the Baseline). [Some releases no longer wait.](sections-releases.md)

**Wrong guesses.**

- That only the happy path needed a policy. Nearly every later bug here was a *cliff*: a section that fell back and never
  returned, or never fell back. A refused loan made a loop fault for ever; a gather whose scout saw nothing paid a round
  trip for each access; a stream cut short by other threads' stores gave up for good. Each way out now has a way back.
- That small vectors need no accounting. A cursor's table grew to 2.6 MB a thread, and broke a 48 MiB cap.

**Checks.** `crates/sections/tests/model` runs random nests under random plans against plain memory, with three threads
that share lines and pass bytes on at barriers. [bugs.md](bugs-before-7f4d0a7.md) lists what reviews and the other checks found.
