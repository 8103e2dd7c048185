"""Checks the driver's verdicts and the manual's tables. It starts no job."""

import dataclasses
import unittest

import write_tables
from driver import verdict
from driver.combinations import draw_combination
from driver.job import JobResult
from driver.table import EXACT, PROGRAMS_DIRECTORY, REFUSED, UNVERIFIED, Row, load_rows

REFERENCE = JobResult(
    exit_statuses=[0, 0], has_timed_out=False, output=b"rank 0 a\nrank 0 b\nrank 1 a\n", errors=b"",
    messages="", files={"log": (0o100644, b"1\n")}, run_files={}, local_paths={},
    finished_ranks={0, 1, 2}, restarts=[True])
MARK = "tidemark: the result of rank 1 is unverified: it uses /tmp/x\n"


def classify_changes(**changes):
    return verdict.classify_result(REFERENCE, dataclasses.replace(REFERENCE, **changes))


def list_violations(row, **changes):
    return verdict.list_violations(row, dataclasses.replace(REFERENCE, **changes),
                                   classify_changes(**changes))


class DriverTest(unittest.TestCase):
    def test_each_difference_with_status_zero_is_silent(self):
        for changes in ({"files": {}}, {"files": {"log": (0o100644, b"2\n")}},
                        {"files": {"log": (0o100600, b"1\n")}},
                        {"files": {**REFERENCE.files, "other": (0o100644, b"")}},
                        {"output": b"rank 0 b\nrank 0 a\nrank 1 a\n"},
                        {"output": REFERENCE.output + b"rank 1 a\n"}, {"errors": b"warning\n"},
                        {"errors": b"rank 1 Killed\n"}, {"errors": b"Terminated at step 3\n"},
                        {"files": {}, "exit_statuses": [1, 0]}):
            self.assertEqual(classify_changes(**changes), verdict.SILENT, changes)
            for outcome in (EXACT, UNVERIFIED, REFUSED, None):
                self.assertTrue(list_violations(Row("name", "", outcome), **changes))

    def test_order_among_ranks_and_messages_are_no_difference(self):
        self.assertEqual(classify_changes(output=b"rank 1 a\nrank 0 a\nrank 0 b\n",
                                          errors=b"tidemark: epoch 2\n"), EXACT)

    def test_resumed_job_may_only_repeat_the_end_of_the_killed_stream(self):
        for killed, resumed, outcome in (
                (b"rank 0 a\nrank 1 a\n", b"rank 0 b\n", EXACT),
                (REFERENCE.output, b"rank 0 b\nrank 1 a\n", EXACT),
                (b"rank 0 a\nrank 1 \nrank", b"rank 0 b\nrank 1 a\n", EXACT),
                (b"rank 1 a\n", b"rank 0 b\n", verdict.SILENT),
                (b"rank 0 a\nrank 1 ", b"rank 0 b\n", verdict.SILENT),
                (b"rank 0 a\nrank 0 c\n", b"rank 0 b\nrank 1 a\n", verdict.SILENT),
                (b"rank 0 a\nrank 0 a\n", b"rank 0 b\nrank 1 a\n", verdict.SILENT),
                (REFERENCE.output, b"rank 0 a\n", verdict.SILENT),
                (REFERENCE.output, b"rank 0 b\nrank 0 b\n", verdict.SILENT),
                (b"other\n", REFERENCE.output, verdict.SILENT)):
            result = verdict.join_attempts(REFERENCE, dataclasses.replace(
                REFERENCE, killed_output=killed, killed_errors=b"", output=resumed))
            self.assertEqual(verdict.classify_result(REFERENCE, result), outcome, (killed, resumed))

    def test_unverified_needs_the_cause_and_a_finished_computation(self):
        row = Row("name", "", UNVERIFIED, "/tmp/x")
        changes = {"exit_statuses": [1, 1], "messages": MARK}
        self.assertEqual(list_violations(row, **changes), [])
        self.assertTrue(list_violations(dataclasses.replace(row, cause="wrapper"), **changes))
        self.assertTrue(list_violations(row, finished_ranks={0, 2}, **changes))

    def test_fault_must_restart_its_rank(self):
        self.assertEqual(list_violations(Row("name", "")), [])
        self.assertTrue(list_violations(Row("name", ""), restarts=[False]))
        self.assertTrue(list_violations(Row("name", ""), restarts=[]))

    def test_seed_fixes_the_combination(self):
        rows = list(load_rows().values())
        for seed in range(20):
            self.assertEqual(draw_combination(rows, seed), draw_combination(rows[::-1], seed))

    def test_programs_of_rows_exist(self):
        for row in load_rows().values():
            for entry in (row.program, *row.features):
                self.assertTrue((PROGRAMS_DIRECTORY / entry.partition(" ")[0]).exists(), row.name)

    def test_tables_of_the_manual_are_current(self):
        text = write_tables.MANUAL_PATH.read_text()
        self.assertTrue(text == write_tables.update_tables(text, list(load_rows().values())),
                        "run tests/contract/write_tables.py")
