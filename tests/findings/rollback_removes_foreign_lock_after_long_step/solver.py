"""In step 3, rank 0 holds the lock directory case.lockdir while it computes, which lasts while
../hold/compute exists."""
import contextlib
import os
import time

from stepper import run_steps


def run_step(step, rank):
    if rank != 0 or step != 3:
        return
    with contextlib.suppress(FileExistsError):
        os.mkdir("case.lockdir")
        if os.path.exists("../hold/close"):
            os.close(os.open(os.devnull, os.O_RDONLY))
        print("computing", flush=True)
        while os.path.exists("../hold/compute"):
            time.sleep(0.1)
        os.rmdir("case.lockdir")


run_steps(run_step)
