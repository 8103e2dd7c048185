"""A protected rank stays protected while its backups change or are slow."""

import os
import signal
import time
import unittest
from unittest import mock

from jobs import get_program
from restart_jobs import JOB_SIZE, RestartJob


class ProtectionTest(unittest.TestCase):
    def finish_job(self, job: RestartJob) -> None:
        job.finish_steps()
        self.assertEqual(job.read_steps(),
                         [f"step {step + 1} of build 1\n" for step in range(job.get_step())])
        self.assertNotIn("is not protected", job.read_messages())

    def crash_two_nodes_within_one_step(self, options: str) -> None:
        """No rank can take a checkpoint between the crashes."""
        job = self.enterContext(RestartJob([get_program("restart_delayed_step")], options))
        job.wait_for_steps(30)
        first_node = job.wait_for_protection()[1]["node"]
        (job.path / "delay").touch()
        job.wait_until((job.path / "is-delayed").exists, "the delay")
        job.kill_nodes(first_node)

        def find_successor() -> list[int]:
            ranks = job.read_healthy_status().get("ranks", [])
            return [rank["node"] for rank in ranks[1:2] if rank["node"] != first_node]
        job.wait_for_output("evicted node")
        job.kill_nodes(*job.wait_until(find_successor, "the copies of the shards"))
        job.restart_node(first_node)
        (job.path / "delay").unlink()
        self.finish_job(job)

    def test_second_crash_before_any_new_checkpoint(self) -> None:
        self.crash_two_nodes_within_one_step("--restart auto")

    def test_second_crash_before_any_new_checkpoint_with_replication_by_replay(self) -> None:
        self.crash_two_nodes_within_one_step("--restart auto --replication replay")

    def test_slow_disk_delays_the_rank_and_keeps_its_protection(self) -> None:
        # A node queues 4 MiB of inputs with this limit, and a rank sends another 2 MiB.
        with mock.patch.dict(os.environ, LD_PRELOAD=get_program("restart_slow_disk.so")):
            job = self.enterContext(RestartJob([get_program("restart_large_inputs")],
                                               "--restart auto --memory-limit 256M"))
        primary = job.wait_for_protection()[1]["node"]

        def is_blocked() -> bool:
            step = job.get_step()
            time.sleep(0.5)
            return job.get_step() == step
        for nodes in ({primary}, set(range(JOB_SIZE)) - {primary}):
            paths = [job.path / f"slow-{job.get_node_process_id(node)}" for node in nodes]
            for path in paths:
                path.touch()
            first_step = job.get_step()
            job.wait_until(is_blocked, "the job blocks")
            self.assertLess(job.get_step() - first_step, 16)
            for path in paths:
                path.unlink()
            job.wait_for_steps(10)
        job.crash_node(primary)
        self.finish_job(job)

    def test_pause_keeps_a_rank_whose_backup_cannot_store_its_checkpoint(self) -> None:
        with mock.patch.dict(os.environ, LD_PRELOAD=get_program("restart_slow_disk.so")):
            job = self.enterContext(RestartJob([get_program("restart_delayed_step")]))
        primary = job.wait_for_protection()[1]["node"]
        for node in set(range(JOB_SIZE)) - {primary}:
            (job.path / f"full-{job.get_node_process_id(node)}").touch()
        job.wait_for_output("rank 1 is not protected: node . cannot store")
        job.wait_for_steps(5)
        job.signal_node(primary, signal.SIGSTOP)
        time.sleep(5)
        job.signal_node(primary, signal.SIGCONT)
        job.finish_steps()
        self.assertNotIn("evicted", job.read_messages())
