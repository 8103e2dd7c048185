"""Uses the module tempfile, and rewrites a NetCDF-4 file and an SQLite database in TMPDIR."""

import contextlib
import os
import sqlite3
import tempfile

import netCDF4

resources = contextlib.ExitStack()
files = []


def start_rank():
    files.append(resources.enter_context(tempfile.TemporaryFile()))
    files.append(resources.enter_context(tempfile.NamedTemporaryFile()))


def run_step(step):
    total = 0
    for file in files:
        file.write(bytes([step]))
        file.seek(0)
        total += sum(file.read())
    with tempfile.TemporaryDirectory() as directory:
        open(os.path.join(directory, "empty"), "x").close()
    path = os.path.join(tempfile.gettempdir(), "state")
    with netCDF4.Dataset(f"{path}.nc", "a" if step % 3 != 1 else "w") as dataset:
        dataset.createVariable(f"step{step}", "i4")[...] = step
        total += len(dataset.variables)
    with contextlib.closing(sqlite3.connect(f"{path}.db")) as database, database:
        database.execute("CREATE TABLE IF NOT EXISTS steps (step)")
        database.execute("INSERT INTO steps VALUES (?)", (step,))
        return total + database.execute("SELECT sum(step) FROM steps").fetchone()[0]


def finish_rank():
    resources.close()
