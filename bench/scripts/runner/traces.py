"""Reduces a node's `--trace` file to one row per barrier, and to histograms of its requests."""

import collections
import math
from typing import Any

Json = dict[str, Any]

# `compute` includes the worker's tracking of writes.
ACTIVITIES = ["compute", "fetch", "replication", "lock", "condition", "checkpoint", "barrier"]
BUCKETS_PER_DOUBLING = 8


def get_bucket(microseconds: float) -> int:
    return round(BUCKETS_PER_DOUBLING * math.log2(max(microseconds, 1)))


def get_bucket_microseconds(bucket: int) -> float:
    return math.pow(2, bucket / BUCKETS_PER_DOUBLING)


def split_intervals(spans: list[Json]) -> list[Json]:
    """Divides one rank's spans at the end of each barrier. All values are microseconds."""
    intervals = []
    durations = dict.fromkeys(ACTIVITIES, 0.0)
    for span in spans:
        activity = span["name"].split()[0]
        durations[activity] += span["dur"]
        if activity == "barrier":
            intervals.append({"arrival": span["ts"], "end": span["ts"] + span["dur"], **durations})
            durations = dict.fromkeys(ACTIVITIES, 0.0)
    return intervals


def reduce_trace(trace: Json) -> Json:
    """`barriers` has the end and the ACTIVITIES of the rank that arrived last, in microseconds."""
    rank_spans = collections.defaultdict(list)
    histograms: dict[str, collections.Counter[int]] = collections.defaultdict(collections.Counter)
    for event in trace["traceEvents"]:
        if event["ph"] == "X":
            rank_spans[event["tid"]].append(event)
            histograms[event["name"].split()[0]][get_bucket(event["dur"])] += 1
    barriers = []
    for intervals in zip(*map(split_intervals, rank_spans.values())):
        last = max(intervals, key=lambda interval: interval["arrival"])
        barriers.append([round(last[name]) for name in ("end", *ACTIVITIES)])
    origin_seconds = trace["originUnixNs"] / 1e9
    return {"origin_unix_seconds": origin_seconds, "barriers": barriers, "histograms": histograms}
