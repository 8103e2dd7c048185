#!/usr/bin/python3
"""Rank 1 caches a directory's file count, and counts again if its modification time changes."""
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tidemark

scenario = sys.argv[1]
cache = {}


def read_modification_time():
    if scenario == "initial":
        return os.path.getmtime("parts")
    return executor.submit(os.path.getmtime, directory).result()


def count_parts():
    modification_time = read_modification_time()
    if modification_time not in cache:
        cache[modification_time] = len(os.listdir("parts"))
    return cache[modification_time]


def wait_for_path(path):
    while not os.path.exists(path):
        time.sleep(0.02)


with tidemark.Worker() as worker, ThreadPoolExecutor(1) as executor:
    if worker.rank == 0:
        os.mkdir("parts")
        os.utime("parts", (1, 1))
    tidemark.wait_barrier()
    directory = os.open("parts", os.O_RDONLY) if scenario == "each_output" else "parts"
    if worker.rank == 0 and scenario == "other_rank":
        # Any order is correct. With this delay, the change usually follows the first count.
        time.sleep(0.5)
        Path("parts/0").write_text("")
    if worker.rank == 1:
        count_parts()
        for index in range(2, 5 if scenario == "each_output" else 0):
            os.utime("parts", (index, index))
            assert read_modification_time() == index
        if scenario != "other_rank":
            Path("parts/0").write_text("")
        wait_for_path("parts/0")
        print("ready")
        if scenario == "after_last_output":
            with open("parts/temporary", "w") as file:
                file.write("1")
                file.flush()
                os.rename("parts/temporary", "complete")
                # The log ends with the close(), which is no output.
                assert read_modification_time() == os.path.getmtime("parts")
        wait_for_path(os.environ["CONTINUE_PATH"])
    tidemark.wait_barrier()
    if worker.rank == 1:
        print("result:", count_parts())
