"""Tours: each takes one special kind of job through the main faults, and through every way of giving memory back."""

import contextlib
import signal
from functools import partial
from pathlib import Path

from . import faults, fleet, operating, programs, scenarios, shortcuts
from .cluster import LENDERS, Layout, wait_until
from .job import PATIENCE_SECONDS, Shape
from .record import Broken
from .workload import BLOCK_BYTES, FIELDS, SHARING, SYNC, Operation, together

INVERSE = 0xF1DE83E19937733D  # It unscrambles the clients' cells.
SAMPLE_SPACING_BYTES = 128 << 10


def lender_resized(stage):
    """A lender shrinks under load, and another dies while the copies move."""
    lender, other = stage.random.sample(stage.cluster.holders()[:4], 2)
    capacity = lender.command[lender.command.index("--capacity") + 1]
    shrinking = stage.cluster.operate("resize", lender, after=["16MiB"])
    stage.fault("lender resized", lender.name)
    stage.linger(0.05, 0.2, 0.5)
    restart = faults.kill(stage, other)
    stage.read_back()
    restart()
    expect_success(shrinking)
    stage.cluster.wait_for_status(
        lambda status: operating.used_bytes(status, lender) in range((16 << 20) + 1), "drain", f"{lender.name} has not shrunk"
    )
    expect_success(stage.cluster.operate("resize", lender, after=[capacity]))


def expect_success(command):
    wait_until(lambda: command.poll() is not None, "drain", lambda: "`farside resize` has not ended")
    if command.returncode:
        raise Broken("drain", f"`farside resize` failed: {command.stderr.read()}")


def lender_terminated(stage):
    """After SIGTERM a lender drains. Data has two copies when it has gone, so another may die at that moment."""
    lender, other = stage.random.sample(stage.cluster.holders()[:4], 2)
    lender.meant_to_run = False
    lender.process.send_signal(signal.SIGTERM)
    stage.fault("lender terminated", lender.name)
    asked = stage.ask_all(lambda job: job.sweep("write_field"))
    lender.process.wait(PATIENCE_SECONDS)
    restart = faults.kill(stage, other)
    stage.wait(asked)
    stage.read_back()
    restart()
    lender.start()


NAMED_STOPS = """kill pause partition empty-restart kill-during-write-back pause-during-repair second-fault-after-repair
    stale-copy-returns bit-flip kill-during-updates kill-during-drain kill-after-drain job-cut-off
    restarts-while-suspended""".split()


def tour(stage, shape, variants, prepare=lambda: None):
    """Returns the jobs, which have ended."""
    stops = {name: scenarios.catalogue()[0][name] for name in NAMED_STOPS}
    stops |= {"lender-resized": lender_resized, "lender-terminated": lender_terminated}
    stage.finish_jobs()
    stage.wait_for_reclaim()
    stage.start_jobs(shape, variants)
    for name in stage.random.sample(list(stops), len(stops)):
        stage.settle()
        stage.record.write("scenario", name=name)
        prepare()
        stops[name](stage)
    stage.settle()
    jobs = list(stage.jobs)
    stage.finish_jobs()
    return jobs


def python_job(stage):
    """The interpreter's and numpy's code take a part of the budget, so both it and the table are twice the usual."""
    tour(stage, Shape(blocks=2 * Shape.blocks, local_mib=2 * Shape.local_mib), [programs.python(stage.program_folder)])


def governed(governor, stage):
    """The general tier fetches through the shared cache, and only planned loops gather. So `--stats` shows which ran."""

    def queue_random_accesses():
        for name in stage.random.choices(["gather", "scatter", "echo", "tally", "bump"], k=6):
            field = stage.random.randrange(FIELDS)
            stage.ask_all(lambda job: [part._replace(field=field) for part in job.sweep(name)])

    expected = {"shared"} if governor == "general" else {"shared", "gather"}
    for job in tour(stage, Shape(), programs.governed(stage.program_folder, governor), queue_random_accesses):
        if job.kinds_used() & {"shared", "gather"} != expected:
            raise Broken("coverage", f"{job.name} ({job.variant}) used these kinds of section: {job.kinds_used()}")


