"""Rank 1 reads one byte of `forcing` in each step, through one descriptor. Rank 0 replaces the file
in step 3."""
import os
from pathlib import Path

from stepper import run_steps

descriptors = []


def run_step(step, rank):
    if rank == 0 and step == 3:
        Path("forcing.new").write_text("uvwxyz")
        os.replace("forcing.new", "forcing")
    if rank == 1:
        if step == 1:
            descriptors.append(os.open("forcing", os.O_RDONLY))
        with open("output", "ab") as output:
            output.write(os.read(descriptors[0], 1))


run_steps(run_step)
