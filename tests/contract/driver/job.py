"""Runs one job in private namespaces, injects its faults, and collects its results."""

import dataclasses
import os
import pickle
import re
import shutil
import signal
import stat
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from pathlib import Path

from driver import hosts
from driver.programs import JOB_PREFIX, JOB_SUPPORT_DIRECTORY
from driver.table import (CONTRACT_DIRECTORY, HOST_KILL, HOST_PAUSE, JOB_KILL, LAUNCHER,
                          NODE_SIGTERM, WORKER_KILL, WORKER_SIGTERM, Row)

WORKER_COUNT = 3
POLL_INTERVAL_SECONDS = 0.005
WORKING_DIRECTORY = Path("/srv/shared/work")
RUN_DIRECTORY = Path("/srv/shared/run")
SNAPSHOT_DIRECTORY = Path("/srv/shared/snapshots")
CONTROL_DIRECTORY = Path("/srv/control")
SNAPSHOT_MESSAGE = re.compile(rb"wrote the snapshot|the snapshot of barrier \d+ FAILED")
LOGIN_ENVIRONMENT = {
    "PATH": f"{JOB_PREFIX}/bin:/usr/bin:/bin:/usr/sbin:/sbin", "HOME": "/srv/shared/home",
    "PYTHONPATH": f"{JOB_PREFIX}/share/tidemark/python:{JOB_SUPPORT_DIRECTORY}",
    "PYTHONDONTWRITEBYTECODE": "1", "OMP_NUM_THREADS": "1"}


@dataclasses.dataclass(frozen=True)
class JobRequest:
    row: Row
    launch_mode: str
    has_faults: bool
    prefix: Path
    # The results of ProgramBuilder.build_row().
    program_files: dict
    feature_list: str


@dataclasses.dataclass
class JobResult:
    # That of the launcher, or those of the nodes whose hosts have not failed.
    exit_statuses: list
    has_timed_out: bool
    # The streams of the launcher, of `tidemark output`, or without a run directory of the nodes.
    output: bytes
    errors: bytes
    # The standard error of the launcher or the nodes.
    messages: str
    # By path in the working directory: the mode, and the contents or the target of a link.
    files: dict
    # By path in the run directory: the same.
    run_files: dict
    # By name of a host that has not failed: what remains on its own disks.
    local_paths: dict
    # The ranks that have reached the point `finish`.
    finished_ranks: set
    # For each injected fault: whether another process has continued the rank.
    restarts: list
    # After a JOB_KILL, `output` and `errors` belong to the resumed job, and these to the first.
    killed_output: bytes | None = None
    killed_errors: bytes | None = None


@dataclasses.dataclass(frozen=True)
class Passage:
    """A call of reach_crash_point()."""

    rank: int
    point: str
    host_name: str
    process_id: int

    def get_process(self):
        return self.host_name, self.process_id


def list_passages(directory_name):
    fields = [name.split(",") for name in os.listdir(CONTROL_DIRECTORY / directory_name)]
    return [Passage(int(rank), point, host_name, int(process_id))
            for rank, point, host_name, process_id in fields]


def find_passage(directory_name, rank, point):
    return next((passage for passage in list_passages(directory_name)
                 if (passage.rank, passage.point) == (rank, point)), None)


def read_tree(directory):
    files = {}
    for path in directory.rglob("*"):
        # FUSE keeps an unlinked file under this name until its last descriptor is closed.
        if path.name.startswith(".fuse_hidden"):
            continue
        mode = path.lstat().st_mode
        files[str(path.relative_to(directory))] = (
            mode, os.readlink(path).encode() if stat.S_ISLNK(mode)
            else path.read_bytes() if stat.S_ISREG(mode) else b"")
    return files