def packed_replies(stage):
    def await_packing():
        if "avx2" in Path("/proc/cpuinfo").read_text():
            job = stage.jobs[0]
            wait_until(lambda: scenarios.is_compressed(stage, job), "coverage", lambda: "no reply has been compressed")

    tour(stage, Shape(), programs.plain(stage.program_folder), await_packing)


def bytes_in_columns(lender):
    """Samples a lender's memory for places where a cell is followed by the same field of the next row."""
    pid, samples = lender.process.pid, 0
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for span, rights, *_ in map(str.split, Path(f"/proc/{pid}/maps").read_text().splitlines()):
            start, end = (int(edge, 16) for edge in span.split("-"))
            for address in range(start, end, SAMPLE_SPACING_BYTES) if rights.startswith("rw") else ():
                with contextlib.suppress(OSError):
                    memory.seek(address)
                    first, second = memoryview(memory.read(16)).cast("Q")
                    samples += ((second - first) * INVERSE + (1 << 31)) % (1 << 64) >> 32 == FIELDS
    return samples * SAMPLE_SPACING_BYTES


def scan_until_transposed(stage):
    """Until the lenders hold more in columns than one table: far more than their buffers for replies could."""

    def is_transposed():
        stage.wait(stage.ask_all(lambda job: job.sweep("read_field") * 2))
        return sum(map(bytes_in_columns, stage.cluster.lenders)) > Shape.blocks * BLOCK_BYTES

    with stage.quiet():
        stage.sync()
        wait_until(is_transposed, "coverage", lambda: "the lenders do not keep the scanned tables in columns")
    stage.record.write("moment", name="with records in columns")


def transposed_records(stage):
    """Before each fault, columns are gathered from and rewritten in some way, and then scanned until they are columns again."""

    def prepare():
        scan_until_transposed(stage)
        field, span = stage.random.randrange(FIELDS), (stage.random.randrange(Shape.blocks - 48), 48)
        names = stage.random.sample(["scatter", "echo", "write_field", "bump_field", "poke", "write", "write_tile"], 3)
        for name in ["gather", *names, "gather", "read_field"]:
            stage.wait(stage.ask_all(lambda _: [Operation(0, name, 0, *span, field), *SYNC]))
        stage.wait(stage.ask_all(lambda _: together(stage.random.choice(SHARING), *span, field)))
        stage.wait(stage.ask_all(lambda job: [part._replace(field=field) for part in job.sweep("read_field")]))
        scan_until_transposed(stage)

    tour(stage, Shape(), programs.governed(stage.program_folder, ""), prepare)


TOURS = {
    "python-job": python_job,
    "general-tier": partial(governed, "general"),
    "changing-tiers": partial(governed, "restless"),
    "packed-replies": packed_replies,
    "transposed-records": transposed_records,
    "kept-fields": shortcuts.kept_fields,
    "zero-pages": shortcuts.zero_pages,
    "appends-in-flight": shortcuts.appends_in_flight,
    "long-sweeps": shortcuts.long_sweeps,
    "few-partners": fleet.few_partners,
    "racks-lost": fleet.racks_lost,
    "replaced-jobs": fleet.replaced_jobs,
}
# For the tours that need more room than the usual lenders have, or more lenders.
LAYOUTS = dict.fromkeys(["zero-pages", "replaced-jobs"], Layout([(f"lender{index}", 320) for index in range(LENDERS)]))
LAYOUTS["long-sweeps"] = Layout([(f"lender{index}", 1100) for index in range(4)], jobs=1)
LAYOUTS["few-partners"] = Layout([(f"lender{index}", 224) for index in range(16)])
LAYOUTS["racks-lost"] = Layout([(f"lender{index}", 160) for index in range(12)])
