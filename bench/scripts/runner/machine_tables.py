"""Formats the records of a job's machines: phases, their tails, activities and requests."""

import bisect
import collections
import dataclasses
import math
import statistics
from collections.abc import Iterable, Sequence

from runner.machine_samples import Sample
from runner.processes import BenchmarkError
from runner.tables import format_table
from runner.traces import ACTIVITIES, Json, get_bucket_microseconds

TICK_NAMES = ["user", "system", "interrupt", "disk_wait", "steal", "idle"]
# The summaries' barrier and that of tdm_finalize_worker follow the steps of tidemark-bench.
FINAL_BARRIER_COUNT = 2


@dataclasses.dataclass(frozen=True)
class Interval:
    """A machine's time from the end of one barrier to the end of the next."""

    start_unix_seconds: float
    end_unix_seconds: float
    activity_seconds: dict[str, float]

    def get_seconds(self) -> float:
        return self.end_unix_seconds - self.start_unix_seconds

    def get_arrival_seconds(self) -> float:
        return self.get_seconds() - self.activity_seconds["barrier"]


@dataclasses.dataclass(frozen=True)
class Machine:
    samples: list[Sample]
    # The first starts at the launch, and the last ends at the exit, without a barrier.
    intervals: list[Interval]
    histograms: dict[str, dict[str, int]]
    job_cpu_seconds: float

    @staticmethod
    def from_record(record: Json) -> "Machine":
        samples = [Sample(*values) for values in record["samples"]]
        trace = record.get("trace", {"barriers": [], "histograms": {}})
        intervals = []
        start = samples[0].unix_seconds
        for end_microseconds, *durations in trace["barriers"]:
            end = trace["origin_unix_seconds"] + end_microseconds / 1e6
            seconds = {name: duration / 1e6 for name, duration in zip(ACTIVITIES, durations)}
            intervals.append(Interval(start, end, seconds))
            start = end
        intervals.append(Interval(start, samples[-1].unix_seconds, dict.fromkeys(ACTIVITIES, 0)))
        return Machine(samples, intervals, trace["histograms"], record["job_cpu_seconds"])

    def get_increase(self, field: str, indexes: range) -> float:
        """The increase of a field of the samples over some intervals, by linear interpolation."""
        times = [sample.unix_seconds for sample in self.samples]

        def interpolate_field(time: float) -> float:
            index = min(max(bisect.bisect(times, time), 1), len(times) - 1)
            before, after = (getattr(self.samples[i], field) for i in (index - 1, index))
            weight = (time - times[index - 1]) / max(times[index] - times[index - 1], 1e-3)
            return float(before + weight * (after - before))

        start = self.intervals[indexes[0]].start_unix_seconds
        end = self.intervals[indexes[-1]].end_unix_seconds
        return interpolate_field(end) - interpolate_field(start)


def get_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(fraction * len(ordered)) - 1]


def list_phases(machines: Sequence[Machine], early_barrier_count: int) -> dict[str, range]:
    counts = {len(machine.intervals) for machine in machines}
    if len(counts) != 1:
        raise BenchmarkError(f"the records differ in their number of intervals: {sorted(counts)}")
    count = counts.pop()
    steps_end = count - 1 - FINAL_BARRIER_COUNT
    if steps_end <= 1 + early_barrier_count:
        return {"Whole job": range(count)}
    return {
        "Start-up": range(1),
        "First steps": range(1, 1 + early_barrier_count),
        "Other steps": range(1 + early_barrier_count, steps_end),
        "Final read": range(steps_end, count - 1),
        "Exit": range(count - 1, count),
        "Whole job": range(count),
    }


