"""In step 3, rank 0 takes and releases two locks of the file system, unless they are taken."""
import contextlib
import os

from stepper import run_steps


def run_step(step, rank):
    if rank != 0 or step != 3:
        return
    with contextlib.suppress(FileExistsError):
        open("case.lock", "x").close()
        os.unlink("case.lock")
    with contextlib.suppress(FileExistsError):
        os.mkdir("case.lockdir")
        os.rmdir("case.lockdir")


run_steps(run_step)
