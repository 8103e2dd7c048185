"""Keeps files of the library that VARIANT names open across steps."""

import os
import sqlite3
import tempfile
from pathlib import Path

import h5py

RANK = VARIANT = None
open_objects = []


def extend_hdf5_file(step):
    if step == 1:
        open_objects.append(h5py.File(f"depths.{RANK}.h5", "w"))
    output_file = open_objects[0]
    output_file.create_dataset(f"step{step}", data=range(1000 * step), track_times=False)
    output_file.flush()


def extend_database(step):
    if step == 1:
        open_objects.append(sqlite3.connect(f"steps.{RANK}.db"))
        open_objects[0].execute("create table steps(step)")
    connection = open_objects[0]
    connection.execute("insert into steps values(?)", (step,))
    connection.commit()
    return connection.execute("select sum(step) from steps").fetchone()[0]


def extend_temporary_files(step):
    if step == 1:
        open_objects.extend([tempfile.TemporaryFile(buffering=0),
                             tempfile.NamedTemporaryFile(buffering=0)])
    for scratch_file in open_objects:
        scratch_file.write(bytes([step]))
    return sum(os.pread(open_objects[0].fileno(), step, 0) +
               Path(open_objects[1].name).read_bytes())


def run_step(step):
    return {"hdf5": extend_hdf5_file, "sqlite": extend_database,
            "tempfile": extend_temporary_files}[VARIANT](step)


def finish_rank():
    for open_object in open_objects:
        open_object.close()
