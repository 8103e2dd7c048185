#!/usr/bin/env python3
"""Runs one machine's command of a job, and records where that machine's time went.

summarize_machines.py turns the records of all machines into tables.
"""

import argparse
import dataclasses
import gzip
import json
import resource
import subprocess
import sys
import time
from pathlib import Path

from runner.machine_samples import Sample, read_sample
from runner.traces import reduce_trace

SAMPLE_INTERVAL_SECONDS = 0.25


def run_with_samples(command: list[str]) -> tuple[int, list[Sample]]:
    """Returns the exit status. The first sample is from the launch, and the last from the exit."""
    samples = [read_sample()]
    with subprocess.Popen(command) as process:
        next_sample_time = time.monotonic()
        while process.returncode is None:
            next_sample_time += SAMPLE_INTERVAL_SECONDS
            try:
                process.wait(max(0, next_sample_time - time.monotonic()))
            except subprocess.TimeoutExpired:
                pass
            samples.append(read_sample())
    return process.returncode, samples


def record_machine() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--output", type=Path, required=True, help="the record, as FILE.json.gz")
    parser.add_argument("--trace", type=Path, help="the --trace file that the command writes")
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    exit_status, samples = run_with_samples(options.command)
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    record = {
        "exit_status": exit_status,
        "job_cpu_seconds": usage.ru_utime + usage.ru_stime,
        "samples": [dataclasses.astuple(sample) for sample in samples],
    }
    if options.trace and exit_status == 0:
        record["trace"] = reduce_trace(json.loads(options.trace.read_text()))
    options.output.write_bytes(gzip.compress(json.dumps(record, separators=(",", ":")).encode()))
    return exit_status


if __name__ == "__main__":
    sys.exit(record_machine())
