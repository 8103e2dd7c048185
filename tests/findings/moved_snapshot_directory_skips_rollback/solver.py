"""In each step, rank 0 appends one line to that step's own file."""
from stepper import run_steps


def run_step(step, rank):
    if rank == 0:
        with open(f"gauges-{step}", "a") as output:
            output.write(f"step {step}\n")


run_steps(run_step)
