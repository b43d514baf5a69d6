# The first process steps down

**The problem.** A shell runs the last command of `-c` by `exec`. The first process could only become a program that can be far, so [a pipeline's last step was refused](bugs/last-command-of-bash-c-ends-the-job.md),
although the same program ran in any other place of the line.

## The options

Only the last was built. The others were weighed by reading, and have no numbers.

| Option | For it | Against it |
|---|---|---|
| Run the program as a child, and pass on its status | Status, `--stats`, the goodbye to the lenders and Farside's own endings stay as they are | The process id changes. Signals must be forwarded, and those to the group then come twice. `SIGKILL` leaves the program running. It cannot wait for the shell's children, and a failed `exec` cannot return. `unshare -n` and `setpriv` change the process before anybody knows what follows |
| Let the next program's runtime decide | It sees the true rights and limits | A static program has no runtime. The new user may be unable to write `--stats`, and a sanitizer crashes at the runtime's first calls |
| Begin every later program of the first process dormant, as a step | `unshare` would need no retreat | Nobody would write `--stats` for a small one, and every wrapper script's real program would start otherwise than it does |
| **Decide before the `exec`, and go on as a step** | The kernel keeps the id, the signals and the status | The agent has to learn that the first process may have no runtime |

## How it works

`stepping_down.rs` writes the final statistics, marks the process slot as leaving, and takes a step's way through `exec`, which puts a local program on record for reruns. The agent frees the heap when the link hangs up.
If the `exec` fails, the mark is taken back and nothing else has changed. A small first process that calls `unshare` steps down by a step's retreat.
For other refused calls, such as a strict seccomp filter, only a program does so that began after the job had started others. The job's real program is better told than left local.

The agent had taken the first process for one with a runtime in four places. It now measures it, keeps it on record as unseen, lets it join as a step, and takes its part in an ending.

**Nothing that was far becomes local,** but for one case. So the tests are of what the next program will have, and not of what has changed: another user may have the right to userfaultfd, and another network may reach the lenders.
The exception is a dynamically linked Go program. As a step it is local, because it cannot start programs from far memory. After `env GOGC=50` it is what the job is for. So at first it stepped down only if the job had started something before. [That was a mistake](bugs/go-program-behind-a-wrapper-script-is-local.md), and it now stays far.

## What it costs

A job that never calls `exec` pays one `stat` at its start. Each `exec` of the first process makes a few more system calls; that was not measured.

## What differs from a step

- Only a parent can learn a status before Linux 6.15, so the history then has none. The status in `/proc` was rejected: it reads as 0 to whoever may not trace the process, which is just the setuid case.
- A program without the runtime cannot be made to exit with Farside's status, and is killed.
- A container's first process cannot say goodbye to the lenders. Saying it before the `exec` was rejected: the arguments may be far, the `exec` may fail, and the job still runs.
  The first version so left a pod's reservation behind. The agent now gives that back before the `exec`: first in the job's entry, for when it told only the lenders, the next job restored it from there. The old heap is freed just after it, which a program that ends within milliseconds can outrun.
- An `exec` by a bare instruction is still refused in the first process. Its outcome is unknown to the runtime, and a program that could be far would silently be local.
