"""In each step, rank 0 points the symbolic link `latest` to a new directory, and writes a frame.

With the argument `control`, it opens the frame through the directory's own name.
In step 4, it adds up all frames.
"""
import os
import sys
from pathlib import Path

from stepper import run_steps


def run_step(step, rank):
    if rank != 0:
        return
    if step <= 3:
        os.mkdir(f"step-{step}")
        os.symlink(f"step-{step}", "latest.new")
        os.rename("latest.new", "latest")
        Path(f"step-{step}" if sys.argv[1] == "control" else "latest", "frame").write_text("100")
    elif step == 4:
        total = sum(int(path.read_text()) for path in sorted(Path().glob("step-*/frame")))
        Path("total").write_text(str(total))


run_steps(run_step)
