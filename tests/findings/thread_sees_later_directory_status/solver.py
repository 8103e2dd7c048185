#!/usr/bin/python3
"""Rank 1 caches a directory's file count, and counts again if its modification time changes."""
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tidemark


def read_modification_time():
    if sys.argv[1] == "thread":
        return executor.submit(os.path.getmtime, "parts").result()
    return os.path.getmtime("parts")


with tidemark.Worker() as worker, ThreadPoolExecutor(1) as executor:
    if worker.rank == 0:
        os.mkdir("parts")
        os.utime("parts", (1, 1))
    tidemark.wait_barrier()
    if worker.rank == 1:
        cached_time, part_count = read_modification_time(), len(os.listdir("parts"))
        Path("parts/0").write_text("")
        print("ready")
        while not os.path.exists(os.environ["CONTINUE_PATH"]):
            time.sleep(0.02)
    tidemark.wait_barrier()
    if worker.rank == 1:
        if read_modification_time() != cached_time:
            part_count = len(os.listdir("parts"))
        print("result:", part_count)
