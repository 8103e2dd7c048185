"""Checks the locks, barriers, reductions and racing reads of a record."""
import bisect
import collections
import math
from fractions import Fraction

from record import Record, INFINITE_TIME

Section = collections.namedtuple("Section", "rank request acquired releasing released")


def reduce_values(operation, values):
    if any(map(math.isnan, values)):
        return math.nan
    if operation < 2:
        return (min, max)[operation](
            values,
            key=lambda value: (value, math.copysign(1, value)),
            default=(math.inf, -math.inf)[operation],
        )
    infinities = [value for value in values if math.isinf(value)]
    if infinities:
        return sum(infinities)
    total = sum(map(Fraction, values))
    try:
        return float(total)
    except OverflowError:
        return math.inf if total > 0 else -math.inf


class SynchronizationChecker(Record):
    def collect_sections(self):
        """Returns each lock's requests by all processes, without those that a replay repeats."""
        sections = collections.defaultdict(list)
        for rank, events in self.events.items():
            open_sections = {}
            for event in events:
                if self.first.get(event.hash) is not event:
                    continue
                key = (
                    event.pid,
                    (
                        event.fields[1]
                        if event.kind == "commit"
                        else event.fields[0] if event.fields else None
                    ),
                )
                if event.kind == "acquire" and event.fields[2] == "2":
                    sections[key[1]].append(Section(rank, event, None, None, event.end))
                elif event.kind == "acquire":
                    open_sections[key] = Section(rank, event, event.end, None, INFINITE_TIME)
                elif (
                    event.kind == "commit" and event.fields[0] == "release" and key in open_sections
                ):
                    open_sections[key] = open_sections[key]._replace(releasing=event)
                elif event.kind == "released" and key in open_sections:
                    sections[key[1]].append(open_sections.pop(key)._replace(released=event.end))
            for (_, lock), section in open_sections.items():
                sections[lock].append(section)
        return sections

    def check_locks(self):
        for lock, sections in self.collect_sections().items():
            if lock == "-1":
                continue
            held = sorted(
                (
                    s
                    for s in sections
                    if s.releasing
                    and s.released != INFINITE_TIME
                    and s.releasing.hash in self.surviving
                    and (
                        s.releasing.fields[2] == "1"
                        or not self.overlaps_fault(s.acquired, s.released)
                    )
                ),
                key=lambda s: s.acquired,
            )
            for earlier, later in zip(held, held[1:]):
                self.require(
                    "A5 exclusion",
                    earlier.releasing.end <= later.acquired,
                    lambda: f"{earlier} overlaps {later}",
                )
            grant_times = [section.acquired for section in held]
            for section in sections:
                request = section.request
                is_quiet = not self.overlaps_fault(request.start, request.end)
                if section.acquired is None:
                    self.require(
                        "A6 timeout",
                        request.end - request.start >= int(request.fields[1]) * 1000
                        or not is_quiet,
                        lambda: f"early timeout: {request}",
                    )
                    if is_quiet and request.end - request.start < 500000:
                        self.require(
                            "A6 free lock",
                            any(
                                other is not section
                                and other.request.start <= request.end
                                and other.released >= request.start
                                for other in sections
                            ),
                            lambda: f"timeout on a free lock: {request}",
                        )
                elif is_quiet:
                    overtaking = [
                        s
                        for s in held[
                            bisect.bisect_left(grant_times, request.start):bisect.bisect_left(
                                grant_times, section.acquired
                            )
                        ]
                        if s.request.start > request.start + 500000
                    ]
                    self.require(
                        "A5/A13 fairness",
                        len(overtaking) <= 6 * self.job["workers"],
                        lambda: f"{len(overtaking)} later requests overtook {request}",
                    )
                if request.fields[2] == "1":
                    self.counts["OWNER_DIED grants"] += 1
                    self.require(
                        "R3/F8 no false OWNER_DIED",
                        not self.is_replayed
                        and any(f["start"] <= request.end for f in self.job["faults"]),
                        f"{request}",
                    )
        if self.options.get("plain") or self.job["restart"] == "phases":
            self.check_owner_died()

    def check_owner_died(self):
        """A process that died between a recorded grant and its release must be reported to the
        next acquirer.
        """
        acquires = collections.defaultdict(list)
        for events in self.events.values():
            for event in events:
                if (event.kind == "acquire" and event.fields[2] != "2") or event.kind == "woken":
                    acquires[event.fields[0] if event.kind == "acquire" else "-1"].append(event)
        for events in self.events.values():
            held = collections.defaultdict(dict)
            for event in events:
                if event.kind == "acquire" and event.fields[2] != "2":
                    held[event.pid][event.fields[0]] = event
                elif event.kind == "commit" and event.fields[0] != "barrier":
                    held[event.pid].pop(event.fields[1], None)
                elif event.kind == "done":
                    held.pop(event.pid, None)
            for locks in held.values():
                for lock, grant in locks.items():
                    later = sorted(
                        (event for event in acquires[lock] if event.end > grant.end),
                        key=lambda event: event.end,
                    )
                    # A paused process can record its grant after the next owner has been told.
                    is_told = any(
                        event.fields[2] == "1"
                        for event in acquires[lock]
                        if event.end > grant.start and (not later or event.end <= later[0].end)
                    )
                    if later:
                        self.require(
                            "F8 OWNER_DIED", is_told, lambda: f"{grant} died, but then {later[0]}"
                        )

    def check_barriers(self):
        arrivals, expected = collections.defaultdict(dict), collections.defaultdict(list)
        doubtful_barriers = set()
        for rank in self.lineages:
            barrier = 1
            for interval, commit, is_certain in self.iterate_commits(rank):
                for event in interval:
                    if event.kind == "contribute":
                        expected[barrier, int(event.fields[0]), int(event.fields[1])].append(
                            float.fromhex(event.fields[2])
                        )
                        if not is_certain:
                            doubtful_barriers.add(barrier)
                if commit is not None and commit.fields[0] == "barrier":
                    arrivals[barrier][rank] = commit
                    barrier += 1
        earliest = collections.defaultdict(dict)
        for event in self.first.values():
            if event.kind == "commit" and event.fields[0] == "barrier":
                earliest[event.step + 1].setdefault(event.rank, event.end)
        statuses = {}
        for event in self.first.values():
            if event.kind in ("passed", "init"):
                self.require(
                    "A10/R17 barrier count", int(event.fields[0]) == event.step, f"{event}"
                )
            if event.kind == "passed":
                absent = [
                    rank
                    for rank in range(self.job["workers"])
                    if earliest[event.step].get(rank, INFINITE_TIME) > event.end
                ]
                if event.fields[1] == "0":
                    self.require(
                        "A8/F9 barrier waits",
                        not absent,
                        lambda: f"{event} precedes the arrival of {absent}",
                    )
                else:
                    self.require(
                        "F9 WORKER_LOST",
                        self.lost_ranks and set(absent) <= self.lost_ranks,
                        f"{event}",
                    )
                self.require(
                    "F9 same status",
                    statuses.setdefault(event.step, event.fields[1]) == event.fields[1],
                    f"{event}",
                )
            if (
                event.kind == "reduction"
                and self.is_complete
                and int(event.fields[0]) not in doubtful_barriers
            ):
                for operation in range(3):
                    value = reduce_values(
                        operation, expected[int(event.fields[0]), int(event.fields[1]), operation]
                    )
                    actual = float.fromhex(event.fields[2 + operation])
                    self.require(
                        "A9",
                        value.hex() == actual.hex(),
                        lambda: f"{event}: operation {operation} should give {value.hex()}",
                    )
        self.check_beacons(arrivals)

    def check_beacons(self, arrivals):
        begun = collections.defaultdict(list)
        for event in sorted(self.first.values(), key=lambda event: event.end):
            if event.kind == "commit":
                begun[event.rank].append(
                    (
                        event.end,
                        max(
                            int(event.fields[3]),
                            begun[event.rank][-1][1] if begun[event.rank] else 0,
                        ),
                    )
                )
        for events in self.events.values():
            seen = set()
            for event in events:
                if event.kind != "beacon":
                    continue
                writer, value = map(int, event.fields)
                self.require("B3/P3/I1 racing read", value < 200, f"{event}")
                is_split = self.first[event.previous].kind != "passed" and event.operation == 0
                arrival = arrivals[event.step - is_split].get(writer)
                if (
                    arrival is None
                    or event.previous in seen
                    or not self.is_complete
                    or writer in self.lost_ranks
                ):
                    continue
                seen.add(event.previous)
                position = bisect.bisect_right(begun[writer], (event.end, INFINITE_TIME))
                lowest, highest = int(arrival.fields[3]), (
                    begun[writer][position - 1][1] if position else 0
                )
                self.require(
                    "A12",
                    value in {number and 1 + number % 199 for number in range(lowest, highest + 1)},
                    lambda: f"{event}: expected commit {lowest} to {highest}",
                )
