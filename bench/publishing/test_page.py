"""The published tables hide no bad run."""

import tempfile
import unittest
from pathlib import Path

from publishing import page, runs
from publishing.runs import RIGHT, STOPPED, Run


def duckdb(far_seconds, outcome=RIGHT, commit="new"):
    return Run(commit, "engines", "stock", "tpch_duckdb", outcome, 10, far_seconds, 18, 30)


class Tables(unittest.TestCase):
    def test_a_row_has_the_median_the_range_and_the_older_commit(self):
        table = page.table("engines", [duckdb(30), duckdb(50, commit="old"), duckdb(20), duckdb(25)])
        self.assertIn("| `tpch_duckdb` | **2.50x** (2.00 to 3.00) | 3 | 10.0 → 25.0 | 18; 30 | **5.00x** |", table)

    def test_runs_that_were_stopped_count_towards_the_median(self):
        self.assertEqual(page.slowdown([duckdb(100, STOPPED), duckdb(20), duckdb(100, STOPPED)]), "**over 10x** (2.00 to over 10)")
        self.assertEqual(page.slowdown([duckdb(100, STOPPED), duckdb(100, STOPPED)]), "**over 10x**")

    def test_a_failure_shows_beside_good_runs(self):
        self.assertEqual(page.slowdown([duckdb(20), duckdb(0, "WRONG OUTPUT")]), "**2.00x** failed in 1 of 2")

    def test_only_the_marked_table_is_replaced(self):
        before, after = "| by | hand |\n\n<!-- suite: engines -->\n", "\n| also by | hand |\n"
        new = page.with_tables(f"{before}| stale |\n| --- |\n{after}", [duckdb(20)])
        self.assertEqual(new, before + page.table("engines", [duckdb(20)]) + after)

    def test_saved_runs_come_back(self):
        saved = [duckdb(20.5), duckdb(0, 'status 78: "full", it said')]
        with tempfile.NamedTemporaryFile() as file:
            runs.write(Path(file.name), saved)
            self.assertEqual(runs.read(Path(file.name)), saved)
