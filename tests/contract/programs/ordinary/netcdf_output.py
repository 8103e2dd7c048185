"""Writes one NetCDF-4 file per step, and imports a module in the last step."""

import netCDF4
import numpy

RANK = None


def run_step(step):
    with netCDF4.Dataset(f"step{step}.{RANK}.nc", "w") as dataset:
        dataset.createDimension("x", 100)
        dataset.createVariable("depth", "f8", "x")[:] = numpy.arange(100) * step
    if step < 6:
        return step
    import statistics
    return statistics.median([1, RANK, step])
