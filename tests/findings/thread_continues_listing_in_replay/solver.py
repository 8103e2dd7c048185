#!/usr/bin/python3
"""A thread of rank 1 counts the files in a directory, and the initial thread then removes them."""
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

import tidemark

# These need several calls of getdents64().
PART_PATHS = [Path(f"parts/{index:0200}") for index in range(200)]


def count_entries(entries):
    return sum(1 for _ in entries)


with tidemark.Worker() as worker, ThreadPoolExecutor(1) as executor:
    if worker.rank == 1:
        os.mkdir("parts")
        for path in PART_PATHS:
            path.write_text("")
        iterator = executor.submit(os.scandir, "parts").result()
        batch_size = 1 if sys.argv[1] == "partial" else None
        part_count = executor.submit(count_entries, islice(iterator, batch_size)).result()
    tidemark.wait_barrier()
    if worker.rank == 1:
        part_count += executor.submit(count_entries, iterator).result()
        for path in PART_PATHS:
            path.unlink()
        print("ready")
        while not os.path.exists(os.environ["CONTINUE_PATH"]):
            time.sleep(0.02)
    tidemark.wait_barrier()
    if worker.rank == 1:
        print("result:", part_count)
