"""A move that the job itself causes never costs a rank."""

import tempfile
import unittest
from pathlib import Path

from jobs import get_program
from restart_jobs import RestartJob


class MoveTest(unittest.TestCase):
    def start_job_without_node(self, program: list[str]) -> RestartJob:
        """Rank 1 runs on another node, until a restart of node 1 moves it back."""
        job = self.enterContext(RestartJob(program, "--restart auto"))
        job.wait_for_protection()
        job.kill_nodes(1)
        job.wait_for_output("all shard copies are complete")
        job.wait_for_steps(5)
        return job

    def begin_obstacle(self, job: RestartJob) -> None:
        (job.path / "begin").touch()
        job.wait_until(lambda: "value" in job.read_standard_output(), "the obstacle")

    def wait_for_move(self, job: RestartJob) -> None:
        job.wait_until(lambda: [rank["node"] for rank in job.read_ranks()] == [0, 1, 2], "the move")

    def test_rank_that_cannot_be_replayed_moves(self) -> None:
        job = self.start_job_without_node([get_program("restart_moved_rank"), "timestamp"])
        self.begin_obstacle(job)
        job.restart_node(1)
        self.wait_for_move(job)
        job.finish_steps()
        self.assertEqual(job.read_standard_output().count("step"), job.get_step())

    def test_rank_stays_until_the_target_has_the_program(self) -> None:
        program = Path(self.enterContext(tempfile.TemporaryDirectory()), "program")
        program.symlink_to(get_program("restart_delayed_step"))
        job = self.start_job_without_node([str(program)])
        program.rename(program.with_name("renamed"))
        job.restart_node(1)
        job.wait_for_output("rank 1 stays on node .* cannot execute")
        job.wait_for_steps(5)
        program.with_name("renamed").rename(program)
        self.wait_for_move(job)
        job.finish_steps()

    def test_rank_stays_if_the_target_cannot_restore_it(self) -> None:
        job = self.start_job_without_node([get_program("restart_moved_rank"), "directory"])
        self.begin_obstacle(job)
        job.restart_node(1)
        job.wait_for_output("rank 1 stays on node .* working directory")
        job.finish_steps()
