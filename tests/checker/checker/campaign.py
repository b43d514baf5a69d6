"""Deals scenarios out to independent clusters, each in a process of its own, and judges their records."""

import ctypes
import multiprocessing
import os
import random
import shutil
import signal
import time
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path

from . import diagnosis, further, priority, record, scenarios, tours
from .cluster import Layout
from .judge import Verdict, judge
from .stage import Stage

# The short form has each fault once, and each moment with two faults.
SHORT = [
    ["kill", "deaf", "bit-flip", "pause-during-sync", "cut-during-repair", "etcd-without-quorum", "job-paused"],
    ["pause", "cut", "garbage", "kill-during-write-back", "empty-restart", "stale-copy-returns"],
    ["partition", "half-written", "kill-during-sync", "kill-after-sync", "sync-with-one-lender", "etcd-down"],
    ["mute", "slow", "half-written-during-write-back", "second-fault-after-repair", "both-copies-away"],
    ["hidden", "half-silent", "pause-during-repair", "job-cut-off", "kill-while-etcd-is-away"],
    ["lenders-full-during-repair", "etcd-empty-disk", "both-copies-lost"],
    ["apart", "apart-during-write-back", "kill-during-drain", "strangers"],
    ["bit-flip", "garbage", "tls-switched-on", "bit-flip", "bit-flip-during-updates"],
    ["kill-during-updates", "shared-sync-with-one-lender", "drain-taken-back"],
    ["compressible-cells"],
    ["lenders-apart"],
    ["restarts-while-suspended"],
    ["idle-sync-with-one-lender", "holder-killed-after-sync"],
]
# A cluster that is to meet one of these begins in the clear, as they read what passes. All others have TLS.
IN_THE_CLEAR = {"tls-switched-on", "sync-when-no-repair-can-end", "rejected-lender-has-the-last-copy"}
SCENARIOS_A_CLUSTER = 20
SCENARIOS_A_JOB = 10
PR_SET_PDEATHSIG = 1


@dataclass
class Run:
    """One cluster's life."""

    seed: int
    names: list
    tools: Path
    programs: Path
    folder: Path
    layout: Layout = None

    def repeat_command(self):
        layout = f" --layout {self.layout}" if self.layout else ""
        return f"tests/checker/check only --seed {self.seed}{layout} {' '.join(self.names)}"


def everything():
    return scenarios.catalogue()[0] | tours.TOURS | further.SCENARIOS


def long_series(seed):
    """Endless lists of scenarios, which go through the whole catalogue again and again, shuffled."""
    dice, (catalogue, lengthy), deck = random.Random(seed), scenarios.catalogue(), []
    yield from ([name, "kill"] for name in lengthy)
    while True:
        if len(deck) < SCENARIOS_A_CLUSTER:
            brief = [name for name in catalogue if name not in lengthy]
            deck += dice.sample(brief, len(brief))
        yield [deck.pop(0) for _ in range(SCENARIOS_A_CLUSTER)]


def stand_apart():
    """Linux shares cores between sessions, so each cluster gets one. It still ends when the checker does."""
    os.setsid()
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    priority.raise_for_main_thread()


def play(run):
    """Returns the verdict, and if that is bad, the circumstances."""
    run.folder.mkdir(parents=True)
    log, catalogue = record.Record(run.folder / "record.jsonl"), everything()
    lenders_lost = scenarios.lenders_lost(run.names) if scenarios.catalogue()[0].keys() >= set(run.names) else 2
    layout = run.layout or (tours.LAYOUTS | further.LAYOUTS).get(run.names[0]) or Layout.usual(lenders_lost)
    stage = Stage(run.tools / "farside", run.programs, run.folder, log, run.seed, layout, IN_THE_CLEAR.isdisjoint(run.names))
    vitals = diagnosis.Vitals(stage.network.loop)
    try:
        stage.cluster.start()
        for index, name in enumerate(run.names, 1):
            stage.random.seed(f"{run.seed} {index}")
            if not stage.jobs:
                stage.start_jobs()
                stage.settle()
            log.write("scenario", name=name)
            catalogue[name](stage)
            stage.settle()
            if index % SCENARIOS_A_JOB == 0 or index == len(run.names):
                stage.finish_jobs()
                stage.wait_for_reclaim()
    except record.Broken as broken:
        log.write("broken", promise=broken.promise, message=str(broken))
    finally:
        vitals.stop()
        stage.kill_jobs()
        stage.cluster.stop()
    verdict = judge(record.read(run.folder / "record.jsonl"))
    return verdict, list(diagnosis.circumstances(run.folder, vitals)) if verdict.violations else []


def play_all(runs, side_by_side, enough=lambda _: False):
    """Plays runs until there are no more or the verdict so far is enough. Only failed runs leave their files."""
    total, runs, playing, start = Verdict(), iter(runs), {}, time.monotonic()
    with ProcessPoolExecutor(side_by_side, multiprocessing.get_context("fork"), stand_apart) as pool:
        while True:
            while len(playing) < side_by_side and not enough(total) and (run := next(runs, None)):
                playing[pool.submit(play, run)] = run
            if not playing:
                return total
            finished = next(as_completed(playing))
            run, (verdict, circumstances) = playing.pop(finished), finished.result()
            total.add(verdict)
            outcome = "FAILED" if verdict.violations else "ok"
            print(f"{time.monotonic() - start:5.0f} s  seed {run.seed}: {outcome}; {total.faults.total()} faults so far")
            if verdict.violations:
                reasons = [diagnosis.MARK + line for line in circumstances]
                print(*verdict.violations[:5], *reasons, f"files: {run.folder}", f"again: {run.repeat_command()}", sep="\n")
            else:
                shutil.rmtree(run.folder)
