#!/usr/bin/env python3
"""Runs Tidemark and its baselines alternately in one setting, and prints the comparison.

Further options, such as --size 4GB, --layout tiles, --wet random, --threads 4 and --work-factor 4,
define the workload of every system; see tidemark-bench --help. `run_benchmark.py targets` instead
checks all performance targets that fit one machine; see `run_benchmark.py targets --help`.
"""

import argparse
import dataclasses
import sys

from runner.command_line import (
    Recorder,
    add_placement_options,
    create_parser,
    create_placed_launcher,
    run_script,
)
from runner.flood import run_systems
from runner.systems import MPI_SUFFIX, SYSTEMS, TILED_SYSTEMS
from runner.tables import format_report
from runner.targets import check_targets


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = create_parser(__doc__)
    add_placement_options(parser, default_node_count=8)
    parser.add_argument(
        "--systems", help=f"comma-separated subset of {','.join(SYSTEMS + TILED_SYSTEMS)}"
    )
    parser.add_argument(
        "--reference",
        choices=["serial", "halo"],
        default="serial",
        help="the run that gives the expected checksum",
    )
    parser.add_argument("--scheme", choices=["buffered", "staged"], default="buffered")
    options, workload_arguments = parser.parse_known_args()
    workload_arguments += ["--scheme", options.scheme]

    # mpirun cannot start ranks in other network namespaces.
    uses_mpi = options.setting == "loopback"
    available = [name for name in SYSTEMS if uses_mpi or not name.endswith(MPI_SUFFIX)]
    options.systems = options.systems.split(",") if options.systems else available
    available = available + TILED_SYSTEMS
    for system in options.systems:
        if system not in available:
            parser.error(f"--systems: '{system}' is not one of {','.join(available)}")
    return options, workload_arguments


def run_benchmark() -> None:
    options, workload_arguments = parse_arguments()
    with create_placed_launcher(options) as launcher:
        launcher = dataclasses.replace(launcher, workload_arguments=workload_arguments)
        link = launcher.measure_link()
        runs = run_systems(Recorder(options), launcher, options.systems, options.reference)
    setting = " ".join([options.setting, *workload_arguments])
    if launcher.network.has_first_node():
        print(f"Setting: {setting}. {format_report(runs, link)}")


if __name__ == "__main__":
    run_script(check_targets if sys.argv[1:2] == ["targets"] else run_benchmark)
