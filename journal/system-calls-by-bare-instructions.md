# Telling the C library's system calls from bare ones

## The problem

glibc makes `rt_sigaction`, `set_robust_list` and `clone3` all the time, and those calls are harmless. The same calls from other
code are not: a handler gets no stand-in, a dead owner goes unreported, a child has no far memory. The gate's filter cannot read the
memory that their arguments point to. It is also installed before `exec`, so it does not know where glibc will lie.

## The options

Only the last was built.

| Way | Why not |
|---|---|
| Stop them all | Every thread and every shell would pay, and a stopped call can fail with `EINTR`. glibc ignores the failure of `set_robust_list` after a `fork` |
| A second filter, made by the job once it knows glibc's address | Only one filter can have a listener, and the address is wrong after the next `exec` |
| Stop those from the executable's addresses | It misses shared libraries and generated code |
| **Compare the instruction's offset in its page with glibc's** | Chosen. Libraries are mapped in whole pages, so the offset is the same in every process |

`farside run` [searches its own glibc](../crates/gate/src/c_library.rs) for the instructions that make each call. The filter stops a call
from any other offset. The job then judges by the whole address, so a program with another glibc is slower and still right. We have not run one.

## What it costs

A bare instruction that happens to share an offset with one of glibc's passes unseen: a chance of one or a few in 4,096 for each, and the same in every run of
that build. So the executable's own addresses are stopped whatever the offset. That leaves shared libraries and generated code. Calls on far addresses are stopped whoever makes them.

| A call that passes for glibc's | What happens |
|---|---|
| `rt_sigaction` | A tuned job ends with status 78, unless the handler is gone within a second. Then it **may have read old values** |
| `set_robust_list` | It is not refused, and a dead owner of a far lock may go unreported |
| `clone`, `clone3` as a fork | The child has no far memory, and crashes when it touches any |
| `execve`, `execveat`; a large `mmap` or `mremap` | The memory is local, beyond the budget |
| `munmap` or `mprotect` of globals or a stack | Look-ahead may crash there |
| `close_range`, `prlimit64`, `mlockall` | It is not refused, and the job may end |

`bare-sigaction-passes-for-glibcs` in `tests/bugs` stands for them all.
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

So the bug stays open, and we know of no fix that is left. The filter cannot tell a job from its descendants, and every way around that is
incomplete, and puts ordinary programs at risk. So is the other layout of addresses.
