"""Reductions and broadcasts inside the barrier."""

import ctypes
import enum
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from ._arrays import convert_integers, convert_unmasked
from ._errors import InvalidArgumentError
from ._library import check_status, check_unsigned, load_library
from ._regions import Shape


class Reduction(enum.IntEnum):
    MINIMUM = 0
    MAXIMUM = 1
    SUM = 2


def contribute_value(slot: int, operation: Reduction, value: float) -> None:
    """Adds `value` to a reduction of the next barrier. It commits like a write."""
    check_unsigned("contribute_value: slot", slot, 32)
    check_status(load_library().tdm_contribute_value(slot, operation, value))


def get_reduction(slot: int, operation: Reduction) -> float:
    """Returns a result of the last completed barrier."""
    check_unsigned("get_reduction: slot", slot, 32)
    result = ctypes.c_double()
    check_status(load_library().tdm_get_reduction(slot, operation, ctypes.byref(result)))
    return result.value


def _pass_array(function: str, slot: int, operation: Reduction, array: NDArray[Any]) -> None:
    check_unsigned(f"{function}: slot", slot, 32)
    call = getattr(load_library(), f"tdm_{function}")
    check_status(call(slot, operation, array.ctypes.data, array.size))


def contribute_values(slot: int, operation: Reduction, values: ArrayLike) -> None:
    """Adds `values` to a reduction of float64, element by element in C order."""
    array = convert_unmasked("contribute_values: values", values)
    array = array.astype(np.float64, "C", casting="same_kind", copy=False)
    _pass_array("contribute_values", slot, operation, array)


def get_reductions(slot: int, operation: Reduction, shape: Shape) -> NDArray[np.float64]:
    """Returns the first elements of a result of the last completed barrier."""
    results = np.empty(shape, np.float64)
    _pass_array("get_reductions", slot, operation, results)
    return results


def contribute_integers(slot: int, operation: Reduction, values: ArrayLike) -> None:
    """Adds one integer or an array to a reduction of int64, element by element in C order."""
    array = convert_integers("contribute_integers: values", values, np.int64)
    _pass_array("contribute_integers", slot, operation, array)


def get_integer_reductions(slot: int, operation: Reduction, shape: Shape) -> NDArray[np.int64]:
    """Returns the first elements of a result of the last completed barrier."""
    results = np.empty(shape, np.int64)
    _pass_array("get_integer_reductions", slot, operation, results)
    return results


def contribute_integer(slot: int, operation: Reduction, value: int) -> None:
    contribute_integers(slot, operation, value)


def get_integer_reduction(slot: int, operation: Reduction) -> int:
    return int(get_integer_reductions(slot, operation, ()))


def contribute_location(slot: int, operation: Reduction, value: float, location: int) -> None:
    """Adds `value` to a minimum or maximum whose result includes its `location`."""
    check_unsigned("contribute_location: slot", slot, 32)
    location = convert_integers("contribute_location: location", location, np.int64).item()
    check_status(load_library().tdm_contribute_location(slot, operation, value, location))


def get_location(slot: int, operation: Reduction) -> tuple[float, int]:
    """Returns the extreme value of the last completed barrier, and its lowest location."""
    check_unsigned("get_location: slot", slot, 32)
    value, location = ctypes.c_double(), ctypes.c_int64()
    check_status(load_library().tdm_get_location(
        slot, operation, ctypes.byref(value), ctypes.byref(location)))
    return value.value, location.value


def broadcast_array(slot: int, values: ArrayLike) -> None:
    """Sends the bytes of an array, in C order, to all workers with the next barrier."""
    check_unsigned("broadcast_array: slot", slot, 32)
    array = np.ascontiguousarray(convert_unmasked("broadcast_array: values", values))
    if array.dtype.hasobject:
        raise InvalidArgumentError("broadcast_array: values has Python objects; pickle them first")
    check_status(load_library().tdm_broadcast_bytes(slot, array.ctypes.data, array.nbytes))


def get_broadcast(slot: int, dtype: DTypeLike) -> NDArray[Any]:
    """Returns a broadcast of the last completed barrier as a flat array."""
    check_unsigned("get_broadcast: slot", slot, 32)
    size = ctypes.c_size_t()
    check_status(load_library().tdm_get_broadcast_size(slot, ctypes.byref(size)))
    data = np.empty(size.value, np.uint8)
    check_status(load_library().tdm_get_broadcast(slot, data.ctypes.data, data.size))
    return data.view(dtype)
