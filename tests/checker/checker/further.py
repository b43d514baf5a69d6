"""The further checks: processes that fork and `exec`, lenders short of memory, syncs in awkward places, and outsiders.

Each series has a cluster of its own, as many of these scenarios leave the lenders with other options.
"""

import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent import futures
from functools import partial
from pathlib import Path

from . import faults, operating, outsiders, overlap, programs, scenarios, tours
from .cluster import Layout, wait_until
from .faults import ON_A_LENDER
from .job import PATIENCE_SECONDS, Shape, Variant
from .record import Broken
from .stage import Stage
from .workload import FIRST_SPARE_TABLE, SYNC, Operation

FORKING = Shape(blocks=2 * Shape.blocks, local_mib=2 * Shape.local_mib)


def allocate_and_use(stage):
    life = [Operation(0, name, FIRST_SPARE_TABLE, 0, 160) for name in ("allocate", "zeros", "write", "read", "free")]
    for job in stage.jobs:
        job.run(life)


def exec_under(strike, stage):
    """Two jobs with far data call `exec` while a fault lasts. One has a reservation. They must go on as the clients."""
    stage.finish_jobs()
    stage.wait_for_reclaim()
    gates = [stage.folder / f"gate{index}" for index in range(2)]
    for index, gate in enumerate(gates):
        client, launcher = programs.tuned(stage.program_folder, index).program, gate.with_suffix(".sh")
        launcher.write_text(f'#!/bin/sh\nexec "{sys.executable}" "{programs.SOURCES}/prelude.py" "{gate}" "{client}" "$@"\n')
        launcher.chmod(0o755)
        stage.launch(Variant(launcher, further_options=["--reserve=130MiB"] * index), Shape())
        wait_until(lambda: gate.exists() or stage.check_jobs(), "one failure", lambda: "a job has not reached its `exec`")
    cure = strike(stage)
    stage.linger(0, 1, 4)
    for gate in gates:
        gate.unlink()
    for job in stage.jobs:
        job.fill()
    stage.sync()
    stage.read_back()
    cure()
    stage.settle()


def forked_workers(stage):
    stage.finish_jobs()
    stage.wait_for_reclaim()
    stage.start_jobs(FORKING, [programs.python(stage.program_folder, "forking")])
    for name in "kill", "pause", "partition-during-write-back", "empty-restart", "kill-after-drain":
        stage.settle()
        scenarios.catalogue()[0][name](stage)


def etcd_forgets_a_rolling_restart(stage):
    """etcd returns with a disk from before every lender was replaced. The jobs allocate throughout, and then lose a lender."""
    disks, old_disks, members = stage.folder / "disks", stage.folder / "old-disks", stage.cluster.members

    def while_etcd_is_down(action):
        for member in members:
            member.kill()
            member.process.wait()
        action()
        for member in members:
            member.start()

    while_etcd_is_down(lambda: subprocess.run(["cp", "-a", "--sparse=always", disks, old_disks], check=True))
    stage.settle()
    operating.restart_each(stage)
    while_etcd_is_down(lambda: shutil.rmtree(disks) or old_disks.rename(disks))
    stage.fault("etcd back with an old disk")
    end = time.monotonic() + 25  # Until the old disk's leases have run out.
    while time.monotonic() < end:
        allocate_and_use(stage)
    stage.settle()
    scenarios.under_load(faults.kill, stage)


def write_meminfo(path, total_mib, spare_mib):
    with open(path, "r+" if path.exists() else "w") as file:  # In place, and at one length: it may be mounted, and is being read.
        file.write(f"MemTotal: {total_mib << 10:12} kB\nMemAvailable: {spare_mib << 10:12} kB\n")


def machine_runs_short(stage):
    """A lender with `--keep-free` gives all back while another lender fails. It can then die together with a third."""
    cluster = stage.cluster
    for lender in cluster.lenders:
        write_meminfo(stage.folder / lender.name, 8192, 4096)
    operating.restart_each(stage, lambda lender: lender.command.extend(["--keep-free=1GiB", "--meminfo", stage.folder / lender.name]))
    for name in "kill", "pause", "partition":
        short, other = stage.random.sample(cluster.holders()[:4], 2)
        write_meminfo(stage.folder / short.name, 8192, 1)
        stage.fault("a lender's machine runs short", short.name)
        stage.linger(0.2, 1, 2)
        scenarios.live_with(stage, ON_A_LENDER[name](stage, other))
        cluster.wait_for_status(lambda status: operating.used_bytes(status, short) == 0, "drain", f"{short.name} keeps data")
        capacity_bytes = cluster.layout.lenders[cluster.lenders.index(short)][1] << 20
        wait_until(lambda: outsiders.resident_bytes(short.process.pid) < capacity_bytes / 2, "drain", lambda: "it keeps its memory")
        stage.settle()
        restarts = [faults.kill(stage, lender) for lender in (stage.victim(), short)]
        stage.read_back()
        write_meminfo(stage.folder / short.name, 8192, 4096)
        for restart in restarts:
            restart()
        stage.settle()


