"""Faults beside the runtime's shortcuts: fields that it keeps, zeros that it does not move, appends that it does not wait for,
and long sweeps that it fetches in large pieces.

Each scenario first shows from outside that its shortcut is taken. It then changes the data in every way that must end it.
"""

import json
import time
from collections.abc import Callable, Iterator
from functools import partial

from . import programs
from .cluster import Node, wait_until
from .faults import ON_A_LENDER, is_lender
from .job import Job, Shape, Variant
from .network import Chunk
from .record import Broken
from .stage import Stage
from .workload import BLOCK_BYTES, FIELDS, FIRST_SPARE_TABLE, MAIN_TABLE, MAX_BLOCKS, SHARING, SYNC, THREADS, Operation

Round = list[Operation]
Fault = Callable[[Stage, Node], Callable[[], object]]

FAULTS = ["kill", "pause", "partition", "slow", "apart", "half-written"]
ROW_WRITES = ["write", "partition", "deal", "write_tile", "write_kernel"]
FIELD_WRITES = ["write_field", "scatter", "echo", "poke"]
SPARSE_BLOCKS, SPACING_BLOCKS = 96, 8
HOLD_SECONDS = 0.7


def replace_jobs(stage: Stage, jobs: list[tuple[Variant, Shape]]) -> None:
    stage.finish_jobs()
    stage.wait_for_reclaim()
    for variant, shape in jobs:
        stage.launch(variant, shape)
    for job in stage.jobs:
        job.fill()


def each_fault(stage: Stage) -> Iterator[Fault]:
    """In a shuffled order, with the cluster whole and the usual load between them."""
    for name in stage.random.sample(FAULTS, len(FAULTS)):
        stage.settle()
        yield ON_A_LENDER[name]


def strike_during(stage: Stage, fault: Fault, make_rounds: Callable[[Job], list[Round]]) -> None:
    """The fault meets a lender that the rounds are using, and lasts until they are done."""

    def strike(chunk: Chunk) -> Callable[[], object]:
        return fault(stage, stage.cluster.named(chunk.receiver))

    with stage.on_traffic(lambda sender, receiver: sender == "job" and is_lender(receiver), strike, "write") as cures:
        asked = [(job, job.ask(operations)) for job in stage.jobs for operations in make_rounds(job)]
    stage.wait(asked)
    cures[0]()


def fetched_bytes(job: Job) -> int:
    """From `--stats`, once the job has written it twice more: the first may have been on its way."""
    seen = set()

    def is_fresh() -> bool:
        seen.add(job.stats.stat().st_mtime_ns)
        return len(seen) > 2

    wait_until(is_fresh, "statistics", lambda: f"{job.name} no longer writes its `--stats`")
    return int(json.loads(job.stats.read_text())["fetched_bytes"])


def fetched_by(job: Job, operations: Round) -> int:
    before = fetched_bytes(job)
    job.run(operations)
    return fetched_bytes(job) - before


def scan(job: Job, field: int) -> Round:
    return [part._replace(field=field) for part in job.sweep("read_field")]


def keeps_a_field(job: Job, field: int) -> bool:
    """Whether scans fetch less than the field of those rows that cannot be local."""
    scans, far_bytes = 40, job.shape.blocks * BLOCK_BYTES - (job.shape.local_mib << 20)
    return fetched_by(job, scan(job, field) * scans) < scans * far_bytes // FIELDS


def kept_fields(stage: Stage) -> None:
    """Between scans of one field, it or a neighbour is updated in every way."""
    field = stage.random.randrange(FIELDS)

    def scans_and_updates(job: Job) -> list[Round]:
        names, rounds = [*ROW_WRITES, *FIELD_WRITES, *SHARING, "bump", "bump_atomic", "bump_field"], []
        for name in stage.random.sample(names, len(names)):
            span = stage.random.randrange(job.shape.blocks - 24), stage.random.choice([1, 8, 24])
            beside = Operation(stage.random.randrange(THREADS), "bump_field", MAIN_TABLE, *span, (field + 1) % FIELDS)
            update = Operation(stage.random.randrange(THREADS), name, MAIN_TABLE, *span, field)
            rounds += [scan(job, field) * 3, [beside, *scan(job, field)], [update], scan(job, field)]
        return rounds

    replace_jobs(stage, [(variant, Shape()) for variant in programs.governed(stage.program_folder, "")])
    with stage.quiet():
        for job in stage.jobs:
            wait_until(partial(keeps_a_field, job, field), "coverage", lambda: "a field is fetched for each scan")
    for fault in each_fault(stage):
        strike_during(stage, fault, scans_and_updates)


def on_each_stretch(name: str, first: int, blocks: int, field: int = 0) -> Round:
    """The sparse table has data in the first block of each stretch, and zeros in the others."""
    starts = enumerate(range(0, SPARSE_BLOCKS, SPACING_BLOCKS))
    return [Operation(index % THREADS, name, FIRST_SPARE_TABLE, start + first, blocks, field) for index, start in starts]


def make_sparse_table(job: Job) -> list[Round]:
    """All of it is touched by faults, and then pushed out by the main table."""
    touches = on_each_stretch("write_kernel", 0, 1) + on_each_stretch("zeros", 1, SPACING_BLOCKS - 1)
    return [[Operation(0, "allocate", FIRST_SPARE_TABLE, 0, SPARSE_BLOCKS)], touches, job.sweep("read_kernel") * 2]


