"""In step 3, rank 0 renames the input `forcing`, and copies its contents to `result`."""
import os
from pathlib import Path

from stepper import run_steps


def run_step(step, rank):
    if rank == 0 and step == 3:
        os.rename("forcing", "forcing.used")
        Path("result").write_text(Path("forcing.used").read_text())


run_steps(run_step)
