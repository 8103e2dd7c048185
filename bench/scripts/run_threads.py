#!/usr/bin/env python3
"""Compares ranks of --threads OpenMP threads with as many single-threaded ranks.

Further options, such as --size 4GB and --scheme staged, define the workload; see
tidemark-bench --help.
"""

import dataclasses
import statistics
from functools import partial

from runner.command_line import (
    Recorder,
    add_placement_options,
    add_subset_option,
    create_integer_type,
    create_parser,
    create_placed_launcher,
    run_script,
)
from runner.flood import run_checked
from runner.systems import BASELINES


def run_benchmark() -> None:
    parser = create_parser(__doc__)
    add_placement_options(parser, default_node_count=4)
    add_subset_option(parser, "--systems", ["tidemark", *BASELINES], "tidemark,halo")
    parser.add_argument("--threads", type=create_integer_type(2), default=4, help="per rank")
    options, workload_arguments = parser.parse_known_args()
    with create_placed_launcher(options) as launcher:
        launchers = {
            "ranks": dataclasses.replace(
                launcher,
                worker_count=launcher.worker_count * options.threads,
                workload_arguments=workload_arguments,
            ),
            "threads": dataclasses.replace(
                launcher,
                workload_arguments=[*workload_arguments, "--threads", str(options.threads)],
            ),
        }
        cases = {
            f"{system} {name}": partial(case_launcher.run_system, system)
            for system in options.systems
            for name, case_launcher in launchers.items()
        }
        runs = run_checked(Recorder(options), cases, launchers["ranks"].run_system("serial"), "")
    if not launcher.network.has_first_node():
        return
    print("| Case | Step in ms: minimum, median, maximum | Median / that of ranks |\n|---|---|---|")
    step_ms = {name: [3.6e6 / run["steps_per_hour"] for run in runs[name]] for name in cases}
    for name, times in step_ms.items():
        median = statistics.median(times)
        ratio = median / statistics.median(step_ms[name.replace(" threads", " ranks")])
        print(f"| {name} | {min(times):.2f}, {median:.2f}, {max(times):.2f} | {ratio:.2f} |")


if __name__ == "__main__":
    run_script(run_benchmark)
