"""Usage: solver.py STEP_COUNT. See ../solver_jobs.py for what the four solvers have in common."""

import gzip
import itertools
import os
import sys
import time

import numpy as np
import tidemark

ROW_COUNT = 96
COLUMN_COUNT = 700
STOP_SLOT = 0
VOLUME_SLOT = 1
SUM = tidemark.Reduction.SUM


def run_steps(worker: tidemark.Worker, step_count: int) -> None:
    depths = tidemark.map_array("depths", (2, ROW_COUNT + 2, COLUMN_COUNT), float)
    ticket_counts = tidemark.map_array("ticket_count", 1, int)
    begin = 1 + ROW_COUNT * worker.rank // worker.worker_count
    end = 1 + ROW_COUNT * (worker.rank + 1) // worker.worker_count
    generator = np.random.default_rng(worker.rank)
    mixing = generator.dirichlet(np.ones(end - begin + 2), end - begin)
    start_time = time.monotonic()
    with (open(f"gauge-{worker.rank}.out", "w", buffering=1) as gauge_file,
          gzip.GzipFile(f"rows-{worker.rank}.out", "wb", mtime=0) as row_file):
        for step in itertools.count(1):
            source, target = depths[1 - step % 2], depths[step % 2]
            target[begin:end] = mixing @ source[begin - 1:end + 1]
            target[begin] += generator.random(COLUMN_COUNT)
            assert time.monotonic() >= start_time
            if step % 4 == worker.rank % 4:
                with tidemark.Lock(0), open("tickets.out", "a") as ticket_file:
                    ticket_counts[0] += 1
                    print("ticket", ticket_counts[0], file=ticket_file)
            print(step, target[begin, 350].hex(), file=gauge_file)
            if step % 10 == 0:
                row_file.write(target[begin].tobytes())
                np.save(f"strip-{worker.rank}.out", target[begin:end])
            tidemark.contribute_value(VOLUME_SLOT, SUM, target[end - 1, 350])
            if worker.rank == 0 and (step == step_count or os.path.exists("stop")):
                tidemark.contribute_value(STOP_SLOT, SUM, 1)
            tidemark.wait_barrier()
            if worker.rank == 0:
                print("step", step, tidemark.get_reduction(VOLUME_SLOT, SUM).hex(), flush=True)
            if tidemark.get_reduction(STOP_SLOT, SUM) != 0:
                break
    if worker.rank == 0:
        target.tofile("field-0.out")


with open("starts.out", "a") as start_file:
    print("a rank has started", file=start_file)
with tidemark.Worker() as current_worker:
    run_steps(current_worker, int(sys.argv[1]))
