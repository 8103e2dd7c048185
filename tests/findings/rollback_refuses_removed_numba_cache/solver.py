"""In step 3, rank 0 removes the directory `kernels`."""
import shutil

from stepper import run_steps


def run_step(step, rank):
    if rank == 0 and step == 3:
        shutil.rmtree("kernels")


run_steps(run_step)
