"""Prints one line in each step. With the argument `control`, rank 0 also appends to a file."""
import sys

from stepper import run_steps


def run_step(step, rank):
    print("result of step", step, flush=True)
    if rank == 0 and sys.argv[1] == "control":
        with open("steps", "a") as output:
            print(step, file=output)


run_steps(run_step)
