"""Rank 0 writes step-3, links `latest` to it atomically, and removes step-3 in step 4."""
import os
from pathlib import Path

from stepper import run_steps


def run_step(step, rank):
    if rank == 0 and step == 3:
        Path("step-3").write_text("depth\n")
        os.link("step-3", "latest.new")
        os.rename("latest.new", "latest")
    if rank == 0 and step == 4:
        os.unlink("step-3")


run_steps(run_step)