class Job:
    def __init__(self, request):
        self.request, self.row = request, request.row
        self.deadline = time.monotonic() + self.row.timeout_seconds
        # Two copies of the shared memory need two hosts after the last fault.
        failure_count = sum(fault.kind in (HOST_KILL, HOST_PAUSE, NODE_SIGTERM)
                            for fault in self.row.faults)
        self.hosts = [hosts.Host(index, self.row.runs_as_root)
                      for index in range(max(WORKER_COUNT, failure_count + 2))]
        self.variables = dict(self.row.environment, CONTRACT_FEATURES=request.feature_list)
        self.run_directory = RUN_DIRECTORY
        self.killed_output = self.killed_errors = None
        # The standard error of the launcher or the nodes that a JOB_KILL has ended.
        self.killed_messages = ""
        # By host, or by None for the launcher.
        self.processes = {}
        # For each injected fault: the victim's passage, and all passages before the fault.
        self.injections = []

    def create_files(self):
        for name in ("work", "home", "support", "membership"):
            Path("/srv/shared", name).mkdir()
        for path, contents in self.request.program_files.items():
            Path(path).write_bytes(contents)
            Path(path).chmod(0o755)
        if self.row.script:
            (WORKING_DIRECTORY / "wrapper").write_text(self.row.script)
            (WORKING_DIRECTORY / "wrapper").chmod(0o755)
        if not self.row.runs_as_root:
            for path in [Path("/srv/server"), *Path("/srv/server").rglob("*")]:
                shutil.chown(path, hosts.NOBODY_ID, hosts.NOBODY_ID)
        (CONTROL_DIRECTORY / "login_environment").write_text(
            " ".join(f"{name}={value}" for name, value in LOGIN_ENVIRONMENT.items()))
        run_setup(self.hosts[0], WORKING_DIRECTORY, self.row.shared_setup)

    def list_options(self):
        options = ["--hosts", ",".join(host.address for host in self.hosts)]
        if not self.row.uses_own_etcd:
            options += ["--membership-directory", "/srv/shared/membership"]
        if self.row.has_job_kill():
            options += ["--snapshot-directory", str(SNAPSHOT_DIRECTORY)]
        if self.killed_output is not None:
            options += ["--resume", str(SNAPSHOT_DIRECTORY)]
        if len(self.hosts) > WORKER_COUNT:
            options += ["--spares", str(len(self.hosts) - WORKER_COUNT)]
        if self.row.has_run_directory:
            options += ["--run-directory", str(self.run_directory)]
        if any(fault.kind == HOST_PAUSE for fault in self.row.faults) and (
                "--failure-timeout" not in self.row.options):
            options += ["--failure-timeout", "2"]
        return [*options, *self.row.options, "--", *self.row.get_arguments()]

    def start_process(self, command, environment):
        source = self.row.standard_input
        if self.processes and self.row.other_standard_input is not None:
            source = self.row.other_standard_input
        is_pipe = isinstance(source, bytes)
        input_descriptor, write_descriptor = os.pipe() if is_pipe else (
            os.open(WORKING_DIRECTORY / source, os.O_RDONLY), None)
        # A node prints an incomplete line after a delay, so the nodes must not share this file.
        output_path = f"/srv/disk/output-{len(self.processes)}"
        with open(output_path, "ab") as output, open("/srv/disk/errors", "ab") as errors:
            process = subprocess.Popen(
                command, cwd=WORKING_DIRECTORY, env=dict(environment, PWD=str(WORKING_DIRECTORY)),
                stdin=input_descriptor, stdout=output, stderr=errors, start_new_session=True)
        os.close(input_descriptor)
        if is_pipe:
            threading.Thread(target=fill_pipe, args=(write_descriptor, source), daemon=True).start()
        return process

    def start_nodes(self):
        for host in self.hosts:
            run_setup(host, "/srv/local", self.row.host_setup)
        if self.request.launch_mode == LAUNCHER:
            # The replacement of ssh needs these capabilities to enter a host, and then drops them.
            user_command = hosts.get_user_command(
                self.row.runs_as_root, "+sys_admin,+sys_chroot,+sys_ptrace,+setuid,+setgid")
            self.processes[None] = self.start_process(
                [*user_command, "tidemark", "run", "--ssh-command", "/srv/control/ssh",
                 *(f"--env={name}={value}" for name, value in self.variables.items()),
                 *self.list_options()], dict(LOGIN_ENVIRONMENT, TMPDIR="/srv/shared/home"))
            return
        environment = {**LOGIN_ENVIRONMENT, **self.variables, "TIDEMARK_SECRET": uuid.uuid4().hex}
        for index, host in enumerate(self.hosts):
            self.processes[host] = self.start_process(host.build_command(WORKING_DIRECTORY, [
                "tidemark", "node", "--node-index", str(index), *self.list_options()]),
                environment)

    def list_surviving_processes(self):
        return [process for host, process in self.processes.items()
                if host is None or not host.has_failed]

    def has_ended(self):
        return all(process.poll() is not None for process in self.list_surviving_processes())

    def wait_until(self, get_value):
        """Returns the first true result of `get_value`, or None at the deadline."""
        while time.monotonic() < self.deadline:
            if value := get_value():
                return value
            time.sleep(POLL_INTERVAL_SECONDS)
        return None

    def wait_for_hold(self, rank, point):
        """Returns the passage, or None if the job has ended before `point`."""
        self.wait_until(lambda: find_passage("held", rank, point) or self.has_ended())
        return find_passage("held", rank, point)

    def find_host(self, passage):
        return next(host for host in self.hosts if host.name == passage.host_name)

    def request_snapshot(self, fault):
        """Returns false if the job has ended before the snapshot's point."""
        passage = self.wait_for_hold(fault.rank, fault.snapshot_point)
        if passage is None:
            return False
        arm_point(fault.rank, fault.point)
        self.find_host(passage).deliver_signal_to_node(passage.process_id, signal.SIGUSR1)
        release_point(fault.rank, fault.snapshot_point)
        return True

    def kill_job(self):
        for host in self.hosts:
            host.pause_processes()
        if launcher := self.processes.get(None):
            launcher.kill()
        for host in self.hosts:
            host.kill_processes()
        for process in self.processes.values():
            process.kill()
            process.wait()

    def resume_job(self):
        self.killed_output, self.killed_errors = self.read_streams()
        self.killed_messages = Path("/srv/disk/errors").read_text(errors="replace")
        for path in [Path("/srv/disk/errors"), *Path("/srv/disk").glob("output-*")]:
            path.unlink()
        self.hosts = [hosts.Host(len(self.hosts) + index, self.row.runs_as_root)
                      for index in range(WORKER_COUNT)]
        self.run_directory = RUN_DIRECTORY.with_name("resumed_run")
        self.processes = {}
        self.deadline = time.monotonic() + self.row.timeout_seconds
        self.start_nodes()

    def has_successor(self, fault, victim, earlier_passages):
        earlier_processes = {passage.get_process() for passage in earlier_passages
                             if passage.rank == fault.rank}
        keeps_host = fault.kind in (WORKER_KILL, WORKER_SIGTERM)
        return any(passage.rank == fault.rank and passage.get_process() not in earlier_processes
                   and (keeps_host or passage.host_name != victim.host_name)
                   for passage in list_passages("passed"))

    def inject_fault(self, fault, next_fault):
        """Returns false if the job has ended before the fault's point."""
        if fault.kind == JOB_KILL and not self.request_snapshot(fault):
            return False
        victim = self.wait_for_hold(fault.rank, fault.point)
        if victim is None or (fault.kind == JOB_KILL and not self.wait_until(
                lambda: SNAPSHOT_MESSAGE.search(Path("/srv/disk/errors").read_bytes()))):
            return False
        if next_fault:
            arm_point(next_fault.rank, next_fault.get_first_point())
        if fault.exited_rank is not None:
            victim = self.wait_until(lambda: find_passage("passed", fault.exited_rank, "exit"))
            if victim is None:
                return False
            time.sleep(fault.delay_seconds)
        elif fault.delay_seconds:
            arm_point(fault.rank, "finish")
            release_point(fault.rank, fault.point)
            time.sleep(fault.delay_seconds)
        host = self.find_host(victim)
        earlier_passages = list_passages("passed")
        self.injections.append((fault, victim, earlier_passages))
        if fault.kind == HOST_KILL:
            host.kill_processes()
        elif fault.kind == JOB_KILL:
            self.kill_job()
        elif fault.kind == HOST_PAUSE:
            host.pause_processes()
        elif fault.kind == NODE_SIGTERM:
            host.terminate_node(victim.process_id)
        else:
            host.signal_process(victim.process_id,
                                signal.SIGKILL if fault.kind == WORKER_KILL else signal.SIGTERM)
        release_point(fault.rank, fault.point)
        if fault.delay_seconds:
            release_point(fault.rank, "finish")
        if fault.kind == HOST_PAUSE:
            self.wait_until(
                lambda: self.has_successor(fault, victim, earlier_passages) or self.has_ended()
                or (self.row.waits_for_paused_host
                    and b"evicted node" in Path("/srv/disk/errors").read_bytes()))
            host.resume_processes()
        elif fault.kind == JOB_KILL:
            self.resume_job()
        return True

    def read_streams(self):
        """Returns the standard output and the standard error that the job has delivered."""
        if (self.request.launch_mode == LAUNCHER
                or not (self.run_directory / "tidemark-output").is_dir()):
            outputs = [path.read_bytes() for path in sorted(Path("/srv/disk").glob("output-*"))]
            return b"".join(outputs), Path("/srv/disk/errors").read_bytes()
        process = subprocess.run(
            [*hosts.get_user_command(self.row.runs_as_root), "tidemark", "output",
             "--run-directory", self.run_directory], env=LOGIN_ENVIRONMENT, capture_output=True)
        return process.stdout, process.stderr

    def run_job(self):
        self.create_files()
        faults = list(self.row.faults) if self.request.has_faults else []
        if faults:
            arm_point(faults[0].rank, faults[0].get_first_point())
        self.start_nodes()
        for fault, next_fault in zip(faults, [*faults[1:], None]):
            if not self.inject_fault(fault, next_fault):
                break
        # A node that was paused may still write files, so its exit is awaited too.
        has_exited = self.wait_until(
            lambda: all(process.poll() is not None for process in self.processes.values()))
        output, errors = self.read_streams()
        if self.row.failure_message and any(fault.kind != HOST_KILL for fault in faults):
            errors = errors.replace(self.row.failure_message, b"", len(faults))
        if not has_exited:
            with open("/srv/disk/errors", "ab") as messages:
                subprocess.run(["ps", "--forest", "-eo", "stat,time,wchan:20,args"],
                               stdout=messages)
            # The files must not change while they are read.
            for host in self.hosts:
                if host.holder.poll() is None:
                    host.pause_processes()
        return JobResult(
            exit_statuses=[process.poll() for process in self.list_surviving_processes()],
            has_timed_out=not has_exited, output=output, errors=errors,
            messages=self.killed_messages + Path("/srv/disk/errors").read_text(errors="replace"),
            files=read_tree(Path("/srv/server/work")), run_files=read_tree(Path("/srv/server/run")),
            local_paths={host.name: host.list_local_paths()
                         for host in self.hosts if not host.has_failed},
            finished_ranks={passage.rank for passage in list_passages("passed")
                            if passage.point == "finish"},
            restarts=[self.has_successor(*injection) for injection in self.injections],
            killed_output=self.killed_output, killed_errors=self.killed_errors)


