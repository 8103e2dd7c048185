"""Rank 1 publishes a file of its TMPDIR in three ways."""

import os
import shutil
import tempfile
import time

import tidemark

with tidemark.Worker() as worker:
    tidemark.wait_barrier()
    if worker.rank == 1:
        with tempfile.NamedTemporaryFile("w", delete=False) as file:
            file.write("depth\n")
        os.chmod(file.name, 0o640)
        os.utime(file.name, (1e9, 1e9))
        for publish in shutil.copy, shutil.copy2, shutil.move:
            publish(file.name, f"local/results/{publish.__name__}")
    tidemark.wait_barrier()
    if worker.rank == 1:
        print("READY", flush=True)
    while True:
        is_stopping = worker.rank == 0 and os.path.exists("stop")
        tidemark.contribute_value(0, tidemark.Reduction.MAXIMUM, is_stopping)
        tidemark.wait_barrier()
        if tidemark.get_reduction(0, tidemark.Reduction.MAXIMUM) != 0:
            break
        time.sleep(0.02)
