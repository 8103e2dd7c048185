"""Checks the tables of where the machines' time went."""

import gzip
import json
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

import record_machine
from runner.machine_tables import Machine, format_job_tables
from runner.processes import BenchmarkError
from runner.traces import reduce_trace

STEP_COUNT = 4


def create_spans(thread, compute_seconds, barrier_count):
    """Each interval takes 10 s: the computation, 1 s for a lock, and the rest in the barrier."""
    for start in range(0, 10 * barrier_count, 10):
        for name, offset, seconds in [
            ("compute", 0, compute_seconds),
            ("lock 7", compute_seconds, 1),
            ("barrier", compute_seconds + 1, 9 - compute_seconds),
        ]:
            times = {"ts": (start + offset) * 1e6, "dur": seconds * 1e6}
            yield {"ph": "X", "tid": thread, "name": name, **times}


def create_machine(compute_seconds, barrier_count=STEP_COUNT + 4):
    events = [*create_spans(0, 1, barrier_count), *create_spans(1, compute_seconds, barrier_count)]
    trace = reduce_trace({"originUnixNs": 100e9, "traceEvents": events})
    seconds = 10 * barrier_count + 2
    last_sample = [100 + seconds, 25 * seconds, 0, 0, 0, 0, 75 * seconds, 1000 * seconds, 0, 400]
    samples = [[100, 0, 0, 0, 0, 0, 0, 0, 0, 900], last_sample]
    return Machine.from_record({"samples": samples, "trace": trace, "job_cpu_seconds": 1})


def find_rows(report, first_cell):
    rows = ([cell.strip() for cell in line.split("|")[1:-1]] for line in report.splitlines())
    return [row[1:] for row in rows if row[:1] == [first_cell]]


class MachineReportTest(unittest.TestCase):
    def test_steps_show_the_tail_and_its_machine(self):
        machines = [create_machine(seconds) for seconds in [2] * 5 + [3] * 4 + [8]]
        report = format_job_tables(machines, early_barrier_count=1)
        phase, first_machines, last_machine = find_rows(report, "Other steps")
        self.assertEqual(phase[:4], ["40.0", "12.0", "16.0", "36.0"])
        self.assertEqual(phase[4:], ["25", "0", "0", "0", "0", "75", "40", "0"])
        self.assertEqual(first_machines[:5], ["first 90%", "9.8", "0.0", "0.0", "4.0"])
        self.assertEqual(last_machine[:5], ["last", "32.0", "0.0", "0.0", "4.0"])
        self.assertEqual(find_rows(report, "9"), [["100", "8000.0", "0"]])
        self.assertIn("82.0 s from the median launch to the last exit", report)
        self.assertIn("Peak memory: 500 MB", report)

    def test_records_of_different_jobs_are_refused(self):
        with self.assertRaisesRegex(BenchmarkError, "number of intervals"):
            format_job_tables([create_machine(2, 5), create_machine(2, 6)], early_barrier_count=1)

    def test_recorder_keeps_the_exit_status(self):
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory, "record.json.gz")
            command = [sys.executable, "-B", record_machine.__file__, "--output", path]
            self.assertEqual(subprocess.call([*command, "--", "sh", "-c", "exit 3"]), 3)
            record = json.loads(gzip.decompress(path.read_bytes()))
        self.assertEqual(record["exit_status"], 3)
        self.assertEqual(len(Machine.from_record(record).intervals), 1)
