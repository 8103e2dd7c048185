"""Runs one job under random faults and checks its result; see docs/design/testing.md.

A fault starts when the job has completed steps after the previous one. With three replicas, half of
the faults hit two nodes at once. TIDEMARK_BINARY_DIRECTORY names the built programs.
"""

import argparse
import collections
import contextlib
import json
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from checker import Checker, read_histories
from jobs import Job, get_program, get_workload
from runner.networks import create_gigabit_network

# Longer than the default failure timeout.
OUTAGE_SECONDS = 2.5
PATH_COUNTERS = ("patched_page_count", "combined_page_count", "migrated_page_count")


class Campaign:
    def __init__(self, job, options):
        self.job = job
        self.options = options
        self.generator = random.Random(options.seed)
        self.fault_counts = collections.Counter()

    def wait_for_steps(self, step_count):
        if self.options.flood:
            self.job.wait_for_output("step ", self.job.read_output().count("step ") + step_count)
        else:
            self.job.wait_for_steps(step_count)

    def crash_nodes(self, nodes):
        self.job.kill_nodes(*nodes)
        self.restart_nodes(nodes)

    def fail_during_recovery(self, nodes):
        self.job.kill_nodes(nodes[0])
        time.sleep(self.generator.uniform(0, 0.2))
        if len(nodes) > 1:
            self.job.kill_nodes(nodes[1])
        elif not self.options.flood:
            self.kill_workers(nodes)
        self.restart_nodes(nodes)

    def restart_nodes(self, nodes):
        self.wait_for_steps(3)
        for node in nodes:
            self.job.restart_node(node)

    def crash_during_commit(self, _nodes):
        rank = self.generator.randrange(self.options.workers)
        name = f"{self.generator.choice(['release', 'barrier'])}-{rank}"
        self.job.stop_at_breakpoint(name, self.generator.randrange(3000))
        nodes = self.job.wait_until(self.list_dead_nodes, "the crash at the breakpoint")
        self.job.clear_breakpoint(name)
        self.restart_nodes(nodes)

    def list_dead_nodes(self):
        if self.job.network:
            return [node for node, process in self.job.processes.items() if process.poll()]
        return [node for node in range(self.options.nodes)
                if not Path(f"/proc/{self.job.get_node_process_id(node)}").exists()]

    def pause_nodes(self, nodes):
        for node in nodes:
            self.job.signal_node(node, signal.SIGSTOP)
        time.sleep(self.generator.uniform(0.1, 1.5) * OUTAGE_SECONDS)
        for node in nodes:
            self.job.signal_node(node, signal.SIGCONT)

    def isolate_nodes(self, nodes):
        others = [node for node in range(self.options.nodes) if node not in nodes]
        if self.generator.random() < 0.5:
            self.job.partition_network(nodes, others)
        else:
            for node in nodes:
                self.job.drop_packets(node, others)
        time.sleep(OUTAGE_SECONDS)
        self.job.heal_network()

    def kill_workers(self, nodes):
        for _ in nodes:
            with contextlib.suppress(ProcessLookupError):
                self.job.kill_worker(self.generator.randrange(self.options.workers))

    def inject_faults(self):
        faults = [self.crash_nodes, self.fail_during_recovery, self.pause_nodes]
        faults += [self.isolate_nodes] if self.options.gigabit else []
        faults += [] if self.options.flood else [self.kill_workers, *2 * [self.crash_during_commit]]
        for _ in range(self.options.fault_count):
            # Pushes resume only some barriers after a recovery.
            self.wait_for_steps(self.generator.randint(4, 25))
            self.job.wait_until(lambda: self.job.count_missing_nodes() <= 1, "nodes rejoin")
            time.sleep(self.generator.uniform(0, 0.05))
            fault = self.generator.choice(faults)
            node_count = self.generator.randint(1, self.options.replicas - 1)
            fault(self.generator.sample(range(self.options.nodes), node_count))
            self.fault_counts[fault.__name__] += 1

    def check_result(self, program):
        """Returns the violations and the counts of the checks."""
        if not self.options.flood:
            self.wait_for_steps(30)
            self.job.request_stop()
        statuses = self.job.wait_for_exit()
        # See FaultTest.check_finished_job().
        is_unverified = not self.options.flood and re.search(
            "has finished, but .* runs a second time", self.job.read_output())
        expected_statuses = {1} if is_unverified else {0}
        violations = [] if statuses == expected_statuses else [("exit status", str(statuses))]
        if self.options.flood:
            output = subprocess.check_output([*program, "--serial"], stderr=subprocess.DEVNULL)
            expected = json.loads(output)["checksum"]
            checksums = re.findall(r'"checksum":"(\w+)"', self.job.read_output())
            if set(checksums) != {expected}:
                violations.append(("checksum", f"{checksums}, expected {expected}"))
            return violations, {"checksum": len(checksums)}
        checker = Checker(read_histories(self.job.path))
        return violations + checker.find_violations(), checker.counts

    def count_paths(self):
        """Shows which optimizations ran, on the nodes that saw the end of the job."""
        texts = [path.read_text() for path in self.job.path.glob("report-*.json")]
        reports = [json.loads(text) for text in texts if text]
        return {name: sum(report["totals"].get(name, 0) for report in reports)
                for name in PATH_COUNTERS}


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--fault-count", type=int, default=12)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--workers", type=int, default=9)
    parser.add_argument("--replicas", type=int, choices=(2, 3), default=2)
    parser.add_argument("--zone-page-count", type=int, default=96)
    parser.add_argument("--gigabit", action="store_true",
                        help="shaped links, partitions and the nodes' own etcd; needs root")
    parser.add_argument("--flood", metavar="ARGUMENTS", help="run tidemark-bench instead")
    parser.add_argument("--job-options", default="", help="further options of the nodes")
    parser.add_argument("--failure-directory", help="receives the files of a failed job")
    return parser.parse_args()


def main():
    options = parse_options()
    program = [*get_workload(strip_word_count=10_000), str(options.zone_page_count)]
    if options.flood:
        program = [get_program("tidemark-bench"), *options.flood.split(), "--progress", "1"]
    with contextlib.ExitStack() as stack:
        nodes = options.nodes
        if options.gigabit:
            nodes = stack.enter_context(create_gigabit_network(options.nodes, Path()))
        job = Job(nodes, f"--workers {options.workers} --replicas {options.replicas} "
                  f"--report report-%n.json {options.job_options}", program)
        stack.enter_context(job.stack)
        campaign = Campaign(job, options)
        try:
            campaign.inject_faults()
            violations, check_counts = campaign.check_result(program)
        except AssertionError as error:
            violations, check_counts = [("progress", str(error))], {}
        if violations and options.failure_directory:
            shutil.copytree(job.path, options.failure_directory,
                            ignore=shutil.ignore_patterns("tidemark-*", "*.socket"))
        print(json.dumps({"arguments": sys.argv[1:], "violations": violations[:10],
                          "fault_counts": campaign.fault_counts, "check_counts": check_counts,
                          "path_counts": campaign.count_paths()}))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
