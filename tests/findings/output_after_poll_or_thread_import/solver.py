#!/usr/bin/python3
"""Rank 1 sleeps with poll(), or imports a library on a second thread, and then prints."""
import importlib
import os
import select
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import tidemark

with tidemark.Worker() as worker, ThreadPoolExecutor(1) as executor:
    tidemark.wait_barrier()
    if worker.rank == 1:
        if sys.argv[1] == "poll":
            select.poll().poll(1)
        if sys.argv[1] == "import":
            executor.submit(importlib.import_module, "scipy.ndimage").result()
        print("waiting")
        while not os.path.exists("continue"):
            time.sleep(0.02)
    tidemark.wait_barrier()
