"""Rank 0 appends each step to `output`, and creates a sparse file of 4 GiB in step 3, whose
checksums take seconds."""
from stepper import run_steps


def run_step(step, rank):
    if rank != 0:
        return
    with open("output", "a") as output:
        print(step, file=output)
    if step == 3:
        with open("frames", "w") as frames:
            frames.truncate(4 << 30)


run_steps(run_step)
