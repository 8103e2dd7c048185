"""Rank 0 appends to its log. In step 3 it makes one call that fails, and handles the error."""
import contextlib
import os
import sys

from stepper import run_steps


def run_step(step, rank):
    if rank != 0:
        return
    with open("solver.log", "a") as log:
        print("step", step, file=log)
    if step == 3 and sys.argv[1] == "rmdir":
        # os.removedirs calls rmdir on each parent, and ignores the first failure.
        os.makedirs("../project/staging/step-3")
        os.removedirs("../project/staging/step-3")
    if step == 3 and sys.argv[1] == "open":
        with contextlib.suppress(PermissionError), open(
            "../project/terrain.statistics", "w"
        ) as cache:
            print("minimum 0", file=cache)
    if step == 4:
        with open("frame-4", "w") as frame:
            print("frame", file=frame)


run_steps(run_step)
