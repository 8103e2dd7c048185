"""In step 3, rank 0 writes three files into ../box."""
from pathlib import Path

from stepper import run_steps


def run_step(step, rank):
    if rank == 0 and step == 3:
        for index in range(3):
            Path(f"../box/result-{index}").write_text("depth\n")


run_steps(run_step)
