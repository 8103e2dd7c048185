"""Usage: scenarios.py FUNCTION. Rank 0 prints "passed" if all assertions hold."""

import concurrent.futures
import contextlib
import ctypes
import faulthandler
import sys
import tempfile
import unittest

import numpy as np

import tidemark

assert_raises = unittest.TestCase().assertRaisesRegex


def share_arrays(worker):
    count = worker.worker_count
    record_type = np.dtype([("count", np.int32), ("height", np.float64)])
    grid = tidemark.map_array("grid", (count, 3000))
    columns = tidemark.map_array("grid", (3000, np.int64(count)), order="F")
    flags = tidemark.map_array("flägs", count, bool)
    records = tidemark.map_array("records", [count], record_type)
    total = tidemark.map_array("total", (), np.int64)
    grid[worker.rank] = worker.rank + 1
    flags[worker.rank] = True
    records[worker.rank] = (worker.rank, 0.5)
    with tidemark.Lock(2**64 - 1, np.int32(3), 3) as lock:
        assert not lock.has_owner_died
        total += 1
    tidemark.wait_barrier()
    assert (columns == np.arange(1, count + 1)).all() and flags.all() and total == count
    assert records.tolist() == [(rank, 0.5) for rank in range(count)]
    assert (worker.barrier_count, worker.restart_count) == (1, 0)


def share_among_threads(worker):
    cells = tidemark.map_array("cells", (worker.worker_count, 100000, 4))
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        for step in range(6):
            views = cells[(worker.rank + step) % worker.worker_count].T
            list(pool.map(lambda view: np.add(view, 1, out=view), views))
            tidemark.wait_barrier()
    assert (cells == 6).all()


def enable_faulthandler(worker):
    faulthandler.enable()
    share_among_threads(worker)


def dereference_null(worker):
    enable_faulthandler(worker)
    print("shared")
    ctypes.string_at(0)


def transfer_files(worker):
    cells = tidemark.map_array("cells", (2, 100000))
    if worker.rank == worker.worker_count - 1:
        cells[0] = np.arange(100000)
    tidemark.wait_barrier()
    if worker.rank == 0:
        with tempfile.TemporaryFile() as file:
            np.save(file, cells[0].copy())
            file.seek(0)
            cells[1] = np.load(file)
    tidemark.wait_barrier()
    assert (cells == np.arange(100000)).all()


def refuse_arguments(worker):
    tidemark.map_array("cells", 4)
    for arguments, text in [
        (("cells", 5), "cells"),
        (("cells", 0), "size is 0"),
        (("cells", (-2, -2)), "extent of region 'cells' is -2"),
        (("cells", (2**60 + 2, 2)), "size of region 'cells'"),
        (("cells", 4, object), "Python objects"),
        (("cells\0", 4), "null character"),
    ]:
        with assert_raises(tidemark.InvalidArgumentError, text):
            tidemark.map_array(*arguments)
    with assert_raises(TypeError, "float"):
        tidemark.map_array("cells", 4.0)
    with assert_raises(tidemark.OutOfMemoryError, "large"):
        tidemark.map_array("large", 2**50)
    with assert_raises(ValueError, "lock_id is -1"):
        tidemark.Lock(-1)
    with assert_raises(tidemark.InvalidArgumentError, "41"):
        tidemark.Lock(41).release()
    progress = tidemark.Progress(worker)
    assert progress.begin_phase(2)
    with assert_raises(tidemark.InvalidArgumentError, "phase 2 is below 3"):
        progress.begin_phase(2)


def free_positions(worker):
    total = tidemark.map_array("total", (), np.int64)
    for name in ("first", "second"):
        progress = tidemark.Progress(worker, name)
        if progress.begin_phase(0):
            with tidemark.Lock(0):
                total += 1
        tidemark.free_region(name)
        progress.finish_step()
    assert total == 2 * worker.worker_count
    with assert_raises(tidemark.InvalidArgumentError, "has been freed"):
        progress.begin_phase(0)


def lock_inside_handler(worker):
    total = tidemark.map_array("total", (), np.int64)
    try:
        raise KeyError
    except KeyError:
        with tidemark.Lock(0):
            total += 1
    tidemark.wait_barrier()
    assert total == worker.worker_count


def release_inside_handler(worker):
    total = tidemark.map_array("total", (), np.int64)
    lock = tidemark.Lock(0)
    try:
        raise KeyError
    except KeyError as error:
        lock.acquire()
        try:
            with contextlib.suppress(KeyError):
                raise error
            total += 1
        finally:
            with contextlib.nullcontext():
                lock.release()
    tidemark.wait_barrier()
    assert total == worker.worker_count


def exit_early(worker):
    if worker.rank == 0:
        print("passed")
    sys.exit(0)


def write_half_in_with(pair):
    with tidemark.Lock(1), tidemark.Lock(2):
        pair[0] = 1
        raise KeyError("incomplete")


def write_half_before_finally(pair):
    lock = tidemark.Lock(1)
    lock.acquire()
    try:
        pair[0] = 1
        raise KeyError("incomplete")
    finally:
        lock.release()


def write_half_before_bare_raise(pair):
    lock = tidemark.Lock(1)
    try:
        raise KeyError("incomplete")
    except KeyError:
        lock.acquire()
        try:
            pair[0] = 1
            raise
        finally:
            lock.release()


def write_half_before_outer_finally(pair):
    lock = tidemark.Lock(1)
    try:
        raise KeyError("incomplete")
    except KeyError as error:
        lock.acquire()
        pair[0] = 1
        raise error
    finally:
        lock.release()


def write_half_in_stack_callback(pair):
    def write_half():
        pair[0] = 1
        raise KeyError("incomplete")

    lock = tidemark.Lock(1)
    with contextlib.ExitStack() as stack:
        lock.acquire()
        stack.callback(lock.release)
        stack.callback(write_half)


def exit_in_phase(worker):
    pairs = tidemark.map_array("pairs", (worker.worker_count, 2))
    if tidemark.Progress(worker).begin_phase(0):
        pairs[worker.rank, 0] = 1
        sys.exit(0)


def exit_after_phase(worker):
    progress = tidemark.Progress(worker)
    assert progress.begin_phase(0)
    if sys.argv[2] == "release":
        with tidemark.Lock(0):
            pass
    elif sys.argv[2] == "wait_barrier":
        tidemark.wait_barrier()
    else:
        getattr(progress, sys.argv[2])()
    exit_early(worker)


def exit_in_critical_section(worker):
    with tidemark.Lock(worker.rank):
        sys.exit(0)


def exit_after_acquire(worker):
    tidemark.Lock(worker.rank).acquire()
    sys.exit(0)


def raise_exception(worker):
    if worker.rank == 1:
        raise KeyError("unhandled")


def interrupt_critical_section(worker):
    """Rank 1 tries to commit half a critical section, then pauses until its node is killed."""
    pair = tidemark.map_array("pair", 2)
    if worker.rank == 1 and worker.restart_count == 0:
        with assert_raises(KeyError, "incomplete"):
            globals()[sys.argv[2]](pair)
        lock = tidemark.Lock(1)
        for function in (tidemark.wait_barrier, lock.acquire, lock.release, worker.finalize):
            with assert_raises(tidemark.InvalidArgumentError, "cannot commit"):
                function()
        print("paused")
        ctypes.CDLL(None).pause()
    tidemark.wait_barrier()
    with tidemark.Lock(1):
        assert pair.tolist() == [0, 0]


with tidemark.Worker(restartable=True) as own_worker:
    globals()[sys.argv[1]](own_worker)
if own_worker.rank == 0:
    print("passed")
