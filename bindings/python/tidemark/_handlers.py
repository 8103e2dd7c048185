"""Identifies the exception handlers in which the calling thread runs."""

import dis
import inspect
import sys
from collections.abc import Iterator
from types import FrameType


def _iterate_cleanup_offsets(frame: FrameType) -> Iterator[int]:
    """Yields the bytecode offset of the cleanup block of each handler that `frame` is executing."""
    # The exception table exists from Python 3.11.
    entries = getattr(dis.Bytecode(frame.f_code), "exception_entries", ())
    bytecode = frame.f_code.co_code
    offset = frame.f_lasti
    while entry := next((entry for entry in entries if entry.start <= offset < entry.end), None):
        # A handler begins with PUSH_EXC_INFO, and its cleanup block with COPY.
        source, target = (dis.opname[bytecode[index]] for index in (offset, entry.target))
        if source != "PUSH_EXC_INFO" and target == "COPY":
            yield entry.target
        offset = entry.target


class HandlerState:
    """The exception being handled, and the active `except`, `finally` and `with` handlers."""

    def __init__(self) -> None:
        self._exception = sys.exc_info()[1]
        self._handlers: set[tuple[int, int]] = set()
        frame = None if self._exception is None else inspect.currentframe()
        while frame is not None:
            self._handlers.update((id(frame), offset) for offset in _iterate_cleanup_offsets(frame))
            frame = frame.f_back

    def has_raised_since(self, earlier_state: "HandlerState") -> bool:
        """A bare `raise` changes neither the exception nor its traceback, only the handlers."""
        return self._exception is not None and not (
            self._exception is earlier_state._exception
            and self._handlers <= earlier_state._handlers
        )
