"""Jobs that only read, straight through the store (crates/store/examples/readers.rs), so that the load can be set freely."""

import json
import resource
import sys

from playground import TOOLS, output, start, status


def build():
    output("scripts/with-rust", "cargo", "build", "--release", "--target-dir", "target", "-p", "farside-store", "--example", "readers")
    _, most_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_descriptors, most_descriptors))


class Readers:
    """Each job has a table of `slabs` slabs of 2 MiB, each on another pair of lenders."""

    def __init__(self, options, slabs, without):
        program = TOOLS / "examples/readers"
        self.jobs = [start(program, number + 1, options.threads, slabs, without) for number in range(options.jobs)]

    def __enter__(self):
        self.tell([status()] * len(self.jobs))
        self.answers()
        return self

    def __exit__(self, *_):
        for job in self.jobs:
            job.kill()
            job.wait()

    def tell(self, messages):
        for job, message in zip(self.jobs, messages):
            print(json.dumps(message), file=job.stdin, flush=True)

    def answers(self):
        return [json.loads(job.stdout.readline() or sys.exit("a job failed")) for job in self.jobs]


def speeds(answers):
    """Bytes read in each second, by all the threads of these jobs."""
    return [sum(second) for second in zip(*(thread for answer in answers for thread in answer["bytes_by_second"]))]
