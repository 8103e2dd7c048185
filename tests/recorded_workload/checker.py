#!/usr/bin/env python3
"""Checks the record of one job. Usage: checker.py JOB_DIRECTORY."""
import bisect
import collections
import json
import os
import re
import sys

from record import INFINITE_TIME
from synchronization_checker import SynchronizationChecker


class Checker(SynchronizationChecker):
    def check_reported_errors(self):
        for events in self.events.values():
            compared = 0
            for event in events:
                if event.kind == "mismatch":
                    promise = {"heap": "H1/H3", "region": "A2/A3", "new_region": "A2/A3"}.get(
                        event.fields[0], "B2/P2/I2/I3/I4"
                    )
                    self.require(promise, False, f"{event}")
                elif event.kind == "error":
                    self.require(
                        "A11/H2/F5",
                        event.fields[0] == "-3" and self.job.get("expects_unavailable"),
                        f"{event}",
                    )
                elif event.kind == "after_unavailable":
                    self.require("F5 later calls fail", event.fields[0] in ("-3", "-1"), f"{event}")
                elif event.kind == "misuse":
                    self.require("A8/A11 misuse", event.fields[1] == "-1", f"{event}")
                elif event.kind == "final_sum":
                    self.require(
                        "A9/A10 final barrier",
                        float(event.fields[0]) == self.job["workers"],
                        f"{event}",
                    )
                elif event.kind == "compared":
                    compared = max(compared, int(event.fields[0]))
            self.counts["compared object bytes"] += compared

    def check_durability(self):
        """An acknowledged commit with writes, and a completed output, must be in the rank's final
        lineage.
        """
        for event in self.first.values():
            previous = self.first.get(event.previous)
            if event.rank in self.lost_ranks or previous is None:
                continue
            if (
                event.kind in ("released", "arrived", "passed")
                and previous.kind == "commit"
                and previous.fields[2] == "1"
            ):
                self.require(
                    "B1/P1/B5/P5",
                    previous.hash in self.surviving,
                    lambda: f"acknowledged commit was lost: {event}",
                )
            elif (
                event.kind in ("released", "passed")
                and previous.kind == "commit"
                and self.is_replayed
            ):
                self.counts["known K14: acknowledged empty commits that a restart undid"] += (
                    previous.hash not in self.surviving
                )
            if event.kind == "output_done" and self.is_replayed:
                self.require(
                    "R6",
                    previous.hash in self.surviving,
                    lambda: f"the restart changed an output: {previous}",
                )

    def check_versions(self):
        writes, acknowledged, begun = (
            collections.defaultdict(dict),
            collections.defaultdict(list),
            {},
        )
        doubtful = set()
        for rank in self.lineages:
            for interval, commit, is_certain in self.iterate_commits(rank):
                for event in interval:
                    if event.kind != "write":
                        continue
                    index, version = map(int, event.fields)
                    if not is_certain:
                        doubtful.add((index, version))
                        continue
                    self.require(
                        "B2/P2 single writer",
                        version not in writes[index],
                        lambda: f"{event} and {writes[index][version]}",
                    )
                    writes[index][version] = event
        for event in self.first.values():
            if event.kind == "write":
                key = tuple(map(int, event.fields))
                begun[key] = min(begun.get(key, INFINITE_TIME), event.end)
        for rank, lineage in self.lineages.items():
            pending = []
            for event in lineage:
                if event.kind == "write":
                    pending.append(event)
                elif event.kind in ("released", "passed", "arrived"):
                    for write in pending:
                        acknowledged[int(write.fields[0])].append((event.end, int(write.fields[1])))
                    pending = []
        for entries in acknowledged.values():
            entries.sort()
        # All reads count, also those of an interval that a failure has undone.
        for event in self.first.values():
            if event.kind != "read":
                continue
            index, version = map(int, event.fields)
            if self.is_complete and version != 0 and event.hash in self.surviving:
                self.require(
                    "B4/P4/I1",
                    version in writes[index] or (index, version) in doubtful,
                    lambda: f"uncommitted version: {event}",
                )
            acquire = event
            while (
                acquire is not None
                and not (acquire.kind == "acquire" and acquire.fields[0] == event.fields[0])
                and acquire.kind != "final"
            ):
                acquire = self.first.get(acquire.previous)
            if acquire is None:
                continue
            position = bisect.bisect_left(acknowledged[index], (acquire.start, 0))
            if position:
                self.require(
                    "B2/P2 real time",
                    version >= acknowledged[index][position - 1][1],
                    lambda: f"{event} lacks version {acknowledged[index][position - 1]}",
                )
        if not self.is_complete:
            return
        for lineage in self.lineages.values():
            final = next(
                (position for position, event in enumerate(lineage) if event.kind == "final"),
                len(lineage),
            )
            for event in lineage[final:]:
                if event.kind == "read":
                    index, version = map(int, event.fields)
                    self.require(
                        "B1/B2 final state",
                        all(
                            number in writes[index] or (index, number) in doubtful
                            for number in range(1, version + 1)
                        )
                        and max(writes[index], default=0) <= version,
                        lambda: f"{event}, but the last write is {max(writes[index], default=0)}",
                    )

    def check_heap_and_regions(self):
        allocations, frees, addresses = [], {}, {}
        for rank, lineage in self.lineages.items():
            for interval, _, is_certain in self.iterate_commits(rank):
                for event in interval:
                    if event.kind == "allocate" and is_certain:
                        allocations.append(event)
                    elif event.kind == "free":
                        self.require(
                            "H3 freed once",
                            frees.setdefault(event.fields[1], event) is event or self.lost_ranks,
                            f"{event}",
                        )
        live = []
        for event in sorted(allocations, key=lambda event: event.end):
            address, size = int(event.fields[0]), max(1, int(event.fields[1]))
            live = [
                other
                for other in live
                if other.fields[2] not in frees or frees[other.fields[2]].end > event.end
            ]
            self.require("H1 alignment", address % 32 == 0, f"{event}")
            if self.is_complete:
                self.require(
                    "H1/H3 no overlap",
                    not any(
                        int(o.fields[0]) < address + size
                        and address < int(o.fields[0]) + max(1, int(o.fields[1]))
                        for o in live
                    ),
                    lambda: f"{event}",
                )
            live.append(event)
        for event in self.first.values():
            if event.kind == "map":
                key, address = (
                    event.fields[0],
                    event.step // 3 if event.fields[0] == "temporary" else 0,
                ), int(event.fields[1])
                self.require(
                    "A2 address",
                    address % 4096 == 0 and addresses.setdefault(key, address) == address,
                    f"{event}",
                )
        self.require(
            "A3 new region",
            len(set(addresses.values())) == len(addresses),
            "two regions have one address",
        )

    def check_conditions(self):
        turns = []
        for lineage in self.lineages.values():
            for event in lineage:
                if event.kind == "semaphore":
                    self.require("A7 semaphore", int(event.fields[0]) <= 2, f"{event}")
                elif event.kind == "turn":
                    turns.append(int(event.fields[0]))
                elif event.kind == "woken" and event.fields[2] == "2":
                    self.require(
                        "A7 timeout",
                        int(event.fields[1]) >= 0
                        and (
                            event.end - event.start >= int(event.fields[1]) * 1000
                            or self.overlaps_fault(event.start, event.end)
                        ),
                        f"{event}",
                    )
        if self.is_complete:
            self.require(
                "A7 turns",
                sorted(turns) == list(range(len(turns))),
                "a turn is missing or repeated",
            )

    def check_output(self):
        if not self.is_replayed or not self.is_complete:
            return
        for is_file, promise, path in ((0, "R4", "/stdout.txt"), (1, "R5", "/history/appends.txt")):
            lines = (
                open(self.directory + path).read().splitlines()
                if os.path.exists(self.directory + path)
                else []
            )
            if is_file and self.options.get("equal_appends"):
                count = sum(
                    event.kind == "output" and event.fields[0] == "1"
                    for lineage in self.lineages.values()
                    for event in lineage
                )
                self.require(
                    "R5 equal appends (known K5)",
                    len(lines) == count,
                    f"{len(lines)} lines for {count} appends",
                )
                continue
            by_rank, versions = collections.defaultdict(list), {}
            for line in lines:
                match = re.fullmatch(r"OUT (\d+) \w+ (\d+) (\d+)", line)
                self.require(promise, match, f"malformed line {line!r}")
                if match:
                    by_rank[int(match[1])].append(line)
                    if is_file:
                        self.require(
                            "R3/R5 order",
                            versions.get(match[2], 0) <= int(match[3]),
                            f"{line} follows version {versions.get(match[2])}",
                        )
                        versions[match[2]] = int(match[3])
            for rank, lineage in self.lineages.items():
                expected = [
                    f"OUT {rank} {e.hash} {e.fields[1]} {e.fields[2]}"
                    for e in lineage
                    if e.kind == "output" and e.fields[0] == str(is_file)
                ]
                self.counts[promise] += len(expected)
                surplus_lines = collections.Counter(by_rank[rank]) - collections.Counter(expected)
                self.require(
                    promise,
                    expected == by_rank[rank],
                    lambda: (
                        f"rank {rank}: missing"
                        f" {[x for x in expected if x not in by_rank[rank]][:3]}, "
                        "surplus"
                        f" {list(surplus_lines)[:3]}"
                    ),
                )

    def check_metadata(self):
        """After the final barrier, no node may still keep diffs or notices in proportion to the
        job's length.
        """
        path = self.directory + "/report.json"
        for node in (
            json.load(open(path)).get("nodes", [])
            if os.path.exists(path) and self.job["is_finished"]
            else []
        ):
            for name, bound in dict(
                live_diff_count=2000,
                live_interval_count=100,
                live_notice_count=0,
                live_log_entry_count=1000,
                live_lock_count=1100 * (1 + self.job["nodes"] + self.job["spares"]),
            ).items():
                self.require(
                    "B8/I6 metadata",
                    node["counters"].get(name, 0) <= bound,
                    f'node {node["node"]} has {name} = {node["counters"].get(name)}',
                )

    def check_all(self):
        for check in (
            self.check_reported_errors,
            self.check_durability,
            self.check_versions,
            self.check_locks,
            self.check_barriers,
            self.check_heap_and_regions,
            self.check_conditions,
            self.check_output,
            self.check_metadata,
        ):
            check()
        self.counts["events"] = len(self.first)
        return self.findings


if __name__ == "__main__":
    checker = Checker(sys.argv[1])
    print("\n".join(checker.check_all()[:30]), dict(checker.counts), sep="\n")
    sys.exit(bool(checker.findings))