def lenders_in_small_containers(stage):
    """Each lender is told that it has the least memory that docs/operating/daily-work.md allows. It must serve bursts, and keep within that."""
    limit_mib = max(mib for _, mib in stage.cluster.layout.lenders) + 96
    write_meminfo(meminfo := stage.folder / "meminfo", limit_mib, limit_mib)

    def confine(lender):
        lender.command[lender.command.index("--threads") + 1] = 1
        lender.command[:0] = ["unshare", "-rm", "sh", "-c", 'mount --bind "$0" /proc/meminfo && exec "$@"', meminfo]

    operating.restart_each(stage, confine)
    for name in "slow", "apart", "deaf", "kill", "pause":
        scenarios.during_write_back(ON_A_LENDER[name], stage)
        stage.settle()
        for lender in stage.cluster.lenders:
            if (size := outsiders.resident_bytes(lender.process.pid)) > limit_mib << 20:
                raise Broken("capacity", f"{lender.name} has {size} bytes resident, of {limit_mib} MiB")


def agents_killed(stage):
    """A rolling restart must still lose nothing. So too in the next two."""
    for agent in operating.agents_of(stage):
        os.kill(agent, signal.SIGKILL)
    stage.fault("agents killed")
    operating.restart_each(stage)
    stage.read_back()


def agents_paused(stage):
    agents = operating.agents_of(stage)
    for agent in agents:
        os.kill(agent, signal.SIGSTOP)
    stage.fault("agents paused")
    try:
        operating.restart_each(stage)
        stage.read_back()
    finally:
        for agent in agents:
            os.kill(agent, signal.SIGCONT)


def agent_lost(way: str, stage: Stage) -> None:
    """The agents are "killed", "stopped", or "gone": killed, and not replaced. Then each lender in turn gives way to one at a new address.

    The second job forks for every large read. A worker that calls on its agent wakes it, so that one is stopped again for each lender.
    """
    cluster = stage.cluster
    stage.finish_jobs()
    stage.wait_for_reclaim()
    agents: list[int] = []
    for variant, shape in (programs.tuned(stage.program_folder, 0), Shape()), (programs.python(stage.program_folder, "forking"), FORKING):
        variant.further_options += ["--only-one-agent"] if way == "gone" else []
        stage.launch(variant, shape)
        stage.jobs[-1].fill()
        agents += set(operating.agents_of(stage)) - set(agents)
    stage.settle()
    for agent in agents:
        os.kill(agent, signal.SIGSTOP if way == "stopped" else signal.SIGKILL)
    stage.fault(f"agents {way}")
    try:
        for old, (_, capacity_mib) in zip(list(cluster.lenders), cluster.layout.lenders):
            cluster.add_lender(f"new-{old.name}", capacity_mib).start()
            cluster.wait_until_whole()
            allocate_and_use(stage)
            if way == "stopped":
                os.kill(agents[-1], signal.SIGSTOP)
            if stage.random.random() < 0.5:
                operating.terminate(stage, old)
            else:
                operating.drain(stage, old, "--patience", "30s")
                faults.kill(stage, old)
            allocate_and_use(stage)
            stage.settle()
        stage.read_back()
        if way != "stopped" and not all("agent" in job.errors.read_text() for job in stage.jobs):
            raise Broken("agent", "a job has not said that it lost its agent")
        if way == "gone" and operating.agents(stage) or way == "stopped" and not is_stopped(agents[0]):
            raise Broken("coverage", "an agent has run during the drains")
    finally:
        for agent in agents if way == "stopped" else []:
            os.kill(agent, signal.SIGCONT)


def is_stopped(pid: int) -> bool:
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "T"


def only_jobs_lack_etcd(stage):
    heal = faults.hold(stage, "jobs cut off from etcd", "job", lambda *ends: "job" in ends and not any(map(faults.is_lender, ends)))
    operating.restart_each(stage)
    stage.read_back()
    heal()


def sync_after_unnoticed_loss(stage):
    """Idle jobs sync at the very moment of a loss. When that has succeeded, any other lender may die."""
    lost = None
    for way in "kill", "empty restart", "pause", "hidden", "mute", "killed while leaving":
        holders = stage.cluster.holders()
        if way == "killed while leaving":
            # The lender that has just returned may still show its old copies. It has none to hand over.
            holders = [lender for lender in holders if lender is not lost]
        lost, holder = stage.random.sample(holders[:4], 2)
        with stage.quiet(), stage.record.condition("troubled"):
            stage.sweep("write")
            stage.sync()
            if way == "killed while leaving":
                with stage.on_traffic(scenarios.between_lenders, lambda _: faults.kill(stage, lost), "copying") as cures:
                    lost.meant_to_run = False
                    lost.process.terminate()
            else:
                cures = [ON_A_LENDER.get(way, faults.kill)(stage, lost)]
            if way == "empty restart":
                cures.pop()()
            if not stage.sync():
                raise Broken("saved", "a sync failed, though its repair had room and time")
            cures.append(faults.kill(stage, holder))
            stage.record.write("moment", name="straight after a sync")
            stage.read_back()
            for cure in cures:
                cure()
            stage.settle()


