"""The scenarios. Each finds the cluster whole and under load, and leaves it so.

They keep to one failure at a time, except inside the conditions `troubled`, `isolated` and `lost` (see judge.py).
"""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import time
from concurrent import futures
from functools import partial
from pathlib import Path
from typing import Any

from . import absence, faults, operating, programs
from .cluster import PATIENCE_SECONDS, wait_until
from .faults import ON_A_LENDER, is_lender
from .job import Shape
from .ports import dropping_calls_to
from .record import Broken
from .workload import BLOCK_BYTES, FIELDS, FIRST_SPARE_TABLE, SHARING, SYNC, Operation, sweep, together, with_indexes

SILENCES = ["pause", "partition", "deaf", "mute", "hidden"]
PASSING = [name for name in ON_A_LENDER if name != "kill"]


def lenders_lost(names):
    """The most lenders that these scenarios do without at once, while allowing no refusal."""
    two = {"host-lost", "holder-killed-after-sync", "each-holder-killed-after-sync"}
    return 1 if two.isdisjoint(names) else 2


def live_with(stage, cure):
    """Either the fault is over before it may have been noticed, or the jobs must do everything while it lasts."""
    if stage.random.random() < 0.3:
        stage.linger(0.02, 0.2, 0.6, 1.2)
    else:
        stage.read_back()
        stage.sweep(stage.random.choice(["write", "write_field", "scatter"]))
        stage.sync()
    cure()
    stage.read_back()


def under_load(fault, stage):
    lender = stage.victim()
    stage.linger(0.05, 0.3)
    live_with(stage, fault(stage, lender))


def during_write_back(fault, stage):
    def strike(chunk):
        stage.record.write("moment", name="during write-back")
        return fault(stage, stage.cluster.named(chunk.receiver))

    with stage.on_traffic(lambda sender, to: sender == "job" and is_lender(to), strike, "write-back") as cures:
        asked = stage.ask_all(lambda job: job.sweep("write"))
    stage.wait(asked)
    live_with(stage, cures[0])


def during_sync(fault, stage):
    lender, job, cures = stage.victim(), stage.random.choice(stage.jobs), []

    def strike():
        stage.record.write("moment", name="during a sync")
        cures.append(fault(stage, lender))

    with job.quiet():
        job.on_syncing = strike
        job.run(job.sweep("poke") + SYNC)
    live_with(stage, cures[0])


def after_sync(fault, stage):
    """What a sync has acknowledged is read back with nothing written in between."""
    lender = stage.victim()
    with stage.quiet():
        stage.wait(stage.ask_all(lambda job: [Operation(0, "scatter", blocks=job.shape.blocks), *SYNC]))
        cure = fault(stage, lender)
        stage.read_back()
    cure()


def during_updates(fault, stage):
    """The fault meets small shared lines, appends and batches: fetched, dirty, or on their way out in a sync."""
    lender, field, blocks = stage.victim(), stage.random.randrange(FIELDS), 64
    span = stage.random.randint(0, Shape.blocks - blocks), blocks
    rounds = [together(name, *span, field) for name in SHARING] + [with_indexes(together("select", *span, field))]
    rounds = [sweep("deal", Shape.blocks), *stage.random.sample(rounds, len(rounds)), SYNC]
    asked = [stage.ask_all(lambda _: operations) for operations in rounds]
    stage.wait(stage.random.choice(asked[:-1])[:1])
    stage.record.write("moment", name="during updates")
    cure = fault(stage, lender)
    stage.wait(asked[-1])
    stage.read_back()
    cure()


def shared_sync_with_one_lender(stage):
    """As `sync_with_one_lender`, for writes that lie in small shared lines."""
    sync_with_one_lender(stage, stage.random.choice(SHARING))


def between_lenders(sender, receiver):
    return is_lender(sender) and is_lender(receiver)


def lenders_apart(stage):
    """No lender reaches another, and the jobs reach all. One dies and one is drained, and each time the jobs must do everything."""
    heal = faults.hold(stage, "lenders apart", "", between_lenders)
    restart = faults.kill(stage, stage.victim())
    stage.sweep("write_field")
    stage.sync()
    restart()
    stage.settle()
    drain(False, stage)
    heal()


