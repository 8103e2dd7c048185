"""Seeded random stops and crashes of a job, beside programs that share its directories.

The oracle:
- Foreign bytes stay at their paths.
- Status 0 means the files of an undisturbed job, and its whole lines, which repeat only after the
  loss of all hosts. That status is required unless another program has touched the job's paths.
- A refusal changes no file, and the resume succeeds once its cause is gone.

TIDEMARK_FAULT_SEED selects the operations and the faults, but not their exact times.
"""

import contextlib
import copy
import os
import random
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from outside_programs import WORK_DIRECTORY, OutsidePrograms
from sandbox import (PYTHON_EXECUTABLE, SHARED_DIRECTORY, SNAPSHOT_DIRECTORY, STOPPED_STATUS,
                     TESTS_DIRECTORY, WORKER_COUNT, Attempt, ResumeTestCase, read_tree,
                     run_in_sandbox)

# The largest number of steps from one hold to the next.
MAX_STEP_DISTANCE = 6
TEE_WRAPPER = ["bash", "-c", '"$@" | tee "output-$TIDEMARK_RANK"', "wrapper"]
OTHER_JOB_SOURCE = """import sys, tidemark, time
with tidemark.Worker() as worker:
    for step in range(10):
        if worker.rank == 0 and step == 5:
            open(sys.argv[1], "w").write("x")
        time.sleep(0.03)
        tidemark.wait_barrier()
"""


def join_early_line(lines, expected_lines):
    """A launcher shows an incomplete line while no other rank has printed, and its rest later."""
    index = next((index for index, line in enumerate(lines) if not line.startswith("rank ")), 0)
    if index == 0 or lines[0] + lines[index] not in expected_lines:
        return lines
    return [*lines[1:index], lines[0] + lines[index], *lines[index + 1:]]


