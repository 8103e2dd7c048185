#!/usr/bin/env python3
"""Shows that the checker can fail. Usage: check_mutations.py JOB_DIRECTORY, with the record of a
passed `quiet+keep` job.
"""
import os
import shutil
import sys
import tempfile

from checker import Checker

PID, PREVIOUS, HASH, START, END, STEP, OPERATION, KIND, FIELD = range(9)


def change_event(kind, change, condition=lambda words: True, skip_count=20):
    """Returns a mutation of the first matching event of rank 1 after `skip_count` others."""

    def mutate(directory):
        path = directory + "/history/rank-1.log"
        lines = [line.split() for line in open(path)]
        index = [
            index for index, words in enumerate(lines) if words[KIND] == kind and condition(words)
        ][skip_count]
        change(lines[index], lines, index)
        open(path, "w").writelines(" ".join(words) + "\n" for words in lines)

    return mutate


def set_field(index, compute):
    return lambda words, lines, position: words.__setitem__(index, str(compute(words[index])))


def add_lost_commit(words, lines, index):
    """Adds an acknowledged commit that the rank's later events do not descend from."""
    lines[index:index] = [
        words[:HASH] + ["aa"] + words[START:],
        words[:PREVIOUS] + ["aa", "bb"] + words[START:KIND] + ["released", "0"],
    ]


def duplicate_allocation(words, lines, index):
    lines.insert(
        index + 1, words[:PREVIOUS] + [words[HASH], "cc"] + words[START:FIELD + 2] + ["999999"]
    )
    next(later for later in lines[index + 2:] if later[HASH] != "0")[PREVIOUS] = "cc"


def change_lines(path, change):
    def mutate(directory):
        lines = open(directory + path).readlines()
        open(directory + path, "w").writelines(change(lines))

    return mutate


MUTATIONS = [
    (
        "B2/P2 real time",
        change_event(
            "read",
            set_field(FIELD + 1, lambda value: int(value) - 3),
            lambda words: int(words[FIELD + 1]) > 9,
        ),
    ),
    (
        "B2/P2 single writer",
        change_event(
            "write",
            set_field(FIELD + 1, lambda value: int(value) - 1),
            lambda words: int(words[FIELD + 1]) > 9,
        ),
    ),
    ("B4/P4/I1", change_event("read", set_field(FIELD + 1, lambda value: 10**6))),
    ("B1/P1/B5/P5", change_event("commit", add_lost_commit, lambda words: words[FIELD + 2] == "1")),
    ("B3/P3/I1 racing read", change_event("beacon", set_field(FIELD + 1, lambda value: 238))),
    (
        "A12",
        change_event("beacon", set_field(FIELD + 1, lambda value: 1 + (int(value) + 100) % 199)),
    ),
    (
        "A5 exclusion",
        change_event(
            "acquire",
            set_field(END, lambda value: int(value) - 400000),
            lambda words: words[FIELD:] == ["0", "-1", "0"],
        ),
    ),
    (
        "A6 timeout",
        change_event(
            "acquire",
            set_field(FIELD + 1, lambda value: 9000),
            lambda words: words[FIELD + 2] == "2",
            0,
        ),
    ),
    (
        "A6 free lock",
        change_event(
            "acquire",
            set_field(FIELD + 2, lambda value: 2),
            lambda words: int(words[FIELD]) < -1,
            0,
        ),
    ),
    (
        "R3/F8 no false OWNER_DIED",
        change_event(
            "acquire",
            set_field(FIELD + 2, lambda value: 1),
            lambda words: int(words[FIELD]) >= 0 and words[FIELD + 2] == "0",
        ),
    ),
    ("A7 semaphore", change_event("semaphore", set_field(FIELD, lambda value: 3), skip_count=1)),
    (
        "A8/F9 barrier waits",
        change_event("passed", set_field(END, lambda value: int(value) - 10**6)),
    ),
    ("A9", change_event("reduction", set_field(FIELD + 4, lambda value: "0x1.8p+3"))),
    (
        "A10/R17 barrier count",
        change_event("passed", set_field(FIELD, lambda value: int(value) + 1)),
    ),
    (
        "A2 address",
        change_event("map", set_field(FIELD + 1, lambda value: int(value) + 4096), skip_count=0),
    ),
    ("H1/H3 no overlap", change_event("allocate", duplicate_allocation, skip_count=2)),
    ("R4", change_lines("/stdout.txt", lambda lines: lines + lines[-1:])),
    ("R5", change_lines("/history/appends.txt", lambda lines: lines[1:])),
]

assert not Checker(sys.argv[1]).check_all(), "the unchanged record has findings"
missed_count = 0
for promise, mutate in MUTATIONS:
    with tempfile.TemporaryDirectory() as parent:
        directory = shutil.copytree(sys.argv[1], os.path.join(parent, "job"))
        mutate(directory)
        is_detected = any(
            finding.startswith(promise + ":") for finding in Checker(directory).check_all()
        )
    missed_count += not is_detected
    print("rejected" if is_detected else "MISSED", promise)
sys.exit(missed_count != 0)
