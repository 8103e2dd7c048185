"""Publishes a directory of outputs twice, after the script has taken a snapshot."""

import os
import pathlib
import shutil
import sys
import time

import tidemark


def write_outputs(step: int) -> None:
    os.mkdir("staging")
    pathlib.Path("staging/depth").write_text(f"{step}\n")


def publish_outputs() -> None:
    if sys.argv[1] == "control" and os.path.exists("latest"):
        shutil.rmtree("latest")
    try:
        os.rename("staging", "latest")
    except OSError:
        shutil.rmtree("latest")
        os.rename("staging", "latest")


def wait_for_flag(rank: int, name: str) -> None:
    """Passes barriers until the script has created the file `name`."""
    if rank == 0:
        print("WAITING", name)
    while True:
        time.sleep(0.02)
        tidemark.contribute_integer(0, tidemark.Reduction.MINIMUM, int(os.path.exists(name)))
        tidemark.wait_barrier()
        if tidemark.get_integer_reduction(0, tidemark.Reduction.MINIMUM):
            return


with tidemark.Worker() as worker:
    if worker.rank == 0:
        write_outputs(0)
        publish_outputs()
        write_outputs(1)
    wait_for_flag(worker.rank, "snapshot_taken")
    if worker.rank == 0:
        publish_outputs()
        write_outputs(2)
        publish_outputs()
    wait_for_flag(worker.rank, "job_ended")
