"""Lists the tests of each suite. A suite is a selection of tests on one build and platform."""

import dataclasses
import functools
import json
import re
import subprocess
import sys
from pathlib import Path

TESTS_DIRECTORY = Path(__file__).resolve().parents[1]
sys.path.append(str(TESTS_DIRECTORY / "findings"))
from states import FINDINGS_DIRECTORY, read_findings  # noqa: E402

SUITE_NAMES = ["default", "unit", "glibc", "tarball", "asan", "asan_simulator", "tsan", "findings",
               "quick_findings", "contract"]
UNIT_LABELS = ["common", "diff", "protocol", "membership", "worker"]
GLIBC_LABELS = ["restart.*", "interpose"]
MAX_QUICK_FINDING_SECONDS = 5
COMBINATION_COUNT = 60
# A guest's emulated processors need idle cores, so the guests run together, before the other tests.
GUEST_PROPERTIES = {"COST": 10_000, "PROCESSORS": 4}
LISTING_TEST_NAME = "list_tests"
ASAN_EXCLUSIONS = [
    # An installed sanitizer build cannot be linked with ordinary programs.
    "^system.Installation",
    # The sanitizer retains freed memory and enlarges stack frames, which these tests measure or
    # limit.
    "^memory.MemoryLimit", "^memory.HeapMemory.UnusedParts", "^memory.SupersededStages.AreFreed",
    "^node.ProcessHeapTest", "map_and_free_cycles", "^interpose.SignalHandlers.LaterHandlers",
    # Its runtime starts neither under ulimit and valgrind, nor after the Python interpreter.
    "^memory.ResourceLimits", "^interpose.*Python"]
# A sanitizer build has no process images, so a failed rank starts again in main. These tests expect
# exit status 0 after that, which only `--restart phases` gives.
SANITIZED_PHASES_PATTERN = re.compile("|".join([
    "api.Api.HeapQueueLoses", "memory.HeapMemory.OneRankAllocates",
    "node.Hangs/LivenessJobTest", "snapshot.SnapshotNodeFailure",
    "snapshot.SnapshotJob.PublicationThatAnEpochInterrupts",
    "system.LocalLaunch.RestartedNodeRejoins", "system.MachineShutdown", "system.NodeRestart",
    "system.RunningJob.(KilledNode|PausedNode)", "system.Signals.WorkerThat",
    "system.RunningSshJob.(KilledNode|PausedNode|Shutdown)", "system.SshLaunch.Slots",
    "system.StandaloneNodes.(OneMarker|Shutdown)",
    "system.Wrapper.(KilledProgramRestarts$|OnlyAKill)"]))
# GCC 12's sanitizers fail at random under the address randomization of newer kernels.
SANITIZER_LAUNCHER = ["setarch", "--addr-no-randomize"]


@dataclasses.dataclass
class Test:
    name: str
    command: list
    # The properties for ctest. COST is an estimate in seconds.
    properties: dict


