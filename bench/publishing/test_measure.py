"""Jobs that are timed side by side share no core, and fit the machine's memory."""

import math
import unittest
from pathlib import Path
from unittest import mock

from publishing import measure
from publishing.suites import SUITES

VERSION = measure.Version("new", Path("tools"), Path("builds"))


def turns(*suites):
    return [measure.Turn(VERSION, suite, job) for suite in suites for job in SUITES[suite].jobs]


def take_all(planned, last_start=math.inf):
    """Returns the turns that were taken, and each set of turns and their cores that ran together."""
    together = []
    real_wait = measure.wait

    def wait(running, return_when):
        together.append(list(running.values()))
        return real_wait(running, return_when=return_when)

    with mock.patch.multiple(measure, machine=lambda: (list(range(32)), 100), take=lambda turn, _cores: [turn], wait=wait):
        return [turn for ended in measure.take_all(planned, last_start) for turn in ended], together


class SideBySide(unittest.TestCase):
    def test_every_turn_is_taken_on_cores_of_its_own_and_within_the_memory(self):
        planned = turns("wheels", "small", "core", "engines") * 2
        taken, together = take_all(planned)
        self.assertCountEqual(taken, planned)
        self.assertGreater(len(together[0]), 1)
        for running in together:
            cores = [core for _, own in running for core in own]
            self.assertEqual(len(set(cores)), sum(SUITES[turn.suite].cores for turn, _ in running))
            self.assertLessEqual(sum(SUITES[turn.suite].memory_gib for turn, _ in running), 100)

    def test_two_turns_of_one_job_do_not_overlap(self):
        _, together = take_all(turns("small")[:1] * 2)
        self.assertEqual([len(running) for running in together], [1, 1])

    def test_no_turn_starts_after_the_time_is_up(self):
        self.assertEqual(take_all(turns("small"), last_start=-math.inf), ([], []))
