"""The format of the contract's table, which consists of the lists ROWS in rows/*.py."""

import dataclasses
import importlib
from collections.abc import Callable, Sequence
from pathlib import Path

CONTRACT_DIRECTORY = Path(__file__).resolve().parent.parent
PROGRAMS_DIRECTORY = CONTRACT_DIRECTORY / "programs"
EXACT, UNVERIFIED, REFUSED = "exact", "unverified", "refused"
NODE, LAUNCHER = "node", "launcher"
HOST_KILL, WORKER_KILL, WORKER_SIGTERM, HOST_PAUSE = (
    "host_kill", "worker_kill", "worker_sigterm", "host_pause")
NODE_SIGTERM, JOB_KILL = "node_sigterm", "job_kill"
STEP_COUNT = 6
OPENMP_FEATURE = "ordinary/openmp_sum.c"
# The modules of rows/.
RULES = ("ordinary", "wrappers", "second_start", "paths", "output", "process_state", "ambiguity",
         "resume")


@dataclasses.dataclass(frozen=True)
class Fault:
    """A failure of the process or host that runs `rank` when it calls reach_crash_point(point).

    The solvers have the points `setup`, `init`, then `stepN`, `barrierN` and `outputN` for N from
    1 to STEP_COUNT, then `finish` and `exit`; see programs/solver/solver.c. With `delay_seconds`,
    the rank continues for that time before it fails, but not beyond `finish`. With
    `exited_rank`, the fault hits the host of that rank instead, `delay_seconds` after it has passed
    `exit`, while `rank` waits at `point`.

    JOB_KILL requests a snapshot while `rank` waits at `snapshot_point`, kills all hosts at `point`,
    and resumes the job on new ones. It must be the last fault, two barriers after its snapshot.
    """

    kind: str = HOST_KILL
    point: str = "step3"
    rank: int = 1
    delay_seconds: float = 0
    exited_rank: int | None = None
    snapshot_point: str = "step2"

    def get_first_point(self):
        return self.snapshot_point if self.kind == JOB_KILL else self.point

    def __str__(self):
        delay = f"+{self.delay_seconds}" if self.delay_seconds else ""
        snapshot = f":{self.snapshot_point}" if self.kind == JOB_KILL else ""
        return f"{self.kind}:{self.point}{delay}:{self.rank}{snapshot}"


@dataclasses.dataclass(frozen=True)
class Row:
    """A command or a program feature, and its outcome after `faults`.

    All hosts share /srv/shared, which contains the working directory /srv/shared/work and the run
    directory /srv/shared/run. Each has its own /srv/local, /tmp, /var/tmp and /dev/shm. The hosts
    are named host0, host1 and so on, and rank R starts on host R.
    """

    name: str
    # One sentence for the manual.
    description: str
    # EXACT: status 0 and no difference. UNVERIFIED: status 1, a message with "unverified" that
    # matches `cause`, and every rank has reached `finish`. REFUSED: another status than 0, and a
    # message that matches `cause`.
    outcome: str = EXACT
    # A regular expression.
    cause: str = ""
    # The job's arguments, or a line for `bash -c`. The program is ./solver, in any language.
    command: str | Sequence[str] = ("./solver",)
    # The text of ./wrapper, which then is the default command.
    script: str = ""
    # Hooks for the solver: "PATH" or "PATH VARIANT" below programs/, all in Python or all in C and
    # Fortran. See programs/solver/feature.h and programs/solver/solver.py.
    features: Sequence[str] = ()
    # A program below programs/ that replaces the solver. It calls reach_crash_point() with the
    # points of `faults`, and with "finish" before it finalizes.
    program: str = ""
    # Further shell words for the compiler of `features` and `program`.
    build_flags: str = ""
    # For the `features` in C.
    c_compiler: str = "cc"
    # Further options of `tidemark node` and `tidemark run`.
    options: Sequence[str] = ()
    environment: dict[str, str] = dataclasses.field(default_factory=dict)
    # Shell code that runs before the job, once in the working directory.
    shared_setup: str = ""
    # Shell code that runs before the job, on each host in /srv/local, with HOST_INDEX.
    host_setup: str = ""
    # Bytes for a pipe to each node or to the launcher, or a file's path in the working directory.
    standard_input: bytes | str = "/dev/null"
    # If set, it replaces `standard_input` for each `tidemark node` but the first.
    other_standard_input: bytes | str | None = None
    faults: Sequence[Fault] = (Fault(),)
    launch_modes: Sequence[str] = (NODE, LAUNCHER)
    has_run_directory: bool = True
    # Otherwise the job has a --membership-directory.
    uses_own_etcd: bool = False
    # Adds OPENMP_FEATURE, built with Clang, to the `features` of the solver in C.
    uses_llvm_openmp: bool = False
    # For each job.
    timeout_seconds: float = 120
    # Otherwise the setups and the job run as the user nobody.
    runs_as_root: bool = False
    # Whether the refusal needs no fault. `faults` is then ignored.
    fails_without_fault: bool = False
    # If false, the rank's process survives the faults.
    restarts_rank: bool = True
    # A line that a wrapper may add to the standard error after its program is killed.
    failure_message: bytes = b""
    # Further assertions, on the JobResult of the job with the faults.
    check_result: Callable | None = None
    # Whether random combinations may use the row with other rows, faults and options.
    is_combinable: bool = True
    # Whether a successor must wait for the end of a pause, as for a lock that the paused host holds
    # on the shared file system. The pause then ends at the eviction, and random combinations kill
    # that host instead.
    waits_for_paused_host: bool = False
    # Whether a step starts a subprocess, which makes the result of a JOB_KILL unverified.
    starts_subprocess: bool = False
    # The module in rows/, which load_rows() sets.
    rule: str = ""

    def get_arguments(self):
        if isinstance(self.command, str):
            return ["bash", "-c", self.command]
        return ["./wrapper"] if self.script and self.command == Row.command else list(self.command)

    def has_own_command(self):
        return self.get_arguments() != list(Row.command)

    def has_job_kill(self):
        return any(fault.kind == JOB_KILL for fault in self.faults)

    def uses_python(self):
        return any(path.partition(" ")[0].endswith(".py")
                   for path in [self.program, *self.features])


def load_rows():
    """Returns the rows of all rules, by name."""
    rows = {}
    for rule in RULES:
        for row in importlib.import_module(f"rows.{rule}").ROWS:
            assert row.name not in rows, f"two rows are named {row.name}"
            assert row.outcome in (EXACT, UNVERIFIED, REFUSED), f"{row.name}: unknown outcome"
            assert bool(row.cause) != (row.outcome == EXACT), (
                f"{row.name}: a row has a cause if and only if its outcome is not exact")
            rows[row.name] = dataclasses.replace(row, rule=rule)
    return rows
