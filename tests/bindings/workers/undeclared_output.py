"""With 2 workers. Rank 0 outputs a copy of a gauge cell in every form.

Only the form in the first argument, if any, gets a cell of rank 1 instead.
"""

import importlib
import os
import sys

import numpy as np

import tidemark

# More than the single steps of one interval.
CHECKED_ACCESS_COUNT = 9000


def write_bytes(*parts):
    descriptor = os.open("output", os.O_WRONLY | os.O_CREAT)
    os.writev(descriptor, parts)
    os.close(descriptor)


def embed_value(gauge, size):
    """Returns `size` numbers, of which only the last is the gauge."""
    numbers = np.zeros(size, gauge.dtype)
    numbers[-1:] = gauge
    return numbers


def write_hdf5(gauge, selection=None):
    import h5py  # Libraries may be loaded after the array is mapped.
    with h5py.File("output.h5", "w") as file:
        dataset = file.create_dataset("depth", (5000,), gauge.dtype, compression="gzip",
                                      shuffle=True)
        dataset.write_direct(embed_value(gauge, 5000), selection, selection)


def write_netcdf(gauge, file_format):
    import netCDF4
    with netCDF4.Dataset("output.nc", "w", format=file_format) as file:
        file.set_auto_maskandscale(False)
        file.createDimension("time", 5000)
        file.createVariable("depth", gauge.dtype, "time", zlib=True)[:] = embed_value(gauge, 5000)


def write_compressed(gauge, module_name):
    module = importlib.import_module(module_name)
    numbers = embed_value(gauge, 5000).repeat(2).tobytes()
    with module.open("output.compressed", "wb") as file:
        file.write(numbers)
    with module.open("output.compressed") as file:
        assert file.read() == numbers


def write_region(gauge):
    region = tidemark.map_array("series", 1, gauge.dtype)
    region[:] = gauge
    write_bytes(region)


# Each function gets the gauge as an array of one number of 8 bytes, and of 4.
FORMS = {
    "small": lambda double, single: write_bytes(b"header", double),
    "fwrite": lambda double, single: embed_value(double, 5000).tofile("output"),
    "swapped": lambda double, single: write_bytes(
        bytes(5003) + double.repeat(2).byteswap().tobytes()),
    "single": lambda double, single: write_bytes(bytes(5001) + single.repeat(2).tobytes()),
    "single_fwrite": lambda double, single: embed_value(single, 9).tofile("output"),
    "region": lambda double, single: write_region(double),
    "sum": lambda double, single: tidemark.contribute_values(0, tidemark.Reduction.SUM, double),
    "broadcast": lambda double, single: tidemark.broadcast_array(0, embed_value(double, 5000)),
    "hdf5": lambda double, single: write_hdf5(single),
    "hdf5_selection": lambda double, single: write_hdf5(double, np.s_[1::2]),
    "netcdf4": lambda double, single: write_netcdf(single, "NETCDF4"),
    "netcdf3": lambda double, single: write_netcdf(single, "NETCDF3_CLASSIC"),
    "zlib": lambda double, single: write_compressed(double, "gzip"),
    "bzip2": lambda double, single: write_compressed(single, "bz2"),
    "xz": lambda double, single: write_compressed(double, "lzma"),
}

with tidemark.Worker() as worker:
    tiling = tidemark.Tiling("grid", (3, 8), np.s_[:, 4 * worker.rank:4 * worker.rank + 4])
    arrays = [tiling.map_array(np.dtype(kind).name, kind) for kind in (np.float64, np.float32)]
    if worker.rank == 0:
        for array in arrays:
            for _ in range(CHECKED_ACCESS_COUNT):
                array[1, 0] = 1
        own_gauges = [array[1, 3:4].copy() for array in arrays]
        other_gauges = [array[1, 6:7].copy() for array in arrays]
        if sys.argv[1:]:
            FORMS[sys.argv[1]](*other_gauges)
        for write_form in FORMS.values():
            write_form(*own_gauges)
        write_hdf5(other_gauges[0], np.s_[::2])
        write_bytes(np.random.default_rng(1).bytes(32 << 20), np.full(9, np.nan))
        print("passed")
