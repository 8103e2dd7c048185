"""Membership of this process in the job."""

import faulthandler
import io
import os
import sys
from types import ModuleType, TracebackType
from typing import Optional

from ._library import check_status, export_variable, load_library
from ._synchronization import check_can_synchronize, record_active_exception, record_exception

_RESTARTABLE = 1
_RETURN_ERRORS = 2
_RESUMABLE = 4
_ANY_WORKER_COUNT = 8
_ALLOW_REPLAY = 16
_STDERR_DESCRIPTOR = 2


def _list_modules() -> list[str]:
    """Returns the files of the imported modules. Extension modules count as libraries instead."""
    # Any other access to an attribute would execute a lazily loaded module.
    paths = (
        object.__getattribute__(module, "__dict__").get("__file__")
        for module in list(sys.modules.values())
        if issubclass(type(module), ModuleType)
    )
    return [
        path
        for path in paths
        if isinstance(path, str) and not path.endswith(".so") and os.path.isfile(path)
    ]


class Worker:
    """Joins the job. One per process; as a context manager, it finalizes at the end of the block.

    If an exception leaves the block, it does not finalize: the process must then exit, which ends
    the job and discards the uncommitted writes.

    `allow_replay` is TDM_ALLOW_REPLAY, by default `not restartable`. A program that must continue
    after WorkerLostError passes False.
    """

    def __init__(self, *, restartable: bool = False, resumable: bool = False,
                 any_worker_count: bool = False, allow_replay: Optional[bool] = None) -> None:
        library = load_library()
        # An access outside any region then prints a Python traceback.
        if not faulthandler.is_enabled():
            faulthandler.enable(_STDERR_DESCRIPTOR)
        flags = _RETURN_ERRORS | (_RESTARTABLE if restartable else 0)
        flags |= _RESUMABLE if resumable else 0
        flags |= _ANY_WORKER_COUNT if any_worker_count else 0
        if allow_replay is None:
            allow_replay = not restartable
        flags |= _ALLOW_REPLAY if allow_replay else 0
        # A rank that starts again in main is refused if one of these files has changed.
        with export_variable("TIDEMARK_MODULES", "\n".join(_list_modules()) if restartable else ""):
            check_status(library.tdm_init_worker(flags))
        # Output goes to a pipe, where a failure would lose buffered lines.
        if isinstance(sys.stdout, io.TextIOWrapper):
            sys.stdout.reconfigure(line_buffering=True)
        self.rank: int = library.tdm_get_rank()
        self.worker_count: int = library.tdm_get_worker_count()
        self._is_finalized = False

    @property
    def restart_count(self) -> int:
        """How often this rank has been restarted. An automatic restart increases it."""
        return int(load_library().tdm_get_restart_count())

    @property
    def barrier_count(self) -> int:
        """The number of barriers that this rank has passed, including before restarts."""
        return int(load_library().tdm_get_barrier_count())

    def finalize(self) -> None:
        """The final barrier. Raises if an exception has left a critical section or a phase."""
        self._is_finalized = True
        record_active_exception()
        check_can_synchronize("Worker.finalize")
        check_status(load_library().tdm_finalize_worker())

    def __enter__(self) -> "Worker":
        return self

    def __exit__(
        self,
        exception_type: Optional[type[BaseException]],
        exception: Optional[BaseException],
        traceback: Optional[TracebackType],
    ) -> None:
        if exception is not None:
            record_exception()
        is_successful_exit = isinstance(exception, SystemExit) and exception.code in (None, 0)
        if not self._is_finalized and (exception is None or is_successful_exit):
            self.finalize()
