#!/usr/bin/env python3
"""Compares Tidemark with the baseline `tuned`, under one schedule of node crashes on loopback."""

import argparse
import contextlib
import json
import os
import random
import shlex
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from runner.command_line import Recorder, create_integer_type, create_parser, run_script
from runner.local_job import LocalJob
from runner.processes import POLL_INTERVAL_SECONDS, BenchmarkError, stop_process_group
from runner.systems import Result
from runner.tables import format_spread, format_table


def generate_crashes(options: argparse.Namespace) -> Iterator[tuple[float, int]]:
    """Yields the seconds since the launch, and the node. Each follows the last replacement."""
    generator = random.Random(options.seed)
    seconds = options.grace_seconds
    while True:
        seconds += generator.expovariate(1 / options.mtbf)
        yield seconds, generator.randrange(options.nodes)
        seconds += options.replacement_seconds + options.grace_seconds


def run_schedule(options: argparse.Namespace, has_finished: Callable[[], bool],
                 kill_node: Callable[[int], None], start_node: Callable[[int], None]) -> Result:
    launch_time = time.monotonic()

    def wait_for_finish(seconds: float) -> bool:
        while not has_finished():
            if time.monotonic() > launch_time + options.timeout:
                raise BenchmarkError(f"--timeout {options.timeout} expired")
            if time.monotonic() > launch_time + seconds:
                return False
            time.sleep(POLL_INTERVAL_SECONDS)
        return True

    crash_count = 0
    for seconds, node in generate_crashes(options):
        if wait_for_finish(seconds):
            break
        kill_node(node)
        crash_count += 1
        if wait_for_finish(seconds + options.replacement_seconds):
            break
        start_node(node)
    return {"whole_run_seconds": time.monotonic() - launch_time, "crash_count": crash_count}


def run_tidemark(options: argparse.Namespace) -> Result:
    job = LocalJob(options.build_directory.resolve() / "bin", options.port, options.nodes,
                   f"--workers {options.workers} {options.node_options}", options.workload,
                   options.steps)
    with contextlib.closing(job):
        for index in range(options.nodes):
            job.start_node(index)
        result = run_schedule(options, job.has_succeeded,
                              lambda node: job.signal_node(node, signal.SIGKILL), job.start_node)
        return {**json.loads(job.wait_for_message('"checksum"')), **result}


def run_tuned(options: argparse.Namespace) -> Result:
    """A crash ends all ranks, as under MPI. They start again when the node is replaced."""
    with (tempfile.TemporaryDirectory(dir=options.checkpoint_directory) as directory,
          contextlib.ExitStack() as stack):
        command = [str(options.build_directory.resolve() / "bin/tidemark-baseline"),
                   *shlex.split(options.workload), "--checkpoint-directory", directory]
        command += (f"--system tuned --steps {options.steps} --workers {options.workers} "
                    f"--mtbf {options.mtbf + options.grace_seconds} --base-port {options.port} "
                    f"--hosts {','.join(['127.0.0.1'] * options.nodes)}").split()
        output_path = Path(directory, "output")
        launches: list[subprocess.Popen[bytes]] = []

        def launch_job(_node: int) -> None:
            with output_path.open("w") as output:
                launches.append(subprocess.Popen(command, stdout=output, start_new_session=True))
            stack.callback(stop_process_group, launches[-1])

        def has_finished() -> bool:
            if launches[-1].poll() not in (None, 0, -signal.SIGKILL):
                raise BenchmarkError(f"exit status {launches[-1].poll()}: {shlex.join(command)}")
            return launches[-1].poll() == 0

        launch_job(0)
        result = run_schedule(options, has_finished,
                              lambda _: os.killpg(launches[-1].pid, signal.SIGKILL), launch_job)
        result.update(json.loads(output_path.read_text()))
    return result


def run_benchmark() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=create_integer_type(3), default=4)
    parser.add_argument("--workers", type=create_integer_type(1), default=4)
    parser.add_argument("--node-options", default="", help="as in --node-options='--replicas 3'")
    parser.add_argument("--workload", default="--size 256MiB", help="options of both programs")
    parser.add_argument("--steps", type=create_integer_type(1), default=10_000)
    parser.add_argument("--mtbf", type=create_integer_type(1), default=30,
                        help="mean seconds until the next crash, after --grace-seconds")
    parser.add_argument("--grace-seconds", type=create_integer_type(0), default=10,
                        help="without crashes, after the launch and after each replacement")
    parser.add_argument("--replacement-seconds", type=create_integer_type(1), default=5,
                        help="from a crash until the node is available again")
    parser.add_argument("--checkpoint-directory", help="for tuned; default: $TMPDIR")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    runs = Recorder(options).run_alternately(
        {"tidemark": partial(run_tidemark, options), "tuned": partial(run_tuned, options)})
    if len({run["checksum"] for results in runs.values() for run in results}) != 1:
        raise BenchmarkError("the checksums differ")
    rows = [[name, format_spread([run["whole_run_seconds"] for run in results], ".1f"),
             format_spread([run["crash_count"] for run in results], ".0f")]
            for name, results in runs.items()]
    print(format_table(["min / median / max", "Launch to exit, s", "Crashes"], rows))


if __name__ == "__main__":
    run_script(run_benchmark)
