"""Conversion of arguments to the arrays that libtidemark takes."""

from typing import Any

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from ._errors import InvalidArgumentError


def convert_unmasked(description: str, values: ArrayLike) -> NDArray[Any]:
    """Returns `values` as an array. NumPy alone would expose the data under a mask."""
    if np.ma.is_masked(values):
        raise InvalidArgumentError(f"{description} has masked elements; call its filled() first")
    return np.asarray(values)


def convert_integers(description: str, values: ArrayLike, dtype: DTypeLike) -> NDArray[Any]:
    """Returns `values` as a C-ordered array of `dtype`, if that changes none of them."""
    array = convert_unmasked(description, values)
    converted = np.ascontiguousarray(array, dtype) if array.dtype.kind in "biu" else None
    if array.size == 0:
        return np.empty(array.shape, dtype)
    if converted is None or not (np.can_cast(array.dtype, dtype) or (converted == array).all()):
        raise InvalidArgumentError(
            f"{description} has dtype {array.dtype}; expected integers that fit {np.dtype(dtype)}"
        )
    return converted
