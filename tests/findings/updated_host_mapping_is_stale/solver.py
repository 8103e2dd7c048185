#!/usr/bin/python3
"""Rank 1 asks another process to update a file on its host's disk, and then reads the new value."""
import mmap
import os
import sys
import time
from pathlib import Path

import tidemark


def wait_for_file(path):
    while not os.path.exists(path):
        time.sleep(0.02)


with tidemark.Worker() as worker:
    if sys.argv[1] == "map":
        with open("local/forcing", "rb") as file:
            mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    tidemark.wait_barrier()
    if worker.rank == 1:
        Path("../request").write_text("")
        wait_for_file("../response")
        forcing = int(mapping[:] if sys.argv[1] == "map" else Path("local/forcing").read_bytes())
        print("ready")
        wait_for_file(os.environ["CONTINUE_PATH"])
    tidemark.wait_barrier()
    if worker.rank == 1:
        print("result:", forcing)
