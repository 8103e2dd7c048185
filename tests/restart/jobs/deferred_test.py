"""Pages whose copy into the primary is deferred keep their committed contents."""

import contextlib
import json
import os
import unittest
from pathlib import Path

from jobs import Job, get_program
from restart_jobs import RestartJob

# A commit needs 4 MiB of unsent pages to defer their copies.
PART_SIZE_BYTES = 5 << 20
WORKER_COUNT = 3


class DeferredCopiesJob(RestartJob):
    def __init__(self, access: str, options: str) -> None:
        Job.__init__(self, 3, f"--workers {WORKER_COUNT} --restart auto --max-replay-time 600 "
                     f"--report report.json {options}",
                     [get_program("restart_exclusive_pages"), access, str(PART_SIZE_BYTES // 8)])

    def measure_page_store(self, node: int) -> int:
        """Returns the allocated bytes of the node's memory file."""
        for link in Path(f"/proc/{self.get_node_process_id(node)}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if os.readlink(link).startswith("/memfd:tidemark-node"):
                    return link.stat().st_blocks * 512
        raise AssertionError(f"node {node} has no page store")

    def wait_for_freed_replicas(self) -> None:
        self.wait_for_protection()
        self.wait_until(lambda: max(map(self.measure_page_store, range(3))) < PART_SIZE_BYTES // 2,
                        "replicas without the ranks' pages")

    def perform_access(self) -> None:
        (self.path / "access").touch()
        self.wait_until(lambda: "accessed" in self.read_standard_output(), "the access")

    def get_counter(self, name: str) -> int:
        return json.loads((self.path / "report.json").read_text())["totals"][name]


class DeferredCopiesTest(unittest.TestCase):
    def start_job(self, access: str = "none", options: str = "") -> DeferredCopiesJob:
        job = self.enterContext(DeferredCopiesJob(access, options))
        job.wait_for_freed_replicas()
        return job

    def finish_job(self, job: DeferredCopiesJob) -> None:
        job.finish_steps()
        self.assertIn(f"verified {WORKER_COUNT * PART_SIZE_BYTES // 8} words", job.read_messages())

    def run_access(self, access: str) -> None:
        job = self.start_job(access)
        job.perform_access()
        self.finish_job(job)
        self.assertNotIn("continues from its checkpoint", job.read_messages())

    def test_racing_reader_gets_committed_bytes_of_an_owner_that_awaits_its_lock(self) -> None:
        self.run_access("lock")

    def test_ranks_read_each_others_pages_in_one_interval(self) -> None:
        self.run_access("exchange")

    def test_other_rank_writes_to_the_pages(self) -> None:
        self.run_access("write")

    def test_fork_between_writes(self) -> None:
        self.run_access("fork")

    def test_killed_worker_leaves_its_last_commit(self) -> None:
        job = self.start_job()
        job.kill_rank(1)
        job.wait_for_output("the worker of rank 1 failed")
        self.finish_job(job)
        self.assertEqual(job.get_counter("rebuilt_page_count"), 0)

    def test_crash_of_a_node(self) -> None:
        job = self.start_job()
        job.crash_node_of_rank(1)
        self.finish_job(job)
