#!/usr/bin/env python3
"""Usage: timings.py TIMES_FILE. Updates costs.txt from the times.txt of a run on an idle host."""

import collections
import sys
from pathlib import Path

COSTS_PATH = Path(__file__).resolve().with_name("costs.txt")
COSTS_HEADER = "# SECONDS CORES NAME. Written by timings.py, which omits short tests.\n"
MIN_RECORDED_SECONDS = 3

Cost = collections.namedtuple("Cost", "seconds core_count")
Timing = collections.namedtuple("Timing", "start_seconds seconds core_count name")


def read_rows(path, column_count):
    return [line.split(maxsplit=column_count - 1) for line in path.read_text().splitlines()
            if not line.startswith("#")]


def read_costs():
    return {name: Cost(int(seconds), float(core_count))
            for seconds, core_count, name in read_rows(COSTS_PATH, 3)}


def read_raw_timings(path, names, start_time):
    """Reads the output of record_time.sh, in which bash also reports fatal signals."""
    rows = [line.replace(",", ".").split()[1:] for line in path.read_text().splitlines()
            if line.startswith("time ")]
    return sorted(Timing(float(start) - start_time, float(elapsed),
                         (float(user) + float(system)) / max(float(elapsed), 0.001),
                         names[int(index)])
                  for index, start, elapsed, user, system in rows)


def format_timings(timings):
    return "\n".join(["# START SECONDS CORES NAME",
                      *("{:7.1f} {:7.1f} {:5.1f} {}".format(*timing) for timing in timings)])


def update_costs(times_path):
    """Replaces the costs of the suites that `times_path` lists."""
    rows = read_rows(times_path, 4)
    suites = {name.partition(":")[0] for *_, name in rows}
    costs = {name: cost for name, cost in read_costs().items()
             if name.partition(":")[0] not in suites}
    costs.update((name, Cost(round(float(seconds)), float(core_count)))
                 for _, seconds, core_count, name in rows if float(seconds) >= MIN_RECORDED_SECONDS)
    COSTS_PATH.write_text(COSTS_HEADER + "".join(
        f"{cost.seconds} {cost.core_count} {name}\n" for name, cost in sorted(costs.items())))


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    update_costs(Path(sys.argv[1]))
