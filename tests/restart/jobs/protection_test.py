"""A protected rank stays protected while its backups change."""

import unittest

from jobs import get_program
from restart_jobs import RestartJob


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
