"""In step 3, rank 0 appends to a file, and changes the mode of its directory."""
import os
import sys

from stepper import run_steps


def run_step(step, rank):
    if rank != 0 or step != 3:
        return
    with open("results/history", "a") as file:
        file.write("step 3\n")
    os.chmod("results", 0o700 if sys.argv[1] == "control" else 0o600)


run_steps(run_step)
