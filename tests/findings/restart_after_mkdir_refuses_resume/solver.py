"""In step 3, rank 1 creates the directory result.tmp, computes while ../hold/compute exists,
fills it and renames it."""
import os
import time

from stepper import run_steps


def run_step(step, rank):
    if rank != 1 or step != 3:
        return
    os.mkdir("result.tmp")
    print("computing", flush=True)
    while os.path.exists("../hold/compute"):
        time.sleep(0.1)
    with open("result.tmp/depth.txt", "w") as output:
        output.write("42\n")
    os.rename("result.tmp", "result")


run_steps(run_step)
