"""An exception interrupts rank 1's transfer of a volume between two cells."""
import contextlib
import sys

import numpy
import tidemark

with tidemark.Worker() as worker:
    volumes = tidemark.map_array("volumes", 2, numpy.int64)
    if worker.rank == 1:
        with contextlib.suppress(IndexError):
            lock = tidemark.Lock(0)
            lock.acquire()
            try:
                volumes[1] -= 1
                volumes[2] += 1
            finally:
                (lock if sys.argv[1] == "control" else tidemark.Lock(0)).release()
    tidemark.wait_barrier()
    print("RESULT", volumes.sum())