def kill_until_repair(stage, lender, struck):
    """A lender may hold only third copies, and its death then needs no repair. If `farside status` says so, another dies."""
    restarts = [faults.kill(stage, lender)]
    deadline = time.monotonic() + 5
    while not struck and time.monotonic() < deadline:
        time.sleep(0.05)
    if not struck and (status := stage.cluster.status()) and status["under_replicated_bytes"] == 0 and not struck:
        stage.record.write("moment", name="a death that needed no repair")
        restarts += kill_until_repair(stage, stage.victim(), struck)
    return restarts


def during_repair(fault, stage):
    """The second fault may hide the last copy, so it is one that passes."""

    def strike(chunk):
        stage.record.write("moment", name="during repair")
        asked.extend(stage.ask_all(lambda job: job.sweep("write_field")))  # At once, to race with the copying.
        return fault(stage, stage.cluster.named(stage.random.choice([chunk.sender, chunk.receiver])))

    lender, asked = stage.victim(), []
    with stage.record.condition("troubled"):
        with stage.on_copying(between_lenders, strike) as cures:
            restarts = kill_until_repair(stage, lender, cures)
        stage.linger(0.1, 0.5, 2)
        cures[0]()
        stage.wait(asked)
        for restart in restarts:
            restart()
        stage.settle()
    stage.read_back()


def job_paused_during_repair(stage):
    during_repair(lambda stage, _: absence.suspend(stage), stage)


def large_packets_lost(stage):
    """The jobs must do everything while it lasts, however long that is."""
    cure = faults.black_hole(stage, stage.victim())
    stage.sweep("write")
    stage.sync()
    stage.read_back()
    cure()


def empty_restart(stage):
    """The lender is back at its old address, with nothing, perhaps before anyone has missed it."""
    lender = stage.victim()
    lender.kill()
    lender.start()
    stage.fault("empty restart", lender.name)
    stage.read_back()


def second_fault_after_repair(stage):
    restarts = []
    for _ in range(2):
        restarts.append(faults.kill(stage, stage.victim()))
        stage.settle()
    stage.read_back()
    stage.record.write("moment", name="after repair")
    for restart in restarts:
        restart()


def stale_copy_returns(stage):
    """A lender misses writes. Then it is the only one in reach, with its old memory: it must not be believed."""
    lender = stage.victim()
    cure = ON_A_LENDER[stage.random.choice(SILENCES)](stage, lender)
    stage.sweep("write")
    stage.sync()
    with stage.record.condition("troubled"):
        heal = faults.hold(stage, "only a stale copy in reach", lender.name, away_from_jobs(stage, but=lender))
        cure()
        asked = stage.ask_all(lambda job: job.sweep("read"))
        stage.linger(2)
        heal()
        stage.wait(asked)
        stage.settle()


def away_from_jobs(stage, but):
    away = {lender.name for lender in stage.cluster.lenders if lender is not but}
    return lambda *ends: "job" in ends and not away.isdisjoint(ends)


def both_copies_away(stage):
    """Two to all of the lenders go, and come back one by one."""
    lenders = stage.cluster.holders()[: stage.random.choice([2, 3, 6, 6])]
    fault = ON_A_LENDER[stage.random.choice(SILENCES)]
    stage.random.shuffle(lenders)
    with stage.record.condition("troubled"):
        stage.fault("both copies away")
        with stage.uncounted():
            cures = [fault(stage, lender) for lender in lenders]
        asked = stage.ask_all(lambda job: job.sweep("read"))
        stage.linger(0.5, 2, 4)
        for cure in cures:
            cure()
            stage.linger(0, 0.2)
        stage.wait(asked)
        stage.settle()


