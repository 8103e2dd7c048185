#!/usr/bin/python3
"""The Python version of solver.c.

A feature is a module with any of the hooks of feature.h. Its global variables VARIANT and, after
the initialization, RANK are set for it. run_step() returns an integer or None.
"""

import importlib
import os

import tidemark
from crash_points import reach_crash_point

STEP_COUNT = 6


def load_feature(entry):
    path, _, variant = entry.partition("=")
    feature = importlib.import_module(os.path.basename(path).removesuffix(".py"))
    feature.VARIANT = variant
    return feature


def run_hooks(name, *arguments):
    return [getattr(feature, name)(*arguments) for feature in features if hasattr(feature, name)]


features = [load_feature(entry) for entry in os.environ["CONTRACT_FEATURES"].split(";") if entry]
run_hooks("prepare_process")
reach_crash_point("setup")
with tidemark.Worker() as worker:
    reach_crash_point("init")
    values = tidemark.map_array("values", int(os.environ["TIDEMARK_WORKER_COUNT"]), "int64")
    for loaded_feature in features:
        loaded_feature.RANK = worker.rank
    with open(f"log.{worker.rank}", "a") as log_file:
        run_hooks("start_rank")
        total = worker.rank
        for step in range(1, STEP_COUNT + 1):
            results = [result or 0 for result in run_hooks("run_step", step)]
            values[worker.rank] = hash((total + step, *results)) % 2**32
            reach_crash_point(f"step{step}")
            tidemark.wait_barrier()
            reach_crash_point(f"barrier{step}")
            total += int(values.sum())
            print("step", step, "total", total, file=log_file, flush=True)
            print("rank", worker.rank, "step", step, "total", total, flush=True)
            reach_crash_point(f"output{step}")
            tidemark.wait_barrier()
        run_hooks("finish_rank")
    reach_crash_point("finish")
reach_crash_point("exit")
run_hooks("end_process")
