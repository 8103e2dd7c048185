#!/usr/bin/env python3
"""Prints where a job's time went, from the record_machine.py files of all its machines."""

import argparse
import gzip
import json
from pathlib import Path

from runner.command_line import create_integer_type, run_script
from runner.machine_tables import Machine, format_job_tables
from runner.processes import BenchmarkError


def summarize_machines() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("records", type=Path, nargs="+", help="in the order of the nodes")
    parser.add_argument(
        "--early-barriers",
        type=create_integer_type(1),
        default=20,
        help="the barriers after the first that count as the first steps",
    )
    options = parser.parse_args()
    machines = []
    for path in options.records:
        record = json.loads(gzip.decompress(path.read_bytes()))
        if record["exit_status"] != 0:
            raise BenchmarkError(f"{path}: the job exited with status {record['exit_status']}")
        machines.append(Machine.from_record(record))
    print(format_job_tables(machines, options.early_barriers))


if __name__ == "__main__":
    run_script(summarize_machines)
