"""Rank 0 uses its files in one way, which the argument names. See solver.c for the holds."""

import os
import sys
from pathlib import Path

import tidemark

from solver import STEP_COUNT, hold_step

# The tests take their snapshots before this step.
LATE_STEP = 6


def append_text(path, text):
    with open(path, "a") as output:
        output.write(text)


def use_older_files(step):
    """The files `input` and `older` precede the job."""
    if step in (1, STEP_COUNT):
        append_text("output", Path("input").read_text())
    if step == LATE_STEP:
        append_text("older", "appended\n")


def use_local_file(step):
    """Every rank does this."""
    append_text(f"/srv/local/output-{os.environ['TIDEMARK_RANK']}", f"step {step}\n")


def main():
    with tidemark.Worker() as worker:
        use_files = globals()[sys.argv[1]]
        for step in range(1, STEP_COUNT + 1):
            if worker.rank == 0 or use_files is use_local_file:
                use_files(step)
            hold_step(step, worker.rank)


main()
