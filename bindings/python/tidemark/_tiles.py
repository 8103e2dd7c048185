"""Tiled arrays, of which each rank declares the cells that it writes and reads."""

import ctypes
import operator
from dataclasses import dataclass
from typing import Any, Optional, Sequence, Union

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from ._arrays import convert_integers
from ._errors import InvalidArgumentError
from ._library import check_status, check_unsigned, load_library
from ._regions import Order, _call_for_address, _convert_shape, _encode_name, view_array

# The values of tdm_element_kind and of tdm_tiling_flag.
_ELEMENT_KINDS = {"f": 2, "c": 3}
_FORTRAN_ORDER, _COMPACT, _ALLOW_INVALID_OPERATIONS, _CHECK_ALL_ACCESSES = 1, 2, 4, 8
_RESERVE_HALO = 16


class _Dimension(ctypes.Structure):
    """The C type tdm_tile_dimension."""

    _fields_ = [
        *((name, ctypes.c_size_t) for name in ("extent", "begin", "end", "halo_width")),
        ("is_periodic", ctypes.c_int),
        ("indices", ctypes.c_void_p),
        ("owned_count", ctypes.c_size_t),
        ("ghost_count", ctypes.c_size_t),
    ]


@dataclass(frozen=True)
class IndexList:
    """A rank's owned and ghost elements of a mesh."""

    owned: ArrayLike
    ghosts: ArrayLike = ()


def _convert_slice(subject: str, indices: slice, extent: int) -> range:
    result = range(*indices.indices(extent))
    if result.step < 0:
        raise InvalidArgumentError(f"{subject} has {indices}; expected a positive step")
    return range(result.start, max(result.start, result.stop), result.step)


def _check_length(subject: str, values: Sequence[Any], dimension_count: int) -> None:
    if len(values) != dimension_count:
        raise InvalidArgumentError(
            f"{subject} has {len(values)} elements; expected one per dimension, {dimension_count}"
        )


class Tiling:
    """Declares this rank's tile, with a slice or an IndexList per dimension. Collective.

    `halo_width` and `periodic` apply to the slices, and are one value or one per dimension.
    """

    def __init__(
        self,
        name: str,
        shape: Sequence[int],
        tile: Sequence[Union[slice, IndexList]],
        halo_width: Union[int, Sequence[int]] = 0,
        *,
        periodic: Union[bool, Sequence[bool]] = False,
        order: Order = "C",
        compact: bool = False,
        reserve_halo: bool = False,
        allow_invalid_operations: bool = False,
        check_all_accesses: bool = False,
    ) -> None:
        if order not in ("C", "F"):
            raise InvalidArgumentError(f"Tiling: order is {order!r}; expected 'C' or 'F'")
        self.shape = tuple(_convert_shape(f"tiling {name!r}", shape))
        self._order = order
        count = len(self.shape)
        _check_length("Tiling: tile", tile, count)
        widths = np.broadcast_to(halo_width, count)
        periodic_flags = np.broadcast_to(periodic, count)
        dimensions = (_Dimension * count)()
        index_arrays = []
        for dimension, extent, part, width, is_periodic in zip(
            dimensions, self.shape, tile, widths, periodic_flags
        ):
            dimension.extent = extent
            if isinstance(part, IndexList):
                owned, ghosts = (
                    convert_integers("Tiling: IndexList", indices, np.uint64).ravel()
                    for indices in (part.owned, part.ghosts)
                )
                index_arrays.append(np.concatenate([owned, ghosts]))
                dimension.indices = index_arrays[-1].ctypes.data
                dimension.owned_count, dimension.ghost_count = owned.size, ghosts.size
                continue
            indices = _convert_slice("Tiling: tile", part, extent)
            if indices.step != 1:
                raise InvalidArgumentError(f"Tiling: tile has {part}; expected the step 1")
            dimension.begin, dimension.end = indices.start, indices.stop
            dimension.halo_width = check_unsigned("Tiling: halo_width", operator.index(width))
            dimension.is_periodic = bool(is_periodic)
        flags = _FORTRAN_ORDER * (order == "F") | _COMPACT * bool(compact)
        flags |= _ALLOW_INVALID_OPERATIONS * bool(allow_invalid_operations)
        flags |= _CHECK_ALL_ACCESSES * bool(check_all_accesses)
        flags |= _RESERVE_HALO * bool(reserve_halo)
        self._handle = _call_for_address(
            load_library().tdm_declare_tiling, _encode_name(name), count, dimensions, flags
        )
        # The indices of the whole array that each dimension of this rank's arrays has.
        self.stored_ranges = tuple(self._get_stored_range(number) for number in range(count))

    def _get_stored_range(self, dimension: int) -> range:
        begin, end = ctypes.c_ssize_t(), ctypes.c_ssize_t()
        check_status(load_library().tdm_get_stored_range(
            self._handle, dimension, ctypes.byref(begin), ctypes.byref(end)))
        return range(begin.value, end.value)

    def map_array(self, name: str, dtype: DTypeLike = np.float64) -> NDArray[Any]:
        """Maps the tiled array `name`, with the shape of `stored_ranges`."""
        element_type = np.dtype(dtype)
        if element_type.kind not in _ELEMENT_KINDS or not element_type.isnative:
            raise InvalidArgumentError(
                f"dtype of tiled array {name!r} is {element_type}; expected a float or a complex"
            )
        address = _call_for_address(
            load_library().tdm_map_tiled_array, _encode_name(name), self._handle,
            _ELEMENT_KINDS[element_type.kind], element_type.itemsize)
        shape = [len(indices) for indices in self.stored_ranges]
        return view_array(address, shape, element_type, self._order)

    def gather_cells(
        self, array: NDArray[Any], slices: Optional[Sequence[slice]] = None
    ) -> NDArray[Any]:
        """Returns a copy of any ranks' cells. `array` is a result of this tiling's map_array."""
        slices = [slice(None)] * len(self.shape) if slices is None else slices
        _check_length("gather_cells: slices", slices, len(self.shape))
        if array.shape != tuple(map(len, self.stored_ranges)):
            raise InvalidArgumentError("gather_cells: array is no whole array of this tiling")
        ranges = [_convert_slice("gather_cells: slices", *pair) for pair in zip(slices, self.shape)]
        bounds = np.array([(each.start, each.stop, each.step) for each in ranges], np.uint64)
        cells = np.empty([len(indices) for indices in ranges], array.dtype, self._order)
        check_status(load_library().tdm_gather_cells(
            array.ctypes.data, bounds.ctypes.data, cells.ctypes.data, cells.nbytes))
        return cells


def copy_tiled_array(source: NDArray[Any], destination: NDArray[Any]) -> None:
    """Fills this rank's tile of `destination` from `source`, which may have another tiling."""
    check_status(load_library().tdm_copy_tiled_array(source.ctypes.data, destination.ctypes.data))
