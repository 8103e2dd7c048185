"""Compares a job that had faults with an undisturbed one, and with its row."""

import collections
import dataclasses
import difflib
import re

from driver.job import WORKER_COUNT
from driver.table import EXACT, REFUSED, UNVERIFIED

# The outcomes that fail every row.
SILENT, TIMEOUT = "SILENT", "TIMEOUT"
RANK_PREFIX = re.compile(rb"rank \d+ ")
# Tidemark's messages and the notices of Bash and dash about a kill, with their indented lines.
MESSAGE = re.compile(rb"(?m)^(tidemark\b.*|\S+: line \d+: +\d+ (Killed|Terminated)\b.*"
                     rb"|Killed|Terminated)\n(  .*\n)*")


def group_lines(contents):
    """Keeps the order among the lines that start with `rank R `, and sorts the other lines."""
    lines_by_prefix = collections.defaultdict(list)
    for line in contents.splitlines(keepends=True):
        match = RANK_PREFIX.match(line)
        lines_by_prefix[match[0] if match else b""].append(line)
    lines_by_prefix[b""].sort()
    return lines_by_prefix


def normalize_stream(contents):
    return b"".join(b"".join(lines) for _, lines in sorted(group_lines(contents).items()))


def remove_repeated_lines(expected_lines, killed_lines, resumed_lines):
    """For the lines of one rank, of which the kill may have left the last one incomplete."""
    head_lines = expected_lines[:len(killed_lines)]
    if not b"".join(head_lines).startswith(b"".join(killed_lines).removesuffix(b"\n")):
        return killed_lines
    return killed_lines[:max(0, len(expected_lines) - len(resumed_lines))]


def remove_repeated_unordered_lines(expected_lines, killed_lines, resumed_lines):
    """For the lines without a rank."""
    expected, killed, resumed = map(collections.Counter,
                                    (expected_lines, killed_lines, resumed_lines))
    wrong_lines = [line for line in (killed - expected).elements() if line in expected or not any(
        whole_line.startswith(line.removesuffix(b"\n")) for whole_line in resumed)]
    return [*(killed & (expected - resumed)).elements(), *wrong_lines]


def join_streams(expected_stream, killed_stream, resumed_stream):
    """The resumed job may repeat the end of `killed_stream`, and repeats its incomplete line."""
    streams = (expected_stream, killed_stream[:killed_stream.rfind(b"\n") + 1], resumed_stream)
    expected, killed, resumed = (group_lines(MESSAGE.sub(b"", stream)) for stream in streams)
    lines = []
    for prefix in sorted({*killed, *resumed}):
        remove_lines = remove_repeated_lines if prefix else remove_repeated_unordered_lines
        lines += remove_lines(expected[prefix], killed[prefix], resumed[prefix]) + resumed[prefix]
    return b"".join(sorted(lines, key=lambda line: not line.endswith(b"\n")))


def join_attempts(reference, result):
    """Returns `result` with the streams of both jobs, if it had a JOB_KILL."""
    if result.killed_output is None:
        return result
    return dataclasses.replace(
        result, output=join_streams(reference.output, result.killed_output, result.output),
        errors=join_streams(reference.errors, result.killed_errors, result.errors))


def describe_difference(name, expected, actual):
    if expected is None or actual is None:
        return f"{name} is {'absent' if actual is None else 'unexpected'}"
    if expected[0] != actual[0]:
        return f"{name} has the mode {actual[0]:o}, expected {expected[0]:o}"
    lines = difflib.diff_bytes(difflib.unified_diff, expected[1][:1 << 18].splitlines(),
                               actual[1][:1 << 18].splitlines(), n=0)
    return (f"{name} has {len(actual[1])} bytes, expected {len(expected[1])}: "
            f"{[line[:80] for line in lines][2:8]}")


def list_differences(reference, result):
    expected, actual = ({**job.files, "standard output": (0, normalize_stream(job.output)),
                         "standard error": (0, normalize_stream(MESSAGE.sub(b"", job.errors)))}
                        for job in (reference, result))
    return [describe_difference(name, expected.get(name), actual.get(name))
            for name in sorted(expected.keys() | actual.keys())
            if expected.get(name) != actual.get(name)]


def list_unverified_messages(result):
    return [line for line in result.messages.splitlines() if "unverified" in line]


def classify_result(reference, result):
    if result.has_timed_out:
        return TIMEOUT
    if 0 in result.exit_statuses and list_differences(reference, result):
        return SILENT
    if set(result.exit_statuses) == {0}:
        return EXACT
    if (set(result.exit_statuses) == {1} and list_unverified_messages(result)
            and len(result.finished_ranks) == WORKER_COUNT):
        return UNVERIFIED
    return REFUSED


def list_violations(row, result, outcome):
    """Checks `result` against `row`, whose outcome is None if it accepts each of the three."""
    violations = []
    if outcome in (SILENT, TIMEOUT) or row.outcome not in (None, outcome):
        violations.append(f"the outcome is {outcome}, expected {row.outcome or 'another one'}")
    if 0 in result.exit_statuses and len(set(result.exit_statuses)) > 1:
        violations.append(f"the nodes exit with different statuses: {result.exit_statuses}")
    messages = list_unverified_messages(result) if row.outcome == UNVERIFIED else [result.messages]
    if row.cause and not any(re.search(row.cause, message) for message in messages):
        violations.append(f"no message matches the cause {row.cause!r}")
    if not row.fails_without_fault:
        if len(result.restarts) < len(row.faults) and (row.outcome or outcome != REFUSED):
            violations.append(f"the fault {row.faults[len(result.restarts)]} was not reached")
        # A rank that has finalized needs no successor.
        if outcome in (EXACT, UNVERIFIED) and row.restarts_rank and not all(
                has_restarted or fault.point == "exit"
                for fault, has_restarted in zip(row.faults, result.restarts)):
            violations.append("a fault has not restarted its rank")
    if row.check_result:
        try:
            row.check_result(result)
        except (AssertionError, KeyError) as error:
            violations.append(f"check_result failed: {error!r}")
    return violations