def skips_zeros(job: Job) -> bool:
    """Whether a read of the sparse table fetches its data, which has therefore left, but under half of the whole."""
    for operations in make_sparse_table(job):
        job.run(operations)
    fetched = fetched_by(job, on_each_stretch("read", 0, 1) + on_each_stretch("zeros", 1, SPACING_BLOCKS - 1))
    job.run([Operation(0, "free", FIRST_SPARE_TABLE)])
    return SPARSE_BLOCKS // SPACING_BLOCKS <= fetched // BLOCK_BYTES < SPARSE_BLOCKS // 2


def zero_pages(stage: Stage) -> None:
    """Zeros that have left are written over in every way, and read by faults. Python's data also becomes zeros again."""
    folder = stage.program_folder
    python = programs.python(folder)

    def fill_the_zeros(job: Job) -> list[Round]:
        field, writes, reads = stage.random.randrange(FIELDS), [], on_each_stretch("zeros", SPACING_BLOCKS - 1, 1)
        for block, name in enumerate(stage.random.sample(ROW_WRITES + FIELD_WRITES, SPACING_BLOCKS - 2), 1):
            writes += on_each_stretch(name, block, 1, field)
            reads += on_each_stretch("read_kernel" if name in ROW_WRITES else "peek", block, 1, field)
        writes += on_each_stretch("clear", 0, 1) if job.variant is python else []
        reads += on_each_stretch("zeros" if job.variant is python else "read_kernel", 0, 1)
        return [*make_sparse_table(job), writes, reads, job.sweep("read_kernel"), reads, [Operation(0, "free", FIRST_SPARE_TABLE)]]

    compiled = [(Variant(folder / "c.untuned"), Shape()), (programs.tuned(folder, stage.random.randrange(2)), Shape())]
    replace_jobs(stage, [*compiled, (python, Shape(blocks=448, local_mib=96))])
    with stage.quiet():
        wait_until(lambda: skips_zeros(stage.jobs[0]), "coverage", lambda: "pages of zeros are fetched")
    for fault in each_fault(stage):
        strike_during(stage, fault, fill_the_zeros)


def append_unheard(stage: Stage, job: Job) -> Node | None:
    """Fills a new table while large packets to lenders are held. If the loop ends before any arrives, returns a lender that awaits one."""
    receivers: list[str] = []

    def hold(chunk: Chunk) -> None:
        if is_lender(chunk.receiver) and len(chunk.data) > 4000:
            chunk.due = due
            receivers.append(chunk.receiver)

    job.run([Operation(0, "free", FIRST_SPARE_TABLE), Operation(0, "allocate", FIRST_SPARE_TABLE, 0, job.shape.blocks), *SYNC])
    due = time.monotonic() + HOLD_SECONDS
    untap = stage.network.tap(hold)
    job.run([Operation(0, stage.random.choice(["write", "partition", "deal"]), FIRST_SPARE_TABLE, 0, 1)])
    untap()
    return stage.cluster.named(receivers[0]) if receivers and time.monotonic() < due else None


def appends_in_flight(stage: Stage) -> None:
    """A loop has ended, but its writes have reached nobody. One of their lenders fails, and another thread uses the table."""

    def on_the_block(*names: str) -> Round:
        return [Operation(1, name, FIRST_SPARE_TABLE, 0, Shape.blocks if name == "allocate" else 1) for name in names]

    uses = [on_the_block(name) for name in ("read", "read_field", "read_tile", "gather", "peek", "read_kernel")]
    uses += [on_the_block(name, "read") for name in ("write", "scatter", "bump_cas", "sync", "resize")]
    uses += [on_the_block("free", "allocate", "sync", "zeros")]
    stage.random.shuffle(uses)
    replace_jobs(stage, [(Variant(stage.program_folder / f"{language}.tuned"), Shape()) for language in ("c", "rust")])
    job, rust_job = stage.jobs
    while uses:
        for fault in each_fault(stage):
            with stage.quiet():
                # The Rust client fills a new table by faults first, so its loop need not end before its writes arrive.
                append_unheard(stage, rust_job)
                lender = wait_until(lambda: append_unheard(stage, job), "coverage", lambda: "each loop waits for its appends")
                stage.record.write("moment", name="with appends in flight")
                cure = fault(stage, lender)
                job.run(uses[-1])
                rust_job.run(uses.pop())
            cure()


def longest_stream_bytes(job: Job) -> int:
    """The largest piece in which any of the job's streams fetches, by `--stats`."""
    fetched_bytes(job)
    return max(section["line_bytes"] for section in json.loads(job.stats.read_text())["sections"] if section["kind"] == "stream")


def long_sweeps(stage: Stage) -> None:
    """In the usual small budget a stream has no room for large pieces. Here each fault meets the replies to a sweep of 1 GiB."""
    stage.sweep("read")
    usual_bytes = longest_stream_bytes(stage.jobs[0])
    replace_jobs(stage, [(programs.tuned(stage.program_folder, 0), Shape(blocks=MAX_BLOCKS, local_mib=640))])
    for name in stage.random.sample(names := [*FAULTS, "cut", "half-silent", "bit-flip"], len(names)):
        stage.settle()
        stage.sweep("write")

        def strike(chunk: Chunk, name: str = name) -> Callable[[], object]:
            return ON_A_LENDER[name](stage, stage.cluster.named(chunk.sender))

        with stage.quiet():
            with stage.on_traffic(lambda sender, receiver: is_lender(sender) and receiver == "job", strike, "reply") as cures:
                asked = stage.ask_all(lambda job: job.sweep("read"))
            stage.wait(asked)
            cures[0]()
    if longest_stream_bytes(stage.jobs[0]) <= usual_bytes:
        raise Broken("coverage", "no stream has fetched larger pieces than in a small budget")
