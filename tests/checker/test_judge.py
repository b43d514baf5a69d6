"""The judge must be able to fail: each test bends a true record in one place."""

import errno
import unittest

from checker.judge import judge
from checker.workload import BLOCK_BYTES, BLOCK_PICKS, BLOCK_ROWS, FIELDS

CELLS = BLOCK_ROWS * FIELDS
NOTHING, GRANTED = (0, 0, 0), (1, 0, 0)


def step(version, name, answer, blocks=1, table=0):
    count, total, bad = answer
    return [
        {"event": "round", "job": "j", "operations": [[version, 0, name, table, 0, blocks, 2, version]]},
        {"event": "answer", "job": "j", "id": version, "count": count, "sum": total, "bad": bad},
    ]


def during(condition, events):
    return [{"event": "begin", "condition": condition}, *events, {"event": "end", "condition": condition}]


def ending(status=0, peak_bytes=0, named=()):
    details = {"status": status, "peak_bytes": peak_bytes, "named_lenders": named}
    return [{"event": "exit", "job": "j", "killed": False, "errors": "", "stats": None, **details}]


def broken(events):
    """The promises broken by these events, after a job has written version 2 to a table of one block."""
    start = [{"event": "cluster", "capacity_bytes": 10 * BLOCK_BYTES}]
    start += [{"event": "start", "job": "j", "variant": "c", "local_bytes": 100}]
    start += step(1, "allocate", GRANTED) + step(2, "write", NOTHING)
    return [violation[1 : violation.index("]")] for violation in judge(start + events).violations]


class JudgeTest(unittest.TestCase):
    def test_one_stale_or_torn_cell(self):
        scatter, right = step(3, "scatter", NOTHING), 2 * CELLS + BLOCK_PICKS
        self.assertEqual(broken(scatter + step(4, "read", (CELLS, right, 0))), [])
        for wrong in (CELLS, right - 1, 0), (CELLS, right, 1), (CELLS - 1, right, 0):
            self.assertEqual(broken(scatter + step(4, "read", wrong)), ["latest"])

    def test_a_lost_update(self):
        bumps = step(3, "bump", NOTHING) + step(4, "bump", NOTHING)
        self.assertEqual(broken(bumps + step(5, "gather", (BLOCK_PICKS, 4 * BLOCK_PICKS, 0))), [])
        self.assertEqual(broken(bumps + step(5, "gather", (BLOCK_PICKS, 4 * BLOCK_PICKS - 1, 0))), ["latest"])

    def test_updates_that_read(self):
        for name in "regroup", "select":
            self.assertEqual(broken(step(3, name, (BLOCK_PICKS, 3 * BLOCK_PICKS, 0))), [])
            self.assertEqual(broken(step(3, name, (BLOCK_PICKS, 3 * BLOCK_PICKS - 1, 0))), ["latest"])
        self.assertEqual(broken(step(3, "bump_cas", (0, 0, 1))), ["latest"])

    def test_a_sync_with_one_lender_in_reach(self):
        write, sync = step(3, "poke", NOTHING), step(4, "sync", GRANTED)
        self.assertEqual(broken(during("isolated", write + sync)), ["saved"])
        self.assertEqual(broken(during("isolated", step(3, "bump_locked", NOTHING) + sync)), ["saved"])
        self.assertEqual(broken(during("isolated", write) + sync), [])
        self.assertEqual(broken(write + during("isolated", sync)), ["saved"])

    def test_refusals_need_a_cause(self):
        for name, promise in ("sync", "saved"), ("allocate", "one failure"):
            refusal = step(3, name, (0, errno.ENOMEM, 0), table=1)
            self.assertEqual(broken(refusal), [promise])
            self.assertEqual(broken(during("troubled", refusal)), [])

    def test_overlapping_faults_excuse_an_allocation_but_no_sync(self):
        allocation, sync = (step(3, name, (0, errno.ENOMEM, 0), table=1) for name in ("allocate", "sync"))
        self.assertEqual(broken(during("overlapping", allocation)), [])
        self.assertEqual(broken(during("overlapping", sync)), ["saved"])
        self.assertEqual(broken(sync[:1] + during("overlapping", sync[1:])), ["saved"])

    def test_copies_on_one_host(self):
        def status(under_replicated_bytes):
            return [{"event": "status", "lenders": [], "same_host_bytes": 2, "under_replicated_bytes": under_replicated_bytes}]

        self.assertEqual(broken(status(2)), ["saved"])
        self.assertEqual(broken(during("overlapping", status(2))), [])
        self.assertEqual(broken(during("overlapping", status(1))), ["status"])

    def test_overcommitment(self):
        self.assertEqual(broken(step(3, "allocate", GRANTED, blocks=4, table=1)), [])
        self.assertEqual(broken(step(3, "allocate", GRANTED, blocks=5, table=1)), ["capacity"])
        self.assertEqual(broken([{"event": "status", "lenders": [{"used_bytes": 2, "capacity_bytes": 1}]}]), ["capacity"])

    def test_endings(self):
        self.assertEqual(broken(ending()), [])
        self.assertEqual(broken(ending(peak_bytes=101)), ["budget"])
        self.assertEqual(broken(ending(69, named=["a"])), ["one failure"])
        self.assertEqual(broken(during("lost", ending(69, named=["a"]))), [])
        self.assertEqual(broken(during("lost", ending(69))), ["never guess"])
        self.assertEqual(broken(during("lost", ending(-11))), ["never guess"])


if __name__ == "__main__":
    unittest.main()
