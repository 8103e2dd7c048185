"""Rank 1 starts two subprocesses that import tidemark, and each writes a file in ./local."""
import multiprocessing
import os
import pathlib
import subprocess
import sys
import time
from multiprocessing import resource_tracker

import tidemark


def write_result(path):
    pathlib.Path(path).write_text("depth 3\n")


def run_solver(is_control):
    is_writer = os.environ["TIDEMARK_RANK"] == "1"
    if is_writer:
        context = multiprocessing.get_context("fork" if is_control else "spawn")
        process = context.Process(target=write_result, args=("local/mesh",))
        process.start()
        process.join()
        process.close()
        # A remaining child would leave the rank unprotected.
        resource_tracker._resource_tracker._stop()
    with tidemark.Worker():
        if is_writer:
            command = "import tidemark; open('local/plot', 'w').write('depth 3')"
            environment = None if is_control else dict(os.environ, MPLBACKEND="Agg")
            subprocess.run([sys.executable, "-c", command], env=environment, check=True)
        while True:
            is_stopping = os.environ["TIDEMARK_RANK"] == "0" and os.path.exists("stop")
            tidemark.contribute_value(0, tidemark.Reduction.SUM, float(is_stopping))
            tidemark.wait_barrier()
            if tidemark.get_reduction(0, tidemark.Reduction.SUM):
                break
            time.sleep(0.02)


if __name__ == "__main__":
    run_solver(sys.argv[1] == "control")
