"""A subprocess of rank 1's setup imports tidemark."""
import os
import subprocess
import sys
import time

import tidemark


def run_solver(is_control):
    if os.environ["TIDEMARK_RANK"] == "1":
        command = "pass" if is_control else "import tidemark"
        subprocess.run([sys.executable, "-c", command], check=True)
    with tidemark.Worker():
        while True:
            is_stopping = os.environ["TIDEMARK_RANK"] == "0" and os.path.exists("stop")
            tidemark.contribute_value(0, tidemark.Reduction.SUM, float(is_stopping))
            tidemark.wait_barrier()
            if tidemark.get_reduction(0, tidemark.Reduction.SUM):
                break
            time.sleep(0.02)


if __name__ == "__main__":
    run_solver(sys.argv[1] == "control")
