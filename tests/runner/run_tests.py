#!/usr/bin/env python3
"""Runs the tests of several suites from one ctest queue, longest first; see docs/design/testing.md.

It builds nothing.
"""

import argparse
import collections
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from xml.etree import ElementTree

import timings
from suites import LISTING_TEST_NAME, SUITE_NAMES, Suites

DEFAULT_TIMEOUT_SECONDS = 600
# Tests have timeouts, and their peaks exceed the measured average.
PROCESSORS_PER_BUSY_CORE = 1.4
EXCLUSIVE_TEST_COST = 1_000_000
# From this cost on, a test is ordered on purpose, and costs.txt does not apply.
PINNED_TEST_COST = 10_000
SAMPLE_INTERVAL_SECONDS = 10
PRINTED_TIMING_COUNT = 10
PRINTED_LINE_COUNT = 40
# These suites are parts of others, whose names they use for the tests.
PARENT_SUITES = {"unit": "default", "quick_findings": "findings"}


def resolve_path(text):
    return Path(text).resolve()


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suites", nargs="+", choices=SUITE_NAMES)
    parser.add_argument("--build-directory", type=resolve_path, default="build")
    parser.add_argument("--output-directory", type=resolve_path, default="out",
                        help="the directory of the tarball")
    parser.add_argument("--queue-name", default="test",
                        help="the results replace those in BUILD_DIRECTORY/results/QUEUE_NAME")
    parser.add_argument("--jobs", type=int, required=True,
                        help="the limit for the sum of the running tests' PROCESSORS")
    parser.add_argument("--asan-modules", required=True)
    parser.add_argument("--tsan-modules", required=True)
    parser.add_argument("--match", default="", help="a regular expression for SUITE:TEST")
    parser.add_argument("--failed", action="store_true",
                        help="select the tests that failed in the previous run")
    return parser.parse_args()


def collect_tests(suites, suite_names):
    """Returns the tests by their names, SUITE:TEST."""
    tests = {}
    for suite in dict.fromkeys(suite_names):
        name_counts = collections.Counter()
        for test in suites.list_tests(suite):
            # Two parameters of a GoogleTest test can print the same text.
            name_counts[test.name] += 1
            suffix = f"#{name_counts[test.name]}" if name_counts[test.name] > 1 else ""
            tests[f"{PARENT_SUITES.get(suite, suite)}:{test.name}{suffix}"] = test
    return tests


def get_properties(name, test, costs):
    """Returns the properties of `test` in the queue."""
    properties = {"TIMEOUT": DEFAULT_TIMEOUT_SECONDS, "COST": 1, "PROCESSORS": 1, **test.properties}
    # The lock separates the runs of one test in several suites, which may use the same paths.
    properties["RESOURCE_LOCK"] = [*properties.get("RESOURCE_LOCK", []), test.name]
    cost = costs.get(name) or costs.get(f"default:{test.name}")
    if cost and properties["COST"] < PINNED_TEST_COST:
        properties["COST"] = max(cost.seconds, 0 if name in costs else properties["COST"])
        properties["PROCESSORS"] = max(properties["PROCESSORS"],
                                       round(cost.core_count * PROCESSORS_PER_BUSY_CORE))
    # ctest fills free processors with any test that fits, so a wide test must start early.
    properties["COST"] *= properties["PROCESSORS"]
    if properties.get("RUN_SERIAL"):
        properties["COST"] = EXCLUSIVE_TEST_COST
    return properties


def quote_for_cmake(value):
    if isinstance(value, list):
        value = ";".join(str(item).replace(";", r"\;") for item in value)
    return f"[====[{value}]====]"


def write_test_file(directory, tests):
    costs = timings.read_costs()
    record_time = Path(__file__).resolve().with_name("record_time.sh")
    with open(directory / "CTestTestfile.cmake", "w") as file:
        for index, (name, test) in enumerate(tests.items()):
            words = [name, record_time, directory / "raw-times.txt", index, *test.command]
            print("add_test(", *map(quote_for_cmake, words), ")", file=file)
            print("set_tests_properties(", quote_for_cmake(name), "PROPERTIES",
                  *(f"{key} {quote_for_cmake(value)}"
                    for key, value in get_properties(name, test, costs).items()), ")",
                  file=file)


