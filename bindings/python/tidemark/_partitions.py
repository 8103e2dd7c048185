"""Partitions of nearly equal weight."""

import ctypes
import enum

import numpy as np
from numpy.typing import ArrayLike

from ._arrays import convert_integers
from ._errors import InvalidArgumentError
from ._library import check_status, check_unsigned, load_library

# The C type tdm_range.
_Range = ctypes.c_size_t * 2


class Layout(enum.IntEnum):
    ROWS = 0
    COLUMNS = 1
    TILES = 2


def _check_arguments(function: str, shape: tuple[int, ...], dimension_count: int,
                     part: int, part_count: int) -> None:
    if len(shape) != dimension_count:
        raise InvalidArgumentError(
            f"{function}: weights has the shape {shape}; expected {dimension_count} dimensions"
        )
    check_unsigned(f"{function}: part", part, 31)
    check_unsigned(f"{function}: part_count", part_count, 31)


def partition_indices(weights: ArrayLike, part: int, part_count: int) -> slice:
    """Returns the indices of `part`, for integer `weights`."""
    array = convert_integers("partition_indices: weights", weights, np.int64)
    _check_arguments("partition_indices", array.shape, 1, part, part_count)
    indices = _Range()
    check_status(load_library().tdm_partition_indices(
        array.ctypes.data, array.size, part, part_count, indices))
    return slice(indices[0], indices[1])


def partition_grid(
    weights: ArrayLike, layout: Layout, part: int, part_count: int
) -> tuple[slice, slice]:
    """Returns the rows and columns of `part`, for Boolean `weights` or integers up to 255."""
    array = convert_integers("partition_grid: weights", weights, np.uint8)
    _check_arguments("partition_grid", array.shape, 2, part, part_count)
    rows, columns = _Range(), _Range()
    check_status(load_library().tdm_partition_grid(
        array.ctypes.data, *array.shape, layout, part, part_count, rows, columns))
    return slice(rows[0], rows[1]), slice(columns[0], columns[1])
