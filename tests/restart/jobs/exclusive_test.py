"""Exclusive pages keep their committed contents for readers, and across failures."""

import json
import os
import signal
import subprocess
import unittest
from typing import Any

from jobs import TIMEOUT_SECONDS, Job, get_program
from restart_jobs import RestartJob

# Each rank has 256 pages.
MIN_EXCLUSIVE_PAGE_COUNT = 200


class ExclusivePagesJob(RestartJob):
    """Three nodes have two ranks each."""

    def __init__(self, replication: str, access: str, options: str) -> None:
        Job.__init__(self, 3, f"--workers 6 --restart auto --replication {replication} "
                     f"--exclusive-pages --report report.json {options}",
                     [get_program("restart_exclusive_pages"), access, str(1 << 17)])

    def wait_for_exclusive_pages(self) -> list[dict[str, Any]]:
        """Returns the ranks' status."""
        def read_owners() -> list[dict[str, Any]]:
            ranks = self.read_ranks()
            has_pages = all(rank.get("exclusive_page_count", 0) >= MIN_EXCLUSIVE_PAGE_COUNT
                            for rank in ranks)
            return ranks if has_pages else []
        return self.wait_until(read_owners, "exclusive pages")

    def perform_access(self) -> None:
        (self.path / "access").touch()
        self.wait_until(lambda: "accessed" in self.read_standard_output(), "the access")

    def get_counter(self, name: str) -> int:
        return json.loads((self.path / "report.json").read_text())["totals"][name]


class ExclusivePagesTest(unittest.TestCase):
    def start_job(self, access: str = "none", options: str = "--max-replay-time 600",
                  replication: str = "auto") -> ExclusivePagesJob:
        job = self.enterContext(ExclusivePagesJob(replication, access, options))
        self.ranks = job.wait_for_exclusive_pages()
        return job

    def finish_job(self, job: ExclusivePagesJob) -> None:
        job.finish_steps()
        self.assertIn("verified 786432 words", job.read_messages())
        self.assertNotIn("audit", job.read_messages())

    def run_access(self, access: str, replication: str = "auto") -> ExclusivePagesJob:
        """The final replay of rank 1 passes the access."""
        job = self.start_job(access, replication=replication)
        job.perform_access()
        job.kill_rank(1)
        self.finish_job(job)
        return job

    def test_killed_worker_rebuilds_its_pages(self, replication: str = "auto") -> None:
        job = self.start_job(replication=replication)
        os.kill(self.ranks[1]["process_id"], signal.SIGKILL)
        job.wait_for_output("the worker of rank 1 failed")
        self.finish_job(job)
        self.assertGreaterEqual(job.get_counter("rebuilt_page_count"), MIN_EXCLUSIVE_PAGE_COUNT)

    def test_first_and_last_page_of_a_strip_stay_shared(self) -> None:
        job = self.start_job()
        self.assertLessEqual(max(rank["exclusive_page_count"] for rank in self.ranks), 256 - 2)
        self.finish_job(job)

    def test_crash_and_return_of_a_node_between_checkpoints(
            self, replication: str = "auto") -> None:
        job = self.start_job(options="--max-replay-time 1", replication=replication)
        job.wait_until(lambda: min((rank["checkpoint_count"] for rank in job.read_ranks()),
                                   default=0) > self.ranks[0]["checkpoint_count"] + 1,
                       "further checkpoints")
        job.crash_node(1)
        job.wait_until(lambda: any(rank["node"] == 1 for rank in job.read_ranks()), "a move")
        job.wait_for_exclusive_pages()
        job.kill_nodes(2)
        self.finish_job(job)

    def test_reader_gets_pages_from_owners_at_a_barrier(self) -> None:
        self.assertEqual(self.run_access("gather").get_counter("recall_timeout_count"), 0)

    def test_racing_reader_sees_no_uncommitted_store(self) -> None:
        self.assertEqual(self.run_access("race").get_counter("recall_timeout_count"), 0)

    def test_owner_that_awaits_the_lock_of_the_reader_is_replaced(self) -> None:
        job = self.run_access("lock", "replay")
        self.assertIn("rank 1 continues from its checkpoint, because", job.read_messages())

    def test_ranks_that_await_each_others_pages_do_not_deadlock(self) -> None:
        self.run_access("exchange")

    def test_other_rank_writes_to_the_pages(self) -> None:
        self.run_access("write", "replay")

    def test_signal_handler_returns_the_pages_in_its_commit(self) -> None:
        job = self.start_job("signal", replication="replay")
        job.perform_access()
        job.crash_node_of_rank(1)
        self.finish_job(job)
        self.assertGreater(job.get_counter("resent_page_count"), MIN_EXCLUSIVE_PAGE_COUNT)

    def test_reader_gets_pages_after_a_signal_handler_has_run(self) -> None:
        self.assertEqual(self.run_access("signal").get_counter("recall_timeout_count"), 0)

    def test_fork_between_writes(self) -> None:
        self.run_access("fork")

    def test_replay_must_reproduce_the_pages_that_a_reader_has_seen(
            self, replication: str = "auto") -> None:
        job = self.start_job("random", replication=replication)
        job.perform_access()
        job.kill_rank(1)
        self.assertEqual(job.wait_for_exit(), {1}, job.read_messages())
        self.assertIn("has written other values", job.read_messages())

    def test_snapshot_has_the_pages(self, replication: str = "auto") -> None:
        job = self.start_job(options="--max-replay-time 600 --snapshot-directory snapshots",
                             replication=replication)
        tidemark = get_program("tidemark")
        for command in (["snapshot", "--run-directory", "."],
                        ["export", "snapshots", "--region", "words", "--output", "words"]):
            subprocess.run([tidemark, *command], cwd=job.path, check=True,
                           timeout=TIMEOUT_SECONDS)
        part_size = 1 << 17
        words = memoryview((job.path / "words").read_bytes()).cast("Q")
        self.assertGreater(words[0], 0)
        for index in range(1, len(words), 509):
            if index % part_size not in (part_size // 2, part_size // 4):
                self.assertEqual(words[index], words[0] * (index % part_size + 1))
        job.wait_for_exclusive_pages()
        self.finish_job(job)

    def test_killed_worker_under_replay(self) -> None:
        self.test_killed_worker_rebuilds_its_pages("replay")

    def test_crash_and_return_under_replay(self) -> None:
        self.test_crash_and_return_of_a_node_between_checkpoints("replay")

    def test_divergence_under_replay(self) -> None:
        self.test_replay_must_reproduce_the_pages_that_a_reader_has_seen("replay")

    def test_snapshot_under_replay(self) -> None:
        self.test_snapshot_has_the_pages("replay")
