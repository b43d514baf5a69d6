"""Checks a record against the promises. It sees nothing but the record.

Every cell holds its own position and a version, and a cell's version only rises. A read answers with how many cells it
saw, the sum of their versions, and how many were not that cell's at all. So one stale cell lowers the sum and nothing can
make up for it, and a torn, zeroed or misplaced cell does not decode.

Conditions in the record:
  isolated     the jobs can reach at most one lender, even by way of another
  troubled     more than the one failure that the promises cover, or no room: a sync or an allocation may be refused
  overlapping  several faults at once, all of which pass: an allocation may be refused, but no sync
  lost         both copies of some data are gone for good
"""

import errno
from collections import Counter
from dataclasses import dataclass, field

from .workload import BLOCK_BYTES, BLOCK_PICKS, BLOCK_ROWS, FIELDS

WRITES = {"write", "partition", "write_tile", "write_kernel", "write_field", "scatter", "poke", "echo", "deal", "clear"}
BUMPS = {"bump", "bump_atomic", "bump_locked", "bump_cas", "regroup", "bump_latched", "bump_field"}
BUMPS_ONCE = {"select", "follow"}  # All threads do these in a round, and bump once between them.
ON_ONE_FIELD = {"write_field", "read_field", "tally"}
ON_PICKS = {"scatter", "gather", "echo", "poke", "peek"} | BUMPS | BUMPS_ONCE
UNREACHABLE_STATUS = 69


@dataclass
class Verdict:
    violations: list = field(default_factory=list)
    faults: Counter = field(default_factory=Counter)
    moments: Counter = field(default_factory=Counter)
    counts: Counter = field(default_factory=Counter)
    sections: Counter = field(default_factory=Counter)

    def add(self, other):
        self.violations += other.violations
        for name in ("faults", "moments", "counts", "sections"):
            getattr(self, name).update(getattr(other, name))


class Table:
    """The version of each block's cells, by field, for its picked rows and for the others."""

    def __init__(self, blocks):
        self.blocks = 0
        self.picked, self.others = ([[] for _ in range(FIELDS)] for _ in range(2))
        self.resize(blocks)

    def resize(self, blocks):
        for versions in self.picked + self.others:
            versions[:] = (versions + [0] * blocks)[:blocks]
        self.blocks = blocks

    def columns(self, name, chosen_field):
        """The version lists that an operation touches, each with its number of cells a block."""
        for index in [chosen_field] if name in ON_PICKS | ON_ONE_FIELD else range(FIELDS):
            yield self.picked[index], BLOCK_PICKS
            if name not in ON_PICKS:
                yield self.others[index], BLOCK_ROWS - BLOCK_PICKS


class Heap:
    """What one job's memory must hold."""

    def __init__(self, start):
        self.start = start
        self.tables, self.lists, self.asked = {}, {}, {}
        self.asked_in_isolation = self.excused = self.may_fail_sync = self.syncing = self.has_selected = False


