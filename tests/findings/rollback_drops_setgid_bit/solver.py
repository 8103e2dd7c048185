"""In step 3, rank 0 copies the file `tool` with its mode, and removes it."""
import os
import shutil

from stepper import run_steps


def run_step(step, rank):
    if rank == 0 and step == 3:
        shutil.copy("tool", "copy")
        os.unlink("tool")


run_steps(run_step)
