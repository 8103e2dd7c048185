"""Rank 0 appends a line in step 3, between two waits without a barrier."""
import os
import time

from stepper import run_steps


def wait_for_script(name):
    while os.path.exists(f"../hold/{name}"):
        print("holding before", name, flush=True)
        time.sleep(0.1)


def run_step(step, rank):
    if rank == 0 and step == 3:
        wait_for_script("append")
        with open("gauges", "a") as output:
            output.write("step 3\n")
        wait_for_script("barrier")


run_steps(run_step)
