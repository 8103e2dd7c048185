"""In step 3, rank 0 makes the change in the first argument to a file, and then appends to it."""
import os
import sys

from stepper import run_steps


def run_step(step, rank):
    if rank != 0 or step != 3:
        return
    path = "history"
    if sys.argv[1] == "rename":
        path += ".open"
        os.rename("history", path)
    elif sys.argv[1] == "chmod":
        os.chmod(path, 0o600)
    else:
        os.utime(path)
    with open(path, "a") as file:
        file.write("tuesday\n")


run_steps(run_step)