def run_setup(host, directory, code):
    if code:
        subprocess.run(host.build_command(directory, ["bash", "-ec", code]), check=True,
                       env=dict(LOGIN_ENVIRONMENT, HOST_INDEX=str(host.index)))


def fill_pipe(descriptor, contents):
    try:
        with open(descriptor, "wb") as pipe:
            pipe.write(contents)
    except BrokenPipeError:
        pass


def arm_point(rank, point):
    (CONTROL_DIRECTORY / "armed" / f"{rank},{point}").touch()


def release_point(rank, point):
    (CONTROL_DIRECTORY / "armed" / f"{rank},{point}").unlink(missing_ok=True)
    for path in (CONTROL_DIRECTORY / "held").glob(f"{rank},{point},*"):
        path.unlink()


def run_isolated_job(request, parent_directory):
    """Returns the JobResult. The exit of the namespaces' initial process ends all others."""
    request = dataclasses.replace(
        request, row=dataclasses.replace(request.row, check_result=None),
        program_files={path: source.read_bytes() for path, source in request.program_files.items()})
    with tempfile.TemporaryDirectory(dir=parent_directory) as directory:
        process = subprocess.run(
            ["setpriv", "--pdeathsig=KILL", "unshare", "--pid", "--net", "--mount", "--fork",
             "--kill-child", "--mount-proc", sys.executable, "-Bc",
             "import driver.job; driver.job.serve_request()", directory],
            input=pickle.dumps(request), capture_output=True, cwd=CONTRACT_DIRECTORY,
            env=dict(os.environ, PATH=f"{os.environ['PATH']}:/usr/sbin:/sbin"))
        if process.returncode != 0:
            raise RuntimeError(f"the driver failed:\n{process.stderr.decode(errors='replace')}")
        return pickle.loads(Path(directory, "result").read_bytes())


def serve_request():
    request = pickle.load(sys.stdin.buffer)
    os.umask(0o022)
    hosts.mount_file_systems(request.prefix, sys.argv[1])
    Path("/srv/disk/result").write_bytes(pickle.dumps(Job(request).run_job()))
