"""The replay that restarts a rank also returns its unsent pages."""

import os
import signal
import unittest
from unittest import mock

from jobs import get_program
from unsent_jobs import OwnPagesJob


class RebuildTest(unittest.TestCase):
    def start_job(self, *features: str, options: str = "") -> OwnPagesJob:
        return self.enterContext(OwnPagesJob(f"--replication replay {options}", *features))

    def crash_and_hold_replay(self, job: OwnPagesJob) -> tuple[int, int]:
        """Returns the crashed node of rank 1, and the process that replays that rank."""
        node = job.wait_for_unsent_pages()[1]["node"]
        (job.path / "hold").touch()
        job.kill_nodes(node)
        return node, job.wait_for_held_process(set())

    def expect_rebuilt_pages(self, job: OwnPagesJob) -> None:
        self.assertEqual(job.wait_for_exit(), {0}, job.read_messages())
        self.assertIn("verified 262144 words", job.read_messages())
        self.assertGreater(job.get_counter("rebuilt_page_count"), 0)

    def finish_job(self, job: OwnPagesJob) -> None:
        job.request_stop()
        (job.path / "hold").unlink(missing_ok=True)
        self.expect_rebuilt_pages(job)

    def test_one_process_replays_after_a_crash(self) -> None:
        job = self.start_job()
        node, process_id = self.crash_and_hold_replay(job)
        job.wait_for_successor(1, node)
        self.finish_job(job)
        self.assertEqual(job.list_held_processes(), {process_id})

    def test_second_crash_during_the_replay(self) -> None:
        job = self.start_job()
        node, _ = self.crash_and_hold_replay(job)
        job.kill_nodes(job.wait_for_successor(1, node))
        self.finish_job(job)

    def test_killed_replay_starts_again(self) -> None:
        job = self.start_job()
        _, process_id = self.crash_and_hold_replay(job)
        os.kill(process_id, signal.SIGKILL)
        job.wait_for_held_process({process_id})
        self.finish_job(job)

    def test_killed_rebuild_of_an_exited_rank_starts_again(self) -> None:
        job = self.start_job("late_exit", "late_read")
        node = job.wait_for_unsent_pages()[1]["node"]
        job.request_stop()
        job.wait_for_exited_ranks()
        (job.path / "hold").touch()
        job.kill_nodes(node)
        killed_process_ids: set[int] = set()
        for _ in range(5):
            process_id = job.wait_for_held_process(killed_process_ids)
            os.kill(process_id, signal.SIGKILL)
            killed_process_ids.add(process_id)
        (job.path / "exit").touch()
        self.finish_job(job)
        self.assertIn("starts again: its process was killed by signal 9", job.read_messages())

    def test_second_backup_replays_if_the_disk_of_the_first_hangs(self) -> None:
        with mock.patch.dict(os.environ, LD_PRELOAD=get_program("restart_slow_disk.so")):
            job = self.start_job(options="--replicas 3")
        node = job.wait_for_unsent_pages()[1]["node"]
        # The first backup of a shard is on the next node.
        slow_path = job.path / f"slow-{job.get_node_process_id(node + 1)}"
        slow_path.touch()
        job.wait_for_steps(3)
        job.kill_nodes(node)
        job.wait_for_output("rank 1 restarts on another node, because the disk")
        slow_path.unlink()
        self.finish_job(job)

    def crash_exited_rank_with_unrepeatable_pages(self, *features: str) -> OwnPagesJob:
        job = self.start_job("late_exit", "process_id", *features)
        node = job.wait_for_unsent_pages()[1]["node"]
        (job.path / "begin").touch()
        job.wait_for_steps(3)
        job.request_stop()
        job.wait_for_exited_ranks()
        job.kill_nodes(node)
        job.wait_for_successor(1, node)
        (job.path / "exit").touch()
        return job

    def test_unused_pages_of_an_exited_rank_need_no_replay(self) -> None:
        job = self.crash_exited_rank_with_unrepeatable_pages()
        self.assertEqual(job.wait_for_exit(), {0}, job.read_messages())

    def test_read_of_such_pages_ends_the_job(self) -> None:
        job = self.crash_exited_rank_with_unrepeatable_pages("late_read")
        self.assertEqual(job.wait_for_exit(), {1}, job.read_messages())
        self.assertRegex(job.read_messages(), "pages of rank 1 cannot be rebuilt.*diverged")
