"""A cluster with busy jobs on it, and the steps that scenarios are made of."""

import contextlib
import random
import time

from . import programs
from .cluster import Cluster, wait_until
from .job import Job, Shape
from .record import Broken
from .workload import SYNC


class Stage:
    def __init__(self, farside, program_folder, folder, record, seed, layout, tls):
        self.farside, self.program_folder, self.folder, self.record = farside, program_folder, folder, record
        self.random = random.Random(seed)
        self.cluster = Cluster(farside, program_folder, folder, record, layout, tls)
        self.network = self.cluster.network
        self.jobs = []
        self.jobs_started = 0
        self.counting = True

    def start_jobs(self, shape=Shape(), variants=None):
        """The jobs share the lenders: one as tuned, and the others built or run in some other way."""
        if not variants:
            variants = [programs.tuned(self.program_folder, self.random.randrange(2))]
            others = range(1, self.cluster.layout.jobs)
            variants += [programs.any_variant(self.program_folder, self.random) for _ in others]
        for variant in variants:
            self.launch(variant, shape)
        for job in self.jobs:
            job.fill()

    def launch(self, variant, shape):
        self.jobs_started += 1
        name, seed, environment = f"job{self.jobs_started}", self.random.random(), self.cluster.job_environment
        self.jobs.append(Job(name, variant, seed, shape, self.farside, environment, self.folder, self.record))

    def finish_jobs(self):
        for job in self.jobs:
            job.ask(job.sweep("read"))
        while self.jobs:
            self.jobs[-1].finish(self.cluster.addresses())
            self.jobs.pop()

    def expect_unreachable(self):
        jobs = list(self.jobs)
        self.finish_jobs()
        if any(job.process.returncode == 0 for job in jobs):
            raise Broken("never guess", "a job read more than its budget, though no lender had its data")

    def wait_for_reclaim(self):
        self.cluster.wait_for_status(
            lambda status: not any(lender["used_bytes"] for lender in status["lenders"]),
            "reclaim",
            "lenders still hold memory for jobs that have ended",
        )

    def kill_jobs(self):
        while self.jobs:
            self.jobs.pop().kill()

    def fault(self, kind, target=""):
        self.record.write("fault", kind=kind, target=target, counted=self.counting)

    @contextlib.contextmanager
    def uncounted(self):
        """For the parts of a fault that has been counted as one."""
        self.counting = False
        yield
        self.counting = True

    def victim(self):
        return self.random.choice(self.cluster.holders()[:4])

    def linger(self, *choices_seconds):
        time.sleep(self.random.choice(choices_seconds) * self.random.uniform(0.5, 1))

    def ask_all(self, make_round):
        return [(job, job.ask(make_round(job))) for job in self.jobs]

    @staticmethod
    def wait(asked):
        return [job.wait(future) for job, future in asked]

    def sweep(self, name):
        self.wait(self.ask_all(lambda job: job.sweep(name)))

    def read_back(self):
        self.sweep(self.random.choice(["read", "read", "read_tile", "read_kernel"]))

    def sync(self):
        return all(counts[0] for counts in self.wait(self.ask_all(lambda _: SYNC)))

    def settle(self):
        """Ends a failure, so that the next is again the only one: by the operator's own signs, all has two copies."""
        wait_until(self.sync, "saved", lambda: "a sync still fails")
        self.cluster.wait_until_whole()

    @contextlib.contextmanager
    def quiet(self):
        with contextlib.ExitStack() as stack:
            for job in self.jobs:
                stack.enter_context(job.quiet())
            yield

    @contextlib.contextmanager
    def on_traffic(self, matches, action, what, is_needless=lambda: False):
        """Calls action(chunk) once, in the middle of a transfer that the body causes. Yields a list for its result.

        That stays empty only if the transfer `is_needless`.
        """
        results, bytes_left = [], self.random.randrange(1 << 12, 1 << 19)

        def watch(chunk):
            nonlocal bytes_left
            if matches(chunk.sender, chunk.receiver) and len(chunk.data) >= 1024:
                bytes_left -= len(chunk.data)
                if bytes_left <= 0 and not results:
                    results.append(action(chunk))

        untap = self.network.tap(watch)
        try:
            yield results
            wait_until(lambda: results or is_needless() or self.check_jobs(), "repair", lambda: f"there has been no {what}")
        finally:
            untap()

    @contextlib.contextmanager
    def on_copying(self, matches, action, is_needless=lambda: False):
        """Lenders also pass writes on to each other. With none left to pass on, what they send is a copy."""
        with self.quiet():
            self.sync()
            with self.on_traffic(matches, action, "copying between lenders", is_needless) as results:
                yield results

    def check_jobs(self):
        for job in self.jobs:
            if job.ended.is_set():
                raise Broken("one failure", f"{job.name} ended before its work was done")
