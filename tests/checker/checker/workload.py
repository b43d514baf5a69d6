"""Rounds of operations for the clients. A round has no data race, so every read has exactly one right answer."""

import random
from typing import NamedTuple

THREADS = 4
FIELDS = 8
BLOCK_ROWS = 4096
BLOCK_PICKS = 64
BLOCK_BYTES = BLOCK_ROWS * FIELDS * 8
MAX_BLOCKS = 1024 * THREADS  # In a table, as a client's thread has room for the picks of 1,024.
MAIN_TABLE = 0
INDEX_BLOCKS = 16
MUTEX_FIELDS = 5
FIRST_SPARE_TABLE = 1 + THREADS  # Each thread has a scratch table of its own.

ON_ROWS = ["write", "read", "partition", "write_tile", "read_tile", "write_kernel", "read_kernel"]
ON_A_FIELD = ["write_field", "read_field", "scatter", "gather", "echo", "tally", "poke", "peek"]
READS = ["read", "read_tile", "read_kernel", "read_field", "gather", "tally", "peek"]
SHARING = ["bump_locked", "bump_cas", "regroup"]
UNPROFILED = {"poke", "peek", "write_kernel", "read_kernel"}  # These stay out of the plan, and so run on faults.


class Operation(NamedTuple):
    thread: int
    name: str
    table: int = MAIN_TABLE
    first: int = 0
    blocks: int = 0
    field: int = 0


SYNC = [Operation(0, "sync")]


def number(operations, first_id):
    """Gives each operation an id, and a version that is above any that earlier ones can have left."""
    return [[index, *operation, index + 1] for index, operation in enumerate(operations, first_id)]


def script(numbered):
    return "".join(" ".join(map(str, operation)) + "\n" for operation in numbered) + "go\n"


