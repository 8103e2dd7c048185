"""Usage: replication.py FLAGS. See ../replication_test.cpp."""

import sys

import tidemark

WORKER_FACTORIES = {
    0: tidemark.Worker,
    1: lambda: tidemark.Worker(restartable=True),
    2: lambda: tidemark.Worker(allow_replay=False),
    17: lambda: tidemark.Worker(restartable=True, allow_replay=True),
}

with WORKER_FACTORIES[int(sys.argv[1])]():
    for _ in range(12):
        tidemark.wait_barrier()
