"""Replication by replay loses no acknowledged value of a nondeterministic program."""

import json
import os
import signal
import time
import unittest
from pathlib import Path
from typing import Any

from jobs import get_program
from restart_jobs import JOB_SIZE, RestartJob

# The program stays deterministic for this many steps after its audit.
DETERMINISTIC_STEP_COUNT = int(os.environ.get("TIDEMARK_DETERMINISTIC_STEPS", 100))
# A lease lasts half of the default --failure-timeout of 2 s.
LEASE_EXPIRY_SECONDS = 1.1
OPTIONS = "--restart auto --replication replay --report report.json"


def sum_counter(job: RestartJob, name: str) -> int:
    return json.loads((job.path / "report.json").read_text())["totals"][name]


def wait_for_replay(job: RestartJob, checkpoint_count: int = 1) -> dict[str, Any]:
    """Waits until rank 1 omits diffs, and returns its status."""
    def read_rank() -> dict[str, Any]:
        rank = job.wait_for_protection()[1]
        is_ready = rank["is_replicated_by_replay"] and rank["checkpoint_count"] >= checkpoint_count
        return rank if is_ready else {}
    return job.wait_until(read_rank, "replication by replay")


class StrictTest(unittest.TestCase):
    def start_job(self, *sources: str, max_replay_time: float = 600,
                  options: str = "") -> RestartJob:
        command = ["env", "OMP_WAIT_POLICY=passive", get_program("restart_private_values")]
        options = f"{OPTIONS} {options} --max-replay-time {max_replay_time}"
        return self.enterContext(RestartJob([*command, *sources], options))

    def crash_nondeterministic_rank(self, *sources: str, options: str = "") -> RestartJob:
        job = self.start_job(*sources, options=options)
        node = wait_for_replay(job)["node"]
        job.wait_for_steps(DETERMINISTIC_STEP_COUNT)
        (job.path / "begin").touch()
        job.wait_for_steps(30)
        job.kill_nodes(node)
        job.request_stop()
        job.wait_for_exit()
        return job

    def expect_fallback_to_diffs(self, source: str, options: str = "") -> None:
        """The rank may be lost, because its private state cannot be replayed."""
        job = self.crash_nondeterministic_rank(source, options=options)
        self.assertIn("is replicated by diffs", job.read_messages())
        self.assertIn("rank 0 has verified all values", job.read_messages())
        self.assertGreater(sum_counter(job, "unsent_page_count"), 0)

    def test_logged_values_are_rebuilt(self) -> None:
        job = self.crash_nondeterministic_rank("clocks", "random_bytes", "process_ids",
                                               "addresses", "racy_reads")
        self.assertEqual(job.wait_for_exit(), {0}, job.read_messages())
        self.assertEqual(job.read_messages().count("has verified all values"), 3)
        self.assertGreater(sum_counter(job, "rebuilt_page_count"), 0)

    def test_idle_threads_and_a_restart_are_no_unreproducible_events(self) -> None:
        job = self.start_job(max_replay_time=0.3)
        job.crash_node(wait_for_replay(job, checkpoint_count=3)["node"])
        wait_for_replay(job)
        job.finish_steps()
        self.assertNotIn("replicated by diffs", job.read_messages())

    def test_idle_thread_that_waits_for_a_processor_is_no_unreproducible_event(self) -> None:
        """The patching of OpenMP code wakes the thread shortly before the first checkpoint."""
        command = ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0))),
                   "chrt", "--batch", "0", get_program("restart_private_values")]
        job = self.enterContext(RestartJob(command, f"{OPTIONS} --max-replay-time 600"))
        wait_for_replay(job)
        job.finish_steps()
        self.assertNotIn("replicated by diffs", job.read_messages())

    def test_expired_lease_is_no_unreproducible_event_and_ends_no_sleep(self) -> None:
        command = ["env", "IS_SINGLE_THREADED=1", get_program("restart_private_values"), "sleeps"]
        job = self.enterContext(RestartJob(command, f"{OPTIONS} --max-replay-time 600"))
        wait_for_replay(job)
        (job.path / "begin").touch()
        job.wait_for_steps(3)
        for node in range(JOB_SIZE):
            job.signal_node(node, signal.SIGSTOP)
        time.sleep(LEASE_EXPIRY_SECONDS)
        for node in range(JOB_SIZE):
            job.signal_node(node, signal.SIGCONT)
        job.finish_steps()
        self.assertNotIn("replicated by diffs", job.read_messages())

    def test_signal_counts_are_sent(self) -> None:
        self.expect_fallback_to_diffs("signal_counts")

    def test_thread_sums_are_sent(self) -> None:
        self.expect_fallback_to_diffs("thread_sums", "--openmp native")

    def test_timestamps_are_sent(self) -> None:
        self.expect_fallback_to_diffs("timestamps")

    def test_untrappable_instruction_ends_the_job(self) -> None:
        if "rdrand" not in Path("/proc/cpuinfo").read_text():
            self.skipTest("this processor has no RDRAND")
        job = self.crash_nondeterministic_rank("rdrand")
        self.assertNotIn(0, job.wait_for_exit())
        self.assertRegex(job.read_messages(), "pages of rank 1 cannot be rebuilt.*diverged")