def read_output(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def boots_guest(finding):
    return (FINDINGS_DIRECTORY / finding.name / "guest.sh").exists()


def build_failing_command(message):
    return ["sh", "-c", 'echo "$0"; exit 1', message]


def list_ctest_tests(build_directory, labels=(), exclusions=(), launcher=(), list_launcher=()):
    """Returns the tests that have one of `labels`, by default all, and match none of `exclusions`.

    `launcher` precedes each command, and `list_launcher` the ctest that lists them.
    """
    tests = []
    for options in [["-L", f"^({label})$"] for label in labels] or [[]]:
        if exclusions:
            options += ["-E", "|".join(exclusions)]
        entries = json.loads(read_output(*list_launcher, "ctest", "--test-dir", build_directory,
                                         "--show-only=json-v1", *options))["tests"]
        if not entries:
            raise ValueError(f"{build_directory} has no tests for the options {options}")
        for entry in entries:
            command = entry.get("command", build_failing_command("the test's program is missing"))
            tests.append(Test(entry["name"].partition("  # ")[0], [*launcher, *command],
                              {item["name"]: item["value"] for item in entry["properties"]}))
    return tests


class Suites:
    """Has a method list_<suite>_tests for each suite, which also unpacks what the tests need."""

    def __init__(self, arguments, temporary_directory):
        self.arguments, self.temporary_directory = arguments, temporary_directory
        self.build_directory = arguments.build_directory

    def list_tests(self, suite):
        """Returns one failing test if the suite cannot be listed, so that the others still run."""
        try:
            return getattr(self, f"list_{suite}_tests")()
        except (subprocess.CalledProcessError, OSError, ValueError) as error:
            return [Test(LISTING_TEST_NAME, build_failing_command(str(error)), {})]

    @functools.cached_property
    def prefix(self):
        prefix = self.temporary_directory / "prefix"
        read_output("cmake", "--install", self.build_directory, "--prefix", prefix)
        return prefix

    def provide_library(self, name):
        return read_output(TESTS_DIRECTORY / f"support/provide_{name}.sh",
                           self.build_directory / name)

    def list_default_tests(self):
        return list_ctest_tests(self.build_directory)

    def list_unit_tests(self):
        return list_ctest_tests(self.build_directory, UNIT_LABELS)

    def list_glibc_tests(self):
        launcher = [TESTS_DIRECTORY / "support/run_with_glibc.sh", self.provide_library("glibc")]
        return list_ctest_tests(self.build_directory, GLIBC_LABELS, launcher=launcher)

    def list_tarball_tests(self):
        scripts_directory = TESTS_DIRECTORY / "system/tarball"
        tarball = max(self.arguments.output_directory.glob("tidemark-[0-9]*.tar.gz"),
                      key=lambda path: path.stat().st_mtime)
        toolchain = f"{self.build_directory}-tarball/environments/toolchain"
        prefix = self.temporary_directory / "tarball"
        read_output(scripts_directory / "unpack_for_old_glibc.sh", tarball, toolchain, prefix)
        launcher = ["env", f"TIDEMARK_TEST_EXECUTABLE={prefix}/bin/tidemark",
                    f"LD_LIBRARY_PATH={prefix}/lib",
                    self.build_directory / "bin/imitate_linux_4_18"]
        command = [scripts_directory / "check_tarball.sh", tarball, toolchain, self.build_directory]
        # The excluded tests install the build tree.
        return [Test("check_tarball", command, {"TIMEOUT": 1200, "COST": 100}),
                *list_ctest_tests(self.build_directory, ["system"], ["^system.Installation"],
                                  launcher)]

    def list_sanitized_tests(self, sanitizer, labels, exclusions):
        directory = f"{self.build_directory}-{sanitizer}"
        tests = list_ctest_tests(directory, labels, exclusions, SANITIZER_LAUNCHER,
                                 SANITIZER_LAUNCHER)
        phases_launcher = [
            "env", f"TIDEMARK_TEST_EXECUTABLE={TESTS_DIRECTORY}/support/tidemark_with_phases.sh",
            f"TIDEMARK_REAL_EXECUTABLE={directory}/bin/tidemark"]
        for test in tests:
            if SANITIZED_PHASES_PATTERN.match(test.name):
                test.command = [*phases_launcher, *test.command]
        return tests

    def list_asan_tests(self):
        return self.list_sanitized_tests("asan", self.arguments.asan_modules.split(),
                                         ASAN_EXCLUSIONS)

    def list_asan_simulator_tests(self):
        # The seed sweep takes four minutes of CPU time under the sanitizer, and the other protocol
        # tests run the same code.
        return self.list_sanitized_tests("asan", ["protocol"], ["^protocol.FromSeed/"])

    def list_tsan_tests(self):
        # ThreadSanitizer has no room for the address space of a real node.
        return self.list_sanitized_tests("tsan", self.arguments.tsan_modules.split(),
                                         ["^etcd.EtcdJobTest"])

    def list_findings_tests(self):
        command = [sys.executable, "-B", TESTS_DIRECTORY / "findings/run_findings.py",
                   "--build-directory", self.build_directory, "--prefix", self.prefix,
                   "--library-directory", self.provide_library("openblas")]
        environment = [f"GLIBC_DIRECTORY={self.provide_library('glibc')}",
                       f"GUEST_PACKAGE_DIRECTORY={self.provide_library('guest')}"]
        return [Test(finding.name, [*command, finding.name],
                     {"COST": finding.seconds, "ENVIRONMENT": environment,
                      **(GUEST_PROPERTIES if boots_guest(finding) else {})})
                for finding in read_findings() if finding.state == "fixed"]

    def list_quick_findings_tests(self):
        return [test for test in self.list_findings_tests()
                if test.properties["COST"] <= MAX_QUICK_FINDING_SECONDS]

    def list_contract_tests(self):
        command = [sys.executable, "-B", TESTS_DIRECTORY / "contract/run_contract.py",
                   "--prefix", self.prefix]
        return [Test("combinations", [*command, "--jobs", 3, "--combinations", COMBINATION_COUNT],
                     {"TIMEOUT": 1200, "COST": 200, "PROCESSORS": 3}),
                *(Test(name, [*command, "--jobs", 1, name], {"COST": 8})
                  for name in read_output(*command, "--list").split())]