def sweep(name, blocks, table=MAIN_TABLE):
    """The threads share one pass over a whole table."""
    edges = [blocks * thread // THREADS for thread in range(THREADS + 1)]
    return [Operation(thread, name, table, edges[thread], edges[thread + 1] - edges[thread]) for thread in range(THREADS)]


def together(name, first, blocks, field):
    """All threads do the same to the same cells; but `regroup` takes no lock, so there each has a neighbouring field."""
    fields = [(field + thread) % FIELDS if name == "regroup" else field for thread in range(THREADS)]
    return [Operation(thread, name, MAIN_TABLE, first, blocks, fields[thread]) for thread in range(THREADS)]


def latched(first, blocks, field):
    """Bumps under mutexes that lie in the rows themselves, then writes the cells that those took the place of."""
    mending = [Operation(lost % THREADS, "scatter", MAIN_TABLE, first, blocks, lost) for lost in range(MUTEX_FIELDS)]
    return together("bump_latched", first, blocks, field) + mending


def with_indexes(operations):
    """Each thread has a scratch table meanwhile, in which `select` looks its rows up."""

    def to_each(name):
        return [Operation(thread, name, 1 + thread, 0, INDEX_BLOCKS) for thread in range(THREADS)]

    return to_each("allocate") + to_each("write") + operations + to_each("free")


def tuning_script(blocks):
    rounds = [[Operation(0, "allocate", blocks=blocks)], sweep("zeros", blocks), sweep("write", blocks)]
    rounds += [sweep(name, blocks) for name in ON_ROWS if name not in UNPROFILED]
    for name in ON_A_FIELD + ["bump"]:
        repeats = 8 if name in ("scatter", "gather", "echo", "bump") else 1
        if name not in UNPROFILED:
            rounds += [[Operation(thread, name, 0, 0, blocks, thread) for thread in range(THREADS)]] * repeats
    rounds += [[Operation(thread, name, blocks=4) for thread in range(THREADS)] for name in ("build_list", "walk_list")]
    rounds += [sweep("deal", blocks)] + [together(name, 0, blocks, 0) for name in SHARING + ["select"]] * 8
    rounds += [latched(0, blocks, MUTEX_FIELDS), together("follow", 0, blocks, 0)] * 8 + [sweep("bump_field", blocks)]
    return "".join(script(number(operations, 0)) for operations in rounds)


class Load:
    """An endless, seeded series of rounds, in which the same cells pass from one kind of section to another."""

    def __init__(self, seed, blocks):
        self.random = random.Random(seed)
        self.blocks = blocks
        self.rounds = 0
        self.interludes = random.Random(f"interludes {seed}")

    def next_round(self):
        if self.interludes.random() < 0.1:
            return self.interlude()
        shapes = [self.own_blocks] * 3 + [self.own_fields] * 3 + [self.readers, self.counters, self.allocations]
        self.rounds += 1
        if self.rounds % 4 == 0:
            shapes = [self.sharers] * 3 + [self.selections, self.dealers]
        operations = self.random.choice(shapes)()
        if self.random.random() < 0.3:
            operations.insert(self.random.randrange(len(operations) + 1), Operation(self.random.randrange(THREADS), "sync"))
        return operations

    def interlude(self):
        """A round with draws of its own, so that the others of a seed stay the same with or without it."""
        blocks = self.interludes.choice([1, 8, 24])
        span = self.interludes.randint(0, self.blocks - blocks), blocks
        field = self.interludes.randrange(MUTEX_FIELDS, FIELDS)
        own = [Operation(thread, "bump_field", MAIN_TABLE, *span, (field + thread) % FIELDS) for thread in range(THREADS)]
        check = [operation._replace(name="read_field") for operation in own]
        return self.interludes.choice([latched(*span, field), together("follow", *span, field), own + check])

    def span(self, begin, end):
        blocks = min(end - begin, self.random.choice([1, 3, 8, 24, 64]))
        return self.random.randint(begin, end - blocks), blocks

    def series(self, thread, names, span, fields):
        """A few operations on the same blocks, so that each meets what the last has left in its buffers."""
        chosen = self.random.choices(names, k=self.random.randint(1, 3))
        return [Operation(thread, name, MAIN_TABLE, *span, self.random.choice(fields)) for name in chosen]

    def own_blocks(self):
        edges = [0, *sorted(self.random.sample(range(1, self.blocks), THREADS - 1)), self.blocks]
        spans = [self.span(begin, end) for begin, end in zip(edges, edges[1:])]
        self.random.shuffle(spans)
        fields = [self.random.randrange(FIELDS)]
        return [op for thread in range(THREADS) for op in self.series(thread, ON_ROWS + ON_A_FIELD, spans[thread], fields)]

    def own_fields(self):
        """All threads work in the same rows, on neighbouring words."""
        span, fields = self.span(0, self.blocks), self.random.sample(range(FIELDS), THREADS)
        return [op for thread in range(THREADS) for op in self.series(thread, ON_A_FIELD, span, [fields[thread]])]

    def readers(self):
        spans = [self.span(0, self.blocks) for _ in range(THREADS)]
        return [op for thread in range(THREADS) for op in self.series(thread, READS, spans[thread], range(FIELDS))]

    def counters(self):
        """All threads add to the same cells."""
        name, span = self.random.choice(["bump", "bump", "bump_atomic"]), self.span(0, self.blocks)
        field = self.random.randrange(FIELDS)
        return [Operation(thread, name, MAIN_TABLE, *span, field) for thread in range(THREADS)]

    def sharers(self):
        name, span, field = self.random.choice(SHARING), self.span(0, self.blocks), self.random.randrange(FIELDS)
        operations = together(name, *span, field)
        if name == "regroup":  # The field is the thread's own, so any other kind of section may follow.
            operations += [op for own in operations for op in self.series(own.thread, ON_A_FIELD, span, [own.field])]
        return operations

    def selections(self):
        blocks = self.random.choice([24, 64])
        first = self.random.randint(0, self.blocks - blocks)
        operations = together("select", first, blocks, self.random.randrange(FIELDS))
        return with_indexes(operations) if self.random.random() < 0.5 else operations

    def dealers(self):
        operations = []
        for share in sweep("deal", self.blocks):
            first, blocks = self.span(share.first, share.first + share.blocks)
            operations.append(share._replace(first=first, blocks=blocks))
            operations += self.series(share.thread, READS, (first, blocks), range(FIELDS))
        return operations

    def allocations(self):
        """One thread takes a table through its whole life, while the others use small objects."""
        owner, before, after = self.random.randrange(THREADS), self.random.randint(1, 32), self.random.randint(1, 32)
        life = [("allocate", before), ("zeros", before), ("write", before), ("resize", after)]
        life += [("read", min(before, after)), ("free", 0)]
        operations = [Operation(owner, name, 1 + owner, 0, blocks) for name, blocks in life]
        for thread in set(range(THREADS)) - {owner}:
            operations += [Operation(thread, "walk_list"), Operation(thread, "build_list", blocks=self.random.randint(1, 8))]
        return operations
