#!/usr/bin/python3
"""Appends a row per step. It removes the result of an earlier run before it imports tidemark."""
import os
import sys
import time

RESULT_PATH = f"result-{os.environ['TIDEMARK_RANK']}.csv"
if os.path.exists(RESULT_PATH):
    os.remove(RESULT_PATH)
if sys.argv[1] == "merged_streams":
    os.dup2(sys.stdout.fileno(), sys.stderr.fileno())

import tidemark  # noqa: E402

with tidemark.Worker() as worker:
    for step in range(100):
        with open(RESULT_PATH, "a") as file:
            print(step, file=file)
        tidemark.wait_barrier()
        if worker.rank == 1 and step == 60:
            print("ready")
            while not os.path.exists(os.environ["CONTINUE_PATH"]):
                time.sleep(0.01)
    if worker.rank == 1:
        with open(RESULT_PATH) as file:
            print("result:", len(file.readlines()), "rows")
