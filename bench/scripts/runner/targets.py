"""Measures every performance target that fits one machine, and prints pass or miss.

The settings other than loopback need root. Each checksum is compared with that of `halo`.
"""

import argparse
import dataclasses
import importlib.util
import statistics
import sys
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from runner.command_line import Recorder, add_subset_option, create_integer_type, create_parser
from runner.flood import run_checked, run_systems
from runner.latency import OPERATIONS, compute_round_trips, run_latency
from runner.networks import NETWORK_FACTORIES
from runner.systems import Launcher, create_launcher
from runner.tables import Runs, compute_roofline_seconds, get_per_step, summarize_nodes
from runner.target_results import TargetResult, format_target_results, write_plot

BYTES_PER_CELL = 64
# The least ratios of steps per hour, by setting, --wet and baseline.
MIN_SPEEDUPS: dict[str, dict[str, dict[str, float]]] = {
    "gigabit": {
        "60": {"partner": 2, "partner-lz4": 1.3},
        "30": {},
        "100": {"partner": 1.3},
        "random": {"partner": 0.9},
    },
    "loopback": {"60": {"partner": 1.3}, "100": {"partner": 1}},
}
MAX_ROUND_TRIPS: dict[str, dict[str, float]] = {
    "millisecond": {"release": 1.5, "shared_release": 1.5, "fault": 1.5, "handover": 2},
    "loopback": {"handover": 3},
}


def list_step_seconds(runs: Runs, system: str) -> list[float]:
    return [3600 / result["steps_per_hour"] for result in runs[system]]


def divide_runs(numerators: list[float], denominators: list[float]) -> list[float]:
    return [numerator / denominator for numerator, denominator in zip(numerators, denominators)]


class FloodTargets:
    """The targets of the flood workload in one setting."""

    def __init__(self, recorder: Recorder, setting: str, launcher: Launcher, size: str) -> None:
        self._recorder = recorder
        self._setting = setting
        self._launcher = launcher
        self._size = size
        self._link = launcher.measure_link()

    def check_rows(self) -> Iterator[TargetResult]:
        # With 100 steps, p99 is not the maximum.
        default = self._run_case("--steps 100", [*MIN_SPEEDUPS[self._setting]["60"]])
        for wet, speedups in MIN_SPEEDUPS[self._setting].items():
            arguments = f"--wet {wet} --steps 25"
            runs = default if wet == "60" else self._run_case(arguments, [*speedups])
            yield from self._check_speed(wet, runs)
        yield from self._check_resources(default)
        if self._setting == "gigabit":
            yield self._check_work_factor(default)

    def check_layouts(self) -> Iterator[TargetResult]:
        launchers = {
            layout: self._extend_launcher(f"--layout {layout} --steps 20")
            for layout in ("rows", "columns", "tiles")
        }
        cases = {name: partial(value.run_system, "tidemark") for name, value in launchers.items()}
        reference = launchers["rows"].run_system("halo")
        runs = run_checked(self._recorder, cases, reference, f"{self._setting} --layout ")
        for layout in ("columns", "tiles"):
            ratios = divide_runs(list_step_seconds(runs, layout), list_step_seconds(runs, "rows"))
            yield TargetResult(f"{self._setting}, {layout}: step time / rows", ratios, 2.5)

    def _extend_launcher(self, arguments: str) -> Launcher:
        workload_arguments = ["--size", self._size, *arguments.split()]
        return dataclasses.replace(self._launcher, workload_arguments=workload_arguments)

    def _run_case(self, arguments: str, baselines: list[str]) -> Runs:
        launcher = self._extend_launcher(arguments)
        prefix = f"{self._setting} {arguments}: "
        return run_systems(self._recorder, launcher, ["tidemark", *baselines], "halo", prefix)

    def _check_speed(self, wet: str, runs: Runs) -> Iterator[TargetResult]:
        case = f"{self._setting}, {wet if wet == 'random' else wet + '% wet'}"
        seconds = list_step_seconds(runs, "tidemark")
        for baseline, limit in MIN_SPEEDUPS[self._setting][wet].items():
            ratios = divide_runs(list_step_seconds(runs, baseline), seconds)
            description = f"{case}: steps per hour / {baseline}"
            yield TargetResult(description, ratios, limit, is_minimum=True)
        if self._setting == "gigabit" and wet != "random":
            roofline = compute_roofline_seconds("tidemark", runs, self._link)
            ratios = [value / roofline for value in seconds]
            yield TargetResult(f"{case}: step time / roofline", ratios, 1.15)

    def _check_resources(self, runs: Runs) -> Iterator[TargetResult]:
        results = runs["tidemark"]
        ratios = [result["step_p99_seconds"] / result["step_p50_seconds"] for result in results]
        yield TargetResult(f"{self._setting}, 60% wet: step time p99 / p50", ratios, 1.5)
        # Loopback has the larger grid, on which constant overheads matter less.
        if self._setting == "loopback":
            grid_bytes = results[0]["row_count"] * results[0]["column_count"] * BYTES_PER_CELL
            ratios = [
                max(node["counters"]["peak_memory_bytes"] for node in result["nodes"])
                / (grid_bytes / len(result["nodes"]))
                for result in results
            ]
            case = "loopback, 60% wet: peak memory, busiest node / mean share"
            yield TargetResult(case, ratios, 4)

    def _check_work_factor(self, default: Runs) -> TargetResult:
        """Interpolates the work factor at which compute is twice Tidemark's wire time."""
        sent = summarize_nodes(default["tidemark"], lambda node: get_per_step(node, "sent_bytes"))
        wire_seconds = sent[1] / self._link.bytes_per_second
        launchers = [self._extend_launcher(f"--steps 10 --work-factor {n}") for n in (1, 17)]
        low, high = (
            statistics.median(launcher.run_system("halo")["step_p50_seconds"] for _ in range(3))
            for launcher in launchers
        )
        factor = max(1, round(1 + 16 * (2 * wire_seconds - low) / (high - low)))
        runs = self._run_case(f"--steps 25 --work-factor {factor}", ["halo"])
        halo_seconds = list_step_seconds(runs, "halo")
        compute_ratio = statistics.median(halo_seconds) / wire_seconds
        return TargetResult(
            f"gigabit, work factor {factor} ({compute_ratio:.1f}x wire time): step time / halo",
            divide_runs(list_step_seconds(runs, "tidemark"), halo_seconds),
            1.1,
        )


