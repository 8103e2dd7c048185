"""In step 3, rank 0 moves a request from one file system to another."""
from pathlib import Path

from stepper import run_steps


def run_step(step, rank):
    if rank == 0 and step == 3:
        request = Path("../scratch/request")
        Path("../project/result").write_text(request.read_text())
        request.unlink()


run_steps(run_step)
