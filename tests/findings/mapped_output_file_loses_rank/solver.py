#!/usr/bin/python3
"""Rank 1 reads the previous record of its history file, and appends the next one."""
import os
import sys
import time

import numpy as np
import tidemark


def read_last_record():
    if sys.argv[1] != "read":
        return np.memmap("history", np.int64, mode="r")[-1]
    return np.fromfile("history", np.int64)[-1]


with tidemark.Worker() as worker:
    for step in range(6):
        tidemark.wait_barrier()
        if worker.rank != 1:
            continue
        record = read_last_record() + step if step else np.int64(0)
        if step and sys.argv[1] == "keep":
            history = np.memmap("history", np.int64, mode="r")
        if step and sys.argv[1] == "rename":
            os.rename("history", f"history-{step}")
        with open("history", "wb" if sys.argv[1] == "rewrite" else "ab") as file:
            file.write(record.tobytes())
        if step == 3:
            print("ready")
            while not os.path.exists(os.environ["CONTINUE_PATH"]):
                time.sleep(0.02)
    if worker.rank == 1:
        print("result:", read_last_record())
