#!/usr/bin/env python3
"""Crashes or pauses one node of the flood benchmark, and times the recovery.

The bound on the longest step is the failure timeout + 1 s + one shard's copy over the measured
link. Further arguments, such as `--wet 100`, go to tidemark-bench.
"""

import argparse
import contextlib
import json
import os
import secrets
import signal
import subprocess
import tempfile
import threading
import time
from functools import partial
from pathlib import Path
from typing import IO

from runner.command_line import (
    Recorder,
    add_subset_option,
    create_integer_type,
    create_parser,
    run_script,
)
from runner.networks import NETWORK_FACTORIES
from runner.processes import BenchmarkError, stop_process_group
from runner.systems import Launcher, Result, create_launcher
from runner.tables import Runs, format_spread, format_table

FAULT_SIGNALS = {"crash": signal.SIGKILL, "pause": signal.SIGSTOP}
# Not node 0, whose rank 0 reports the steps.
FAILED_NODE = 1
FAILURE_TIMEOUT_SECONDS = 2
WARMUP_STEP_COUNT = 12
ROWS = {
    "detection_seconds": "Detection: fault to the first node in the new epoch (s)",
    "reconfiguration_seconds": "Reconfiguration: to the last node in that epoch (s)",
    "copying_seconds": "Copying: to the epoch with complete copies (s)",
    "replay_seconds": "Replay: until every node runs again (s)",
    "restart_seconds": "Restart: from exec to tdm_init_worker (s)",
    "longest_step_seconds": "Longest step (s)",
    "bound_seconds": "Bound (s)",
    "steps_per_hour_before": "Steps per hour before",
    "steps_per_hour_after": "Steps per hour after",
}


def split_recovery(reports: list[Result], fault_time: float) -> Result:
    """Divides the first recovery after the Unix time `fault_time` into consecutive phases."""
    epochs = [epoch for report in reports for epoch in report["epochs"]]
    number = min(epoch["epoch"] for epoch in epochs
                 if epoch["unix_time"] > fault_time and epoch["copies_shards"])
    evictions = [epoch["unix_time"] for epoch in epochs if epoch["epoch"] == number]
    completions = [epoch for epoch in epochs if epoch["epoch"] == number + 1]
    copied_time = min(epoch["unix_time"] for epoch in completions)
    running_time = max(epoch["unix_time"] + epoch["recovery_seconds"] for epoch in completions)
    return {
        "detection_seconds": min(evictions) - fault_time,
        "reconfiguration_seconds": max(evictions) - min(evictions),
        "copying_seconds": copied_time - max(evictions),
        "replay_seconds": running_time - copied_time,
        "restart_seconds": max(
            restart["start_seconds"] for report in reports for restart in report["restarts"]
        ),
    }


def compute_steps_per_hour(step_times: list[float]) -> float:
    return 3600 * (len(step_times) - 1) / (step_times[-1] - step_times[0])


def start_nodes(
    launcher: Launcher, spare_count: int, directory: Path, stack: contextlib.ExitStack
) -> tuple[list["subprocess.Popen[bytes]"], IO[str]]:
    """Returns the nodes and their combined output."""
    hosts = launcher.network.addresses[: len(launcher.network.addresses) - 1 + spare_count]
    options = f"--workers {launcher.worker_count} --spares {spare_count} --port {launcher.port}"
    options += f" --hosts {','.join(hosts)} --membership-directory membership"
    options += " --run-directory run"
    environment = {**os.environ, "TIDEMARK_SECRET": secrets.token_hex(16)}
    read_end, write_end = os.pipe()
    nodes = []
    for index in range(len(hosts)):
        command = [str(launcher.binary_directory / "tidemark"), "node", *options.split()]
        command += ["--node-index", str(index), "--report", f"report-{index}.json", "--"]
        command += [str(launcher.binary_directory / "tidemark-bench"), "--progress", "1"]
        nodes.append(
            subprocess.Popen(
                launcher.network.wrap_command(index, command + launcher.workload_arguments),
                cwd=directory,
                env=environment,
                stdout=write_end,
                stderr=write_end,
                start_new_session=True,
            )
        )
        stack.callback(stop_process_group, nodes[-1])
    os.close(write_end)
    return nodes, stack.enter_context(open(read_end))


