"""Real jobs with fault injection. TIDEMARK_BINARY_DIRECTORY names the built programs."""

import contextlib
import ipaddress
import json
import os
import random
import re
import secrets
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from checker import COMMITS_PER_STEP, OK, WORKER_LOST, Checker, read_histories
from runner.networks import Network, create_gigabit_network

# Detects hangs only; it is far above any expected duration on a busy machine.
TIMEOUT_SECONDS = 150
# Below the ephemeral ports, and different for concurrent tests.
FIRST_PORT = 16000 + os.getpid() % 2000 * 8
# The value of --restart, unless a test passes its own.
RESTART_MODE = os.environ.get("TIDEMARK_FAULT_RESTART", "phases")
# The value of --replication in the same tests. "replay" needs the restart mode "auto".
REPLICATION_MODE = os.environ.get("TIDEMARK_FAULT_REPLICATION", "diffs")
# Large enough that copying the shards usually outlasts the injection of a second fault.
LARGE_STRIP_WORD_COUNT = 1_000_000
MAX_OVERLAP_ATTEMPT_COUNT = 12
PASSED_PATTERN = re.compile(rb'"passed","time_us":\d+,"sequence":(\d+),')


def create_generator():
    """The seed selects the faults; their timing still varies from run to run."""
    return random.Random(int(os.environ.get("TIDEMARK_FAULT_SEED", 1)))


def get_time_us():
    return time.time_ns() // 1000


def get_program(name):
    return str(Path(os.environ["TIDEMARK_BINARY_DIRECTORY"], name).absolute())


def get_workload(mode="restartable", strip_word_count=40_000):
    return [get_program("fault_workload"), mode, str(strip_word_count)]


def get_loopback_hosts(host_count):
    """Distinct host names make the nodes start their own etcd."""
    first_address = ipaddress.ip_address("127.128.0.1") + os.getpid() % 2**18 * 16
    return Network([str(first_address + index) for index in range(host_count)], [])


