"""Descriptors, files and nondeterministic programs under automatic restart."""

import contextlib
import os
import secrets
import shutil
import signal
import tempfile
import unittest
from pathlib import Path
from typing import Sequence

from jobs import Job, get_loopback_hosts, get_program
from restart_jobs import DEFAULT_OPTIONS, JOB_SIZE, WORKER_COUNT, RestartJob

ONE_CHECKPOINT_OPTIONS = "--restart auto --max-replay-time 600"


class CallTest(unittest.TestCase):
    def start_job(self, scenario: str, prefix: Sequence[str] = (),
                  options: str = DEFAULT_OPTIONS) -> RestartJob:
        command = ["env", "OMP_WAIT_POLICY=passive", *prefix, get_program("restart_calls"),
                   scenario]
        return self.enterContext(RestartJob(command, options))

    def finish_job(self, job: RestartJob, restart_count: int) -> None:
        job.finish_steps()
        self.assertIn(f"rank 1 has restart_count={restart_count}\n", job.read_messages())
        self.assertNotIn("not protected", job.read_messages())

    def expect_lost_rank(self, job: RestartJob, reason: str) -> None:
        self.assertEqual(job.wait_for_exit(), {1}, job.read_messages())
        self.assertRegex(job.read_messages(), f"rank 1 .*{reason}")

    def expect_one_warning(self, scenario: str, reason: str) -> None:
        job = self.start_job(scenario)
        job.wait_for_protection()
        (job.path / "begin").touch()
        job.wait_for_output(f"rank 1 is not protected: .*{reason}")
        job.wait_for_steps(300)
        job.finish_steps()
        self.assertEqual(job.read_messages().count("not protected"), 1, job.read_messages())

    def check_files(self, job: RestartJob, foreign_lines: list[str]) -> None:
        steps = range(1, job.get_step() + 1)
        last_steps = sorted(steps[-7:], key=lambda step: step % 7)
        shared_lines = (job.path / "shared.log").read_text().splitlines()
        for rank in range(WORKER_COUNT):
            self.assertEqual((job.path / f"results/appended-{rank}.out").read_text(),
                             "".join(f"{step}\n" for step in steps))
            self.assertEqual((job.path / f"overwritten-{rank}.out").read_text(),
                             "".join(f"{step:9}\n" for step in last_steps))
            self.assertEqual((job.path / f"latest-{rank}.out").read_text(), str(steps[-1]))
            self.assertEqual([line for line in shared_lines if line.startswith(f"rank {rank} ")],
                             [f"rank {rank} step {step}" for step in steps])
        self.assertEqual([line for line in shared_lines if not line.startswith("rank ")],
                         foreign_lines)

    def test_unused_inherited_pipe_and_name_lookups_keep_the_protection(self) -> None:
        job = self.start_job("look_up_names", ["sh", "-c", 'true | "$@" 7<&0 </dev/null', "sh"])
        job.crash_node_of_rank(1)
        self.finish_job(job, 1)

    def test_socket_is_named_once_when_it_appears(self) -> None:
        self.expect_one_warning("keep_socket", "socket")

    def test_unknown_ioctl_is_named_once_when_it_appears(self) -> None:
        self.expect_one_warning("call_unknown_ioctl", "ioctl")

    def test_unlinked_file_and_proc_file_are_restored(self) -> None:
        job = self.start_job("use_scratch_files")
        job.kill_rank(1)
        job.crash_node_of_rank(1)
        self.finish_job(job, 2)

    def test_absent_open_file_is_named_and_not_created(self) -> None:
        job = self.start_job("write_files", options=ONE_CHECKPOINT_OPTIONS)
        process_id = job.wait_for_protection()[1]["process_id"]
        shutil.move(job.path / "results", job.path / "moved")
        (job.path / "results").mkdir()
        os.kill(process_id, signal.SIGKILL)
        self.expect_lost_rank(job, "results/appended-1.out cannot be opened")
        self.assertEqual(list((job.path / "results").iterdir()), [])

    def test_job_on_several_hosts_warns_of_a_local_file(self) -> None:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
            job = Job(get_loopback_hosts(JOB_SIZE), DEFAULT_OPTIONS,
                      ["env", "-C", directory, get_program("restart_calls"), "write_files"])
            with job.stack:
                job.wait_for_output(f"rank 1 writes {directory}/results/appended-1.out on a local")

    def test_files_that_grew_or_changed_end_as_without_faults(self) -> None:
        job = self.start_job("write_files")
        foreign_lines = [f"foreign line {index}" for index in range(4)]
        for index, line in enumerate(foreign_lines):
            job.kill_rank(index % 2)
            with open(job.path / "shared.log", "a") as log:
                print(line, file=log)
        job.crash_node_of_rank(1)
        self.finish_job(job, 3)
        self.check_files(job, foreign_lines)

    def test_paused_old_rank_writes_nothing_when_it_continues(self) -> None:
        job = self.start_job("write_files")
        for _ in range(2):
            job.pause_node(job.wait_for_protection()[1]["node"])
        job.finish_steps()
        self.check_files(job, [])

    def test_diverging_replay_names_rank_commit_and_difference(self) -> None:
        for scenario, difference in (("store_timestamps", "values"), ("print_timestamps", "write")):
            with self.subTest(scenario):
                job = self.start_job(scenario, options=ONE_CHECKPOINT_OPTIONS)
                job.kill_rank(1)
                self.expect_lost_rank(job, rf"diverged at commit \d+: .*{difference}.*RDTSC")
                self.assertNotIn("restart_count", job.read_messages())

    def test_nondeterministic_private_state_gives_a_valid_result(self) -> None:
        job = self.start_job("keep_private_sum")
        job.kill_rank(1)
        self.finish_job(job, 1)

    def test_only_the_owner_can_read_logged_credentials(self) -> None:
        job = self.start_job("read_credentials", options=ONE_CHECKPOINT_OPTIONS)
        password = secrets.token_hex(16)
        (job.path / "credentials").touch(0o600)
        (job.path / "credentials").write_text(password)
        (job.path / "begin").touch()
        job.wait_for_protection()

        def list_modes_of_copies() -> list[int]:
            links = [link for node in range(JOB_SIZE)
                     for link in Path(f"/proc/{job.get_node_process_id(node)}/fd").iterdir()]
            modes = []
            for path in [*links, *job.path.rglob("*")]:
                with contextlib.suppress(FileNotFoundError):
                    is_on_disk = path.is_file() and not path.resolve().name.startswith("memfd:")
                    if is_on_disk and password.encode() in path.read_bytes():
                        modes.append(path.stat().st_mode & 0o777)
            # The original, and the logs of the rank's node and of its backup.
            return modes if len(modes) >= 3 else []
        self.assertEqual(set(job.wait_until(list_modes_of_copies, "two logs")), {0o600})
