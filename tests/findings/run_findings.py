#!/usr/bin/env python3
"""Runs findings in parallel, each in private namespaces. It needs root; see docs/design/testing.md.

The exit status is 1 unless every finding that ran and is not open has passed.
"""

import argparse
import collections
import concurrent.futures
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from states import FINDINGS_DIRECTORY, read_findings

# The scripts limit themselves to about 180 s.
TIMEOUT_SECONDS = 300
EXIT_TIMEOUT_SECONDS = 15
VERDICTS = {0: "PASS", 1: "BUG", 2: "NOT_REACHED", 124: "TIMEOUT"}
# As PID 1, this shell reaps orphans, and its exit kills all processes of the finding. SIGTERM must
# reach the script first, whose EXIT trap may have to thaw a file system.
INIT_SCRIPT = """ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2
timeout "$@" &
trap 'kill $!; wait $!' TERM
wait $!"""
UNSHARE_COMMAND = ["unshare", "--pid", "--net", "--mount", "--fork", "--kill-child", "--mount-proc"]


class Runner:
    def __init__(self, prefix, log_directory, mode, library_directory):
        self.log_directory, self.mode = log_directory, mode
        self.processes = set()
        self.environment = dict(
            os.environ, PATH=f"{prefix}/bin:{os.environ['PATH']}:/usr/sbin:/sbin",
            PKG_CONFIG_PATH=f"{prefix}/lib/pkgconfig", PYTHONDONTWRITEBYTECODE="1")
        if library_directory:
            self.environment.update(LIBRARY_PATH=library_directory,
                                    LD_LIBRARY_PATH=library_directory)

    def get_log_path(self, finding):
        return self.log_directory / f"{finding.name}.log"

    def run_script(self, finding, directory):
        """Returns the exit status of run.sh."""
        command = [*UNSHARE_COMMAND, "bash", "-c", INIT_SCRIPT, "init",
                   f"--kill-after={EXIT_TIMEOUT_SECONDS}", str(TIMEOUT_SECONDS),
                   FINDINGS_DIRECTORY / finding.name / "run.sh", self.mode]
        environment = dict(self.environment, FINDING_WORK_DIRECTORY=directory, TMPDIR=directory,
                           HOME=directory)
        with open(self.get_log_path(finding), "w") as log_file:
            process = subprocess.Popen(command, cwd=directory, env=environment, stdout=log_file,
                                       stderr=log_file, stdin=subprocess.DEVNULL,
                                       start_new_session=True)
        self.processes.add(process)
        try:
            return process.wait(TIMEOUT_SECONDS + 2 * EXIT_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            process.kill()
            return 124
        finally:
            self.processes.remove(process)

    def run_finding(self, finding):
        """Returns the verdict, and prints it with the script's message."""
        start_time = time.monotonic()
        directory = os.path.realpath(tempfile.mkdtemp())
        try:
            verdict = VERDICTS.get(self.run_script(finding, directory), "ERROR")
        finally:
            shutil.rmtree(directory, ignore_errors=True)
        lines = self.get_log_path(finding).read_text(errors="replace").splitlines()
        messages = [line for line in lines if line.startswith(verdict.replace("_", " ") + ":")]
        # An error of the shell also has the exit status 1.
        if verdict in ("PASS", "BUG") and not messages:
            verdict = "ERROR"
        message = (messages or lines or [""])[-1]
        sys.stdout.write(f"{verdict:11} {finding.state:5} {finding.name} "
                         f"({time.monotonic() - start_time:.0f} s): {message[:200]}\n")
        sys.stdout.flush()
        return verdict

    def run_findings(self, findings, job_count):
        """Returns the verdict of each finding."""
        with concurrent.futures.ThreadPoolExecutor(job_count) as executor:
            try:
                return list(executor.map(self.run_finding, findings))
            except KeyboardInterrupt:
                executor.shutdown(wait=False, cancel_futures=True)
                for process in list(self.processes):
                    os.killpg(process.pid, signal.SIGTERM)
                raise


def parse_arguments(findings):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME",
                        help="a finding or a state (default: fixed)")
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--prefix", type=Path, help="an installation to test instead of the build")
    parser.add_argument("--log-directory", type=Path, help="default: BUILD_DIRECTORY/findings")
    parser.add_argument("--library-directory", type=os.path.abspath,
                        help="libraries that precede the machine's; see provide_openblas.sh")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2))
    parser.add_argument("--mode", default="trigger",
                        help="the argument of run.sh; `control` omits the trigger")
    arguments = parser.parse_args()
    unknown_names = set(arguments.names) - {"open", "fixed", "slow"} - {
        finding.name for finding in findings}
    if unknown_names:
        parser.error(f"states.txt does not list {', '.join(sorted(unknown_names))}")
    if os.geteuid() != 0:
        parser.error("the findings need root, for namespaces and mounts")
    return arguments


def main():
    findings = read_findings()
    arguments = parse_arguments(findings)
    names = set(arguments.names or ["fixed"])
    findings = sorted((finding for finding in findings if names & {finding.name, finding.state}),
                      key=lambda finding: -finding.seconds)
    log_directory = arguments.log_directory or arguments.build_directory / "findings"
    log_directory.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory() as temporary_prefix:
        if not arguments.prefix:
            # Some findings run the command as another user.
            os.chmod(temporary_prefix, 0o755)
            subprocess.run(["cmake", "--install", arguments.build_directory, "--prefix",
                            temporary_prefix], check=True, stdout=subprocess.DEVNULL)
        runner = Runner(Path(arguments.prefix or temporary_prefix).resolve(), log_directory,
                        arguments.mode, arguments.library_directory)
        results = list(zip(findings, runner.run_findings(findings, arguments.jobs)))
    failures = [finding for finding, verdict in results
                if verdict != "PASS" and finding.state != "open"]
    for finding in failures:
        lines = runner.get_log_path(finding).read_text(errors="replace").splitlines()
        print(f"\n{finding.name} must pass. Its log ends with:", *lines[-40:], sep="\n  ")
    counts = collections.Counter((finding.state, verdict) for finding, verdict in results)
    print(", ".join(f"{count} {state} {verdict}"
                    for (state, verdict), count in sorted(counts.items())))
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
