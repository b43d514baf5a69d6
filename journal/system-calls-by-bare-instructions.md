# Telling the C library's system calls from bare ones

## The problem

glibc makes `rt_sigaction`, `set_robust_list` and `clone3` all the time, and those calls are harmless. The same calls from other
code are not: a handler gets no stand-in, a dead owner goes unreported, a child has no far memory. The gate's filter cannot read the
memory that their arguments point to. It is also installed before `exec`, so it does not know where glibc will lie.

## The options

Only the last was built at first.

| Way | Why not |
|---|---|
| Stop them all | Every thread and every shell would pay, and a stopped call can fail with `EINTR`. glibc ignores the failure of `set_robust_list` after a `fork` |
| A second filter, made by the job once it knows glibc's address | Only one filter can have a listener, and the address is wrong after the next `exec` |
| Stop those from the executable's addresses | It misses shared libraries and generated code |
| **Compare the instruction's offset in its page with glibc's** | Chosen. Libraries are mapped in whole pages, so the offset is the same in every process |

`farside run` [searches its own glibc](../crates/gate/src/c_library.rs) for the instructions that make each call. The filter stops a call
from any other offset. The job then judges by the whole address, so a program with another glibc is slower and still right. We have not run one.

## What that cost

A bare instruction that happens to share an offset with one of glibc's passed unseen: a chance of one or a few in 4,096 for each, and the same in every run of
that build. So the executable's own addresses are stopped whatever the offset. That left shared libraries and generated code, until
[the job got addresses of its own](#a-fourth-attempt-addresses-of-the-jobs-own). Calls on far addresses are stopped whoever makes them.
A descendant that does not use glibc, such as a Go program, now has these calls stopped and let through.

## A second attempt

The filter sees a call's number, its arguments and its address. A descendant's glibc can lie at the very address at which the job has another library, and
make the call with the same registers. So a filter that stops the one stops the other, and its caller may get `EINTR`. Any fix must come from
elsewhere. These three were tried in small programs of their own, and none was built into Farside.

| Way | What the trial showed |
|---|---|
| Syscall User Dispatch, which traps every instruction outside glibc's code, and which no descendant inherits | It caught the bare `rt_sigaction`. But it traps calls of every number, and killed the process by `SIGSYS` at a bare `futex` with signals blocked. libgomp has 38 bare instructions, so ordinary OpenMP programs would be at risk |
| Search the job's code for the instruction's two bytes at glibc's offset, and run untuned if they are there | They occur by chance: at 146 to 888 of the 4,096 offsets in four versions of libLLVM. So up to a fifth of the jobs with such a library would silently lose their tuning. Generated code can change after any search, and a library's constructor runs before one |
| Start the job with `ADDR_COMPAT_LAYOUT`, so that its libraries lie where no descendant's do, and stop every `rt_sigaction` from there | The libraries do move, to just above a third of the address space. This one could work, but only in part: Docker's default filter forbids that personality, and code at an address of the program's choice escapes. It would also reverse the order of every job's mappings, which we would not risk for one chance in 4,096 of a rare instruction |

## A third attempt

We looked for a rule that is exact, by the instruction's whole address. Only the job knows that, so it would take a second filter.

| Way | Why not |
|---|---|
| A second filter that stops the call | Tried under the gate. With a listener of its own the kernel refuses it (`EBUSY`). Without one, the call does not reach the gatekeeper, and fails with `ENOSYS` |
| One that traps or refuses the call wherever it is not from the job's glibc | Every descendant inherits it, and has its glibc elsewhere |
| One that does so at each address where a search has found the instruction | It has the flaws of the search above. And without address randomisation, as under a debugger, all programs map their libraries into the same few addresses, so a descendant's glibc could be hit |
| Notice the handler when it returns, by stopping each `rt_sigreturn` that is not glibc's | On paper: a stopped call can fail with `EINTR`, which for this one crashes a descendant that is written in Go. A handler need not return, either |
| Block all signals during each tuned loop | On paper: two system calls for each entry into a loop, however short, and more to learn that a signal waits. Faults cannot be blocked, so it would not be complete |

We concluded that the filter cannot tell a job from its descendants. That was wrong.

## A fourth attempt: addresses of the job's own

At an `exec` the kernel maps libraries below the stack, at a distance that is the stack's soft limit. So the handover
[raises that limit](../crates/launch/src/layout.rs) to 86 TiB for the `exec` alone, and the runtime restores it, and glibc's default size of threads'
stacks, before the program runs. The job's libraries and generated code then lie near `0x2900_0000_0000`, in their usual order. A descendant's lie in one of
[three usual ranges](../crates/gate/src/addresses.rs). The filter stops a call from any other address, whatever its offset.

The first trial used 66 TiB. With `vm.mmap_rnd_bits=32` that can land in the legacy layout's range, and its rule covered that range, so it would have stopped
every `sigaction` of a child under `setarch -L`.

The job's own glibc lies in the job's range too. So the rule is exact only for calls that glibc seldom or never makes there. `exit_group` needed help:
a forked child's `exit` would be stopped, and a timer could make it fail, so the runtime makes that call itself.

### Where the limit cannot be raised

bash's `ulimit -s 8192` sets the hard limit too, and the legacy layout ignores the limit. Both leave the libraries at the usual addresses.

| Way | Verdict |
|---|---|
| Run as if untuned | Sound, but hard limits are common, and every tuned job under one would go by page faults |
| Let root raise the hard limit | It helps only a job with `CAP_SYS_RESOURCE`, which neither Slurm's users nor containers have. Not built |
| An auditing library that takes the usual addresses before the dynamic linker maps anything | On paper: it needs no limit. But it is a second library without a C library, and puts every job's dynamic linker in auditing mode |
| **Search the libraries that the program starts with, and reserve the rest of their range** | [Chosen](../crates/runtime/src/c_library/usual_addresses.rs). The kernel then puts all later code where the filter sees it |

The second attempt rejected a search because generated code can change after it, and constructors run before it. Neither holds for the
libraries at the start, as the runtime's constructor runs first. Its false alarms remain: a job whose library has the two bytes at glibc's offset runs as if
untuned, and says so. Files are read with `pread`, as touching their pages would count against the budget.

### A child that starts during the `exec`

It would inherit the limit of 86 TiB, and could start no thread. Holding spawns off needs stand-ins for `vfork`, `posix_spawn`, `system` and `popen`, and
still misses bare ones. Instead the limit is raised only if the caller is the program's only thread, and is restored before any signal's handler runs. Otherwise the next
program gets the usual addresses, as under a hard limit.

### Code at an address that the program chooses

Reserving all three usual ranges would keep it out, but they are 63 TiB, and hold addresses on which programs insist for data: ZGC's heap is at 4, 8 and 16 TiB.
So the calls that make memory *executable* there are watched instead. A mere hint is dropped. If the address is dictated, a job that runs a tuned loop ends with status 78.

### Executables without PIE, and 32-bit calls

Such an executable shares the first 4 GiB with static and 32-bit programs. Their `rt_sigaction` was always stopped, but their exit must not be: no program
expects it to fail. [Exits there](#exits-at-the-usual-addresses) take another way.

`int 0x80` and x32's calls have numbers of their own. The job [refuses](../crates/gate/src/foreign.rs) all that come from its own addresses, and from elsewhere
those that set a handler, fork or `exec`. The others cannot name far memory. The gatekeeper lets a descendant's proceed.

### Exits at the usual addresses

| Way | Verdict |
|---|---|
| Search for the number's load before the instruction, and refuse a `fork` whose child would depend on the job | Built first. It missed a computed number, and refused Go programs whose C code forks |
| Refuse at any instruction whose number is not a constant | On paper: a constant just before the instruction proves nothing, as a jump may arrive there with another number |
| Stop every exit that is not at glibc's offset | On paper: a static descendant's exit could fail with `EINTR`, and then crash |
| Have the gate stop an exit at the executable's own instructions, and let a descendant's proceed | On paper: a descendant that runs the same file is stopped too, so a signal could make its exit return with `EINTR`. And the gate is older than the knowledge of libraries' addresses, or of a program that a script starts by `exec` |
| A second filter that traps `exit_group` at each address where the instruction's bytes are | Built second (05cc6fc2), and deleted. The runtime turned the `SIGSYS` into `_exit`. But descendants inherit a filter and not the runtime: a child that started the same executable anew ended with status 159, or ran on past its exit if it handled the signal |
| **Refuse that `fork` if the code holds any instruction for a system call** | [Chosen](../crates/runtime/src/c_library/usual_addresses.rs). It leaves nothing to descendants, and needs no number |

The price is a loud refusal of some programs that would have been right: Go's whose C code forks, and under a hard limit those that link libgomp.
The two bytes alone would also refuse nearly every large executable, such as Debian's Python, which is not PIE. So [a decoder](../crates/gate/src/instructions.rs) judges each
place where they occur, from 128 bytes before it. That alone refused Node, for three places in OpenSSL's tables, so all of those bytes must decode too.
libLLVM keeps all its constants beside its code, and some still pass.

### Code on the main stack

The kernel keeps the top 128 MiB for the stack, and 16 GiB more if it randomises addresses. The gate stops every `rt_sigaction` from there. A descendant that
switches randomisation off, as under a debugger, has its glibc there, and so has those calls stopped and let through. An executable stack that grows
deeper counts as code at a dictated address. Running every job with an executable stack as if untuned would be simpler, but one assembly file without a note makes it so.

## What is left

| A bare call | Is missed | What happens |
|---|---|---|
| `exit_group` | In code that is generated outside the job's addresses; or in searched code whose every bare call lies within 128 bytes after data | Forked children are killed, with a message |
| A large `mmap` | Outside the job's addresses; or in a library, at glibc's offset | The memory is local, beyond the budget |
| `mremap`, `execve`, `execveat` | In a library, at glibc's offset | Likewise. After the `exec`, forked children are killed, with a message |
| `set_robust_list` | Likewise | It is not refused, and a dead owner of a far lock may go unreported |
| `clone`, `clone3` as a fork | Likewise | The child has no far memory, and crashes when it touches any |
| `munmap` or `mprotect` of globals or a stack | Likewise | Look-ahead may crash there |
| `close_range`, `prlimit64`, `mlockall` | At glibc's offset, in a library at the usual addresses | It is not refused, and the job may end |

The job's glibc makes the calls of the middle rows itself, for each thread or child, and they must not fail with `EINTR`.
