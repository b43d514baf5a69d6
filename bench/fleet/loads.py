"""Jobs whose load can be set freely, from tests/e2e/examples.

`readers` read records straight through the store, and `sweepers` read whole lines through the cache, within a budget.
"""

import json
import resource
import sys

from harness.cluster import status
from harness.commands import TOOLS, build_examples, start


def build():
    build_examples()
    _, most_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_descriptors, most_descriptors))


class Jobs:
    """Each has a table of so many `lines` of 2 MiB. Those of readers are each on another pair of lenders."""

    def __init__(self, program, options, lines, without):
        self.jobs = [start(TOOLS / "examples" / program, number + 1, options.threads, lines, without) for number in range(options.jobs)]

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