class RandomTestCase(ResumeTestCase):
    # It is in each host's memory, because frequent checkpoints would saturate a disk.
    options = ["--checkpoint-directory", "/srv/local"]

    def log_event(self, *words):
        print(f"{time.monotonic() - self.start_time:.1f} s:", *words, flush=True)

    def select_settings(self, seed):
        self.start_time = time.monotonic()
        self.generator = random.Random(seed)
        self.outside_programs = OutsidePrograms(random.Random(seed))
        self.has_launcher = self.generator.random() < 0.5
        self.layout = self.generator.choice(["shared", "two_file_systems", "single_host"])
        wrapper = self.generator.choice([[], [], TEE_WRAPPER])
        self.command = [*wrapper, PYTHON_EXECUTABLE, "../random_solver.py", str(seed),
                        str(self.step_count)]
        self.log_event("seed", seed, self.layout, f"{self.has_launcher=} {wrapper=}")
        shutil.copy(TESTS_DIRECTORY / "resume/programs/random_solver.py", SHARED_DIRECTORY)
        (SHARED_DIRECTORY / "input").write_bytes(self.generator.randbytes(20_000))
        if self.layout == "two_file_systems":
            self.mount_snapshot_directory()
        elif self.layout == "single_host":
            # Unlike the shared file system, a disk reuses inode numbers and has birth times.
            subprocess.run(["cp", "-a", "/srv/server", "/srv/disk/server"], check=True)
            subprocess.run(["mount", "--bind", "/srv/disk/server", SHARED_DIRECTORY], check=True)

    def create_hosts(self, count):
        if self.layout != "single_host":
            return Attempt.create_hosts(count)
        host = Attempt.create_hosts(1)[0]
        Path("/srv/disk", host.name, "boot_id").write_text(
            Path("/proc/sys/kernel/random/boot_id").read_text())
        aliases = [copy.copy(host) for _ in range(count)]
        for index, alias in enumerate(aliases):
            alias.address = f"127.0.{index + 1}.{host.index + 1}"
            Path(f"/srv/control/enter.{alias.address}").write_text(" ".join(host.enter_command))
        return aliases

    def start_attempt(self):
        interval = self.generator.choice(["2", "5", "1000", "1000"])
        node_count = self.generator.choice([3, 4])
        self.log_event("attempt", f"{node_count=} {interval=}")
        start = self.resume_job if self.attempts else self.start_job
        attempt = start(node_count, "--snapshot-interval", interval, has_launcher=self.has_launcher,
                        existing_hosts=self.create_hosts(node_count))
        self.attempts.append(attempt)
        return attempt

    def wait_for_step(self, attempt, step):
        attempt.wait_until(lambda: f"rank 0 step {step} " in attempt.output_path.read_text(),
                           f"step {step}")

    def request_until_written(self, attempt, *options):
        """A request may fail during the recovery from the failure of a host."""
        def try_request():
            result = attempt.request_snapshot(*options)
            self.log_event("snapshot", *options, result.returncode, result.stderr.strip())
            if not any(host.has_failed for host in attempt.hosts):
                self.assertEqual(result.returncode, 0, result.stderr + attempt.read_log())
            return result.returncode == 0
        attempt.wait_until(try_request, "a snapshot")

    def crash_attempt(self, attempt):
        attempt.kill_hosts([0] if self.layout == "single_host" else
                           [index for index, host in enumerate(attempt.hosts)
                            if not host.has_failed])
        if self.has_launcher:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(attempt.processes[0].pid, signal.SIGKILL)
        attempt.wait_for_exit()
        self.crashed_attempts.append(attempt)

    def inject_fault(self, attempt):
        fault = self.generator.choice(["crash", "crash", "crash", "stop", "stop"])
        kills_host = self.generator.random() < 0.3 and self.layout != "single_host"
        host_index = self.generator.randrange(len(attempt.hosts))
        delays = [self.generator.uniform(0, 0.1), self.generator.uniform(0, 3)]
        self.log_event(fault, f"{kills_host=} {host_index=}")
        time.sleep(delays[0])
        if kills_host:
            attempt.kill_hosts([host_index])
            time.sleep(delays[1])
        if fault == "crash":
            return self.crash_attempt(attempt)
        self.request_until_written(attempt, "--stop")
        self.expect_exit(attempt, STOPPED_STATUS)

    def crash_rollback(self, step):
        def list_backups():
            return set(SNAPSHOT_DIRECTORY.glob("rolled-back/*"))
        backups = list_backups()
        attempt = self.start_attempt()
        attempt.wait_until(lambda: list_backups() != backups
                           or f"rank 0 step {step} " in attempt.output_path.read_text(),
                           "the rollback")
        time.sleep(self.generator.uniform(0, 0.3))
        self.crash_attempt(attempt)

    def run_other_job(self):
        """It has the same snapshot directory and working directory, and may be refused."""
        path = WORK_DIRECTORY / f"foreign-job-{len(self.attempts)}"
        attempt = self.start_job(2, "--snapshot-interval", "0.1", has_launcher=self.has_launcher,
                                 command=[PYTHON_EXECUTABLE, "-c", OTHER_JOB_SOURCE, str(path)],
                                 existing_hosts=self.create_hosts(2))
        if attempt.wait_for_exit() == {0}:
            self.outside_programs.expected_tags[path] = b"x"

    def resume_with_conflict(self, create_conflict, step):
        """Returns the attempt and the inverse of the conflict, unless the resume is refused."""
        undo_conflict = create_conflict()
        files = read_tree(WORK_DIRECTORY)
        attempt = self.start_attempt()
        attempt.wait_until(lambda: attempt.has_ended()
                           or f"rank 0 step {step} " in attempt.output_path.read_text(),
                           "a refusal or a step")
        self.expect_foreign_bytes()
        if f"continuing {WORKER_COUNT} processes" in attempt.read_log():
            return attempt, undo_conflict
        self.log_event("refused")
        self.expect_exit(attempt, 1)
        self.expect_equal_files(read_tree(WORK_DIRECTORY), files)
        undo_conflict()
        return None

    def expect_foreign_bytes(self):
        self.assertEqual(self.outside_programs.list_damaged_paths(), [],
                         "foreign bytes are lost:\n" + self.attempts[-1].read_log())

    def expect_equal_files(self, files, expected_files):
        self.assertEqual([name for name in sorted({*files, *expected_files})
                          if files.get(name) != expected_files.get(name)], [],
                         "files differ:\n" + self.attempts[-1].read_log())

    def expect_exact_lines(self, expected_output):
        expected_lines = expected_output.splitlines()
        self.assertEqual(len(expected_lines), self.step_count * WORKER_COUNT)
        # By rank: the possible steps of its next line.
        next_steps = {rank: range(1, 2) for rank in range(WORKER_COUNT)}
        for attempt in self.attempts:
            lines = attempt.read_output().splitlines()
            has_crashed = attempt in self.crashed_attempts
            for line in join_early_line(lines, expected_lines) if self.has_launcher else lines:
                if has_crashed and line not in expected_lines:
                    continue
                self.assertIn(line, expected_lines, f"a wrong line in {attempt.output_path}")
                rank, step = map(int, re.findall(r"\d+", line)[:2])
                self.assertIn(step, next_steps[rank], f"{line} in {attempt.output_path}")
                next_steps[rank] = range(step + 1, step + 2)
            if has_crashed:
                next_steps = {rank: range(1, steps.stop) for rank, steps in next_steps.items()}
        self.assertEqual(set(next_steps.values()),
                         {range(self.step_count + 1, self.step_count + 2)})

    def finish_job(self, attempt, undo_conflict=None):
        self.set_holds()
        # The timeout applies to each step.
        while not attempt.has_ended():
            size = attempt.output_path.stat().st_size
            attempt.wait_until(
                lambda: attempt.has_ended() or attempt.output_path.stat().st_size > size, "output")
        statuses = attempt.wait_for_exit()
        self.log_event("statuses", statuses)
        self.expect_foreign_bytes()
        if undo_conflict and statuses != {0}:
            return self.expect_exit(attempt, 1, "unverified")
        self.expect_exit(attempt, 0)
        if undo_conflict:
            undo_conflict()
        self.outside_programs.remove_files()
        reference = Attempt(2, self.command, name="reference", existing_hosts=self.create_hosts(2))
        self.expect_exit(reference, 0)
        self.expect_equal_files(read_tree(WORK_DIRECTORY),
                                read_tree(SHARED_DIRECTORY / "reference"))
        self.expect_exact_lines(reference.read_output())

    def check_seed(self, seed, fault_count):
        self.step_count = 3 + fault_count * (MAX_STEP_DISTANCE + 1)
        self.attempts, self.crashed_attempts = [], []
        self.select_settings(seed)
        programs = self.outside_programs
        held_step = 2
        self.set_holds(held_step)
        attempt = self.start_attempt()
        self.wait_for_step(attempt, held_step)
        self.request_until_written(attempt)
        for fault_index in range(fault_count + 1):
            fault_step = held_step + self.generator.randint(1, MAX_STEP_DISTANCE - 2)
            held_step = fault_step + self.generator.randint(0, 2)
            self.set_holds(held_step)
            if fault_index != 0:
                [action] = self.generator.choices(
                    [None, self.crash_rollback, self.run_other_job, programs.append_to_file,
                     programs.replace_file, programs.reuse_removed_name,
                     programs.reuse_directory_path], [9, 3, 1, 1, 0.5, 1, 1])
                self.log_event("action", action and action.__name__)
                for _ in range(self.generator.randrange(3)):
                    programs.add_file()
                if action == self.crash_rollback:
                    action(fault_step)
                    fault_step = held_step = held_step + 1
                    self.set_holds(held_step)
                elif action == self.run_other_job:
                    action()
                elif action and (accepted := self.resume_with_conflict(action, fault_step)):
                    return self.finish_job(*accepted)
                attempt = self.start_attempt()
            if fault_index == fault_count:
                return self.finish_job(attempt)
            self.wait_for_step(attempt, fault_step)
            self.expect_foreign_bytes()
            self.inject_fault(attempt)


class RandomTest(RandomTestCase):
    @run_in_sandbox
    def test_seed(self):
        self.check_seed(int(os.environ.get("TIDEMARK_FAULT_SEED", 0)), fault_count=4)
