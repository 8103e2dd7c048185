"""Publishes the directory of each step with a rename."""
import time
from pathlib import Path

from stepper import run_steps


def run_step(step, rank):
    if rank == 0:
        directory = Path(f"partial-{time.time_ns()}")
        directory.mkdir()
        (directory / "step").write_text(f"{step}\n")
        directory.rename(f"frame-{step}")


run_steps(run_step)
