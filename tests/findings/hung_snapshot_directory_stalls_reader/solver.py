"""Each rank reads another input in each step. Once ../write exists, rank 0 writes one file."""
import itertools
import os
import time
from pathlib import Path

import tidemark

with tidemark.Worker() as worker:
    for step in itertools.count():
        Path(f"inputs/{step % 1000}").read_bytes()
        is_last_step = worker.rank == 0 and os.path.exists("../write")
        if is_last_step:
            print("writing", flush=True)
            Path("result").write_text("done")
        elif worker.rank == 0:
            print("step", step, flush=True)
            time.sleep(0.1)
        tidemark.contribute_value(0, tidemark.Reduction.MAXIMUM, is_last_step)
        tidemark.wait_barrier()
        if tidemark.get_reduction(0, tidemark.Reduction.MAXIMUM) != 0:
            break
