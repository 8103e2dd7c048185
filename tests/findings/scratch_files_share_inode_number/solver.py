"""Copies each forcing file to $TMPDIR, and keeps the previous one open, as for an interpolation."""

import os
import shutil
import time

import netCDF4
import tidemark

STEP_COUNT = 8
FAILURE_STEP = 2


def get_scratch_path(name: str) -> str:
    return os.path.join(os.environ["TMPDIR"], name)


def open_forcing(step: int) -> netCDF4.Dataset:
    return netCDF4.Dataset(shutil.copyfile(f"wind{step}.nc", get_scratch_path(f"wind{step}.nc")))


def remove_forcing(dataset: netCDF4.Dataset) -> None:
    path = dataset.filepath()
    dataset.close()
    os.remove(path)


def wait_for_failure(rank: int) -> None:
    if rank == 0:
        print("READY")
        while not os.path.exists("killed"):
            time.sleep(0.02)
    tidemark.wait_barrier()


with tidemark.Worker() as worker:
    has_forcing = worker.rank == 1
    tidemark.wait_barrier()
    if has_forcing:
        remove_forcing(open_forcing(0))
    tidemark.wait_barrier()
    # Another rank's scratch file takes the inode of that copy, until the next copy exists.
    if worker.rank == 0:
        other_dataset = open_forcing(0)
    tidemark.wait_barrier()
    if has_forcing:
        previous = open_forcing(1)
    tidemark.wait_barrier()
    if worker.rank == 0:
        remove_forcing(other_dataset)
    tidemark.wait_barrier()
    speeds = []
    for step in range(2, STEP_COUNT):
        if has_forcing:
            current = open_forcing(step)
            speeds.append(int(current["speed"][0]))
            remove_forcing(previous)
            previous = current
        tidemark.wait_barrier()
        if step == FAILURE_STEP:
            wait_for_failure(worker.rank)
    if has_forcing:
        print("RESULT", *speeds)
