"""Rank 1 starts a subprocess that imports tidemark and writes a file in ./local."""
import os
import subprocess
import sys
import time

import tidemark


def run_solver(is_control):
    with tidemark.Worker():
        if os.environ["TIDEMARK_RANK"] == "1":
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
