"""An exception interrupts rank 1's transfer of a volume between two cells."""
import contextlib
import sys

import numpy
import tidemark

worker = tidemark.Worker()
volumes = tidemark.map_array("volumes", 2, numpy.int64)
lock = tidemark.Lock(0)
with contextlib.suppress(IndexError):
    try:
        if worker.rank == 1:
            lock.acquire()
            volumes[1] -= 1
            volumes[2] += 1
            lock.release()
    finally:
        if worker.rank == 1 and sys.argv[1] == "control":
            lock.release()
        worker.finalize()
print("RESULT", volumes.sum())