class Job:
    """`nodes` is a count for `tidemark run`, or a Network for one `tidemark node` per address."""

    def __init__(self, nodes, options, program=None, breakpoints=()):
        self.stack = contextlib.ExitStack()
        # The nodes of a killed launcher may still be writing files.
        directory = tempfile.TemporaryDirectory(prefix="faults-", ignore_cleanup_errors=True)
        self.path = Path(self.stack.enter_context(directory))
        self.network = nodes if isinstance(nodes, Network) else None
        if "--restart" not in options:
            options += f" --restart {RESTART_MODE} --replication {REPLICATION_MODE}"
        self.arguments = [*options.split(), "--run-directory", ".", "--",
                          *(program or get_workload())]
        self.environment = {**os.environ, "TMPDIR": str(self.path),
                            "TIDEMARK_SECRET": secrets.token_hex(16)}
        self.processes = {}
        for name in breakpoints:
            self.set_breakpoint(name)
        if self.network:
            for index in range(len(self.network.addresses)):
                self.restart_node(index)
        else:
            self.processes[0] = self.start_process(
                [get_program("tidemark"), "run", "--nodes", str(nodes), *self.arguments])

    def start_process(self, command):
        with open(self.path / "output", "a") as output:
            process = subprocess.Popen(command, cwd=self.path, env=self.environment, stdout=output,
                                       stderr=output, stdin=subprocess.DEVNULL, process_group=0)
        self.stack.callback(kill_process_group, process)
        return process

    def read_output(self):
        return (self.path / "output").read_text()

    def wait_until(self, condition, description):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            has_ended = self.has_ended()
            if result := condition():
                return result
            if has_ended or time.monotonic() > deadline:
                cause = "the job ended" if has_ended else "timeout"
                # Progress does not extend the deadline. The age tells a slow job from a hung one.
                output_age = time.time() - (self.path / "output").stat().st_mtime
                raise AssertionError(f"{cause} before {description}, {output_age:.1f} s after the "
                                     f"last output:\n{self.read_output()[-6000:]}")
            time.sleep(0.005)

    def wait_for_output(self, pattern, count=1):
        self.wait_until(lambda: len(re.findall(pattern, self.read_output())) >= count,
                        f"{count} matches of {pattern!r}")

    def read_epochs(self):
        """The logged reason of each epoch, in ascending order."""
        epochs = re.findall(r"epoch (\d+): (.*)", self.read_output())
        return dict(sorted((int(epoch), reason) for epoch, reason in epochs))

    def was_copy_interrupted(self, reason):
        """Whether a failure ended the first epoch with `reason` before its copies completed."""
        epochs = self.read_epochs()
        epoch = next(epoch for epoch in epochs if reason in epochs[epoch])
        if epoch == max(epochs):
            return "every copy of" in self.read_output()
        return re.search("evicted|failed", epochs.get(epoch + 1, "")) is not None

    def count_missing_nodes(self):
        """The nodes whose latest epoch message is an eviction."""
        missing = set()
        for reason in self.read_epochs().values():
            missing |= set(re.findall(r"evicted node (\d+)", reason))
            if joined := re.search(r"nodes? ([\d, ]+) joined", reason):
                missing -= set(joined[1].split(", "))
        return len(missing)

    def has_ended(self):
        return all(process.poll() is not None for process in self.processes.values())

    def wait_for_exit(self):
        """Returns the set of exit statuses, without those of killed nodes."""
        self.wait_until(self.has_ended, "the end of the job")
        return {process.returncode for process in self.processes.values()} - {-signal.SIGKILL}

    def read_healthy_status(self):
        """Empty while the job does not answer, or would not survive a failure."""
        result = subprocess.run(
            [get_program("tidemark"), "status", "--json", "--run-directory", self.path],
            capture_output=True, timeout=TIMEOUT_SECONDS)
        status = json.loads(result.stdout) if result.returncode == 0 else {}
        return status if status.get("replication", {}).get("state") == "healthy" else {}

    def read_ranks(self):
        """Empty unless the job is healthy and has all its nodes."""
        status = self.read_healthy_status()
        has_all_nodes = all(node["state"] == "member" for node in status.get("nodes", []))
        return status.get("ranks", []) if has_all_nodes else []

    def get_node_process_id(self, index):
        if self.network:
            return self.processes[index].pid
        path = self.path / f"node-{index}.pid"
        return int(self.wait_until(lambda: path.exists() and path.read_text(), path.name))

    def signal_node(self, index, signal_number):
        os.killpg(self.get_node_process_id(index), signal_number)

    def kill_nodes(self, *indices):
        """No node of `indices` sees the failure of another."""
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for index in indices:
                self.signal_node(index, signal_number)

    def restart_node(self, index):
        tidemark = get_program("tidemark")
        if not self.network:
            old_process_id = self.get_node_process_id(index)
            self.wait_until(lambda: not Path(f"/proc/{old_process_id}").exists(), "the node's exit")
            subprocess.run([tidemark, "restart", "--run-directory", self.path, "--node-index",
                            str(index)], check=True, timeout=TIMEOUT_SECONDS)
            self.wait_until(lambda: self.get_node_process_id(index) != old_process_id, "a restart")
            return
        if index in self.processes:
            self.processes[index].wait(TIMEOUT_SECONDS)
        self.processes[index] = self.start_process(self.network.wrap_command(index, [
            tidemark, "node", "--hosts", ",".join(self.network.addresses), "--node-index",
            str(index), "--port", str(FIRST_PORT), *self.arguments]))

    def get_step(self):
        """The highest step that a worker of fault_workload has finished."""
        sequences = [0]
        for path in self.path.glob("history-*"):
            with open(path, "rb") as file:
                file.seek(max(0, path.stat().st_size - 8192))
                sequences += map(int, PASSED_PATTERN.findall(file.read()))
        return max(sequences) // COMMITS_PER_STEP

    def wait_for_steps(self, step_count=10):
        """No release is acknowledged during a recovery, so this also waits for its end."""
        last_step = self.get_step() + step_count
        self.wait_until(lambda: self.get_step() >= last_step, f"step {last_step}")

    def wait_until_blocked(self):
        """Waits until no history has grown for 0.3 s."""
        def is_blocked():
            sizes = [path.stat().st_size for path in self.path.glob("history-*")]
            time.sleep(0.3)
            return sizes == [path.stat().st_size for path in self.path.glob("history-*")]
        self.wait_until(is_blocked, "all workers block")

    def find_history(self, rank):
        """The history of the rank's latest start in main."""
        for path in sorted(self.path.glob("history-*"), reverse=True):
            with open(path) as file:
                _, start = file.readline(), file.readline()
            if f'"rank":{rank},' in start:
                return path
        raise AssertionError(f"rank {rank} has not started")

    def get_launch(self, rank):
        """The record with the identifiers of the rank's latest process."""
        history = self.find_history(rank).read_text()
        return json.loads(re.findall(r'.*"node_process_id".*}', history)[-1])

    def get_latest_launch(self):
        """The launch record of the newest process, which need not have initialized."""
        with open(max(self.path.glob("history-*"))) as file:
            return json.loads(file.readline())

    def find_node(self, rank):
        process_id = str(self.get_launch(rank)["node_process_id"])
        return next(int(path.stem.removeprefix("node-")) for path in self.path.glob("node-*.pid")
                    if path.read_text().strip() == process_id)

    def kill_worker(self, rank):
        os.kill(self.get_launch(rank)["process_id"], signal.SIGKILL)

    def set_breakpoint(self, name, kill_delay_us=""):
        """See pass_breakpoint in history.h."""
        (self.path / "new-breakpoint").write_text(str(kill_delay_us))
        (self.path / "new-breakpoint").rename(self.path / f"{name}.breakpoint")

    def wait_for_breakpoint(self, name):
        self.wait_until((self.path / f"{name}.reached").exists, f"the breakpoint {name}")

    def stop_at_breakpoint(self, name, kill_delay_us=""):
        self.set_breakpoint(name, kill_delay_us)
        self.wait_for_breakpoint(name)

    def clear_breakpoint(self, name):
        (self.path / f"{name}.reached").unlink()

    def wait_for_event(self, rank, name):
        """Waits until the latest record of `rank` is the event `name`."""
        path = self.find_history(rank)
        self.wait_until(lambda: f'"event":"{name}"' in path.read_text().splitlines()[-1],
                        f"the event {name} of rank {rank}")

    def wait_for_arrival(self, rank, stopped_rank):
        """Waits until `rank` is in the barrier that `stopped_rank` has not reached."""
        passed_count = self.find_history(stopped_rank).read_text().count('"event":"passed"')
        path = self.find_history(rank)
        self.wait_until(lambda: path.read_text().count('"event":"barrier"') > passed_count,
                        f"the arrival of rank {rank}")

    def request_stop(self):
        (self.path / "stop").touch()

    def drop_packets(self, destination, sources):
        """Node `destination` silently discards what the nodes `sources` send."""
        addresses = ", ".join(self.network.addresses[source] for source in sources)
        self.run_nft(destination, "table ip faults { chain input { type filter hook input "
                     f"priority 0; ip saddr {{ {addresses} }} drop; }}; }}")

    def partition_network(self, first_side, second_side):
        for destinations, sources in ((first_side, second_side), (second_side, first_side)):
            for destination in destinations:
                self.drop_packets(destination, sources)

    def heal_network(self):
        for index in self.processes:
            self.run_nft(index, "flush ruleset")

    def run_nft(self, index, command):
        assert self.network.namespaces, "the host's own rules must not change"
        subprocess.run(self.network.wrap_command(index, ["nft", command]), check=True)


