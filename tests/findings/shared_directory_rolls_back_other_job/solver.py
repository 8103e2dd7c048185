"""One member of an ensemble. Rank 0 appends each step to `gauges.csv`, and writes `result` in step
5."""
from stepper import run_steps


def run_step(step, rank):
    if rank != 0:
        return
    with open("gauges.csv", "a") as output:
        print(step, file=output)
    if step == 5:
        with open("result", "w") as output:
            print("done", file=output)


run_steps(run_step)
