"""Checks the histories of fault_workload against the promises: checker.py DIRECTORY.

A commit is (rank, sequence, mark), where the mark names the rank's incarnation. The final journals
say which commits survived. Every other record must agree with them.
"""

import argparse
import collections
import fnmatch
import json
import os
import sys
from pathlib import Path

OK, OWNER_DIED, UNAVAILABLE, WORKER_LOST = 0, 1, -3, -4
COMMITS_PER_STEP = 4


def read_histories(directory):
    """Returns a list of events per process. A history ends at its first incomplete line."""
    histories = []
    # Unlike rglob(), this skips the directory of an etcd member that is being removed.
    paths = [Path(parent, name) for parent, _, names in os.walk(directory)
             for name in fnmatch.filter(names, "history-*.jsonl")]
    for path in sorted(paths, key=lambda path: path.name):
        histories.append([])
        for line in path.read_bytes().splitlines():
            try:
                histories[-1].append(json.loads(line))
            except ValueError:
                break
    return histories


class Process:
    """One start of a rank in main, with the processes that automatic restart continued it in."""

    def __init__(self, history):
        self.events = collections.defaultdict(list)
        for event in history:
            self.events[event["event"]].append(event)
        start = self.events["start"][0]
        self.rank = start["rank"]
        self.restart_count = start["restart_count"]
        self.last_restart_count = (self.events["continued"] or [start])[-1]["restart_count"]
        self.is_restartable = start["is_restartable"]
        self.mark = self.restart_count % 255 + 1

    def __str__(self):
        return f"rank {self.rank} (restart {self.restart_count})"

    def get_commit(self, event):
        return (self.rank, event["sequence"], self.mark)


