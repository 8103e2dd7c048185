"""Two ranks share a table of tasks in step 3, which lasts while ../computing exists."""
import os
import sys
import time

import tidemark
from stepper import run_steps


def take_task():
    with tidemark.Lock(1):
        if not os.path.exists("tasks"):
            return False
        if sys.argv[1] != "control":
            with open("tasks", "r+") as table:
                table.write("taken")
        return True


def run_step(step, rank):
    if step != 3:
        return
    if rank == 1:
        with tidemark.Lock(1), open("tasks", "a") as table:
            print("ready task 1", file=table)
    if rank == 0:
        while not take_task():
            time.sleep(0.05)
        print("found the task", flush=True)
    while os.path.exists("../computing"):
        time.sleep(0.05)


run_steps(run_step)
