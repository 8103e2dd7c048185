"""Usage: split_barrier.py KILL_STEP KILL_HALF. See ../split_barrier_test.cpp."""

import signal
import sys

import tidemark


def add_values(phase):
    if progress.begin_phase(phase):
        result = tidemark.get_reduction(5, tidemark.Reduction.SUM)
        totals[worker.rank] += result + 1000 * worker.barrier_count
        progress.end_phase()


kill_index = 2 * int(sys.argv[1]) + int(sys.argv[2])
with tidemark.Worker(restartable=True) as worker:
    totals = tidemark.map_array("totals", 3)
    progress = tidemark.Progress(worker)
    while progress.step < 3:
        for half in range(2):
            index = 2 * progress.step + half
            if progress.begin_phase(3 * half):
                tidemark.contribute_value(5, tidemark.Reduction.SUM, index + 1)
                progress.arrive_at_barrier()
            if (index, worker.rank, worker.restart_count) == (kill_index, 1, 0):
                signal.raise_signal(signal.SIGKILL)
            add_values(3 * half + 1)
            progress.complete_barrier()
            add_values(3 * half + 2)
        progress.finish_step()
    if worker.rank == 0:
        print(int(totals.sum()))