def sync_when_no_repair_can_end(stage):
    """A lender dies while no copy can be made. A sync must fail: it may neither succeed nor hang."""
    stage.finish_jobs()
    stage.start_jobs(Shape(unreachable_seconds=10))
    stage.settle()
    lender = stage.cluster.holders()[0]
    with stage.record.condition("troubled"):
        with stage.quiet():
            stage.sync()
            heal = faults.no_copying(stage)
            restart = faults.kill(stage, lender)
            if stage.sync():
                raise Broken("saved", "every sync succeeded, though nothing can have been repaired")
            heal()
            restart()
            stage.settle()
    stage.finish_jobs()


def terminated_while_apart(stage):
    """The drain at a SIGTERM ends although no lender reaches another."""
    heal = faults.hold(stage, "lenders apart", "", scenarios.between_lenders)
    tours.lender_terminated(stage)
    heal()


def writes_during_a_repair(stage):
    """A lender dies, and copies between the others crawl while the jobs write. The writes wait, and none is lost."""
    lender, copying = stage.cluster.holders()[0], set()

    def stall_copying(chunk):
        """A write goes from the lender that has called to the one that was called. A copy goes the other way."""
        caller, called = chunk.connection.nodes
        if scenarios.between_lenders(caller, called) and chunk.sender == called and len(chunk.data) > 4096:
            chunk.due = time.monotonic() + 1 + len(chunk.data) / (64 << 10)
            copying.add(chunk.connection)

    with stage.quiet():
        stage.sync()
        untap = stage.network.tap(stall_copying)
        admit, restart = stage.cluster.refuse_callers(lender), faults.kill(stage, lender)
        asked = stage.ask_all(lambda job: job.sweep("write") * 2)
        futures.wait([future for _, future in asked], timeout=PATIENCE_SECONDS / 2)
        untap()
        stage.network.for_each_connection(lambda connection: connection in copying and connection.reset())
        stage.wait(asked)
        stage.read_back()
        admit()
        restart()


def rejected_lender_has_the_last_copy(stage):
    """A firewall rejects a living lender's callers while jobs write and no repair can end. Then another lender dies."""
    rejected, other = stage.random.sample(stage.cluster.holders()[:4], 2)
    with stage.record.condition("troubled"):
        heal = faults.no_copying(stage)
        admit = faults.reject(stage, rejected)
        asked = stage.ask_all(lambda job: job.sweep("write"))
        stage.linger(2, 5)
        restart = faults.kill(stage, other)
        admit()
        heal()
        stage.wait(asked)
        stage.read_back()
        restart()
        stage.settle()


def on_a_holder(name):
    return lambda stage: ON_A_LENDER[name](stage, stage.victim())


EXECS = {f"exec-{name}": partial(exec_under, on_a_holder(name)) for name in ("kill", "pause", "partition")}
EXECS["exec-without-etcd"] = partial(exec_under, lambda stage: scenarios.stop_etcd(stage, 3))
PLAIN = [forked_workers, etcd_forgets_a_rolling_restart, machine_runs_short, lenders_in_small_containers]
PLAIN += [agents_killed, agents_paused, only_jobs_lack_etcd, terminated_while_apart]
PLAIN += [sync_after_unnoticed_loss, sync_when_no_repair_can_end, writes_during_a_repair, rejected_lender_has_the_last_copy]
PLAIN += [outsiders.metrics_besieged, outsiders.impostor, outsiders.handshakes_damaged, outsiders.secret_stays_secret]
PLAIN += [outsiders.etcd_entries_forged, outsiders.etcd_entries_replayed, outsiders.etcd_talks_nonsense, outsiders.addresses_mixed_up]
SCENARIOS = EXECS | {scenario.__name__.replace("_", "-"): scenario for scenario in PLAIN}
AGENTS = {f"agent-{way}-and-lenders-replaced": partial(agent_lost, way) for way in ("killed", "stopped", "gone")}
SCENARIOS |= AGENTS | dict.fromkeys(overlap.LAYOUTS, overlap.faults_overlap)
LAYOUTS = overlap.LAYOUTS | dict.fromkeys(AGENTS, Layout([(f"lender{index}", 384) for index in range(4)]))
NEED_PYTHON = {"forked-workers", *AGENTS}

SERIES = [[name] for name in SCENARIOS] + [["impostor", "handshakes-damaged", "tls-switched-on", "impostor", "handshakes-damaged"]]
