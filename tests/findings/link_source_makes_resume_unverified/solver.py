"""Rank 0 creates a file with two names. In step 3 it appends to the second name, and removes that.

It creates the file through a symbolic link that it removes, unless the argument is `control`.
"""
import os
import sys
from pathlib import Path

from stepper import run_steps


def run_step(step, rank):
    if rank == 0 and step == 1:
        os.symlink(".", "latest")
        Path("." if sys.argv[1] == "control" else "latest", "first").write_text("1")
        os.unlink("latest")
        os.link("first", "second")
    elif rank == 0 and step == 3:
        with open("second", "a") as output:
            output.write("3")
        os.unlink("second")


run_steps(run_step)