def check_setting(
    options: argparse.Namespace, recorder: Recorder, setting: str
) -> Iterator[TargetResult]:
    with create_launcher(options, setting, options.nodes, options.nodes) as launcher:
        if "flood" in options.groups and setting in MIN_SPEEDUPS:
            rows_size = options.loopback_size if setting == "loopback" else options.size
            yield from FloodTargets(recorder, setting, launcher, rows_size).check_rows()
            yield from FloodTargets(recorder, setting, launcher, options.size).check_layouts()
        if "latency" in options.groups and setting in MAX_ROUND_TRIPS:
            cases = ["private-lock", "shared-lock", "fault", "handover", "--samples", "200"]
            run_case = partial(run_latency, launcher, cases)
            results = recorder.run_alternately({"latency": run_case}, f"{setting}: ")["latency"]
            for operation, limit in MAX_ROUND_TRIPS[setting].items():
                ratios = [compute_round_trips(result, operation) for result in results]
                case = f"{setting}: {OPERATIONS[operation].lower()}, round trips"
                yield TargetResult(case, ratios, limit)


def check_targets() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("command", choices=["targets"])
    add_subset_option(parser, "--settings", NETWORK_FACTORIES)
    add_subset_option(parser, "--groups", ["flood", "latency"])
    parser.add_argument("--nodes", type=create_integer_type(2), default=8)
    parser.add_argument("--loopback-size", default="512MiB", help="grid of the rows on loopback")
    parser.add_argument("--size", default="128MiB", help="grid of the other cases")
    parser.add_argument("--plot", type=Path, help="also write a PNG chart; needs matplotlib")
    options = parser.parse_args()
    if options.plot and not importlib.util.find_spec("matplotlib"):
        parser.error(f"--plot: {sys.executable} lacks matplotlib (Debian: python3-matplotlib)")
    recorder = Recorder(options)
    targets = [
        target
        for setting in options.settings
        for target in check_setting(options, recorder, setting)
    ]
    print(
        f"{options.nodes} nodes with one worker each. Grid: {options.size}, or "
        f"{options.loopback_size} for the wet fractions on loopback.\n\n"
        + format_target_results(targets)
    )
    if options.plot:
        write_plot(targets, options.plot)
