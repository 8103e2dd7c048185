"""The kinds of failure that users report against other checkpoint and replay systems."""

import os
import shutil
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Sequence

from jobs import get_program
from restart_jobs import DEFAULT_OPTIONS, RestartJob, list_open_files


class ScenarioTest(unittest.TestCase):
    def start_job(self, scenario: str, prefix: Sequence[str] = (), program: str = "") -> RestartJob:
        command = ["env", "OMP_WAIT_POLICY=passive", *prefix,
                   program or get_program("restart_scenarios_1"), scenario]
        return self.enterContext(RestartJob(command))

    def finish_job(self, job: RestartJob, restart_count: int) -> None:
        job.finish_steps()
        self.assertIn(f"rank 1 has restart_count={restart_count}\n", job.read_messages())
        self.assertEqual(job.read_steps(),
                         [f"step {step + 1} of build 1\n" for step in range(job.get_step())])

    def restart_twice(self, job: RestartJob) -> None:
        job.kill_rank(1)
        job.crash_node_of_rank(1)
        self.finish_job(job, 2)

    def restart_from_a_step(self, job: RestartJob) -> None:
        # One checkpoint that precedes the steps may still be in transit.
        minimum_count = job.wait_for_protection()[1]["checkpoint_count"] + 2
        job.wait_until(lambda: job.wait_for_protection()[1]["checkpoint_count"] >= minimum_count,
                       "a checkpoint within a step")
        job.kill_rank(1)
        self.finish_job(job, 1)

    def test_threads_and_library_internals(self) -> None:
        self.restart_twice(self.start_job("use_threads"))

    def test_address_layout_changes_with_the_stack_limit(self) -> None:
        script = 'ulimit -s "$(cat stack-limit 2>/dev/null || echo 8192)"; exec "$@"'
        job = self.start_job("grow_heap_and_stack", ["sh", "-c", script, "sh"])
        for limit in ("unlimited", "7000", "unlimited"):
            job.wait_for_protection()
            (job.path / "stack-limit").write_text(limit)
            job.kill_rank(1)
        self.finish_job(job, 3)

    def test_process_identity(self) -> None:
        job = self.start_job("check_identity")
        job.wait_for_steps(5)
        self.restart_twice(job)
        self.assertEqual((job.path / "commands").read_text(), "once\n")

    def test_signals_and_timers(self) -> None:
        self.restart_twice(self.start_job("use_signals_and_clocks"))

    def test_sigterm_that_was_pending_at_the_checkpoint_is_not_restored(self) -> None:
        self.restart_from_a_step(self.start_job("keep_signals_pending"))

    def test_flag_of_a_sigterm_handler_is_not_restored(self) -> None:
        job = self.start_job("exit_after_sigterm")
        process_id = job.wait_for_protection()[1]["process_id"]
        os.kill(process_id, signal.SIGTERM)
        # The status has no process between the exit and the restart.
        job.wait_until(
            lambda: job.wait_for_protection()[1].get("process_id", process_id) != process_id,
            "the restart of rank 1")
        self.finish_job(job, 1)

    def test_sigterm_during_a_replay_is_no_divergence(self) -> None:
        command = [get_program("restart_scenarios_1"), "compute_until_sigterm"]
        job = self.enterContext(RestartJob(command, "--restart auto"))
        job.wait_for_steps(40)
        first_process_id = job.wait_for_protection()[1]["process_id"]
        job.kill_rank(1)

        def find_process_with_handler() -> int:
            process_id = (job.read_ranks()[1:2] or [{}])[0].get("process_id")
            if process_id in (None, 0, first_process_id):
                return 0
            status = Path(f"/proc/{process_id}/status").read_text()
            caught_signals = int(status.partition("SigCgt:")[2].split()[0], 16)
            return process_id if caught_signals >> (signal.SIGTERM - 1) & 1 else 0
        os.kill(job.wait_until(find_process_with_handler, "the replay"), signal.SIGTERM)
        job.wait_for_steps(3)
        self.finish_job(job, 2)

    def test_monotonic_clock_continues_on_a_host_with_a_shorter_uptime(self) -> None:
        if subprocess.run(["unshare", "--time", "true"], capture_output=True).returncode != 0:
            self.skipTest("time namespaces need CAP_SYS_ADMIN and Linux 5.6")
        script = 'test -e rebooted && exec "$@"; exec unshare --time --fork --monotonic 9000 "$@"'
        job = self.start_job("use_signals_and_clocks", ["sh", "-c", script, "sh"])
        job.wait_for_protection()
        (job.path / "rebooted").touch()
        job.crash_node_of_rank(1)
        self.finish_job(job, 1)

    def test_rebuilt_executable_continues_with_the_original_code(self) -> None:
        program = Path(self.enterContext(tempfile.TemporaryDirectory()), "program")
        shutil.copy(get_program("restart_scenarios_1"), program)
        library_path = f"LD_LIBRARY_PATH={get_program('../lib')}"
        job = self.start_job("count_steps", ["env", library_path], str(program))
        job.wait_for_protection()
        program.unlink()
        shutil.copy(get_program("restart_scenarios_2"), program)
        job.kill_rank(0)
        job.crash_node_of_rank(1)
        self.finish_job(job, 1)

    def require_cpuid_trap(self) -> None:
        if "cpuid_fault" not in Path("/proc/cpuinfo").read_text():
            self.skipTest("this processor cannot trap CPUID")

    def test_backup_with_another_processor_model_is_named_at_the_start(self) -> None:
        self.require_cpuid_trap()
        job = self.start_job("count_steps", ["bash", "-c", 'exec -a with-xop "$@"', "bash"])
        job.wait_for_output("rank 1 is not protected: node . .*needs a processor with xop,")
        self.finish_job(job, 0)
        self.assertEqual(job.read_messages().count("rank 1 is not protected"), 1)

    def test_another_processor_model_is_named_at_a_restore(self) -> None:
        self.require_cpuid_trap()
        # Without a wrapper the program restores itself, and so imitates the processor.
        job = self.enterContext(RestartJob([get_program("restart_scenarios_1"), "count_steps"]))
        job.wait_for_protection()
        (job.path / "older-processor").touch()
        job.kill_rank(1)
        self.assertEqual(job.wait_for_exit(), {1}, job.read_messages())
        self.assertRegex(job.read_messages(), "rank 1 .*needs a processor with sse4_2,")

    def test_cost_depends_on_the_used_memory_and_is_reported(self) -> None:
        job = self.start_job("use_large_heap")
        # The first checkpoint precedes the allocation.
        job.wait_until(lambda: job.wait_for_protection()[1]["checkpoint_count"] > 1, "a checkpoint")
        size_mib = job.wait_for_protection()[1]["checkpoint_bytes"] >> 20
        self.assertTrue(64 <= size_mib < 96, size_mib)
        job.kill_rank(1)
        self.finish_job(job, 1)
        self.assertNotIn("evicted", job.read_messages())

    def test_page_evicted_before_a_checkpoint_and_fetched_after_it_is_replayed(self) -> None:
        command = [get_program("restart_scenarios_1"), "refetch_after_checkpoints"]
        job = self.enterContext(RestartJob(command, f"{DEFAULT_OPTIONS} --memory-limit 64M"))
        self.restart_from_a_step(job)

    def test_commit_checkpoints_replace_the_log_of_shared_pages(self) -> None:
        job = self.start_job("share_all_pages")
        job.kill_rank(1)
        ranks = job.wait_for_protection()
        for rank in ranks:
            self.assertLess(rank["checkpoint_bytes"] + rank["input_log_bytes"], 48 << 20, rank)
        job.kill_nodes(ranks[1]["node"])
        self.finish_job(job, 2)
        self.assertNotIn("is not protected", job.read_messages())

    def test_ten_restarts_leave_nothing_behind(self) -> None:
        job = self.start_job("count_steps")
        samples = []
        for _ in range(10):
            job.kill_rank(1)
            rank = job.wait_for_protection()[1]
            process_id = rank["process_id"]
            samples.append((rank["checkpoint_bytes"] >> 16,
                            Path(f"/proc/{process_id}/maps").read_text().count("\n"),
                            len(list_open_files(process_id)),
                            len(os.listdir(f"/proc/{process_id}/task"))))
        self.finish_job(job, 10)
        # A sample may include the temporary resources of a checkpoint.
        for values in zip(*samples):
            self.assertLessEqual(min(values[-3:]), max(values[:3]) + 1, samples)

    def test_checkpoint_size_is_independent_of_the_restart_count(self) -> None:
        job = self.start_job("count_steps")
        sizes = []
        for _ in range(40):
            job.kill_rank(1)
            sizes.append(job.wait_for_protection()[1]["checkpoint_bytes"])
        self.finish_job(job, 40)
        # The first restarts use further parts of the stacks and of the library's heap.
        self.assertLess(min(sizes[-5:]) - max(sizes[:5]), 48 << 10, sizes)