def kill_process_group(process):
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


class FaultTest(unittest.TestCase):
    def start_job(self, *arguments, **keywords):
        job = Job(*arguments, **keywords)
        self.addCleanup(job.stack.close)
        return job

    def start_running_job(self, *arguments):
        job = self.start_job(*arguments)
        job.wait_for_steps(20)
        return job

    def repeat_until_faults_overlap(self, run_scenario, *arguments):
        """`run_scenario` checks its job, and returns whether its second fault was in time."""
        for attempt_index in range(MAX_OVERLAP_ATTEMPT_COUNT):
            if run_scenario(*arguments):
                return
            print(f"the second fault of attempt {attempt_index} came too late")
        self.fail(f"the second fault came too late in all {MAX_OVERLAP_ATTEMPT_COUNT} attempts")

    def create_namespaces(self, node_count):
        probe = subprocess.run(["unshare", "--net", "--mount", "true"], capture_output=True)
        if os.geteuid() != 0 or probe.returncode != 0:
            report = self.fail if "TIDEMARK_REQUIRE_NAMESPACES" in os.environ else self.skipTest
            report("network namespaces need root with CAP_SYS_ADMIN")
        return self.enterContext(create_gigabit_network(node_count, Path()))

    def check_history(self, job, is_aborted=False):
        checker = Checker(read_histories(job.path), is_aborted=is_aborted)
        violations = checker.find_violations()
        self.assertFalse(violations, "\n".join([*map(str, violations[:10]), job.read_output()]))
        print(job.read_output(), dict(checker.counts))
        return checker

    def finish_job(self, job):
        """Expects further progress, a clean end and a correct history."""
        job.wait_for_steps()
        job.request_stop()
        return self.check_finished_job(job)

    def finish_job_with_lost_worker(self, job):
        job.wait_for_steps()
        job.request_stop()
        self.assertEqual(job.wait_for_exit(), {1}, job.read_output())
        self.assertRegex(job.read_output(), r"rank \d+ was lost")
        checker = self.check_history(job)
        statuses = {event["status"] for _, event in checker.get_events("finalized")}
        self.assertEqual(statuses, {WORKER_LOST})
        self.assertEqual({process.restart_count for process in checker.processes}, {0})
        return checker

    def check_finished_job(self, job):
        """Under automatic restart, a job in which a rank has started twice is unverified.

        That follows a failure before the first checkpoint, or a replay whose unsynchronized probes
        have read other values than the failed process wrote to its history.
        """
        statuses = job.wait_for_exit()
        checker = self.check_history(job) if statuses <= {0, 1} else None
        output = job.read_output()
        is_automatic = job.arguments[job.arguments.index("--restart") + 1] == "auto"
        if is_automatic and statuses == {1}:
            self.assertRegex(output, r"has finished, but .* its command runs a second time")
            self.assertRegex(output, r"rank \d+ starts again without a checkpoint")
            for reason in re.findall(r"starts again in main, because (.*)", output):
                self.assertIn("write on descriptor 3 has other data than in the log", reason)
        else:
            self.assertEqual(statuses, {0}, output)
            ranks = [process.rank for process in checker.processes]
            self.assertTrue(not is_automatic or len(ranks) == len(set(ranks)), output)
        return checker

    def assert_restarted(self, checker, *ranks):
        restarted = {process.rank for process in checker.processes if process.last_restart_count}
        self.assertLessEqual(set(ranks), restarted)

    def assert_owner_died(self, checker):
        """Automatic restart reserves or frees the locks of a failed rank without that status."""
        if RESTART_MODE == "phases":
            self.assertGreater(checker.counts["TDM_OWNER_DIED"], 0)

    def assert_no_success_between(self, processes, start_us, end_us):
        """P5, for calls that were invoked and completed within the period."""
        for process in processes:
            for pair in (("acquire", "acquired"), ("release", "released"), ("barrier", "passed")):
                for call, result in zip(*(process.events[name] for name in pair)):
                    if start_us < call["time_us"] and result["time_us"] < end_us:
                        self.assertLess(result["status"], OK, f"{process}: {result}")
