"""Up to three faults at once, while jobs are suspended and woken. Nothing may be lost, no sync may fail, and no job may end.

All the faults pass but one, which is a crash. The next crash follows the moment that the jobs have synced, or that `farside status` has
seen every lender and no risk. Where lenders share hosts, a crash may take a whole host.
"""

import contextlib
import shutil
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent import futures
from typing import NamedTuple

from . import absence, faults
from .absence import Cure
from .cluster import Layout, Node
from .job import Job
from .network import Chunk
from .stage import Stage
from .workload import SYNC

SECONDS = 45
LONGEST_FAULT_SECONDS = 8
STATUS_PERIOD_SECONDS = 1.5
SLOW_BYTES_PER_SECOND = 2e6
PASSING = [faults.pause, faults.reject] * 2 + [faults.black_hole]
PASSING += [faults.ON_A_LENDER[name] for name in ("partition", "deaf", "mute", "hidden", "apart", "slow", "cut", "bit-flip")]
# By scenario: a letter for each lender's host, and each lender's capacity in MiB.
HOSTS = {"abc": 400, "abcd": 320, "abcde": 256, "aabb": 400, "aabbcc": 320}
LAYOUTS = {f"faults-overlap-on-{hosts}": Layout([(host, mib) for host in hosts]) for hosts, mib in HOSTS.items()}


class Lasting(NamedTuple):
    cure: Cure
    since: float


class Faults:
    """The faults that last, by their target: a lender, a job, "etcd", the "jobs' links" or the "lenders' links"."""

    def __init__(self, stage: Stage) -> None:
        self.stage = stage
        self.lasting: dict[object, Lasting] = {}

    def begin(self, target: object, strike: Callable[[], Cure]) -> None:
        if target not in self.lasting:
            self.lasting[target] = Lasting(strike(), time.monotonic())

    def cure(self, is_due: Callable[[object], bool] = lambda _: True) -> None:
        for target in list(filter(is_due, self.lasting)):
            self.lasting.pop(target).cure()

    def keep_at_most(self, count: int) -> None:
        self.cure(lambda target: time.monotonic() - self.lasting[target].since > LONGEST_FAULT_SECONDS)
        while len(self.lasting) > count:
            self.lasting.pop(self.stage.random.choice(list(self.lasting))).cure()

    def any_well_lender(self) -> Node:
        return self.stage.random.choice([lender for lender in self.stage.cluster.lenders if lender not in self.lasting])

    def crash(self) -> None:
        stage, first = self.stage, self.any_well_lender()
        fault, takes_host = stage.random.choice([faults.kill, faults.kill, faults.power_off]), stage.random.random() < 0.5
        for lender in stage.cluster.lenders:
            if lender is first or takes_host and host_of(lender) == host_of(first):
                self.begin(lender, lambda it=lender: fault(stage, it))

    def wait_until_safe(self) -> None:
        """By `farside status`, while jobs may sleep on; or by the jobs' syncs, while lenders may stay away."""
        stage = self.stage
        if stage.random.random() < 0.5:
            self.cure(lambda target: not isinstance(target, Job))
            time.sleep(1)
            stage.cluster.wait_until_whole()
        else:
            self.cure(lambda target: not isinstance(target, Node))
            asked = stage.ask_all(lambda _: SYNC)
            if futures.wait([future for _, future in asked], 4).not_done:  # They may need a lender that is away.
                self.cure()
            stage.wait(asked)


def host_of(lender: Node) -> str:
    return lender.command[lender.command.index("--host") + 1]


def slow_down_repairs(stage: Stage) -> Cure:
    def delay(chunk: Chunk) -> None:
        if faults.is_lender(chunk.sender) and faults.is_lender(chunk.receiver):
            chunk.due = time.monotonic() + len(chunk.data) / SLOW_BYTES_PER_SECOND

    stage.fault("slow links between lenders")
    return stage.network.tap(delay)


def reset_jobs(stage: Stage) -> Cure:
    stage.fault("jobs' connections reset")
    return stage.network.tap(lambda chunk: chunk.connection.reset(), "job")


def kill_etcd(stage: Stage) -> Cure:
    """Half the time it comes back with empty disks."""
    members, forgets = stage.cluster.members, stage.random.random() < 0.5
    for member in members:
        member.kill()
        member.process.wait()
    stage.fault("etcd down")

    def restart() -> None:
        for member in members:
            if forgets:
                shutil.rmtree(stage.folder / "disks" / member.name)
            member.start()
        stage.cluster.wait_for_etcd()  # etcd does not survive a kill in its first moments.

    return restart


def suspend(stage: Stage, job: Job) -> Cure:
    job.signal(signal.SIGSTOP)
    stage.fault("job paused", job.name)
    return lambda: job.signal(signal.SIGCONT)


@contextlib.contextmanager
def recording_status(stage: Stage) -> Iterator[None]:
    """The judge looks for copies on one host in every status. The operator is not cut off with the jobs."""
    is_over = threading.Event()

    def watch() -> None:
        while not is_over.wait(STATUS_PERIOD_SECONDS):
            stage.cluster.record_status()

    stage.cluster.is_status_apart = True
    with futures.ThreadPoolExecutor() as pool:
        watching = pool.submit(watch)
        try:
            yield
        finally:
            is_over.set()
        watching.result()


def strike_at_random(stage: Stage) -> None:
    dice, lasting, has_crashed, end = stage.random, Faults(stage), False, time.monotonic() + SECONDS
    while time.monotonic() < end:
        stage.check_jobs()
        roll = dice.random()
        if roll < 0.25:
            if has_crashed:
                lasting.wait_until_safe()
            if has_crashed := not has_crashed or dice.random() < 0.6:
                lasting.crash()
        elif roll < 0.6:
            lender = lasting.any_well_lender()
            lasting.begin(lender, lambda it=lender: dice.choice(PASSING)(stage, it))
        elif roll < 0.7:
            lasting.begin("lenders' links", lambda: slow_down_repairs(stage))
        elif roll < 0.75:
            lasting.begin("jobs' links", lambda: dice.choice([absence.cut_off, reset_jobs])(stage))
        elif roll < 0.8:
            lasting.begin("etcd", lambda: kill_etcd(stage))
        else:
            job = dice.choice(stage.jobs)
            lasting.begin(job, lambda it=job: suspend(stage, it))
        time.sleep(dice.choice([0, 0.05, 0.3, 0.7, 1.5, 2.5]))
        lasting.keep_at_most(dice.choice([1, 2, 2, 2]))
    lasting.cure()


def faults_overlap(stage: Stage) -> None:
    """One run in three is in the clear."""
    if stage.random.randrange(3) == 0:
        stage.finish_jobs()
        for lender in stage.cluster.lenders:
            lender.kill()
            lender.environment["FARSIDE_TLS"] = "false"
            lender.start()
        stage.cluster.wait_until_whole()
        stage.start_jobs()
        stage.settle()
    with stage.record.condition("overlapping"), recording_status(stage):
        strike_at_random(stage)
        stage.settle()
    stage.read_back()
