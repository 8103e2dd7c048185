"""In step 3, rank 0 overwrites `state`, closes it, and computes while ../hold/compute exists."""
import os
import sys
import time

from stepper import run_steps


def run_step(step, rank):
    if rank != 0 or step != 3:
        return
    with open("state", "r+") as output:
        output.write("job's state\n")
    if sys.argv[1] == "control":
        with open("other", "w") as output:
            output.write("later\n")
    print("computing", flush=True)
    while os.path.exists("../hold/compute"):
        time.sleep(0.1)


run_steps(run_step)
