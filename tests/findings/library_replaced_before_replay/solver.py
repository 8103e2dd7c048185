"""Rank 0 copies two kernel libraries in turn, calls each, and commits the sum of their results."""

import _ctypes
import ctypes
import os
import shutil
import sys
import time

import tidemark


def run_kernel(kernel_index, scenario):
    library_path = "./loaded.so" if scenario == "replace" else f"./loaded{kernel_index}.so"
    shutil.copyfile(f"../kernel{kernel_index}.so", library_path)
    library = ctypes.CDLL(library_path)
    value = library.get_value()
    _ctypes.dlclose(library._handle)
    if scenario == "remove":
        os.remove(library_path)
    return value


with tidemark.Worker() as worker:
    total = tidemark.map_array("total", (), "int64")
    tidemark.wait_barrier()
    if worker.rank == 0:
        values = [run_kernel(kernel_index, sys.argv[1]) for kernel_index in (1, 2)]
        print("READY")
        while not os.path.exists("continue"):
            time.sleep(0.02)
        total += sum(values)
    tidemark.wait_barrier()
    if worker.rank == 1:
        print("total", total)
