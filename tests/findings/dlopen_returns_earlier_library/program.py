#!/usr/bin/python3
"""Compiles each kernel in a temporary directory, and loads it with ctypes."""
import ctypes
import os
import subprocess
import tempfile
import time

import tidemark

KERNEL_COUNT = 4


def compile_kernel(value):
    with tempfile.TemporaryDirectory(dir=".") as directory:
        path = f"{directory}/kernel-{value}.so"
        source = f"int get_value(void) {{ return {value}; }}"
        command = ["cc", "-shared", "-xc", "-", "-o", path]
        subprocess.run(command, input=source, text=True, check=True)
        return ctypes.CDLL(path)


with tidemark.Worker() as worker:
    kernels = []
    if worker.rank == 1:
        kernels += [compile_kernel(value) for value in range(KERNEL_COUNT)]
    for _ in range(3):
        tidemark.wait_barrier()
    if worker.rank == 1:
        print("ready")
        while not os.path.exists(os.environ["CONTINUE_PATH"]):
            time.sleep(0.01)
    tidemark.wait_barrier()
    if worker.rank == 1:
        kernels += [compile_kernel(KERNEL_COUNT + value) for value in range(KERNEL_COUNT)]
        print("result:", *(kernel.get_value() for kernel in kernels))
