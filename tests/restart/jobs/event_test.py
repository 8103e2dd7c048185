"""No replay passes an event that its log cannot repeat."""

import os
import signal
import time
import unittest

from jobs import get_program
from restart_jobs import RestartJob

# On a file system with whole seconds, the timestamp of a younger file proves nothing.
OLD_INPUT_AGE_SECONDS = 3.1
# That of wait_during_steps.
TIMER_SECONDS = 4


class EventTest(unittest.TestCase):
    def start_job(self, scenario: str, has_interval_checkpoints: bool = True) -> RestartJob:
        command = [get_program("restart_event_scenarios"), scenario,
                   *([] if has_interval_checkpoints else ["tiled"])]
        return self.enterContext(RestartJob(command, "--restart auto --max-replay-time 600"))

    def finish_job(self, job: RestartJob, restart_count: int) -> None:
        job.finish_steps()
        self.assertIn(f"rank 1 has restart_count={restart_count}\n", job.read_messages())

    def begin_operation(self, job: RestartJob, expected_output: str,
                        input_age_seconds: float = 0) -> int:
        """Returns the process ID of rank 1."""
        process_id = job.wait_for_protection()[1]["process_id"]
        (job.path / "input").write_text("3")
        time.sleep(input_age_seconds)
        (job.path / "begin").touch()
        job.wait_until(lambda: expected_output in job.read_messages(), expected_output)
        return process_id

    def test_thread_that_runs_during_barriers_loses_no_store(self) -> None:
        job = self.start_job("store_during_barriers")
        job.kill_rank(1)
        self.finish_job(job, 1)
        self.assertNotIn("not protected", job.read_messages())

    def test_large_rank_takes_checkpoints_after_its_joined_threads(self) -> None:
        job = self.start_job("store_in_joined_thread")
        job.wait_for_steps(100)
        self.assertGreater(job.wait_for_protection()[1]["checkpoint_count"], 50)
        job.kill_rank(1)
        self.finish_job(job, 1)

    def test_waiting_threads_need_no_checkpoints_and_do_not_wake_in_a_replay(self) -> None:
        job = self.start_job("wait_during_steps")
        job.wait_for_steps(100)
        self.assertLess(job.wait_for_protection()[1]["checkpoint_count"], 50)
        process_id = self.begin_operation(job, "timer has started")
        job.wait_for_steps(100)
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(TIMER_SECONDS)
        os.kill(process_id, signal.SIGKILL)
        self.finish_job(job, 1)

    def test_replay_never_maps_a_file_that_its_own_output_has_changed(self) -> None:
        job = self.start_job("overwrite_mapped_input", has_interval_checkpoints=False)
        os.kill(self.begin_operation(job, "input is overwritten"), signal.SIGKILL)
        (job.path / "continue").touch()
        job.request_stop()
        self.assertEqual(job.wait_for_exit(), {1}, job.read_messages())
        self.assertRegex(job.read_messages(), "rank 1 is lost.*mapped .*input, and then called")

    def test_output_after_an_unlogged_read_is_replayed_if_the_file_is_unchanged(self) -> None:
        job = self.start_job("print_after_unlogged_read", has_interval_checkpoints=False)
        os.kill(self.begin_operation(job, "input is read", OLD_INPUT_AGE_SECONDS), signal.SIGKILL)
        (job.path / "continue").touch()
        self.finish_job(job, 1)
        self.assertIn("input was 3\n", job.read_messages())
        self.assertNotIn("not protected", job.read_messages())

    def test_output_after_an_unlogged_read_is_not_replayed_if_the_file_has_changed(self) -> None:
        job = self.start_job("print_after_unlogged_read", has_interval_checkpoints=False)
        process_id = self.begin_operation(job, "input is read", OLD_INPUT_AGE_SECONDS)
        (job.path / "input").write_text("7")
        os.kill(process_id, signal.SIGKILL)
        (job.path / "continue").touch()
        job.request_stop()
        self.assertEqual(job.wait_for_exit(), {1}, job.read_messages())
        self.assertRegex(job.read_messages(), "rank 1 is lost.*/input has changed")

    def test_checkpoint_before_an_output_keeps_an_input_that_changes_later(self) -> None:
        for scenario, line in (("overwrite_mapped_input", "input is overwritten"),
                               ("print_after_unlogged_read", "input is read")):
            with self.subTest(scenario):
                job = self.start_job(scenario)
                process_id = self.begin_operation(job, line)
                (job.path / "input").write_text("7")
                os.kill(process_id, signal.SIGKILL)
                (job.path / "continue").touch()
                self.finish_job(job, 1)
                self.assertIn("input was 3\n", job.read_messages())

    def test_next_commit_ends_the_window_of_an_unlogged_input(self) -> None:
        job = self.start_job("overwrite_mapped_input", has_interval_checkpoints=False)
        self.begin_operation(job, "input is overwritten")
        (job.path / "continue").touch()
        job.kill_rank(1)
        self.finish_job(job, 1)
        self.assertIn("input was 3\n", job.read_messages())

    def test_timeout_keeps_its_length_after_the_last_commit(self) -> None:
        job = self.start_job("wait_with_deadline", has_interval_checkpoints=False)
        os.kill(self.begin_operation(job, "deadline has passed"), signal.SIGKILL)
        (job.path / "continue").touch()
        self.finish_job(job, 1)
        self.assertIn("is_ready=true\n", job.read_messages())
