"""Scenarios of what an operator does while jobs run: draining, retiring, and switching TLS on."""

import subprocess
from pathlib import Path

from . import faults
from .cluster import wait_until
from .job import PATIENCE_SECONDS
from .record import Broken
from .workload import FIRST_SPARE_TABLE, Operation


def agents(stage):
    """The processes that tell the jobs of the membership."""
    wanted = f"FARSIDE_SECRET_FILE={stage.cluster.secret}".encode()
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if (process / "cmdline").read_bytes().split(b"\0")[1:2] == [b"agent"] and wanted in (process / "environ").read_bytes():
                found.append(int(process.name))
        except OSError:
            continue
    return found


def agents_of(stage):
    """The agents, of which each job must have one."""
    if len(found := agents(stage)) < len(stage.jobs):
        raise Broken("coverage", "the jobs' agents were not found")
    return found


def drain(stage, lender, *options):
    draining = stage.cluster.drain(lender, *options)
    wait_until(lambda: draining.poll() is not None, "drain", lambda: "`farside drain` has not ended")
    if draining.returncode:
        raise Broken("drain", f"`farside drain` failed: {draining.stderr.read()}")


def used_bytes(status, lender):
    return next((listed["used_bytes"] for listed in status["lenders"] if listed["pid"] == lender.process.pid), None)


def drain_while_writing(stage, lender):
    asked = stage.ask_all(lambda job: job.sweep("write_field"))
    drain(stage, lender)
    stage.wait(asked)
    stage.cluster.wait_for_status(lambda status: used_bytes(status, lender) == 0, "drain", f"{lender.name} is not empty")


def terminate(stage, lender):
    lender.meant_to_run = False
    lender.process.terminate()
    stage.fault("lender terminated", lender.name)
    try:
        status = lender.process.wait(PATIENCE_SECONDS / 2)  # Before its own `--stop-timeout`.
    except subprocess.TimeoutExpired:
        raise Broken("drain", f"the jobs do not move their data off {lender.name}") from None
    if status:
        raise Broken("drain", f"{lender.name} stopped with status {status}, though the others had room")


def restart_each(stage, change=lambda _: None):
    """A rolling restart by SIGTERM. Each lender is changed while it is down."""
    for lender in stage.cluster.lenders:
        terminate(stage, lender)
        change(lender)
        lender.start()
        stage.settle()


def drain_taken_back(stage):
    """A drained lender is empty; after `--cancel` it is given data again."""
    lender, job = stage.victim(), stage.random.choice(stage.jobs)
    drain_while_writing(stage, lender)
    drain(stage, lender, "--cancel")

    def is_used_again():
        job.run([Operation(0, name, FIRST_SPARE_TABLE, 0, 64) for name in ("allocate", "write")])
        status = stage.cluster.status()
        job.run([Operation(0, name, FIRST_SPARE_TABLE, 0, 64) for name in ("read", "free")])
        return status and used_bytes(status, lender)

    wait_until(is_used_again, "drain", lambda: f"{lender.name} stays empty after `--cancel`")
    stage.read_back()


def dead_lender_forgotten(stage):
    cluster, lender = stage.cluster, stage.victim()
    restart = faults.kill(stage, lender)
    stage.settle()
    wait_until(lambda: not cluster.drain(lender, "--forget").wait(PATIENCE_SECONDS), "drain", lambda: "`--forget` fails")
    cluster.wait_for_status(lambda _: cluster.address(lender) not in cluster.listed, "drain", "it is still listed")
    stage.read_back()
    restart()


def host_lost(stage):
    """The lenders are started again, two to a host. Each host in turn then dies whole, which must lose nothing."""
    cluster = stage.cluster
    stage.finish_jobs()
    hosts = [cluster.lenders[first : first + 2] for first in range(0, len(cluster.lenders), 2)]
    for index, host in enumerate(hosts):
        for lender in host:
            lender.kill()
            lender.command[lender.command.index("--host") + 1] = f"host{index}"
            lender.start()
    cluster.wait_until_whole()
    stage.start_jobs()
    for host in hosts:
        stage.settle()
        with stage.record.condition("troubled"):
            stage.fault("a host of two lenders killed")
            with stage.uncounted():
                restarts = [faults.kill(stage, lender) for lender in host]
            stage.read_back()
            stage.settle()
            for restart in restarts:
                restart()


def looks_like_cells(data):
    """Cells of one version agree in their four low bytes. Cipher text has no such run."""
    middle = len(data) // 2
    return len(data) >= 1024 and any(len(set(data[start : start + 256 : 8])) == 1 for start in range(middle, middle + 8))


def is_overheard(stage):
    """Listens to the lenders' links while the jobs write, sync and read everything."""
    overheard = []

    def listen(chunk):
        if not overheard and faults.is_lender(chunk.connection.nodes[1]) and looks_like_cells(chunk.data):
            overheard.append(chunk)

    untap = stage.network.tap(listen)
    stage.sweep("write")
    stage.sync()
    stage.sweep("read")
    untap()
    return bool(overheard)


def tls_switched_on(stage):
    """Lenders are drained and restarted with TLS one at a time, so that for a while only some have it. It stays on."""
    in_the_clear = [lender for lender in stage.cluster.lenders if lender.environment.get("FARSIDE_TLS") != "true"]
    if in_the_clear and not is_overheard(stage):
        raise Broken("coverage", "the eavesdropper hears nothing even without TLS")
    for lender in in_the_clear:
        drain_while_writing(stage, lender)
        lender.kill()
        lender.environment["FARSIDE_TLS"] = "true"
        lender.start()
        stage.settle()
    if is_overheard(stage):
        raise Broken("tls", "a heap's cells crossed the network in the clear")