def sync_with_one_lender(stage, update=None):
    """With one lender in reach no write can be on two, so no sync may say so."""
    reachable = stage.victim()
    others = {lender.name for lender in stage.cluster.lenders} - {reachable.name}
    block = stage.random.randrange(Shape.blocks)
    with stage.record.condition("troubled"):
        with stage.quiet():
            # Fetched beforehand, so that the write need not wait, and all else saved, so that only it can hold the sync up.
            stage.wait(stage.ask_all(lambda _: [Operation(0, update or "poke", 0, block, 1), *SYNC]))
            heal = faults.hold(stage, "one lender in reach", reachable.name, lambda *ends: not others.isdisjoint(ends))
            with stage.record.condition("isolated"):
                name = update or stage.random.choice(["poke", "poke", "write", "scatter"])
                asked = stage.ask_all(lambda _: [Operation(0, name, 0, block, 1), *SYNC])
                stage.linger(3)
            heal()
            stage.wait(asked)
        stage.settle()


def idle_sync_with_one_lender(stage):
    """Nor may a sync succeed that has nothing to write, and so meets no failure by itself."""
    sync_with_one_lender(stage, "peek")


def kill_after_loss_and_sync(stage, lost, holder):
    """All was written before `lost` failed. Its repair stands still for a while, unless the syncs succeed sooner.
    Once they have, `holder` may die."""
    with stage.quiet():
        stage.sweep("write")
        stage.sync()
        with stage.record.condition("troubled"):
            unblock = stage.network.block(between_lenders)
            cure = ON_A_LENDER[stage.random.choice(["kill", "kill", "pause", "partition"])](stage, lost)
            asked = stage.ask_all(lambda _: SYNC)
            if futures.wait([future for _, future in asked], timeout=2).not_done:
                unblock()
                unblock = None
            if not all(counts[0] for counts in stage.wait(asked)):
                raise Broken("saved", "a sync failed, though its repair had room and time")
            restart = faults.kill(stage, holder)
            stage.record.write("moment", name="straight after a sync")
            if unblock:
                unblock()
            stage.read_back()
            cure()
            restart()
            stage.settle()


def holders_killed_after_sync(most, stage):
    lost, *others = stage.cluster.holders()
    for holder in stage.random.sample(others, min(most, len(others))):
        kill_after_loss_and_sync(stage, lost, holder)


def both_copies_lost(stage):
    """The jobs may answer rightly from what is left, but must then end with status 69 and name the lenders."""
    stage.finish_jobs()
    stage.wait_for_reclaim()
    with stage.record.condition("lost"):
        stage.start_jobs(Shape(unreachable_seconds=5))
        way = stage.random.choice(["kill", "empty restart", "partition"])
        stage.fault(f"both copies lost: {way}")
        with stage.uncounted():
            cures = [ON_A_LENDER.get(way, faults.kill)(stage, lender) for lender in stage.cluster.lenders]
        while way == "empty restart" and cures:
            cures.pop()()
        stage.expect_unreachable()
    for cure in cures:
        cure()
    stage.cluster.wait_until_whole()
    stage.wait_for_reclaim()


def job_paused(seconds, stage):
    resume = absence.suspend(stage)
    time.sleep(seconds)
    resume()
    stage.read_back()


def job_cut_off(seconds, stage):
    with stage.record.condition("troubled"):
        heal = faults.hold(stage, "job cut off", "job", lambda *ends: "job" in ends)
        with stage.record.condition("isolated"):
            time.sleep(seconds)
        heal()
        stage.read_back()
        stage.settle()


def restarts_while_cut_off(stage):
    stage.cluster.is_status_apart = True
    with stage.record.condition("troubled"):
        absence.rolling_restart(absence.cut_off, stage)
        stage.settle()
    stage.cluster.is_status_apart = False


def job_killed(stage):
    """Its memory comes back, and the next jobs see nothing of it."""
    stage.kill_jobs()
    stage.fault("job killed")
    stage.wait_for_reclaim()


