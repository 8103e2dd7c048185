"""With 3 workers. Covers the limits and errors, and partitions of random grids."""

import unittest

import numpy as np

import tidemark
from tidemark import Layout, Reduction

MAX_LENGTH = 131072


def expect_error(pattern, function, *arguments):
    with unittest.TestCase().assertRaisesRegex(tidemark.InvalidArgumentError, pattern):
        function(*arguments)


def check_reductions(rank):
    shared = tidemark.map_array("values", (3, 2, 2))
    shared[rank] = [[rank, 1], [2, 3]]
    tidemark.contribute_values(0, Reduction.SUM, shared[rank].T)
    tidemark.contribute_values(1, Reduction.SUM, np.arange(MAX_LENGTH) * (rank + 1))
    tidemark.contribute_integer(0, Reduction.SUM, 2**60 + rank)
    tidemark.contribute_integers(0, Reduction.MAXIMUM, np.array([rank, 5], np.uint64))
    tidemark.contribute_integer(1, Reduction.SUM, 2**62)
    tidemark.contribute_location(0, Reduction.MINIMUM, -min(rank, 1), -rank)
    tidemark.broadcast_array(1, [rank])
    if rank == 0:
        tidemark.broadcast_array(0, np.arange(3, dtype=np.int16))
        tidemark.broadcast_array(2, [])
        tidemark.broadcast_array(3, np.arange(MAX_LENGTH))
    tidemark.wait_barrier()
    assert tidemark.get_reductions(0, Reduction.SUM, (2, 2)).tolist() == [[3, 6], [3, 9]]
    assert tidemark.get_reduction(0, Reduction.SUM) == 3
    sums = tidemark.get_reductions(1, Reduction.SUM, MAX_LENGTH)
    assert (sums == 6 * np.arange(MAX_LENGTH)).all()
    assert tidemark.get_integer_reduction(0, Reduction.SUM) == 3 * 2**60 + 3
    assert tidemark.get_integer_reductions(0, Reduction.MAXIMUM, 3).tolist() == [2, 5, -2**63]
    assert tidemark.get_location(0, Reduction.MINIMUM) == (-1, -2)
    assert tidemark.get_location(0, Reduction.MAXIMUM) == (-np.inf, -1)
    assert tidemark.get_broadcast(0, np.int16).tolist() == [0, 1, 2]
    assert tidemark.get_broadcast(2, float).size == 0
    assert (tidemark.get_broadcast(3, int) == np.arange(MAX_LENGTH)).all()
    expect_error("slot 1 is outside the range", tidemark.get_integer_reduction, 1, Reduction.SUM)
    expect_error("different broadcasts", tidemark.get_broadcast, 1, int)
    expect_error("no broadcast", tidemark.get_broadcast, 4, int)


def check_refusals():
    expect_error("no location", tidemark.contribute_location, 0, Reduction.SUM, 1, 1)
    for value in (1.5, 2**63, 2**64):
        expect_error("fit int64", tidemark.contribute_integer, 0, Reduction.SUM, value)
    expect_error("Python objects", tidemark.broadcast_array, 0, {})
    masked = np.ma.masked_equal([1, 2], 2)
    expect_error("masked elements", tidemark.contribute_values, 0, Reduction.SUM, masked)
    expect_error("masked elements", tidemark.contribute_integers, 0, Reduction.SUM, masked)
    expect_error("masked elements", tidemark.broadcast_array, 0, masked)
    too_long = np.zeros(MAX_LENGTH + 1)
    expect_error("count 131073 exceeds", tidemark.contribute_values, 0, Reduction.SUM, too_long)
    expect_error("size 1048584 exceeds", tidemark.broadcast_array, 0, too_long)
    for slot in range(8):
        tidemark.contribute_values(slot, Reduction.MINIMUM, too_long[1:])
    expect_error("TDM_MAX_CONTRIBUTION_SIZE", tidemark.broadcast_array, 0, too_long[:4])
    expect_error("offset 1 is negative", tidemark.partition_indices, [1, -1], 0, 2)
    expect_error("sum of weights exceeds", tidemark.partition_indices, [2**62] * 2, 0, 2)
    expect_error("part 2 is not", tidemark.partition_indices, [1], 2, 2)
    expect_error("fit uint8", tidemark.partition_grid, [[256]], Layout.ROWS, 0, 1)
    expect_error("expected 2 dimensions", tidemark.partition_grid, [1], Layout.ROWS, 0, 1)


def check_partitions():
    random = np.random.default_rng(1)
    assert tidemark.partition_indices([0] * 9, 1, 3) == slice(3, 6)
    for _ in range(30):
        shape = random.integers(1, 200, 2)
        is_wet = random.random(shape) < np.linspace(0, random.random(), shape[1])
        part_count = int(random.integers(1, 40))
        for layout in Layout:
            owner_counts = np.zeros(shape, int)
            for part in range(part_count):
                cells = tidemark.partition_grid(is_wet, layout, part, part_count)
                owner_counts[cells] += 1
                # Each cut misses its target by less than one row or column.
                assert abs(is_wet[cells].sum() - is_wet.sum() / part_count) <= shape.sum()
            assert (owner_counts == 1).all()


with tidemark.Worker() as worker:
    check_reductions(worker.rank)
    check_refusals()
    if worker.rank == 0:
        check_partitions()
        print("passed")
