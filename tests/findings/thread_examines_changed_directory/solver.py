#!/usr/bin/python3
"""A thread loads a constant input file, and the initial thread then writes an output beside it."""
import glob
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tidemark

INITIAL_PART_COUNT = 200


def load_forcing():
    path = Path(glob.glob("forcing-*")[0] if sys.argv[1] == "glob" else "forcing-0").absolute()
    return (path.resolve() if sys.argv[1] == "resolve" else path).read_text()


def count_parts():
    return len(glob.glob("part-*"))


with tidemark.Worker() as worker, ThreadPoolExecutor(1) as executor:
    if worker.rank == 0:
        Path("forcing-0").write_text("42")
        # These need several calls of getdents64().
        for index in range(INITIAL_PART_COUNT if sys.argv[1] == "count" else 0):
            Path(f"part-{index:0200}").write_text("")
    tidemark.wait_barrier()
    count_error = 0
    if worker.rank == 1:
        for index in range(3 if sys.argv[1] == "count" else 0):
            count_error += abs(executor.submit(count_parts).result() - INITIAL_PART_COUNT - index)
            Path(f"part-{index}").write_text("")
        Path("depth-0").write_text(executor.submit(load_forcing).result())
        print("ready")
        while not os.path.exists(os.environ["CONTINUE_PATH"]):
            time.sleep(0.02)
    tidemark.wait_barrier()
    if worker.rank == 1:
        print("result:", int(Path("depth-0").read_text()) + count_error)
