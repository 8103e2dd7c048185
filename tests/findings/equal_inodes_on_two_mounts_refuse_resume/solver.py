"""In step 3, rank 0 writes one file on each file system."""
from pathlib import Path

from stepper import run_steps


def run_step(step, rank):
    if rank == 0 and step == 3:
        Path("../project/depth").write_text("depth\n")
        Path("../scratch/velocity").write_text("velocity\n")


run_steps(run_step)
