# Allocation sites: one call, bracketed by a tag

Small objects need an arena for each use, and large ones a stripe width, before anything has touched them. So the
allocator must know its caller's purpose, and [the study](study-toolchain.md) showed that the direct caller says nothing.

## Options

- **Unwind at each allocation.** 20 µs each in the study, and return addresses change at every link. No.
- **Keep a hash of the call stack in the tuned program.** It costs every call, in code that never allocates too. Not built.
- **Record stacks only while profiling, and tag one call.** Chosen. The instrumented program keeps a shadow stack, at one store
  a call. The planner picks one call from each stack, and the tuned program sets a thread-local tag around just that call.

## Which call

The first version took the nearest call in the user's own files that is not in a mere wrapper, and otherwise the third.
That is right for the core jobs: nine sites for join, seven for pagerank, two for rollup.

It was wrong for `graph_rank`. One line of the user's builds the whole graph, so offsets (3% of the peak, and dense) and targets
(48%, and sparse) became one site, and the offsets' density came out at 0.06 accesses a byte instead of 2. Now a library function
that has loops of its own is the site, unless the user's code reaches it from more than one line. That gives seven sites
where there were three.

A tag lasts as long as its call, so it also covers the temporaries of whatever that call runs. Those that the profile saw get a
tag of their own, which says "no site".

## Which sites

0.2% of the peak, at first. That tagged the OpenMP runtime's own megabyte, which is a constant and shrinks to nothing on a real
input. A site that no instrumented code touches, or that turns over 256 times its own peak, now needs 2%.
