"""Writes each step to the directory whose number follows the highest existing one."""
import glob
from pathlib import Path

from stepper import run_steps


def run_step(step, rank):
    if rank == 0:
        numbers = [int(name.partition("-")[2]) for name in glob.glob("frame-*")]
        directory = Path(f"frame-{max(numbers, default=0) + 1}")
        directory.mkdir()
        (directory / "step").write_text(f"{step}\n")


run_steps(run_step)
