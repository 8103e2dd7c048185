"""Runs a solver under faults, and compares its output with that of an undisturbed run.

The solvers in programs/ are ordinary programs without phases. They keep a generator and arrays in
private memory, read clocks, print a line per step, and write files named *.out*: per rank, and one
that all ranks append to under a lock. They end at step STEP_COUNT, or once the file "stop" exists.
"""

import collections
import os
import random
import signal
import time
from pathlib import Path
from typing import Any, Sequence

from jobs import get_program
from restart_jobs import DEFAULT_OPTIONS, WORKER_COUNT, RestartJob, is_saving_image

SOURCE_DIRECTORY = Path(__file__).resolve().parents[3]
SOLVERS = ("c", "cpp", "fortran", "python", "openmp", "wrapper", "linux_4_18")
FAULTS = ("kill_worker", "kill_node", "pause_node", "kill_in_checkpoint", "kill_in_replay",
          "kill_in_write")


def get_solver_command(solver: str) -> list[str]:
    if solver == "python":
        return ["env", f"PYTHONPATH={SOURCE_DIRECTORY}/bindings/python", "OPENBLAS_NUM_THREADS=2",
                os.environ.get("TIDEMARK_TEST_PYTHON") or "/usr/bin/python3", "-B",
                f"{SOURCE_DIRECTORY}/tests/restart/jobs/programs/solver.py"]
    if solver == "wrapper":
        return ["sh", "-c", 'ulimit -s unlimited; "$@"; exit', "sh", *get_solver_command("c")]
    if solver == "linux_4_18":
        return [get_program("imitate_linux_4_18"), *get_solver_command("openmp")]
    return ["env", "OMP_WAIT_POLICY=passive", get_program(f"restart_solver_{solver}")]


class FaultInjector:
    """Each method returns False if its fault missed the intended moment."""

    def __init__(self, job: RestartJob, generator: random.Random) -> None:
        self.job = job
        self.generator = generator

    def inject_fault(self, fault: str) -> bool:
        self.job.wait_for_protection()
        time.sleep(self.generator.uniform(0, 0.3))
        rank = self.job.wait_for_protection()[self.generator.randrange(WORKER_COUNT)]
        return getattr(self, fault)(rank) is not False

    def kill_worker(self, rank: dict[str, Any]) -> None:
        os.kill(rank["process_id"], signal.SIGKILL)

    def kill_node(self, rank: dict[str, Any]) -> None:
        self.job.crash_node(rank["node"])

    def pause_node(self, rank: dict[str, Any]) -> None:
        self.job.pause_node(rank["node"])

    def kill_worker_or_node(self, rank: dict[str, Any]) -> None:
        self.generator.choice([self.kill_worker, self.kill_node])(rank)

    def kill_in_checkpoint(self, rank: dict[str, Any]) -> bool:
        process_id = rank["process_id"]
        is_stopped = self.job.stop_process_when(process_id, lambda: is_saving_image(process_id))
        self.kill_worker_or_node(rank)
        return is_stopped

    def kill_in_write(self, rank: dict[str, Any]) -> bool:
        """Between the first change of a file and the commit that follows it."""
        path = self.job.path / f"gauge-{rank['rank']}.out"
        size = path.stat().st_size
        is_stopped = self.job.stop_process_when(rank["process_id"],
                                                lambda: path.stat().st_size != size)
        self.kill_worker_or_node(rank)
        return is_stopped

    def kill_in_replay(self, rank: dict[str, Any]) -> bool:
        """Kills the worker, and then its successor before the job has made another step."""
        node_id = self.job.get_node_process_id(rank["node"])
        old_ids = set(list_descendants(node_id))
        self.kill_worker(rank)
        new_ids = self.job.wait_until(
            lambda: [process_id for process_id in list_descendants(node_id)
                     if process_id not in old_ids and is_successor(process_id)], "a restore")
        step = self.job.get_step()
        time.sleep(self.generator.uniform(0, 0.01))
        os.kill(new_ids[0], signal.SIGKILL)
        return self.job.get_step() == step


def list_descendants(process_id: int) -> list[int]:
    try:
        children = [int(word) for path in Path(f"/proc/{process_id}/task").glob("*/children")
                    for word in path.read_text().split()]
    except OSError:
        return []
    return children + [other for child in children for other in list_descendants(child)]


def is_successor(process_id: int) -> bool:
    """A restored process has its libraries as anonymous memory."""
    try:
        mappings = Path(f"/proc/{process_id}/maps").read_text()
    except OSError:
        return False
    return "[stack]" in mappings and "/ld-linux" not in mappings and "[vdso]" not in mappings


def read_results(job: RestartJob) -> dict[str, bytes]:
    return {"standard output": job.read_standard_output().encode(),
            **{path.name: path.read_bytes() for path in job.path.glob("*.out*")}}


def run_with_faults(solver: str, faults: Sequence[str], generator: random.Random,
                    options: str = DEFAULT_OPTIONS) -> collections.Counter[str]:
    """Raises AssertionError if a result differs. Returns the number of faults of each kind."""
    fault_counts: collections.Counter[str] = collections.Counter()
    with RestartJob([*get_solver_command(solver), "0"], options) as job:
        for fault in faults:
            is_in_time = FaultInjector(job, generator).inject_fault(fault)
            fault_counts[fault if is_in_time else f"{fault} (missed)"] += 1
        restart_count = sum(rank["restart_count"] for rank in job.wait_for_protection())
        job.finish_steps()
        results, messages = read_results(job), job.read_messages()
        step_count = int(job.read_steps()[-1].split()[1])
    assert restart_count >= len(faults), f"restart_count={restart_count}:\n{messages}"
    with RestartJob([*get_solver_command(solver), str(step_count)], "--restart phases") as job:
        assert job.wait_for_exit() == {0}, job.read_messages()
        expected = read_results(job)
    assert {"field-0.out", "gauge-1.out", "tickets.out"} <= expected.keys()
    names = [name for name in results | expected if results.get(name) != expected.get(name)]
    assert not names, f"{names} differ from an undisturbed run's:\n{messages}"
    return fault_counts
