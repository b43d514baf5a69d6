"""A pytest plugin that records each test's outcome, and now and then pushes the whole heap out of local memory."""

import itertools
import os

TESTS_BETWEEN_SWEEPS = 200

finished = itertools.count()
outcomes = open(os.environ["OUTCOMES"], "w", buffering=1)


def pytest_runtest_logreport(report):
    print(report.when, report.outcome, ascii(report.nodeid), file=outcomes)
    if report.when == "teardown" and next(finished) % TESTS_BETWEEN_SWEEPS == 0:
        _ballast = b"x" * int(os.environ["BALLAST_BYTES"])


def pytest_collectreport(report):
    if not report.passed:
        print("collect", report.outcome, ascii(report.nodeid), file=outcomes)