class Checker:
    """`is_complete`: no history was lost. `is_aborted`: the job was expected not to finish."""

    def __init__(self, histories, is_complete=True, is_aborted=False, clock_skew_us=0):
        self.is_complete = is_complete
        self.is_aborted = is_aborted
        self.clock_skew_us = clock_skew_us
        self.violations = []
        self.counts = collections.Counter()
        self.processes = [Process(history) for history in histories if len(history) > 1]
        self.is_restartable = any(process.is_restartable for process in self.processes)
        finals = [event for _, event in self.get_events("final")]
        self.final = finals[0] if finals else None
        self.journals = self.final and [
            [0] + [mark for mark, length in runs for _ in range(length)]
            for runs in self.final["journals"][0]
        ]
        self.invocation_times_us = {}
        for process, event in self.get_events("release", "barrier"):
            self.invocation_times_us.setdefault(process.get_commit(event), event["time_us"])

    def get_events(self, *names):
        for process in self.processes:
            for name in names:
                for event in process.events[name]:
                    yield process, event

    def expect_true(self, condition, promise, process, description, event=None):
        self.counts[promise] += 1
        if not condition:
            self.violations.append((promise, f"{process}: {description}: {str(event)[:400]}"))

    def is_committed(self, commit):
        """Returns None if the job left no final journal."""
        if self.journals is None:
            return None
        rank, sequence, mark = commit
        journal = self.journals[rank] if rank < len(self.journals) else []
        return mark != 0 and sequence < len(journal) and journal[sequence] == mark

    def check_read(self, process, event, commit):
        if commit[1] == 0 or (commit[0], commit[2]) == (process.rank, process.mark):
            return
        self.expect_true(self.is_committed(commit) is not False, "uncommitted read", process,
                         f"read {commit}, which is not committed", event)
        invocation_us = self.invocation_times_us.get(commit)
        if invocation_us is None:
            self.expect_true(not self.is_complete, "uncommitted read", process,
                             f"read {commit}, whose release was never invoked", event)
        else:
            self.expect_true(invocation_us <= event["time_us"] + self.clock_skew_us,
                             "uncommitted read", process, f"read {commit} before its release",
                             event)

    def check_durability(self):
        for process, event in self.get_events("released", "passed"):
            if event["status"] in (OK, WORKER_LOST):
                self.expect_true(self.is_committed(process.get_commit(event)) is not False,
                                 "lost write", process, "acknowledged but not committed", event)
        acknowledged = {process.get_commit(event) for process, event
                        in self.get_events("released", "passed")}
        for commit in self.invocation_times_us.keys() - acknowledged:
            self.counts[f"interrupted commit, committed: {self.is_committed(commit)}"] += 1

    def check_visibility(self):
        for process, event in self.get_events("probe"):
            sequence, mark = event["required"]
            self.expect_true(sequence == 0 or mark != 0, "stale read", process,
                             "a write that happens before is not visible", event)
            for sequence, mark in (event["required"], event["latest"]):
                if mark != 0:
                    self.check_read(process, event, (event["owner"], sequence, mark))
        for process, event in self.get_events("strip"):
            self.expect_true(event["wrong_word_count"] == 0, "strip", process, "wrong words", event)
        for process, event in self.get_events("comparison"):
            self.expect_true(event["wrong_count"] == 0, event["name"], process, "wrong values",
                             event)

    def check_barriers(self):
        for process, event in self.get_events("passed"):
            if event["status"] not in (OK, WORKER_LOST):
                continue
            end = event["sequence"] + 1
            if self.journals:
                expected = [mark for journal in self.journals
                            for mark in journal[end - COMMITS_PER_STEP:end]]
                self.expect_true(event["marks"] == expected, "barrier", process,
                                 f"expected the marks {expected}", event)
            if 0 in event["marks"][COMMITS_PER_STEP - 1::COMMITS_PER_STEP]:
                self.expect_true(event["status"] == WORKER_LOST, "worker lost", process,
                                 "passed without a rank", event)
        for process in self.processes:
            statuses = [event["status"] for name in ("passed", "finalized")
                        for event in process.events[name] if event["status"] != UNAVAILABLE]
            self.expect_true(statuses == sorted(statuses, reverse=True), "worker lost", process,
                             "a later barrier did not report TDM_ERROR_WORKER_LOST")

    def check_statuses(self):
        has_failure = self.count_failures() > 0 or not self.is_complete
        lost = [WORKER_LOST] if has_failure and not self.is_restartable else []
        allowed = {"acquired": [OWNER_DIED], "released": [], "passed": lost, "finalized": lost}
        for process, event in self.get_events(*allowed):
            expected = [OK, *allowed[event["event"]], *([UNAVAILABLE] if self.is_aborted else [])]
            self.expect_true(event["status"] in expected, "status", process, "unexpected", event)
        for process, event in self.get_events("fenced"):
            self.expect_true(set(event["statuses"]) == {UNAVAILABLE}, "unavailable", process,
                             "a later call did not fail", event)

    def count_failures(self):
        """An upper bound, if the histories are complete."""
        latest = {process.rank: process for process
                  in sorted(self.processes, key=lambda process: process.restart_count)}
        absent_count = len(self.journals or latest) - len(latest)
        return absent_count + sum(process.last_restart_count + (not process.events["finalized"])
                                  for process in latest.values())

    def check_locks(self):
        acquires = [(process, event) for process, event in self.get_events("acquired")
                    if event["status"] >= 0]
        # (lock, version) to the committed transaction that read this version.
        successors = {}
        for process, event in acquires:
            cells = event["cells"]
            is_committed = self.is_committed(process.get_commit(event))
            self.expect_true(cells.count(cells[0]) == len(cells), "partial release", process,
                             "cells differ", event)
            self.check_read(process, event, tuple(cells[0][1:]))
            if is_committed:
                first = successors.setdefault((event["lock"], cells[0][0]), (process, event))
                self.expect_true(first[1] is event, "mutual exclusion", process,
                                 f"{first[0]} updated the same version", event)
        self.check_lock_order(successors)
        self.check_dead_owners(acquires, successors)

    def check_lock_order(self, successors):
        release_times_us = {(process.get_commit(event), event["lock"]): event["time_us"]
                            for process, event in self.get_events("release")}
        for (lock, version), (process, event) in successors.items():
            commit = process.get_commit(event)
            self.expect_true(version < self.final["cells"][lock][0][0], "lost write", process,
                             "the final version is older", event)
            if (lock, version + 1) not in successors:
                continue
            next_process, next_event = successors[lock, version + 1]
            self.expect_true(tuple(next_event["cells"][0][1:]) == commit, "stale read",
                             next_process, f"expected the cells of {commit}", next_event)
            release_us = release_times_us.get((commit, lock))
            is_released = (release_us <= next_event["time_us"] + self.clock_skew_us
                           if release_us else not self.is_complete)
            self.expect_true(is_released or next_event["status"] == OWNER_DIED,
                             "mutual exclusion" if release_us else "owner died", next_process,
                             f"acquired with TDM_OK before {process} released", next_event)

    def check_dead_owners(self, acquires, successors):
        report_counts = collections.Counter()
        for process, event in acquires:
            report_counts[event["lock"]] += event["status"] == OWNER_DIED
            successor = successors.get((event["lock"], event["cells"][0][0]))
            if successor and successor[1] is not event:
                self.expect_true(successor[1]["status"] == OWNER_DIED, "owner died", successor[0],
                                 f"{process} failed while holding the lock", successor[1])
        self.counts["TDM_OWNER_DIED"] = sum(report_counts.values())
        if self.is_complete:
            self.expect_true(max(report_counts.values(), default=0) <= self.count_failures(),
                             "owner died", "job", "more reports than failures", report_counts)

    def check_restarts(self):
        identities = collections.Counter(map(str, self.processes))
        for process in self.processes:
            self.expect_true(identities[str(process)] == 1, "exactly once", process,
                             "two processes have this restart count")
        for process, event in self.get_events("resume"):
            sequence = event["sequence"]
            self.expect_true(event["barrier_count"] == sequence // COMMITS_PER_STEP,
                             "exactly once", process, "wrong barrier count", event)
            if self.journals and process.restart_count < 255:
                expected = sum(0 < mark < process.mark for mark in self.journals[process.rank])
                self.expect_true(sequence == expected, "exactly once", process,
                                 f"expected the sequence {expected}", event)

    def check_final_state(self):
        self.expect_true(self.final or self.is_aborted, "termination", "job", "no final state")
        for process, event in self.get_events("final"):
            self.expect_true({**event, "time_us": 0} == {**self.final, "time_us": 0}, "stale read",
                             process, "final states differ", event)
        if not self.final:
            return
        final = self.final
        self.expect_true(final["journals"][0] == final["journals"][1], "partial release", "job",
                         "the journals differ", final)
        for rank, (journal, sequence) in enumerate(zip(self.journals, final["sequences"])):
            self.expect_true(all(journal[1:sequence + 1]) and not any(journal[sequence + 1:]),
                             "partial release", f"rank {rank}", "position and journal differ")
            if self.is_restartable:
                self.expect_true(sequence == len(journal) - 1, "exactly once", f"rank {rank}",
                                 f"ended at the sequence {sequence}")
                has_finalized = any(process.rank == rank for process, _
                                    in self.get_events("finalized"))
                self.expect_true(has_finalized or not self.is_complete, "termination",
                                 f"rank {rank}", "did not finalize")
        for cells, update_count in zip(final["cells"], final["update_counts"]):
            self.expect_true(all(cell == cells[0] and cell[0] == update_count for cell in cells),
                             "exactly once", "job", f"expected the version {update_count}", cells)

    def find_violations(self):
        """Returns (promise, description) pairs. Call it once."""
        self.check_durability()
        self.check_visibility()
        self.check_barriers()
        self.check_statuses()
        self.check_locks()
        self.check_restarts()
        self.check_final_state()
        return self.violations


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="searched recursively for histories")
    parser.add_argument("--incomplete", action="store_true", help="some histories were lost")
    parser.add_argument("--aborted", action="store_true", help="the job did not finish")
    parser.add_argument("--clock-skew-us", type=int, default=0)
    options = parser.parse_args()
    checker = Checker(read_histories(options.directory), not options.incomplete, options.aborted,
                      options.clock_skew_us)
    violations = checker.find_violations()
    for promise, description in violations[:50]:
        print(f"{promise}: {description}")
    print(json.dumps({"process_count": len(checker.processes), "check_counts": checker.counts,
                      "violation_count": len(violations)}))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
