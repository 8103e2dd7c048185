"""Wrapper scripts, which do not run again when their rank restarts."""

import unittest

from jobs import get_program
from restart_jobs import RestartJob


class WrapperTest(unittest.TestCase):
    def start_job(self, script: str) -> RestartJob:
        command = ["sh", "-c", script, get_program("restart_appended_rows")]
        return self.enterContext(RestartJob(command))

    def wait_for_checkpoints(self, job: RestartJob) -> None:
        # One checkpoint that precedes the steps may still be in transit.
        minimum_count = job.wait_for_protection()[1]["checkpoint_count"] + 2
        job.wait_until(lambda: job.wait_for_protection()[1]["checkpoint_count"] >= minimum_count,
                       "a checkpoint within a step")

    def kill_after_checkpoints(self, job: RestartJob) -> None:
        self.wait_for_checkpoints(job)
        job.kill_rank(1)

    def check_restart_continues(self, script: str, removed_name: str = "") -> None:
        job = self.start_job(script)
        if removed_name:
            self.wait_for_checkpoints(job)
            (job.path / "results" / removed_name).unlink()
        self.kill_after_checkpoints(job)
        job.finish_steps()
        self.assertIn("rank 1 has restart_count=1\n", job.read_messages())
        self.assertEqual((job.path / "results/rows-1").read_text(),
                         "".join(f"{step}\n" for step in range(job.get_step())))
        for name, text in {"first-1": "0\n", "status-1": "1000000\n"}.items():
            if name != removed_name:
                self.assertTrue((job.path / "results" / name).read_text().endswith(text), name)

    def test_truncations_replacements_and_removals_are_not_repeated(self) -> None:
        self.check_restart_continues(
            'set -e; if [ $TIDEMARK_RANK = 1 ]; then rm -rf results previous; mkdir results;'
            ' mv results previous; mkdir results; truncate -s 0 results/rows-1;'
            ' echo a >results/first-1; echo x >status; mv status results/status-1; : >ready; fi;'
            ' until [ -e ready ]; do sleep 0.01; done; "$0" results; exit')

    def test_file_that_another_program_has_removed_is_no_failure(self) -> None:
        self.check_restart_continues('mkdir -p results; "$0" results', removed_name="first-1")

    def test_earlier_run_of_the_executable_is_not_restored(self) -> None:
        self.check_restart_continues('mkdir -p results && "$0" && "$0" results')
