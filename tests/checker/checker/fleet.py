"""Scenarios of a larger fleet: lenders that keep to a few partners, racks that fail whole, and reruns that replace a job."""

import contextlib
import os
import signal
from collections import defaultdict
from pathlib import Path

from . import faults, programs
from .cluster import wait_until
from .faults import is_lender
from .job import Shape, Variant
from .network import Chunk
from .operating import agents_of
from .record import Broken
from .shortcuts import each_fault, replace_jobs, strike_during
from .stage import Stage
from .workload import FIRST_SPARE_TABLE, Operation

PARTNERS = 8  # As docs/reference/glossary.md says.
RACKS = 3


def is_alive(pid: int) -> bool:
    """Whether a process has yet to end. Its parent may be frozen, and not have waited for it."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def expect_few_partners(stage: Stage) -> None:
    """Lenders that pass writes to each other share a slab. Among many new tables, none may do so with more than its partners."""
    partners = defaultdict(set)

    def note(chunk: Chunk) -> None:
        if is_lender(chunk.sender) and is_lender(chunk.receiver) and len(chunk.data) > 4000:
            partners[chunk.sender].add(chunk.receiver)
            partners[chunk.receiver].add(chunk.sender)

    untap = stage.network.tap(note)
    life = [Operation(0, name, FIRST_SPARE_TABLE, 0, 32) for name in ("allocate", "write", "sync", "free")]
    stage.wait(stage.ask_all(lambda _: life * 40))
    untap()
    if not PARTNERS // 2 <= max(map(len, partners.values()), default=0) <= PARTNERS:
        raise Broken("partners", f"these lenders passed writes to each other: {dict(partners)}")


def few_partners(stage: Stage) -> None:
    """The main faults, among too many lenders for all to be partners, without balancing and then with it."""
    tuned = [stage.program_folder / f"{language}.tuned" for language in programs.LANGUAGES]
    for is_balanced in (False, True):
        replace_jobs(stage, [(Variant(program) if is_balanced else Variant(program, without="balancing"), Shape()) for program in tuned])
        # A hot slab's extra copies may go to any lender.
        if not is_balanced:
            expect_few_partners(stage)
        for _ in range(2):
            for fault in each_fault(stage):
                strike_during(stage, fault, lambda job: [job.sweep(name) for name in ("write", "sync", "read")])


def racks_lost(stage: Stage) -> None:
    """The lenders are started again in three racks. Each rack in turn is killed, paused or cut off, under load and all at once."""
    cluster = stage.cluster
    stage.finish_jobs()
    racks = [cluster.lenders[first::RACKS] for first in range(RACKS)]
    for index, rack in enumerate(racks):
        for lender in rack:
            lender.kill()
            lender.command += ["--rack", f"rack{index}"]
            lender.start()
    cluster.wait_until_whole()
    stage.start_jobs()
    for fault in faults.kill, faults.pause, faults.partition:
        for rack in racks:
            stage.settle()
            cluster.wait_for_status(lambda status: status["survives"] == "rack", "racks", "a rack's loss would not be survived")
            with stage.record.condition("troubled"):
                stage.fault(f"a whole rack: {fault.__name__}")
                with stage.uncounted():
                    cures = [fault(stage, lender) for lender in rack]
                stage.sweep("write")
                stage.read_back()
                if not stage.sync():
                    raise Broken("racks", "a sync has failed for the loss of one rack")
                for cure in cures:
                    cure()


def replaced_jobs(stage: Stage) -> None:
    """While a lender fails, a rerun takes over from a busy job or a frozen one. Only one of their reservations fits.

    The old job must end without a wrong answer, and a job of another name must go on.
    """
    nightly = programs.tuned(stage.program_folder, 0)
    nightly.further_options = ["--name", "nightly", "--replaces", "nightly", "--reserve", "420MiB"]
    replace_jobs(stage, [(programs.tuned(stage.program_folder, 1), Shape())])
    others = set(agents_of(stage))
    stage.launch(nightly, Shape())
    stage.jobs[-1].fill()
    for index, fault in enumerate(each_fault(stage)):
        old = stage.jobs[-1]
        frozen = {old.pid, old.process.pid, *agents_of(stage)} - others if index % 2 else set()
        cure = fault(stage, stage.victim())
        with stage.record.condition("troubled"):
            try:
                for pid in frozen:
                    os.kill(pid, signal.SIGSTOP)
                stage.fault("frozen job replaced" if frozen else "busy job replaced", old.name)
                stage.launch(nightly, Shape())
                rerun = stage.jobs[-1]
                if frozen:
                    wait_until(lambda it=rerun: it.pid or "suspended" in it.errors.read_text(), "replaces", rerun.last_errors)
                    # The kernel wakes an agent that has news from its job. It then ends the job, and the rerun may start.
                    if rerun.pid and is_alive(old.pid):
                        raise Broken("replaces", "the rerun has started beside a frozen job")
            finally:
                for pid in frozen:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, signal.SIGCONT)
            rerun.fill()
            wait_until(old.process.poll, "replaces", lambda: "the old job has not failed")
            old.ask([])
            old.record_exit(True, ())
            stage.jobs.remove(old)
        stage.read_back()
        cure()
