"""Identifies the exception handlers in which the calling thread runs."""

import contextlib
import dis
import functools
import inspect
import sys
from collections.abc import Iterator
from types import CodeType, FrameType
from typing import Optional

_SETUP_OPNAMES = ("SETUP_FINALLY", "SETUP_WITH", "SETUP_ASYNC_WITH")
_TERMINATOR_OPNAMES = ("JUMP_ABSOLUTE", "JUMP_FORWARD", "RAISE_VARARGS", "RERAISE", "RETURN_VALUE")


def _find_callback_wrapper() -> CodeType:
    """Returns the code of the function through which an `ExitStack` runs its callbacks."""
    codes: list[CodeType] = []
    with contextlib.ExitStack() as stack:
        stack.callback(lambda: codes.append(sys._getframe(1).f_code))
    return codes[0]


_CALLBACK_WRAPPER_CODE = _find_callback_wrapper()


@functools.lru_cache
def _map_active_handlers(code: CodeType) -> dict[int, tuple[int, ...]]:
    """Maps each bytecode offset to the offsets of its active handlers, in Python 3.9 and 3.10."""
    instructions = {instruction.offset: instruction for instruction in dis.get_instructions(code)}
    handlers_by_offset: dict[int, tuple[int, ...]] = {}
    worklist: list[tuple[int, tuple[int, ...]]] = [(0, ())]
    while worklist:
        offset, handlers = worklist.pop()
        instruction = instructions.pop(offset, None)
        if instruction is None:
            continue
        handlers_by_offset[offset] = handlers
        if instruction.opname in _SETUP_OPNAMES:
            worklist.append((instruction.argval, (*handlers, instruction.argval)))
        elif instruction.opcode in dis.hasjrel + dis.hasjabs:
            worklist.append((instruction.argval, handlers))
        elif instruction.opname in ("POP_EXCEPT", "END_ASYNC_FOR"):
            handlers = handlers[:-1]
        if instruction.opname not in _TERMINATOR_OPNAMES:
            worklist.append((offset + 2, handlers))
    return handlers_by_offset


def _iterate_cleanup_offsets(frame: FrameType) -> Iterator[int]:
    """Yields a bytecode offset that identifies each handler that `frame` is executing."""
    # The exception table exists from Python 3.11.
    if sys.version_info < (3, 11):
        yield from _map_active_handlers(frame.f_code).get(frame.f_lasti, ())
        return
    entries = getattr(dis.Bytecode(frame.f_code), "exception_entries", ())
    bytecode = frame.f_code.co_code
    offset = frame.f_lasti
    while entry := next((entry for entry in entries if entry.start <= offset < entry.end), None):
        # A handler begins with PUSH_EXC_INFO, and its cleanup block with COPY.
        source, target = (dis.opname[bytecode[index]] for index in (offset, entry.target))
        if source != "PUSH_EXC_INFO" and target == "COPY":
            yield entry.target
        offset = entry.target


def _list_stack_exceptions() -> list[BaseException]:
    """Returns the exceptions for which an `ExitStack` is running a callback on this thread.

    `sys.exc_info()` lacks one that an earlier callback of that stack has raised.
    """
    exceptions = []
    frame: Optional[FrameType] = sys._getframe(1)
    while frame is not None:
        if frame.f_code is _CALLBACK_WRAPPER_CODE:
            # Its parameters are those of `__exit__`.
            exception = frame.f_locals[frame.f_code.co_varnames[1]]
            if exception is not None:
                exceptions.append(exception)
        frame = frame.f_back
    return exceptions


class HandlerState:
    """The exception being handled, and the active `except`, `finally` and `with` handlers."""

    def __init__(self) -> None:
        self._exception = sys.exc_info()[1]
        self._stack_exceptions = _list_stack_exceptions()
        self._handlers: set[tuple[int, int]] = set()
        frame = None if self._exception is None else inspect.currentframe()
        while frame is not None:
            self._handlers.update((id(frame), offset) for offset in _iterate_cleanup_offsets(frame))
            frame = frame.f_back

    def has_raised_since(self, earlier_state: "HandlerState") -> bool:
        """A bare `raise` changes neither the exception nor its traceback, only the handlers."""
        earlier_ids = set(map(id, earlier_state._stack_exceptions))
        if not earlier_ids.issuperset(map(id, self._stack_exceptions)):
            return True
        return self._exception is not None and not (
            self._exception is earlier_state._exception
            and self._handlers <= earlier_state._handlers
        )
