"""A child of rank 1's setup writes a file in ./local."""
import os
import pathlib
import sys
import time

import tidemark


def run_solver(is_control):
    if os.environ["TIDEMARK_RANK"] == "1":
        child_id, terminal = (os.fork(), None) if is_control else os.forkpty()
        if child_id == 0:
            pathlib.Path("local/plot").write_text("depth 3\n")
            os._exit(0)
        os.waitpid(child_id, 0)
        if terminal is not None:
            os.close(terminal)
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
