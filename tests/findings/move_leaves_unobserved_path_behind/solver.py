"""Rank 1 creates PATH as sys.argv[1] specifies. It prints whether PATH exists once "stop" does."""
import os
import sys
import time
from pathlib import Path

PATH = Path("local/scratch")
IS_RANK_ONE = os.environ["TIDEMARK_RANK"] == "1"
SCENARIO = sys.argv[1] if IS_RANK_ONE else ""


def run_solver():
    if SCENARIO.endswith("before_import"):
        PATH.mkdir()
    import tidemark

    with tidemark.Worker():
        if SCENARIO == "mkdir":
            PATH.mkdir()
        should_stop = tidemark.map_array("should_stop", (), "int64")
        while not should_stop:
            tidemark.wait_barrier()
            time.sleep(0.02)
            if IS_RANK_ONE:
                should_stop[...] = os.path.exists("/mnt/stop")
            tidemark.wait_barrier()
        if IS_RANK_ONE:
            print("result:", PATH.exists())


run_solver()
