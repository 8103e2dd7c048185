"""In steps 3 and 4, rank 0 rewrites `state` in place, and truncates it at the end of the text."""
import sys

from stepper import run_steps


def run_step(step, rank):
    if rank == 0 and step in (3, 4):
        digit_count = 9 if step == 4 or sys.argv[1] == "control" else 8
        with open("state", "r+") as output:
            output.write(f"step {step:0{digit_count}}\n")
            output.truncate()


run_steps(run_step)
