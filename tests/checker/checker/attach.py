"""Load on a cluster that someone else runs and breaks."""

import os
import random
import time

from . import programs, record
from .job import Job
from .judge import judge
from .workload import SYNC


def attach(options, shape):
    path = options.output / "record.jsonl"
    log, dice, jobs = record.Record(path), random.Random(options.seed), []
    environment = os.environ | {"FARSIDE_CLUSTER": options.cluster}
    if options.many_failures:
        log.write("begin", condition="troubled")
    try:
        for index in range(options.jobs):
            variant = programs.tuned(options.programs, index) if index < 2 else programs.any_variant(options.programs, dice)
            farside = options.tools / "farside"
            jobs.append(Job(f"job{index}", variant, dice.random(), shape, farside, environment, options.output, log))
        for job in jobs:
            job.fill()
        print(f"the tables are written: faults may begin, for {options.seconds} s")
        end = time.monotonic() + options.seconds
        while time.monotonic() < end:
            time.sleep(min(5, max(0, end - time.monotonic())))
            for job, future in [(job, job.ask(work)) for job in jobs for work in (SYNC, job.sweep("read"))]:
                job.wait(future)
        while jobs:
            jobs[-1].finish()
            jobs.pop()
    except record.Broken as broken:
        log.write("broken", promise=broken.promise, message=str(broken))
    finally:
        for job in jobs:
            job.kill()
    return judge(record.read(path))
