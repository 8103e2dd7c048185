"""--replication auto omits diffs where that is faster, and ends no job that diffs would save."""

import os
import re
import time
import unittest
from pathlib import Path

from unsent_jobs import OwnPagesJob

# The policy decides after 16 barriers.
STEP_COUNT_AFTER_DECISION = 60
LARGE_PART_SIZE = 16 << 20
REPLAY_DELAY_SECONDS = 3


def measure_node_pages(process_id: int) -> int:
    """The allocated bytes of the file with the node's replicas."""
    return max(link.stat().st_blocks * 512 for link in Path(f"/proc/{process_id}/fd").iterdir()
               if os.path.realpath(link).startswith("/memfd:tidemark-node"))


class AutomaticTest(unittest.TestCase):
    def start_job(self, *features: str, options: str = "") -> OwnPagesJob:
        return self.enterContext(OwnPagesJob(f"--replication auto --summary {options}", *features))

    def finish_job(self, job: OwnPagesJob) -> str:
        """Returns the summary's line about the choice of most commits."""
        job.wait_for_steps(STEP_COUNT_AFTER_DECISION)
        job.finish_steps()
        self.assertIn("verified", job.read_messages())
        return re.findall(r"  replication: (.*)", job.read_messages())[0]

    def expect_rebuild_after_crash(self, *features: str) -> None:
        job = self.start_job(*features)
        job.wait_for_steps(STEP_COUNT_AFTER_DECISION)
        job.kill_nodes(job.wait_for_unsent_pages()[1]["node"])
        self.assertRegex(self.finish_job(job), "^replay for")
        self.assertGreater(job.get_counter("rebuilt_page_count"), 0)

    def test_plain_program_uses_replay_and_survives_a_crash(self) -> None:
        self.expect_rebuild_after_crash()

    def test_is_the_default(self) -> None:
        job = self.enterContext(OwnPagesJob("--summary"))
        self.assertRegex(self.finish_job(job), "^replay for")

    def test_raised_signals_and_timestamps_keep_replay(self) -> None:
        self.expect_rebuild_after_crash("raise", "timestamp")

    def test_replay_resumes_after_a_commit_checkpoint(self) -> None:
        self.expect_rebuild_after_crash("one_event")

    def test_watchdog_in_each_step_keeps_replay(self) -> None:
        self.expect_rebuild_after_crash("watchdog")

    def test_watchdog_that_a_replay_could_outlast_keeps_commit_checkpoints(self) -> None:
        self.assertRegex(self.finish_job(self.start_job("short_watchdog")),
                         "^diffs for .* commit checkpoints")

    def test_replayed_alarm_keeps_its_deadline(self) -> None:
        job = self.start_job("deadline")
        job.wait_for_steps(STEP_COUNT_AFTER_DECISION)
        (job.path / "hold").touch()
        job.kill_nodes(job.wait_for_unsent_pages()[1]["node"])
        job.wait_for_held_process(set())
        time.sleep(REPLAY_DELAY_SECONDS)
        (job.path / "hold").unlink()
        self.finish_job(job)
        delays = [float(delay) for delay in re.findall(r"deadline delay (.*)", job.read_messages())]
        self.assertEqual(len(delays), 4)
        self.assertLess(max(delays), REPLAY_DELAY_SECONDS)

    def test_one_rank_that_returns_errors_selects_diffs(self) -> None:
        job = self.start_job("return_errors")
        self.assertRegex(self.finish_job(job), "^diffs for .* because a rank has .*RETURN_ERRORS")
        self.assertEqual(job.get_counter("unsent_page_count"), 0)

    def test_handler_sees_the_rebuilt_pages_of_a_lost_rank(self) -> None:
        job = self.start_job("allow_replay", "output_file")
        job.wait_for_steps(STEP_COUNT_AFTER_DECISION)
        node = job.wait_for_unsent_pages()[1]["node"]
        (job.path / "gauge").unlink()
        job.kill_nodes(node)
        self.assertEqual(job.wait_for_exit(), {1}, job.read_messages())
        self.assertEqual(job.read_messages().count("verified the commits of the lost rank"), 3,
                         job.read_messages())

    def test_allowed_replay_that_diverges_ends_the_job(self) -> None:
        job = self.start_job("allow_replay", "process_id")
        node = job.wait_for_unsent_pages()[1]["node"]
        (job.path / "begin").touch()
        job.wait_for_steps(3)
        job.kill_nodes(node)
        self.assertEqual(job.wait_for_exit(), {1}, job.read_messages())
        self.assertRegex(job.read_messages(), "pages of rank 1 cannot be rebuilt.*diverged")

    def test_few_pages_select_diffs(self) -> None:
        self.assertRegex(self.finish_job(self.start_job("small")), "^diffs for .* few pages")

    def test_an_event_in_each_step_selects_diffs(self) -> None:
        self.assertRegex(self.finish_job(self.start_job("events")),
                         "^diffs for .* commit checkpoints")

    def test_small_memory_limit_selects_diffs(self) -> None:
        job = self.start_job("large", options="--memory-limit 96M")
        self.assertRegex(self.finish_job(job), "^diffs for .* memory limit")

    def test_backups_free_their_outdated_pages(self) -> None:
        job = self.start_job("large")
        job.wait_for_unsent_pages()
        self.assertLess(measure_node_pages(job.get_node_process_id(2)), 1.5 * LARGE_PART_SIZE)

    def test_pages_of_an_exited_rank_are_sent_while_another_runs(self) -> None:
        job = self.start_job("late_exit", "late_read", "large")
        node = job.wait_for_unsent_pages()[1]["node"]
        job.request_stop()
        job.wait_for_exited_ranks()
        # The backup of a shard is on the next node.
        backup_process_id = job.get_node_process_id(node + 1)
        job.wait_until(lambda: measure_node_pages(backup_process_id) >= 2 * LARGE_PART_SIZE,
                       "the backup has the pages")
        (job.path / "exit").touch()
        self.assertEqual(job.wait_for_exit(), {0}, job.read_messages())
        self.assertIn("verified", job.read_messages())

    def test_pages_of_an_exited_rank_need_no_replay(self) -> None:
        job = self.start_job("late_exit", "late_read", "process_id")
        node = job.wait_for_unsent_pages()[1]["node"]
        (job.path / "begin").touch()
        job.wait_for_steps(3)
        job.request_stop()
        job.wait_for_exited_ranks()
        job.kill_nodes(node)
        job.wait_for_successor(1, node)
        (job.path / "exit").touch()
        self.assertEqual(job.wait_for_exit(), {0}, job.read_messages())
        self.assertIn("verified", job.read_messages())

    def test_finalized_rank_keeps_its_unsent_pages_and_survives_a_crash(self) -> None:
        job = self.start_job("late_exit", "late_read", "large")
        node = job.wait_for_unsent_pages()[0]["node"]
        job.request_stop()
        job.wait_for_exited_ranks()
        backup_process_id = job.get_node_process_id(node + 1)
        self.assertLess(measure_node_pages(backup_process_id), 1.5 * LARGE_PART_SIZE)
        job.kill_nodes(node)
        job.wait_for_successor(0, node)
        (job.path / "exit").touch()
        self.assertEqual(job.wait_for_exit(), {0}, job.read_messages())
        self.assertIn("verified", job.read_messages())
