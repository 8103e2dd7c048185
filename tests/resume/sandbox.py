"""Runs each test in private namespaces, with the emulated hosts of tests/contract.

Every attempt of a job gets fresh hosts, and runs as the user `nobody` on one shared file system.
"""

import functools
import os
import shutil
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

TESTS_DIRECTORY = Path(__file__).resolve().parents[1]
sys.path.append(str(TESTS_DIRECTORY / "contract"))
from driver import hosts  # noqa: E402
from driver.job import read_tree  # noqa: E402

# Detects hangs only.
TIMEOUT_SECONDS = 150
WORKER_COUNT = 4
STOPPED_STATUS = 75
SKIPPED_INODE_COUNT = 30_000
SHARED_DIRECTORY = Path("/srv/shared")
SNAPSHOT_DIRECTORY = SHARED_DIRECTORY / "snapshots"
PYTHON_EXECUTABLE = os.environ.get("TIDEMARK_TEST_PYTHON") or "/usr/bin/python3"
ENVIRONMENT = {"PATH": "/srv/prefix/bin:/usr/bin:/bin:/usr/sbin:/sbin", "HOME": "/srv/shared/home",
               "PYTHONPATH": "/srv/shared/python", "PYTHONDONTWRITEBYTECODE": "1",
               "OMP_WAIT_POLICY": "passive", "TIDEMARK_SECRET": "0123456789abcdef" * 2}