def reserve_everything(stage):
    """Runs an empty job with the largest reservation that the empty cluster allows."""
    for mib in range(sum(mib for _, mib in stage.cluster.layout.lenders) // 2, 0, -8):
        command = [stage.farside, "run", "--local-memory", "64MiB", "--reserve", f"{mib}MiB", "--", "true"]
        try:
            done = subprocess.run(command, env=stage.cluster.operator_environment, capture_output=True, text=True, timeout=PATIENCE_SECONDS)
        except subprocess.TimeoutExpired:
            raise Broken("reclaim", "a reservation still waits for the memory of jobs that are past their grace") from None
        if done.returncode == 0:
            return
        if "even the empty cluster" not in done.stderr:
            raise Broken("reclaim", f"a reservation failed: {done.stderr}")


def job_given_up(does_agent_live, stage):
    """A job is cut off beyond the grace, and another needs its memory. When it returns, it must not read on.

    Its agent runs on and returns with it, or else has died.
    """
    stage.finish_jobs()
    with stage.record.condition("lost"), contextlib.ExitStack() as ports:
        variants = [programs.tuned(stage.program_folder, stage.random.randrange(2)), programs.any_variant(stage.program_folder, stage.random)]
        for variant in variants:
            variant.further_options += [] if does_agent_live else ["--only-one-agent"]
        stage.start_jobs(Shape(unreachable_seconds=5), variants)
        resume, agents = absence.suspend(stage), operating.agents_of(stage)
        for agent in agents:
            if does_agent_live:
                # Lenders call an agent past the proxy.
                ports.enter_context(dropping_calls_to(agent))
            else:
                os.kill(agent, signal.SIGKILL)
        # A signal takes a while to stop every thread. Meanwhile they must not call the lenders again, as the other job will.
        outcasts = stage.cluster.named_callers = {f"outcast{pid}": pid for pid in [*agents, *(job.pid for job in stage.jobs)]}
        unblock = stage.network.block(lambda *ends: outcasts.keys() & ends or ("job" in ends and not any(map(is_lender, ends))))
        stage.network.reset(lambda *ends: "job" in ends)
        reserve_everything(stage)
        stage.wait_for_reclaim()
        if does_agent_live and not set(agents) <= set(operating.agents_of(stage)):
            raise Broken("coverage", "an agent has not outlived the cut")
        ports.close()
        stage.cluster.named_callers = {}
        unblock()
        resume()
        stage.expect_unreachable()


def drain(with_kill, stage):
    """A drained lender can go together with any other. While it drains, any other can go."""
    leaving, other = stage.random.sample(stage.cluster.holders()[:4], 2)
    if with_kill:
        with stage.on_copying(between_lenders, lambda _: faults.kill(stage, other), lambda: draining.poll() == 0) as restarts:
            draining = stage.cluster.drain(leaving)
        if not restarts:
            # It had just come back from an earlier fault, and held only copies that the jobs had replaced. Now those are gone.
            stage.cluster.drain(leaving, "--cancel").wait()
            leaving, other = stage.cluster.holders()[:2]
            with stage.on_copying(between_lenders, lambda _: faults.kill(stage, other)) as restarts:
                draining = stage.cluster.drain(leaving)
    else:
        draining, restarts = stage.cluster.drain(leaving), []
    if draining.wait():
        raise Broken("drain", f"`farside drain` failed: {draining.stderr.read()}")
    if with_kill:
        stage.settle()
    else:
        restarts.append(faults.kill(stage, other))
    stage.record.write("moment", name="after a drain")
    restarts.append(faults.kill(stage, leaving))
    stage.read_back()
    for restart in restarts:
        restart()
    stage.cluster.wait_until_whole()
    stage.cluster.drain(leaving, "--cancel").wait()


def strangers(stage):
    """Garbage and silence from callers without the secret. The lenders' clients go on."""
    stage.fault("strangers")
    with contextlib.ExitStack() as stack:
        for address in stage.cluster.addresses() * 8:
            host, port = address.split(":")
            stranger = stack.enter_context(socket.create_connection((host, port), timeout=5))
            with contextlib.suppress(OSError):
                stranger.sendall(stage.random.randbytes(stage.random.choice([0, 3, 64, 1 << 16])))
        stage.sweep("write_field")
        stage.read_back()


def stop_etcd(stage, count):
    members = stage.random.sample(stage.cluster.members, count)
    killed = stage.random.random() < 0.5
    for member in members:
        member.kill() if killed else member.pause()
    stage.fault({1: "etcd member down", 2: "etcd without quorum", 3: "etcd down"}[count])
    return lambda: [member.start() if killed else member.resume() for member in members]


def etcd_away(count, seconds, stage):
    """Jobs go on: they read, write, sync and allocate."""
    back = time.monotonic() + seconds
    cure = stop_etcd(stage, count)
    stage.sweep("write")
    stage.wait(stage.ask_all(lambda _: [Operation(0, name, 1, 0, 32) for name in ("allocate", "zeros", "free")]))
    stage.sync()
    time.sleep(max(0, back - time.monotonic()))
    stage.read_back()
    cure()


def kill_while_etcd_is_away(stage):
    lender = stage.victim()
    cure = stop_etcd(stage, stage.random.choice([2, 3]))
    restart = faults.kill(stage, lender)
    stage.sweep("write_field")
    stage.sync()
    stage.read_back()
    cure()
    stage.cluster.wait_for_etcd()
    restart()


def etcd_restarts(disk, stage):
    """etcd comes back knowing nothing, or what it knew before a lender was replaced. No memory may go with it."""
    disks, old_disks = stage.folder / "disks", stage.folder / "old-disks"

    def restart_etcd(change_disks):
        for member in stage.cluster.members:
            member.kill()
            member.process.wait()
        change_disks()
        for member in stage.cluster.members:
            member.start()
        stage.settle()

    def put_back():
        shutil.rmtree(disks)
        old_disks.rename(disks) if disk == "old" else disks.mkdir()
        stage.fault(f"etcd back with an {disk} disk")

    if disk == "old":
        restart_etcd(lambda: subprocess.run(["cp", "-a", "--sparse=always", disks, old_disks], check=True))
        empty_restart(stage)
        stage.settle()
    restart_etcd(put_back)
    stage.read_back()


def fill_lenders(stage, job):
    """Allocates until refused, then uses all that was granted. Returns each table's size."""
    tables = {}
    for blocks in 128, 16:
        while job.run([Operation(0, "allocate", table := FIRST_SPARE_TABLE + len(tables), 0, blocks)])[0]:
            tables[table] = blocks
            if len(tables) > 200:
                raise Broken("capacity", "allocations are never refused")
    stage.fault("lenders full")
    stage.cluster.status()
    for table, blocks in tables.items():
        job.run(sweep("write", blocks, table))
    return tables


def lenders_full(with_repair, stage):
    job = stage.random.choice(stage.jobs)
    with stage.record.condition("troubled"):
        tables = fill_lenders(stage, job)
        if with_repair:
            repair_without_room(stage)
        for table, blocks in tables.items():
            job.run(sweep("read", blocks, table))
            job.run([Operation(0, "free", table)])
        again = [Operation(0, name, FIRST_SPARE_TABLE, 0, 128) for name in ("allocate", "zeros", "free")]
        wait_until(lambda: job.run(again)[0], "capacity", lambda: "freed memory is still not granted again")
        stage.settle()
    stage.read_back()


def repair_without_room(stage):
    """A first loss is repaired with no help, which uses up the room. So the second lender's successor must take its
    copies; and that dies too while it is being filled."""
    restart_first = faults.kill(stage, stage.victim())
    stage.settle()
    lender = stage.victim()
    restart = faults.kill(stage, lender)
    stage.record.write("moment", name="repair while full")
    asked = stage.ask_all(lambda job: job.sweep("read"))
    stage.linger(1)

    def kill_again(_):
        stage.record.write("moment", name="during repair")
        return faults.kill(stage, lender)

    with stage.on_traffic(lambda sender, to: is_lender(sender) and to == lender.name, kill_again, "repair") as cures:
        restart()
    cures[0]()
    restart_first()
    stage.wait(asked)
    stage.settle()


def is_compressed(stage, job):
    """Whether a read of the whole table brings fewer bytes from the lenders than cannot have been local."""
    sizes = []
    with stage.quiet():
        untap = stage.network.tap(lambda chunk: chunk.receiver == "job" and sizes.append(len(chunk.data)))
        job.run(job.sweep("read"))
        untap()
    return sum(sizes) < job.shape.blocks * BLOCK_BYTES - (job.shape.local_mib << 20)


def are_writes_compressed(stage: Any, job: Any) -> bool:
    """Whether a write of the whole table sends fewer bytes to the lenders than cannot have stayed local."""
    sizes: list[int] = []
    with stage.quiet():
        untap = stage.network.tap(lambda chunk: sizes.append(len(chunk.data) * (chunk.sender == "job")))
        job.run(job.sweep("write"))
        untap()
    return bool(sum(sizes) < job.shape.blocks * BLOCK_BYTES - (job.shape.local_mib << 20))


def compressible_cells(stage):
    """Scrambled cells travel as they are. These jobs' cells are compressed on the way, while the way is damaged."""
    stage.finish_jobs()
    stage.start_jobs(variants=programs.plain(stage.program_folder)[: stage.cluster.layout.jobs])
    stage.settle()
    if "avx2" in Path("/proc/cpuinfo").read_text():
        wait_until(lambda: is_compressed(stage, stage.jobs[0]), "coverage", lambda: "no reply has been compressed")
        wait_until(lambda: are_writes_compressed(stage, stage.jobs[0]), "coverage", lambda: "no write has been compressed")
    for name in ["bit-flip", "garbage", "half-written", "half-silent", "cut", "kill"]:
        under_load(ON_A_LENDER[name], stage)
        stage.settle()
    stage.finish_jobs()
    stage.start_jobs()


def catalogue():
    """Every scenario by name, and the names of those that take half a minute or so."""
    scenarios = {name: partial(under_load, fault) for name, fault in ON_A_LENDER.items()}
    for moment in during_write_back, during_sync, after_sync, during_repair, during_updates:
        for name in PASSING if moment is during_repair else ON_A_LENDER:
            scenarios[f"{name}-{moment.__name__.replace('_', '-')}"] = partial(moment, ON_A_LENDER[name])
    plain = [job_paused_during_repair, empty_restart, second_fault_after_repair, stale_copy_returns, both_copies_away]
    plain += [sync_with_one_lender, both_copies_lost, kill_while_etcd_is_away, strangers]
    plain += [shared_sync_with_one_lender, idle_sync_with_one_lender, operating.drain_taken_back]
    scenarios |= {scenario.__name__.replace("_", "-"): scenario for scenario in plain}
    scenarios |= {
        "job-paused": partial(job_paused, 2),
        "job-cut-off": partial(job_cut_off, 2),
        "etcd-member-down": partial(etcd_away, 1, 0),
        "etcd-without-quorum": partial(etcd_away, 2, 0),
        "etcd-down": partial(etcd_away, 3, 0),
        "etcd-empty-disk": partial(etcd_restarts, "empty"),
        "etcd-old-disk": partial(etcd_restarts, "old"),
        "holder-killed-after-sync": partial(holders_killed_after_sync, 2),
        "kill-after-drain": partial(drain, False),
        "kill-during-drain": partial(drain, True),
        "lenders-full": partial(lenders_full, False),
        "lenders-full-during-repair": partial(lenders_full, True),
    }
    lengthy = {
        "job-paused-long": partial(job_paused, 50),  # Beyond the grace: its connections still stand.
        "job-cut-off-long": partial(job_cut_off, 25),
        "restarts-while-suspended": partial(absence.rolling_restart, absence.suspend),
        "restarts-while-cut-off": restarts_while_cut_off,
        "etcd-down-long": partial(etcd_away, 3, 50),
        "lenders-apart": lenders_apart,
        "large-packets-lost": large_packets_lost,
        "each-holder-killed-after-sync": partial(holders_killed_after_sync, 100),
        "job-killed": job_killed,
        "job-given-up": partial(job_given_up, True),
        "job-without-agent-given-up": partial(job_given_up, False),
        "dead-lender-forgotten": operating.dead_lender_forgotten,
        "tls-switched-on": operating.tls_switched_on,
        "host-lost": operating.host_lost,
        "compressible-cells": compressible_cells,
    }
    return scenarios | lengthy, list(lengthy)
