"""In step 3, rank 0 creates a directory for its group, and appends to a file there."""
import os
import sys

from stepper import run_steps


def run_step(step, rank):
    if rank != 0 or step != 3:
        return
    os.mkdir("results")
    if sys.argv[1] != "control":
        os.chown("results", -1, os.getgid())
    with open("results/history", "a") as file:
        file.write("step 3\n")


run_steps(run_step)