def run_in_sandbox(test):
    """Runs the method again as the initial process of new namespaces, whose exit ends all."""
    @functools.wraps(test)
    def run_test(self):
        if os.getpid() == 1:
            self.prepare_sandbox()
            return test(self)
        with tempfile.TemporaryDirectory() as directory:
            process = subprocess.run(
                ["setpriv", "--pdeathsig=KILL", "unshare", "--pid", "--net", "--mount", "--fork",
                 "--kill-child", "--mount-proc", sys.executable, "-Wignore::ResourceWarning", "-m",
                 "unittest", self.id()],
                env=dict(os.environ, PATH=f"{os.environ['PATH']}:/usr/sbin:/sbin",
                         SANDBOX_DISK=directory), stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self.assertEqual(process.returncode, 0, process.stdout.decode(errors="replace"))
    return run_test


def run_as_user(*command, **options):
    return subprocess.run([*hosts.get_user_command(False), *command], env=ENVIRONMENT,
                          capture_output=True, text=True, timeout=TIMEOUT_SECONDS, **options)


class Attempt:
    """One start of a job: a `tidemark node` on each host, or `tidemark run` over them."""

    host_count = 0

    def __init__(self, node_count, command, options=(), name="work", has_launcher=False,
                 program="tidemark", standard_input=b"", existing_hosts=None):
        self.hosts = existing_hosts or Attempt.create_hosts(node_count)
        # The count also names the attempt's files.
        Attempt.host_count += bool(existing_hosts)
        self.run_directory = SHARED_DIRECTORY / f"run{Attempt.host_count}"
        self.log_path = Path(f"/srv/disk/log{Attempt.host_count}")
        self.output_path = self.log_path.with_suffix(".output")
        input_path = self.log_path.with_suffix(".input")
        input_path.write_bytes(standard_input)
        self.has_launcher = has_launcher
        self.request_prefix = hosts.get_user_command(False)
        arguments = ["--hosts", ",".join(host.address for host in self.hosts),
                     "--workers", str(WORKER_COUNT), "--run-directory", str(self.run_directory),
                     "--membership-directory", "/srv/shared/membership", *options, "--", *command]
        directory = SHARED_DIRECTORY / name
        if has_launcher:
            commands = [[*hosts.get_user_command(
                False, "+sys_admin,+sys_chroot,+sys_ptrace,+setuid,+setgid"), program, "run",
                "--ssh-command", "/srv/control/ssh", *arguments]]
        else:
            commands = [host.build_command(directory, [program, "node", "--node-index", str(index),
                                                       *arguments])
                        for index, host in enumerate(self.hosts)]
        self.processes = []
        for node_command in commands:
            with (open(self.output_path, "ab") as output, open(self.log_path, "ab") as log,
                  open(input_path, "rb") as source):
                self.processes.append(subprocess.Popen(
                    node_command, cwd=directory, stdin=source, stdout=output, stderr=log,
                    env=dict(ENVIRONMENT, PWD=str(directory)), start_new_session=True))

    @staticmethod
    def create_hosts(count):
        Attempt.host_count += count
        return [hosts.Host(Attempt.host_count - count + index, False) for index in range(count)]

    def read_log(self):
        return self.log_path.read_text(errors="replace")

    def read_output(self):
        if self.has_launcher:
            return self.output_path.read_text()
        return run_as_user("tidemark", "output", "--run-directory", self.run_directory).stdout

    def has_ended(self):
        return all(process.poll() is not None for process in self.processes)

    def wait_until(self, condition, description):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            has_ended = self.has_ended()
            if condition():
                return
            if has_ended or time.monotonic() > deadline:
                raise AssertionError(f"{'the job ended' if has_ended else 'timeout'} before "
                                     f"{description}:\n{self.read_log()}")
            time.sleep(0.005)

    def wait_for_exit(self):
        """Returns the set of exit statuses, without those of failed hosts."""
        self.wait_until(self.has_ended, "its end")
        return {process.returncode for process, host in zip(self.processes, self.hosts)
                if self.has_launcher or not host.has_failed}

    def wait_for_hold(self, step):
        """Returns once all ranks have finished `step`, and this attempt repeats its barrier."""
        path = SHARED_DIRECTORY / "held" / str(step)
        sizes = []

        def has_grown_twice():
            size = path.stat().st_size if path.exists() else 0
            sizes[:] = [size] if not sizes or size < sizes[-1] else sorted({*sizes, size})
            return len(sizes) > 2
        self.wait_until(has_grown_twice, f"the hold after step {step}")

    def start_request(self, *options):
        return subprocess.Popen(
            [*self.request_prefix, "tidemark", "snapshot", "--timeout",
             str(TIMEOUT_SECONDS), "--run-directory", self.run_directory, *options],
            env=ENVIRONMENT, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)

    def request_snapshot(self, *options):
        with self.start_request(*options) as process:
            errors = process.communicate(timeout=TIMEOUT_SECONDS)[1]
        return subprocess.CompletedProcess(options, process.returncode, stderr=errors)

    def kill_hosts(self, indices=None):
        victims = self.hosts if indices is None else [self.hosts[index] for index in indices]
        for host in victims:
            host.pause_processes()
        for host in victims:
            host.kill_processes()


class ResumeTestCase(unittest.TestCase):
    # The ranks' command, and the options of all attempts.
    command = ["resume_solver"]
    options = []

    def prepare_sandbox(self):
        os.umask(0o022)
        hosts.mount_file_systems(Path(os.environ["TIDEMARK_BINARY_DIRECTORY"]).parent,
                                 os.environ["SANDBOX_DISK"])
        # A FUSE file whose inode number equals its node ID counts as one without a stable number.
        for _ in range(SKIPPED_INODE_COUNT):
            os.close(os.open("/srv/server", os.O_TMPFILE | os.O_WRONLY))
        for name in ("work", "reference", "hold", "held", "home", "membership"):
            (SHARED_DIRECTORY / name).mkdir()
        shutil.copytree(TESTS_DIRECTORY.parent / "bindings/python/tidemark",
                        SHARED_DIRECTORY / "python/tidemark")
        shutil.copy(TESTS_DIRECTORY / "resume/programs/solver.py", SHARED_DIRECTORY)
        for path in [Path("/srv/server"), *Path("/srv/server").rglob("*")]:
            shutil.chown(path, hosts.NOBODY_ID, hosts.NOBODY_ID)
        Path("/srv/control/login_environment").write_text(
            " ".join(f"{name}={value}" for name, value in ENVIRONMENT.items()))

    def select_program(self, function_name):
        shutil.copy(TESTS_DIRECTORY / "resume/programs/file_user.py", SHARED_DIRECTORY)
        self.command = [PYTHON_EXECUTABLE, "../file_user.py", function_name]

    def mount_snapshot_directory(self):
        """Puts it on another file system than the outputs."""
        SNAPSHOT_DIRECTORY.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"uid={hosts.NOBODY_ID},mode=700", "tmpfs",
                        SNAPSHOT_DIRECTORY], check=True)

    def set_holds(self, *steps):
        for step in steps:
            (SHARED_DIRECTORY / "hold" / str(step)).touch()
        for path in (SHARED_DIRECTORY / "hold").iterdir():
            if int(path.name) not in steps:
                path.unlink()

    def start_job(self, node_count, *options, command=None, **arguments):
        return Attempt(node_count, command or self.command,
                       ["--snapshot-directory", str(SNAPSHOT_DIRECTORY), *self.options, *options],
                       **arguments)

    def resume_job(self, node_count, *options, **arguments):
        return self.start_job(node_count, "--resume", str(SNAPSHOT_DIRECTORY), *options,
                              **arguments)

    def run_to_step(self, attempt, step):
        self.set_holds(step)
        attempt.wait_for_hold(step)

    def write_snapshot(self, attempt, step):
        self.run_to_step(attempt, step)
        result = attempt.request_snapshot()
        self.assertEqual(result.returncode, 0, result.stderr + attempt.read_log())

    def stop_job(self, attempt, step):
        self.run_to_step(attempt, step)
        result = attempt.request_snapshot("--stop")
        self.assertEqual(result.returncode, 0, result.stderr + attempt.read_log())
        self.expect_exit(attempt, STOPPED_STATUS, "the job has stopped at barrier")

    def crash_job(self, *snapshot_steps, last_step=10, **arguments):
        """Kills all hosts of a new job, after its snapshots. Returns its output."""
        self.set_holds(snapshot_steps[0])
        attempt = self.start_job(3, **arguments)
        for step in snapshot_steps:
            self.write_snapshot(attempt, step)
        self.run_to_step(attempt, last_step)
        attempt.kill_hosts()
        attempt.wait_for_exit()
        self.set_holds()
        return attempt.read_output()

    def expect_exit(self, attempt, status, message="^"):
        self.assertEqual(attempt.wait_for_exit(), {status}, attempt.read_log())
        self.assertRegex(attempt.read_log(), message)

    def read_files(self, name="work"):
        return read_tree(Path("/srv/server", name))

    def expect_exact_files(self):
        """Compares with an undisturbed job, and returns that job's output."""
        self.set_holds()
        reference = Attempt(2, self.command, self.options, name="reference")
        self.expect_exit(reference, 0)
        expected_files, files = self.read_files("reference"), self.read_files()
        self.assertEqual([name for name in sorted({*files, *expected_files})
                          if files.get(name) != expected_files.get(name)], [])
        return reference.read_output()

    def check_stops(self, has_launcher=False):
        self.set_holds(3)
        attempts = [self.start_job(3, has_launcher=has_launcher)]
        self.stop_job(attempts[0], 3)
        self.set_holds(7)
        attempts.append(self.resume_job(2, has_launcher=has_launcher))
        self.stop_job(attempts[1], 7)
        self.set_holds()
        attempts.append(self.resume_job(4, has_launcher=has_launcher))
        self.expect_exit(attempts[2], 0, "continuing 4 processes")
        self.assertEqual("".join(attempt.read_output() for attempt in attempts),
                         self.expect_exact_files())

    def check_crash(self):
        self.crash_job(4)
        attempt = self.resume_job(2)
        self.expect_exit(attempt, 0, "the files are rolled back")
        expected_lines = self.expect_exact_files().splitlines()
        self.assertEqual(attempt.read_output().splitlines(), expected_lines[4:])