def format_phase_table(machines: Sequence[Machine], phases: dict[str, range]) -> str:
    """Each barrier makes all machines wait, so a phase's quantiles are sums over its barriers."""
    header = ["Phase", "Seconds", "Half done", "90% done", "Last done"]
    header += [f"{name} %" for name in TICK_NAMES] + ["Sent MB", "Written MB"]
    rows = []
    for name, indexes in phases.items():
        seconds = [sum(machine.intervals[i].get_seconds() for i in indexes) for machine in machines]
        arrivals = [[m.intervals[i].get_arrival_seconds() for m in machines] for i in indexes]
        times = [statistics.median(seconds)]
        times += [sum(get_quantile(row, share) for row in arrivals) for share in (0.5, 0.9, 1)]
        ticks = [sum(m.get_increase(f"{t}_ticks", indexes) for m in machines) for t in TICK_NAMES]
        kilobytes = [
            statistics.median(machine.get_increase(field, indexes) for machine in machines)
            for field in ("sent_kilobytes", "written_kilobytes")
        ]
        row = [name, *(f"{time:.1f}" for time in times)]
        row += [f"{100 * count / max(sum(ticks), 1):.0f}" for count in ticks]
        rows.append(row + [f"{amount / 1000:,.0f}" for amount in kilobytes])
    return format_table(header, rows)


def format_activity_table(machines: Sequence[Machine], phases: dict[str, range]) -> str:
    """What the last rank of a machine did before its arrival, in seconds of the phase."""
    activities = [name for name in ACTIVITIES if name != "barrier"]
    rows = []
    for name, indexes in phases.items():
        orders = [
            sorted((m.intervals[index] for m in machines), key=Interval.get_arrival_seconds)
            for index in indexes
        ]
        groups = {"first 90%": slice(math.ceil(0.9 * len(machines))), "last": slice(-1, None)}
        for group_name, group in groups.items():
            sums = [
                sum(statistics.fmean(i.activity_seconds[a] for i in row[group]) for row in orders)
                for a in activities
            ]
            if any(sums):
                rows.append([name, group_name, *(f"{seconds:.1f}" for seconds in sums)])
    return format_table(["Phase", "Machines", *activities], rows)


def format_last_machine_table(machines: Sequence[Machine], indexes: range) -> str:
    nodes = range(len(machines))
    last_counts = collections.Counter(
        max(nodes, key=lambda node: machines[node].intervals[index].get_arrival_seconds())
        for index in indexes
    )
    compute_ms = [
        1000 * statistics.median(m.intervals[i].activity_seconds["compute"] for i in indexes)
        for m in machines
    ]
    rows = []
    for node, count in last_counts.most_common(5):
        ticks = {t: machines[node].get_increase(f"{t}_ticks", indexes) for t in TICK_NAMES}
        row = [str(node), f"{100 * count / len(indexes):.0f}", f"{compute_ms[node]:.1f}"]
        rows.append([*row, f"{100 * ticks['steal'] / max(sum(ticks.values()), 1):.0f}"])
    rows.append(["Median", "", f"{statistics.median(compute_ms):.1f}", ""])
    return format_table(["Machine", "Last, % of barriers", "Median compute ms", "steal %"], rows)


def format_request_table(machines: Sequence[Machine]) -> str:
    rows = []
    for name in ACTIVITIES:
        counts: collections.Counter[str] = collections.Counter()
        for machine in machines:
            counts.update(machine.histograms.get(name, {}))
        if name != "compute" and counts:
            buckets = sorted(map(int, counts.elements()))
            quantiles = (int(get_quantile(buckets, share)) for share in (0.5, 0.99))
            times = (f"{get_bucket_microseconds(bucket) / 1000:.2f}" for bucket in quantiles)
            rows.append([name, f"{len(buckets):,}", *times])
    return format_table(["Request", "Count", "Median ms", "p99 ms"], rows)


def format_job_tables(machines: Sequence[Machine], early_barrier_count: int) -> str:
    phases = list_phases(machines, early_barrier_count)
    launch = statistics.median(machine.samples[0].unix_seconds for machine in machines)
    seconds = max(machine.samples[-1].unix_seconds for machine in machines) - launch
    cpu_seconds = statistics.median(machine.job_cpu_seconds for machine in machines)
    peak_megabytes = max(
        machine.samples[0].available_megabytes - sample.available_megabytes
        for machine in machines
        for sample in machine.samples
    )
    sections = [
        f"{len(machines)} machines, {seconds:.1f} s from the median launch to the last exit. "
        f"Median processor time: {cpu_seconds:.0f} s. Peak memory: {peak_megabytes:,} MB.",
        format_phase_table(machines, phases),
    ]
    if "Other steps" in phases:
        sections.append(format_activity_table(machines, phases))
        sections.append(format_last_machine_table(machines, phases["Other steps"]))
        sections.append(format_request_table(machines))
    return "\n\n".join(sections)