def read_processor_ticks():
    """Returns the total, idle and stolen ticks of all processors."""
    with open("/proc/stat") as file:
        ticks = [int(word) for word in file.readline().split()[1:9]]
    return sum(ticks), ticks[3] + ticks[4], ticks[7]


def get_load_percentages(first_ticks, last_ticks):
    """Returns the busy and the stolen part of the interval."""
    total, idle, stolen = (last - first for first, last in zip(first_ticks, last_ticks))
    return 100 * (total - idle - stolen) // max(total, 1), 100 * stolen // max(total, 1)


def run_ctest(directory, job_count):
    """Returns the exit status, and the processor ticks at each sample."""
    samples = [read_processor_ticks()]
    with subprocess.Popen(["ctest", "--output-on-failure", "--no-tests=error", "--no-label-summary",
                           "--output-junit", "results.xml", "-j", str(job_count)],
                          cwd=directory) as process:
        while process.returncode is None:
            try:
                process.wait(SAMPLE_INTERVAL_SECONDS)
            except subprocess.TimeoutExpired:
                pass
            except KeyboardInterrupt:
                process.terminate()
                raise
            samples.append(read_processor_ticks())
    return process.returncode, samples


def print_schedule(test_timings, samples):
    for title, key in (("longest tests", lambda timing: timing.seconds),
                       ("last tests", lambda timing: timing.start_seconds + timing.seconds)):
        print(f"\nThe {title}:",
              timings.format_timings(sorted(test_timings, key=key)[-PRINTED_TIMING_COUNT:]),
              sep="\n")
    busy, stolen = zip(*map(get_load_percentages, samples, samples[1:]))
    print(f"\nBusy processors in % for each {SAMPLE_INTERVAL_SECONDS} s:", *busy)
    print(f"Steal time: {get_load_percentages(samples[0], samples[-1])[1]}% on average, and "
          f"{max(stolen)}% in the worst {SAMPLE_INTERVAL_SECONDS} s")


def read_failed_names(directory):
    path = directory / "Testing/Temporary/LastTestsFailed.log"
    lines = path.read_text().splitlines() if path.exists() else []
    return [line.partition(":")[2] for line in lines]


def print_failures(directory):
    names = read_failed_names(directory)
    for case in ElementTree.parse(directory / "results.xml").iter("testcase"):
        if case.get("name") in names:
            print(f"\n{case.get('name')} failed. Its output ends with:",
                  *case.findtext("system-out", "").splitlines()[-PRINTED_LINE_COUNT:], sep="\n  ")
    print(f"\n{len(names)} tests failed:", *names, sep="\n  ")


def is_selected(name, arguments, failed_names):
    """`failed_names` has SUITE:list_tests if none of the suite's tests has run."""
    listing_name = f"{name.partition(':')[0]}:{LISTING_TEST_NAME}"
    return re.search(arguments.match, name) and (
        not arguments.failed or name in failed_names or listing_name in failed_names)


def main():
    arguments = parse_arguments()
    directory = arguments.build_directory / "results" / arguments.queue_name
    failed_names = read_failed_names(directory) if arguments.failed else []
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory() as temporary_directory:
        # Some findings run the installed command as another user.
        os.chmod(temporary_directory, 0o755)
        suites = Suites(arguments, Path(temporary_directory).resolve())
        tests = {name: test for name, test in collect_tests(suites, arguments.suites).items()
                 if test.name == LISTING_TEST_NAME or is_selected(name, arguments, failed_names)}
        if not tests:
            sys.exit(f"no test of the suites {' '.join(arguments.suites)} is selected")
        # ctest would order the tests by the costs and failures of its previous run.
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir(parents=True)
        (directory / "raw-times.txt").touch()
        write_test_file(directory, tests)
        start_time = time.time()
        exit_status, samples = run_ctest(directory, arguments.jobs)
    test_timings = timings.read_raw_timings(directory / "raw-times.txt", list(tests), start_time)
    (directory / "times.txt").write_text(timings.format_timings(test_timings) + "\n")
    print_schedule(test_timings, samples)
    suite_sizes = collections.Counter(name.partition(":")[0] for name in tests)
    print("Tests:", ", ".join(f"{size} {suite}" for suite, size in suite_sizes.items()))
    print(f"The time of each is in {directory}/times.txt.")
    if exit_status != 0:
        print_failures(directory)
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
