"""Archives the directory of each step under a name with the time."""
import time
from pathlib import Path

from stepper import run_steps


def run_step(step, rank):
    if rank == 0:
        Path("current/step").write_text(f"{step}\n")
        Path("current").rename(f"archive-{step}-{time.time_ns()}")
        Path("current").mkdir()


run_steps(run_step)
