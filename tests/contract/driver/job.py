"""Runs one job in private namespaces, injects its faults, and collects its results."""

import dataclasses
import os
import pickle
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
from driver.table import (CONTRACT_DIRECTORY, HOST_KILL, HOST_PAUSE, LAUNCHER, NODE_SIGTERM,
                          WORKER_KILL, WORKER_SIGTERM, Row)

WORKER_COUNT = 3
POLL_INTERVAL_SECONDS = 0.005
WORKING_DIRECTORY = Path("/srv/shared/work")
RUN_DIRECTORY = Path("/srv/shared/run")
CONTROL_DIRECTORY = Path("/srv/control")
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
        setups = [(self.hosts[0], WORKING_DIRECTORY, self.row.shared_setup)] + [
            (host, "/srv/local", self.row.host_setup) for host in self.hosts]
        for host, directory, code in setups:
            if code:
                subprocess.run(host.build_command(directory, ["bash", "-ec", code]), check=True,
                               env=dict(LOGIN_ENVIRONMENT, HOST_INDEX=str(host.index)))

    def list_options(self):
        options = ["--hosts", ",".join(host.address for host in self.hosts),
                   "--membership-directory", "/srv/shared/membership"]
        if len(self.hosts) > WORKER_COUNT:
            options += ["--spares", str(len(self.hosts) - WORKER_COUNT)]
        if self.row.has_run_directory:
            options += ["--run-directory", str(RUN_DIRECTORY)]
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
        for host in self.hosts:
            self.processes[host] = self.start_process(host.build_command(WORKING_DIRECTORY, [
                "tidemark", "node", "--node-index", str(host.index), *self.list_options()]),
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

    def find_held_passage(self, fault):
        return find_passage("held", fault.rank, fault.point)

    def has_successor(self, fault, victim, earlier_passages):
        earlier_processes = {passage.get_process() for passage in earlier_passages
                             if passage.rank == fault.rank}
        keeps_host = fault.kind in (WORKER_KILL, WORKER_SIGTERM)
        return any(passage.rank == fault.rank and passage.get_process() not in earlier_processes
                   and (keeps_host or passage.host_name != victim.host_name)
                   for passage in list_passages("passed"))

    def inject_fault(self, fault, next_fault):
        """Returns false if the job has ended before the fault's point."""
        self.wait_until(lambda: self.find_held_passage(fault) or self.has_ended())
        victim = self.find_held_passage(fault)
        if victim is None:
            return False
        if next_fault:
            arm_point(next_fault.rank, next_fault.point)
        if fault.exited_rank is not None:
            victim = self.wait_until(lambda: find_passage("passed", fault.exited_rank, "exit"))
            if victim is None:
                return False
            time.sleep(fault.delay_seconds)
        elif fault.delay_seconds:
            arm_point(fault.rank, "finish")
            release_point(fault.rank, fault.point)
            time.sleep(fault.delay_seconds)
        host = next(host for host in self.hosts if host.name == victim.host_name)
        earlier_passages = list_passages("passed")
        self.injections.append((fault, victim, earlier_passages))
        if fault.kind == HOST_KILL:
            host.kill_processes()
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
                lambda: self.has_successor(fault, victim, earlier_passages) or self.has_ended())
            host.resume_processes()
        return True

    def read_streams(self):
        """Returns the standard output and the standard error that the job has delivered."""
        if self.request.launch_mode == LAUNCHER or not (RUN_DIRECTORY / "tidemark-output").is_dir():
            outputs = [path.read_bytes() for path in sorted(Path("/srv/disk").glob("output-*"))]
            return b"".join(outputs), Path("/srv/disk/errors").read_bytes()
        process = subprocess.run(
            [*hosts.get_user_command(self.row.runs_as_root), "tidemark", "output",
             "--run-directory", RUN_DIRECTORY], env=LOGIN_ENVIRONMENT, capture_output=True)
        return process.stdout, process.stderr

    def run_job(self):
        self.create_files()
        faults = list(self.row.faults) if self.request.has_faults else []
        if faults:
            arm_point(faults[0].rank, faults[0].point)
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
            messages=Path("/srv/disk/errors").read_text(errors="replace"),
            files=read_tree(Path("/srv/server/work")), run_files=read_tree(Path("/srv/server/run")),
            local_paths={host.name: host.list_local_paths()
                         for host in self.hosts if not host.has_failed},
            finished_ranks={passage.rank for passage in list_passages("passed")
                            if passage.point == "finish"},
            restarts=[self.has_successor(*injection) for injection in self.injections])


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
