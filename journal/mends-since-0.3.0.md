# What was mended in 0.4.0 and 0.5.0

[The changelog](../CHANGELOG.md) tells users what they must know. This is the longer list, roughly newest first; [bugs/](bugs.md) has the causes.

- A small reader keeps most of its speed beside a large writer, a job leaves slow lenders sooner, and a heap is rewritten twice as fast beside a forked child. A rerun no longer waits for an operator after the loss of one rack in three.
- Heaps of blocks or mappings of a power of two and a header fit by the rule of the sizing guide, and pandas no longer takes 1 GiB on the lenders for its first string. `farside run --exit-if-full` ends a job with 75 when the cluster is full.
- `farside status` no longer calls a suspended job safe after the loss of all the lenders of its newest slab. It now writes to etcd.
- A small forked child that changes its user by a bare instruction loses its power over the job. A limit on memory that is set during a bare `exec` holds.
- A rerun no longer starts beside a static program of the job that it replaces, when that job has lost its agent and gatekeeper. On another machine it then waits for `farside cancel --forget`.
- A tuned job prints the same signs of NaNs in every run, with [a few exceptions](../docs/reference/limits/builds.md#what-can-differ-from-your-stock-build), and does not overrun a nearly full fiber. Tune it again for both.
- A forked child's bare calls no longer overrun a fiber's stack. The children of a second C library read no zeros, nor does a newborn child without `/proc`.
- A job's first process has only its heap's key, not the cluster's secret. A job whose keys are used far beyond its quota is ended.
- A step waits for as long as its parent is making room for it, and a few tiny commands no longer push out a heap that fits.
- Each of many unmapped far pages faults before Linux 6.13 too, and before 6.12.53 a signal cannot make a bare call run twice. `MADV_DONTFORK` follows memory through `mremap` and `realloc`. An MPI library's hook on `munmap` hears of small blocks' pages.
- Under `--as-needed`, with or without `-flto`, libraries load in the stock build's order, also those that only dead code or another library needs. A source that comes through a pipe rounds as in the stock build.
- A limit on memory that a supervisor sets holds if its child is in an `exec`, and a process under `ulimit -v` can map after a failed one.
- What a forked worker writes over inherited memory is evicted in containers too. An `exec` has a stock one's room for arguments, so `xargs` makes the same batches.
- Two tunings at once no longer destroy a library, nor does one undo a program's rebuild. On busy cores `--latency` no longer takes milliseconds.
- An unmapped far page is unmapped in a forked child too, and faults however many holes there are. `pagemap` knows of evicted pages through raw calls, `fdopen`, and in the job's other processes.
- A position-independent Go program without cgo runs. A stripped program with a sanitizer is refused. A blocked `SIGSEGV` waits, and a script may use `prlimit --pid`. The next program inherits `PR_SET_THP_DISABLE`.
- A large cluster lets an overloaded etcd catch up. A job that cannot reach etcd keeps its heap while its agent or an orphan lives. `farside drain` and `farside resize` refuse to take what a running or suspended job has reserved, also if several begin together, and a restored etcd brings back no ended job's reservation.
  Nor does it forget a cancellation. A rerun cannot exceed its quota, a job without etcd hears of new lenders from its old ones, and a size such as `0.5` needs its unit.
- A newborn child's evicted pages are not zeroed by a collapse into huge pages. Neither a profiler's stray read of a forked child, nor a child that is not dumpable, ends the job.
- Pools of forked workers no longer crawl beside their parent's data, and a job says so if its processes together exceed `--local-memory`.
  What a worker writes over inherited memory, or gets by `sbrk`, is far. A forked child's bare `mremap` and `io_uring_setup` work, and so does `mremap` after `chroot`.
- A lender is not `/ready` beside lenders with another secret, or before etcd has caught up. An invisible character no longer makes another rack, owner or secret, and the secret may come from a pipe.
- A lender is `/ready` only beside one on another host. `--replaces` waits for a running job that etcd has lost, however long. Neither silent lenders nor a stopped agent keep a job beyond its `--reserve-timeout`.
- A cancelled pipeline no longer writes a partial result. A step's own `farside run` ends with the job that is cancelled or ended around it. A replaced job stays ended when etcd is restored beside its rerun.
- `farside cancel` reaches the orphans of `su` in Docker. A job keeps its status in `--history` if its agent is killed. `farside rehearse` does not adopt orphans. A silent etcd no longer prolongs `--stop-timeout` or a drain's `--patience`.
- No job exceeds its quota while etcd is full or has just been restored, or outlasts its `--reserve-timeout` while etcd is down. Commands outlast an election. A lender restores its entry, and `drain --forget` with a wrong secret spares it.
- A script's `$0` is the path by which it was run.
- A job on crowded cores no longer calls a healthy lender slow. A first allocation outlasts a pause of all lenders.
- A sync no longer succeeds for a heap that was moved while its job slept, and then forgotten. The room for repair returns with a lost lender's replacement on full shared hosts, and beside a used-up reservation.
- The drain of a full cluster no longer stands still for slabs that were moving or refused. Rare cases in which the room for repair was given away, or did not return, are mended.
- `--stats /dev/stdout` no longer overwrites the job's output, and the peaks in `--stats` include those before an `exec`.
- A job's agent is replaced if it dies. `cancel --forget NAME` spares a job that is still connected.
- A suspended job stays listed although it has no far memory, and ends when it wakes if it was replaced or forgotten. `--replaces` works with `--metrics`.
- Reservations outlast restarts of the lenders. Later steps get what the job was due before a loss or a drain, know its new lenders, and do not wait for a silent one.
- `--max-thrashing` counts parallel steps once, and no wait for absent lenders. A job that reaches only one host is refused with status 75.
- A forked child goes on if its parent is killed or stopped, and its syncs outlast its parent's exit. An exit no longer waits for children. Programs with bare system calls can fork, as OpenMP steps after `ulimit -s`.
- A lender that is cut off from etcd is no longer taken for lost beside a suspended job, which could make one crash fatal. It frees ended heaps, and can be drained and resized.
- An accepted drain ends beside a suspended job. A lender's restart on one of two hosts no longer ends a job that has a forked child.
- Lenders that cannot reach each other repair a stopped job's data through an agent. A sync whose repairs move nothing fails after one timeout, not several.
- A suspended job finds its moved heap without its agent, and waits for etcd if that is down. Lenders that have lost etcd still repair for it, and take new certificates without a restart.
  Past `--job-grace`, its heap goes only to a request that then has a place.
- `qsort`, stable sorts, `strcpy`, `printf` and `<<` are the library's own in every job. Farside's versions gave other results with NaNs, comparators that keep state, protected or pinned pages, and `--wrap`.
  Sorts of arrays that do not fit are [slower](../docs/jobs/slow-jobs.md) for it.
- A tuned loop no longer changes `errno`, and a fault's handler that ends in `mprotect` no longer loses its stores.
- What a program's own allocator maps during `fopen`, or a library's constructor allocates last, is far memory, and a sync saves it.
- Small reservations, such as the pages of Node's heap, no longer take 2 MiB each. `madvise` applies on both sides of a hole.
- Open MPI, and other programs that hook `mmap`, work. So does Maxima, with a local heap.
- `/proc/self/mem` and `/proc/self/pagemap` know of evicted pages, so Julia works. A collector that uses soft-dirty bits no longer ends its job: every page counts as written.
- An unmapped far page faults, and its address can be mapped again. Files in a reservation, and small reservations, take none of the lenders' memory.
  `mremap` takes locked mappings and files. `mallinfo` and `M_PERTURB` cover the far heap. Go 1.26's heap stays far.
- A job that uses `io_uring`, `vmsplice` or `MSG_ZEROCOPY` has no huge pages in far memory, as moving one could hang the kernel. Its paging takes about twice the CPU time.
- A thread runs on the stack that it is given, so SBCL works. `MADV_DONTFORK` and `MADV_DONTDUMP` keep far memory from children and core dumps.
- A tuned library calls the same functions as before when the program has namesakes. A program's own check of its stack's depth trips no earlier once tuned. Tune such programs again.
- A loop that runs after gdb has attached shows true values. A full queue of signals no longer ends a tuned job, and one whose data is out of reach waits its timeout once.
- Rust's `powf` and its like give the stock build's last bits, and a recursion no longer gains the variables of another crate's functions. Build such programs again.
- A tuned recursion has the stock build's frames on a fiber's stack even if it passes through a library, and at any great depth, where it goes by page faults.
- A tuned fiber that moves to another thread uses that thread's variables.
- Tuning no longer changes results under `-ffast-math`, `-ffp-contract=fast` or `omp simd`.
- A child's sync saves all the heap that it can read: its first 8 MiB, what it has inherited, and what it has written over that.
- A forked child no longer reads zeros if the program has many `pthread_atfork` handlers. An io_uring that is older than a worker's heap no longer sends wrong bytes.
- A sync without two lenders fails with `EIO`, and no longer ends the job, beside a forked child or a held robust mutex.
- A forked worker can move an inherited mapping onto one of its own. A step that lowers its limit on open files still gets far memory.
- A script may set `ulimit -v`, and its small steps may enter namespaces and map where they like.
- A tuned folder notices every upgrade of its packages, and loads none of their libraries twice. Tuning a library keeps its mode, and does not undo its rebuild.
- `farside rehearse` has room for mappings that it did not measure, waits for a run's orphans before it compares, counts shared memory, and takes a stream for `--stats`.
- A job that has filled its budget makes room before a child starts.
- `farside doctor` fails under a hard `ulimit -v`, in a sandbox with its own seccomp listener, and in a folder with a space.
- `unshare -p` works as a step, and in a container's first process. A sync makes the copy of local memory again if both of its lenders have died.
