"""Formats the results of all runs as Markdown tables."""

import math
import statistics
from collections.abc import Callable, Iterable

from runner.networks import Link
from runner.systems import TILED_SYSTEMS, Result

Runs = dict[str, list[Result]]

# Two acquires, two releases, the barrier's commit and the barrier itself; in the `staged` scheme,
# three barriers with their commits.
TIDEMARK_ROUND_TRIP_COUNT = 6


def format_table(header: list[str], rows: Iterable[list[str]]) -> str:
    cells = [header, *rows]
    widths = [max(map(len, column)) for column in zip(*cells)]
    cells.insert(1, ["-" * width for width in widths])
    return "\n".join("| " + " | ".join(map(str.ljust, row, widths)) + " |" for row in cells)


def format_spread(values: Iterable[float], number_format: str = ",.2f") -> str:
    """Formats the minimum, the median and the maximum."""
    ordered = sorted(values)
    spread = (ordered[0], statistics.median(ordered), ordered[-1])
    return " / ".join(format(value, number_format) for value in spread)


def compute_median(results: list[Result], field: str) -> float:
    return float(statistics.median(result[field] for result in results))


def compute_step_seconds(results: list[Result]) -> float:
    """The mean step time of the median run."""
    return 3600 / compute_median(results, "steps_per_hour")


def get_per_step(node: Result, counter: str) -> float:
    steady_state = node["steady_state"]
    return float(steady_state[counter] / steady_state["barrier_count"])


def summarize_nodes(
    results: list[Result], get_value: Callable[[Result], float]
) -> tuple[float, float]:
    """The values of the median and the busiest node, each as the median over the runs."""
    runs = [[get_value(node) for node in result["nodes"]] for result in results]
    medians = [statistics.median(values) for values in runs]
    maxima = [max(values) for values in runs]
    return statistics.median(medians), statistics.median(maxima)


def compute_roofline_seconds(system: str, runs: Runs, link: Link) -> float:
    """max(compute, encoded bytes / link rate) + round trips, with the best compute time seen."""
    results = runs[system]
    compute = min(compute_median(other, "compute_seconds_per_step") for other in runs.values())
    sent_bytes = summarize_nodes(results, lambda node: get_per_step(node, "sent_bytes"))[1]
    # Each round of the baselines' barrier is one one-way message.
    barrier_round_trips = math.ceil(math.log2(results[0]["worker_count"])) / 2
    is_tidemark = system in ("tidemark", *TILED_SYSTEMS)
    round_trips = TIDEMARK_ROUND_TRIP_COUNT if is_tidemark else barrier_round_trips
    return max(compute, sent_bytes / link.bytes_per_second) + round_trips * link.round_trip_seconds


def split_whole_run(result: Result) -> dict[str, float]:
    """Returns the seconds of each phase. Their sum is the time from launch to exit."""
    launch_seconds = result["program_start_unix_seconds"] - result["launch_unix_seconds"]
    return {
        "Start-up s": launch_seconds + result["startup_seconds"],
        "Warm-up steps s": result["warmup_seconds"],
        "Timed steps s": result["all_steps_seconds"] - result["warmup_seconds"],
        "Final read s": result["final_read_seconds"],
        "Exit s": result["whole_run_seconds"] - launch_seconds - result["program_seconds"],
    }


def format_whole_run_table(runs: Runs) -> str:
    first = next(iter(runs.values()))[0]
    step_count = first["warmup_step_count"] + first["timed_step_count"]
    baselines = [name for name in ("halo", "periodic", "partner") if name in runs]
    header = [f"Whole run of {step_count} steps", "Steps/hour, min / median / max"]
    header += ["Launch to exit s", *split_whole_run(first)]
    header += [f"Rate / {name}" for name in baselines]
    seconds = {name: compute_median(results, "whole_run_seconds") for name, results in runs.items()}
    rows = []
    for system, results in runs.items():
        rates = (3600 * step_count / result["whole_run_seconds"] for result in results)
        phases = [split_whole_run(result) for result in results]
        values = [seconds[system], *(compute_median(phases, name) for name in phases[0])]
        values += [seconds[name] / seconds[system] for name in baselines]
        rows.append([system, format_spread(rates, ",.0f"), *(f"{value:.2f}" for value in values)])
    return format_table(header, rows)


def format_time_table(runs: Runs, link: Link) -> str:
    header = ["Timed steps", "Steps/hour min", "median", "max", "p50 ms", "p99 ms", "Slowest ms"]
    header += ["Compute ms", "Roofline ms", "Step / roofline", "Tidemark step / this"]
    rows = []
    for system, results in runs.items():
        rates = [result["steps_per_hour"] for result in results]
        step_seconds = compute_step_seconds(results)
        roofline_seconds = compute_roofline_seconds(system, runs, link)
        durations = [
            compute_median(results, "step_p50_seconds"),
            compute_median(results, "step_p99_seconds"),
            max(result["step_max_seconds"] for result in results),
            compute_median(results, "compute_seconds_per_step"),
            roofline_seconds,
        ]
        row = [system]
        row += [f"{rate:,.0f}" for rate in (min(rates), statistics.median(rates), max(rates))]
        row += [f"{seconds * 1e3:.1f}" for seconds in durations]
        row.append(f"{step_seconds / roofline_seconds:.2f}")
        tidemark = runs.get("tidemark")
        row.append(f"{compute_step_seconds(tidemark) / step_seconds:.2f}" if tidemark else "-")
        rows.append(row)
    return format_table(header, rows)


def format_resource_table(runs: Runs) -> str:
    columns: dict[str, Callable[[Result], float]] = {
        "Sent MB/step": lambda node: get_per_step(node, "sent_bytes") / 1e6,
        "Messages/step": lambda node: get_per_step(node, "sent_message_count"),
        "CPU s/run": lambda node: float(node["counters"]["cpu_seconds"]),
        "Peak MiB": lambda node: float(node["counters"]["peak_memory_bytes"]) / 2**20,
    }
    rows = [
        [system]
        + ["{:.2f} / {:.2f}".format(*summarize_nodes(results, get)) for get in columns.values()]
        for system, results in runs.items()
    ]
    return format_table(["Median / busiest node", *columns], rows)


def format_report(runs: Runs, link: Link) -> str:
    first = next(iter(runs.values()))[0]
    sections = [
        f"Counters of {len(first['nodes'])} nodes, {first['worker_count']} workers, "
        f"{first['row_count']} x {first['column_count']} cells, {first['timed_step_count']} timed "
        f"steps. Changed per step: {first['changed_word_fraction']:.1%} of state words, "
        f"{first['changed_wet_cell_fraction']:.2%} of wet cells.\n"
        f"Link: {link.bytes_per_second / 1e6:.0f} MB/s, round trip "
        f"{link.round_trip_seconds * 1e6:.0f} us. Checksum of every run: {first['checksum']}.",
        format_whole_run_table(runs),
        format_time_table(runs, link),
        format_resource_table(runs),
    ]
    if "tidemark" in runs:
        nodes = [node for result in runs["tidemark"] for node in result["nodes"]]
        traffic = (
            f"{kind} {statistics.mean(get_per_step(n, f'{kind}_bytes') for n in nodes) / 1e6:.3f}"
            for kind in ("replication", "coherence", "migration")
        )
        sections.append(f"Tidemark's MB per node and step: {', '.join(traffic)}.")
    return "\n\n".join(sections)
