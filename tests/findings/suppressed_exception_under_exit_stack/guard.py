"""An exception is raised and handled while the lock is held, by a context manager inside the
lock's own.
"""
import contextlib
import sys

import numpy
import tidemark

with tidemark.Worker() as worker:
    counter = tidemark.map_array("counter", (1,), numpy.int64)
    if sys.argv[1] == "control":
        with tidemark.Lock(1), contextlib.suppress(KeyError):
            counter[0] += 1
            del {}["absent"]
    else:
        with contextlib.ExitStack() as stack:
            stack.enter_context(tidemark.Lock(1))
            stack.enter_context(contextlib.suppress(KeyError))
            counter[0] += 1
            del {}["absent"]
    tidemark.wait_barrier()
    print("RESULT", counter[0])
