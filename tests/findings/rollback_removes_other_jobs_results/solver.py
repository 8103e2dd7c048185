"""One member of an ensemble. It writes results/NAME/depth in step 3, and no path of another
member."""
import os
import sys

from stepper import run_steps


def run_step(step, rank):
    if rank == 0 and step == 3:
        os.makedirs(f"results/{sys.argv[1]}", exist_ok=True)
        with open(f"results/{sys.argv[1]}/depth", "w") as output:
            print("depth of", sys.argv[1], file=output)


run_steps(run_step)
