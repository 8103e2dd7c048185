#!/usr/bin/python3
"""A thread loads a constant input file, and the initial thread then writes an output beside it."""
import glob
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tidemark


def load_forcing():
    path = Path(glob.glob("forcing-*")[0] if sys.argv[1] == "glob" else "forcing-0").absolute()
    return (path.resolve() if sys.argv[1] == "resolve" else path).read_text()


with tidemark.Worker() as worker, ThreadPoolExecutor(1) as executor:
    if worker.rank == 0:
        Path("forcing-0").write_text("42")
    tidemark.wait_barrier()
    if worker.rank == 1:
        Path("depth-0").write_text(executor.submit(load_forcing).result())
        print("ready")
        while not os.path.exists(os.environ["CONTINUE_PATH"]):
            time.sleep(0.02)
    tidemark.wait_barrier()
    if worker.rank == 0:
        print("result:", Path("depth-0").read_text())
