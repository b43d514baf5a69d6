"""From the samples of `perf record -g`: when a phase's threads finished, and what the cores did until nine in ten had."""

import re
from collections import Counter
from dataclasses import dataclass

from .commands import output

# A sample in the kernel counts for the first of these that its stack shows.
IN_KERNEL = {
    "sending": r"sys_send|sys_writev",
    "receiving": r"sys_recv|sys_readv",
    "polling": r"sys_p?poll|sys_epoll|sys_sched_yield",
    "mapping": r"page_fault|userfaultfd|sys_madvise|sys_munmap|sys_mremap",
}
CIPHER = r"aes|gcm|ghash"
# Threads that have no work spin in these before they sleep.
AT_BARRIER = r"libomp|libgomp|rayon_core::sleep|wait_until_cold|crossbeam"


@dataclass(frozen=True)
class Sample:
    thread: int
    core: int
    seconds: float
    activity: str


def activity(thread: int, stack: str, program: str) -> str:
    innermost = stack.partition("\n")[0]
    if thread == 0:
        return "idle"
    if "[kernel" in innermost:
        return next((name for name, pattern in IN_KERNEL.items() if re.search(pattern, stack)), "kernel")
    if re.search(AT_BARRIER, innermost):
        return "barrier"
    if program in innermost:
        return "program"
    return "cipher" if re.search(CIPHER, innermost) else "own"


def read_samples(data: str, program: str) -> list[Sample]:
    script = output("perf", "script", "-i", data, "--no-inline", "-F", "tid,cpu,time,ip,sym,dso")
    found = re.findall(r"^ *(\d+) +\[(\d+)\] +([\d.]+): *\n((?:\t.*\n)+)", script, re.MULTILINE)
    return [Sample(int(thread), int(core), float(seconds), activity(int(thread), stack, program)) for thread, core, seconds, stack in found]


def describe(samples: list[Sample], start: float, end: float, sides: list[list[int]], samples_per_s: int) -> str:
    """`sides` has the job's cores, and then the lenders'. A thread has finished when it last ran the program's own code."""
    within = [sample for sample in samples if start <= sample.seconds < end]
    ends = sorted({sample.thread: sample.seconds - start for sample in within if sample.activity == "program"}.values())
    if not ends:
        return "no samples"
    half, most, last = (ends[round(share * (len(ends) - 1))] for share in (0.5, 0.9, 1))
    text = f"finished: half {half:.2f} s, 90% {most:.2f}, last {last:.2f}"
    for name, cores in zip(("job", "lenders"), sides):
        counts = Counter(each.activity for each in within if each.core in cores and each.seconds - start <= most)
        # A core that sleeps may give no samples.
        whole = max(most * samples_per_s * len(cores), counts.total())
        counts["idle"] += round(whole - counts.total())
        text += f"; {name}: " + ", ".join(f"{what} {count / whole:.0%}" for what, count in counts.most_common() if count > whole / 200)
    return text