class Judge:
    def __init__(self):
        self.verdict = Verdict()
        self.heaps = {}
        self.conditions = Counter()
        self.capacity_bytes = None
        self.scenario = "the start"

    def violation(self, promise, message):
        self.verdict.violations.append(f"[{promise}] in {self.scenario}: " + " | ".join(message.strip().splitlines()))

    def on_cluster(self, event):
        self.capacity_bytes = event["capacity_bytes"]

    def on_scenario(self, event):
        self.scenario = event["name"]

    def on_fault(self, event):
        if event["counted"]:
            self.verdict.faults[event["kind"]] += 1
            self.verdict.moments["with a sync under way"] += any(heap.syncing for heap in self.heaps.values())

    def on_moment(self, event):
        self.verdict.moments[event["name"]] += 1

    def on_broken(self, event):
        self.violation(event["promise"], event["message"])

    def on_begin(self, event):
        self.conditions[event["condition"]] += 1
        for heap in self.heaps.values():
            heap.excused = True
            heap.may_fail_sync |= event["condition"] != "overlapping"

    def on_end(self, event):
        self.conditions[event["condition"]] -= 1
        if event["condition"] == "isolated":
            for heap in self.heaps.values():
                heap.asked_in_isolation = False

    def on_status(self, event):
        for lender in event["lenders"]:
            if lender["used_bytes"] > lender["capacity_bytes"]:
                self.violation("capacity", f"a lender is overcommitted: {lender}")
        # A copy that moves within its host is there twice for a moment. That shows only if the other host's has failed meanwhile.
        if same_host_bytes := event.get("same_host_bytes"):
            if not any(self.conditions.values()):
                self.violation("saved", f"{same_host_bytes} bytes have both copies on one host")
            elif same_host_bytes > event["under_replicated_bytes"]:
                self.violation("status", f"copies on one host are not counted as under-replicated: {event}")

    def on_start(self, event):
        self.heaps[event["job"]] = Heap(event)

    def on_round(self, event):
        heap = self.heaps[event["job"]]
        heap.asked = {operation[0]: operation[1:] for operation in event["operations"]}
        heap.asked_in_isolation = self.conditions["isolated"] > 0
        heap.has_selected = False
        heap.excused = any(self.conditions.values())
        heap.may_fail_sync = any(count for name, count in self.conditions.items() if name != "overlapping")

    def on_syncing(self, event):
        self.heaps[event["job"]].syncing = True

    def on_done(self, event):
        if unanswered := self.heaps[event["job"]].asked:
            self.violation("latest", f"{event['job']} skipped {unanswered}")

    def on_answer(self, event):
        heap = self.heaps[event["job"]]
        operation = heap.asked.pop(event["id"])
        thread, name, table, first, blocks, chosen_field, version = operation
        answer = event["count"], event["sum"], event["bad"]
        subject = f"{event['job']} ({heap.start['variant']}), operation {event['id']} {operation}"
        self.verdict.counts["operations"] += 1
        if name == "sync":
            return self.check_sync(heap, answer, subject)
        if name == "allocate" or name == "resize" and table in heap.tables:
            return self.check_allocation(heap, table, blocks, answer, subject)
        if name == "build_list":
            heap.lists[thread] = answer[0], version
            if answer[0] != blocks * BLOCK_ROWS and not heap.excused:
                self.violation("one failure", f"{subject}: a small object was refused while there was room")
            return None
        expected = self.apply(heap, thread, name, table, slice(first, first + blocks), chosen_field, version)
        self.verdict.counts.update({"reads": int(expected[0] > 0), "cells read": expected[0]})
        if answer != expected:
            what = f"{answer[2]} cells are torn, zeroed or another's" if answer[2] else "stale"
            self.violation("latest", f"{subject}: {what}: (cells, sum of versions, bad) is {answer}, not {expected}")
        return None

    @staticmethod
    def apply(heap, thread, name, table, span, chosen_field, version):
        """Carries an operation out on the model, and returns the right answer."""
        blocks = span.stop - span.start
        if name == "free" or table not in heap.tables:
            heap.tables.pop(table, None)
            return 0, 0, 0
        if name == "walk_list":
            nodes, built = heap.lists.get(thread, (0, 0))
            return 3 * nodes, 3 * nodes * built, 0
        bumps = name in BUMPS or name in BUMPS_ONCE and not heap.has_selected
        heap.has_selected |= name in BUMPS_ONCE
        count = total = 0
        for versions, cells in heap.tables[table].columns(name, chosen_field):
            if name in WRITES:
                versions[span] = [0 if name == "clear" else version] * blocks
            if bumps:
                versions[span] = [old + 1 for old in versions[span]]
            if name in ("echo", "regroup") or name not in WRITES | BUMPS:
                count, total = count + cells * blocks, total + cells * sum(versions[span])
        return count, total, 0

    def check_sync(self, heap, answer, subject):
        heap.syncing = False
        succeeded, error, _ = answer
        self.verdict.counts["syncs" if succeeded else "syncs refused"] += 1
        if succeeded and heap.asked_in_isolation and heap.tables:
            self.violation("saved", f"{subject}: succeeded, though only one lender can have answered")
        if not succeeded and not (heap.may_fail_sync and error):
            self.violation("saved", f"{subject}: failed with errno {error}")

    def check_allocation(self, heap, table, blocks, answer, subject):
        granted, error, _ = answer
        self.verdict.counts["allocations" if granted else "allocations refused"] += 1
        if not granted:
            if error != errno.ENOMEM:
                self.violation("capacity", f"{subject}: refused with errno {error}")
            if not heap.excused:
                self.violation("one failure", f"{subject}: refused while there was room")
            return
        heap.tables.setdefault(table, Table(0)).resize(blocks)
        live_bytes = BLOCK_BYTES * sum(table.blocks for heap in self.heaps.values() for table in heap.tables.values())
        if self.capacity_bytes and 2 * live_bytes > self.capacity_bytes:
            self.violation("capacity", f"{subject}: two copies of {live_bytes} bytes exceed {self.capacity_bytes}")

    def on_exit(self, event):
        heap = self.heaps.pop(event["job"])
        subject = f"{event['job']} ({heap.start['variant']})"
        self.verdict.counts["jobs"] += 1
        if event["peak_bytes"] > heap.start["local_bytes"]:
            self.violation("budget", f"{subject} had {event['peak_bytes']} bytes resident, in page tables and in sockets")
        if event["status"] == UNREACHABLE_STATUS and self.conditions["lost"]:
            if not event["named_lenders"]:
                self.violation("never guess", f"{subject} named no lender: {event['errors']}")
        elif (event["status"] or heap.asked) and not event["killed"]:
            promise = "never guess" if self.conditions["lost"] else "one failure"
            self.violation(promise, f"{subject} ended with status {event['status']}: {event['errors']}")
        if stats := event["stats"]:
            self.verdict.sections["faults"] += stats["fault_bytes"]
            for section in stats["sections"]:
                self.verdict.sections[section["kind"]] += section["fetched_bytes"] + section.get("written_bytes", 0)


def judge(events):
    checker = Judge()
    for event in events:
        getattr(checker, "on_" + event["event"])(event)
        checker.verdict.counts["records"] += 1
    return checker.verdict
