"""Loads libtidemark, and converts its statuses to exceptions."""

import contextlib
import ctypes
import functools
import os
import sys
from pathlib import Path
from typing import Any, Iterator

from ._errors import ERROR_TYPES, Error, InvalidArgumentError

_LIBRARY_NAME = "libtidemark.so.0"
_ARRAY_REDUCTION_TYPES = [ctypes.c_uint32, ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t]
_ARGUMENT_TYPES: dict[str, list[Any]] = {
    "tdm_init_worker": [ctypes.c_uint],
    "tdm_map_array": [ctypes.c_char_p, ctypes.c_void_p, ctypes.c_void_p],
    "tdm_contribute_value": [ctypes.c_uint32, ctypes.c_int, ctypes.c_double],
    "tdm_get_reduction": [ctypes.c_uint32, ctypes.c_int, ctypes.c_void_p],
    "tdm_contribute_values": _ARRAY_REDUCTION_TYPES,
    "tdm_get_reductions": _ARRAY_REDUCTION_TYPES,
    "tdm_contribute_integers": _ARRAY_REDUCTION_TYPES,
    "tdm_get_integer_reductions": _ARRAY_REDUCTION_TYPES,
    "tdm_contribute_location": [ctypes.c_uint32, ctypes.c_int, ctypes.c_double, ctypes.c_int64],
    "tdm_get_location": [ctypes.c_uint32, ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p],
    "tdm_broadcast_bytes": [ctypes.c_uint32, ctypes.c_void_p, ctypes.c_size_t],
    "tdm_get_broadcast_size": [ctypes.c_uint32, ctypes.c_void_p],
    "tdm_get_broadcast": [ctypes.c_uint32, ctypes.c_void_p, ctypes.c_size_t],
    "tdm_partition_indices": [
        ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_void_p
    ],
    "tdm_partition_grid": [
        ctypes.c_void_p, *[ctypes.c_size_t] * 2, *[ctypes.c_int] * 3, *[ctypes.c_void_p] * 2
    ],
    "tdm_declare_tiling": [
        ctypes.c_char_p, ctypes.c_size_t, ctypes.c_void_p, ctypes.c_uint, ctypes.c_void_p
    ],
    "tdm_get_stored_range": [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_void_p, ctypes.c_void_p],
    "tdm_map_tiled_array": [
        ctypes.c_char_p, ctypes.c_void_p, ctypes.c_int, ctypes.c_size_t, ctypes.c_void_p
    ],
    "tdm_gather_cells": [*[ctypes.c_void_p] * 3, ctypes.c_size_t],
    "tdm_copy_tiled_array": [ctypes.c_void_p] * 2,
    "tdm_acquire_lock": [ctypes.c_uint64],
    "tdm_try_acquire_lock": [ctypes.c_uint64, ctypes.c_int64],
    "tdm_release_lock": [ctypes.c_uint64],
    "tdm_wait_condition": [ctypes.c_uint64, ctypes.c_uint64, ctypes.c_int64],
    "tdm_signal_condition": [ctypes.c_uint64],
    "tdm_broadcast_condition": [ctypes.c_uint64],
    "tdm_map_position": [ctypes.c_char_p, ctypes.c_void_p],
    "tdm_begin_phase": [ctypes.c_void_p, ctypes.c_int64, ctypes.c_void_p],
    "tdm_end_phase": [ctypes.c_void_p],
    "tdm_advance_step": [ctypes.c_void_p],
    "tdm_free_region": [ctypes.c_char_p],
    "tdm_map_heap": [ctypes.c_size_t],
    "tdm_allocate_memory": [ctypes.c_size_t, ctypes.c_void_p],
    "tdm_free_memory": [ctypes.c_void_p],
}


def _list_ancestor_executables() -> Iterator[Path]:
    """Starts at the parent process, and omits other users' processes and execute-only programs."""
    process_id = os.getppid()
    try:
        while True:
            with contextlib.suppress(PermissionError):
                yield Path(os.readlink(f"/proc/{process_id}/exe"))
            status = Path(f"/proc/{process_id}/stat").read_bytes()
            process_id = int(status.rpartition(b")")[2].split()[1])
    except OSError:
        return


def _find_library() -> str:
    """Prefers the library of the node that started this worker, whose protocol it shares."""
    if path := os.environ.get("TIDEMARK_LIBRARY"):
        return path
    for executable in _list_ancestor_executables():
        if executable.name != "tidemark":
            continue
        for directory_pattern in ("lib*", "lib/*-linux-*"):
            for library in executable.parent.parent.glob(f"{directory_pattern}/{_LIBRARY_NAME}"):
                return str(library)
    return _LIBRARY_NAME


@contextlib.contextmanager
def export_variable(name: str, value: str) -> Iterator[None]:
    """Passes `value` to libtidemark in the environment, for the duration of the block."""
    os.putenv(name, value)
    try:
        yield
    finally:
        os.unsetenv(name)


@functools.cache
def load_library() -> ctypes.CDLL:
    """Loads the library on first use, so that the package can be imported outside a job."""
    # It tells libtidemark that the script has run code before this import.
    script_name = os.path.basename(sys.argv[0]) if sys.argv else ""
    try:
        with export_variable("TIDEMARK_SCRIPT", script_name):
            library = ctypes.CDLL(_find_library())
    except OSError as error:
        raise Error(
            f"{error}; start the program with `tidemark run [options] -- python3 PROGRAM`, "
            f"or set TIDEMARK_LIBRARY to the path of {_LIBRARY_NAME}"
        ) from None
    for name, argument_types in _ARGUMENT_TYPES.items():
        getattr(library, name).argtypes = argument_types
    library.tdm_get_barrier_count.restype = ctypes.c_uint64
    library.tdm_get_error_message.restype = ctypes.c_char_p
    return library


def check_status(status: int) -> int:
    """Returns `status` unless it is an error."""
    if status < 0:
        message = load_library().tdm_get_error_message().decode(errors="replace")
        raise ERROR_TYPES.get(status, Error)(message)
    return status


def check_unsigned(description: str, value: int, bit_count: int = 64) -> int:
    """Returns `value` if it fits the C type, to which ctypes would truncate it silently."""
    if not 0 <= value < 1 << bit_count:
        raise InvalidArgumentError(f"{description} is {value}; expected 0 to 2**{bit_count} - 1")
    return value


# Loading the library replaces a restarted process with its checkpoint. The statements between the
# import and the first call, which may truncate files, must not run again. The first process loads
# it here too, so that the library sees the same working directory in both.
if "TIDEMARK_CHANNEL" in os.environ:
    # The first call reports the error.
    with contextlib.suppress(Error):
        load_library()
