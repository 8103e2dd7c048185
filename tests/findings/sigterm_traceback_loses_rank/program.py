#!/usr/bin/python3
"""The handler of SIGTERM raises an exception."""
import os
import signal
import time

import tidemark


def handle_termination(*_):
    raise RuntimeError("terminated")


with tidemark.Worker() as worker:
    signal.signal(signal.SIGTERM, handle_termination)
    tidemark.wait_barrier()
    if worker.rank == 1:
        print("ready")
        while not os.path.exists(os.environ["CONTINUE_PATH"]):
            time.sleep(0.01)
        print("result: finished")
    tidemark.wait_barrier()