def run_with_fault(launcher: Launcher, fault: str, spare_count: int, step_count: int) -> Result:
    """Injects the fault after WARMUP_STEP_COUNT + `step_count` steps."""
    fault_step = WARMUP_STEP_COUNT + step_count
    step_times: list[float] = []
    lines = []
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        nodes, output = start_nodes(launcher, spare_count, Path(directory), stack)
        timer = threading.Timer(launcher.timeout_seconds, nodes[0].terminate)
        stack.callback(timer.cancel)
        timer.start()
        for line in output:
            if line.startswith("step "):
                step_times.append(time.time())
                if len(step_times) == fault_step + 1:
                    os.killpg(nodes[FAILED_NODE].pid, FAULT_SIGNALS[fault])
                continue
            lines.append(line)
            # A paused node would keep the pipe open.
            if "copies are complete" in line and nodes[FAILED_NODE].poll() is None:
                os.killpg(nodes[FAILED_NODE].pid, signal.SIGKILL)
        survivors = [index for index in range(len(nodes)) if index != FAILED_NODE]
        if any(nodes[index].wait() != 0 for index in survivors):
            raise BenchmarkError(f"the job failed after a {fault}:\n{''.join(lines)}")
        paths = [Path(directory, f"report-{index}.json") for index in survivors]
        reports = [json.loads(path.read_text())["nodes"][0] for path in paths]
    result = json.loads(next(line for line in lines if line.startswith("{")))
    return {
        **split_recovery(reports, step_times[fault_step]),
        "checksum": result["checksum"],
        "longest_step_seconds": result["step_max_seconds"],
        "steps_per_hour_before": compute_steps_per_hour(step_times[WARMUP_STEP_COUNT:fault_step]),
        "steps_per_hour_after": compute_steps_per_hour(step_times[-step_count:]),
    }


def format_recovery_table(setting: str, runs: Runs) -> str:
    rows = []
    for key, label in ROWS.items():
        number_format = ".3f" if key.endswith("seconds") else ",.0f"
        values = [[result[key] for result in results] for results in runs.values()]
        rows.append([label, *(format_spread(column, number_format) for column in values)])
    return format_table([f"{setting}: min / median / max", *runs], rows)


def measure_setting(options: argparse.Namespace, launcher: Launcher, recorder: Recorder,
                    setting: str) -> Runs:
    expected_checksum = launcher.run_system("serial")["checksum"]
    shard_bytes = options.size_mib * 2**20 / options.workers
    bound = FAILURE_TIMEOUT_SECONDS + 1 + shard_bytes / launcher.measure_link().bytes_per_second

    def run_case(fault: str, spare_count: int) -> Result:
        result = run_with_fault(launcher, fault, spare_count, options.steps)
        if result["checksum"] != expected_checksum:
            raise BenchmarkError(f"checksum {result['checksum']}, expected {expected_checksum}")
        return {**result, "bound_seconds": bound}

    cases = {
        f"{fault}, {label}": partial(run_case, fault, spare_count)
        for fault in options.faults
        for spare_count, label in enumerate(["no spare", "a spare"])
    }
    return recorder.run_alternately(cases, f"{setting}: ")


def run_benchmark() -> None:
    parser = create_parser(__doc__)
    add_subset_option(parser, "--settings", NETWORK_FACTORIES, "loopback")
    add_subset_option(parser, "--faults", FAULT_SIGNALS)
    parser.add_argument("--nodes", type=create_integer_type(3), default=4, help="without the spare")
    parser.add_argument("--workers", type=create_integer_type(3), default=8)
    parser.add_argument("--size-mib", type=create_integer_type(1), default=512)
    parser.add_argument(
        "--steps", type=create_integer_type(2), default=30, help="timed before, and after"
    )
    options, arguments = parser.parse_known_args()
    if options.workers < options.nodes:
        parser.error(f"--workers {options.workers} is less than --nodes {options.nodes}")
    arguments += ["--size", f"{options.size_mib}MiB", "--warmup-steps", str(WARMUP_STEP_COUNT)]
    arguments += ["--steps", str(2 * options.steps + WARMUP_STEP_COUNT)]
    recorder = Recorder(options)
    print(f"{options.nodes} nodes, {options.workers} workers, {options.size_mib} MiB.")
    for setting in options.settings:
        with create_launcher(options, setting, options.nodes + 1, options.workers) as launcher:
            launcher.workload_arguments.extend(arguments)
            runs = measure_setting(options, launcher, recorder, setting)
        print("\n" + format_recovery_table(setting, runs), flush=True)


if __name__ == "__main__":
    run_script(run_benchmark)
