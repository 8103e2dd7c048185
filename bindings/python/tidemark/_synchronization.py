"""Locks, condition variables and barriers."""

import math
import operator
from types import TracebackType
from typing import Iterable, Optional, SupportsIndex

from ._errors import InvalidArgumentError
from ._handlers import HandlerState
from ._library import check_status, check_unsigned, load_library

_OWNER_DIED = 1
_TIMED_OUT = 2
_NO_TIMEOUT = -1

# An exception has left a critical section or a phase. The worker's uncommitted writes cannot be
# undone, and any commit would include them.
_has_incomplete_writes = False
# The handlers that were active at the acquire of each held lock.
_handlers_by_lock_id: dict[int, HandlerState] = {}
# Those at the start of a phase that neither a commit nor a call of Progress has ended.
_open_phase_handlers: Optional[HandlerState] = None


def set_phase_open(is_open: bool) -> None:
    global _open_phase_handlers
    _open_phase_handlers = HandlerState() if is_open else None


def record_exception() -> None:
    """An exception leaves the open phase and all critical sections, also those without a block."""
    global _has_incomplete_writes
    if _handlers_by_lock_id or _open_phase_handlers:
        _has_incomplete_writes = True


def _has_raised_since(earlier_states: Iterable[Optional[HandlerState]]) -> bool:
    """A `finally` clause runs as an exception handler."""
    state = HandlerState()
    return any(map(state.has_raised_since, filter(None, earlier_states)))


def record_active_exception() -> None:
    """Records the exception being handled if it has left the open phase or a critical section."""
    if _has_raised_since([_open_phase_handlers, *_handlers_by_lock_id.values()]):
        record_exception()


def check_can_synchronize(function_name: str) -> None:
    if _has_incomplete_writes:
        raise InvalidArgumentError(
            f"{function_name}: an exception left a phase or a critical section incomplete, "
            "so this worker cannot commit"
        )


def _convert_timeout(function_name: str, timeout_s: Optional[float]) -> int:
    """Returns milliseconds, rounded up."""
    if timeout_s is None or timeout_s * 1000 >= 1 << 63:
        return _NO_TIMEOUT
    if not timeout_s >= 0:
        raise InvalidArgumentError(f"{function_name}: timeout_s is {timeout_s}; expected 0 or more")
    return math.ceil(timeout_s * 1000)


def wait_barrier() -> None:
    """Commits, waits for all workers, and acquires their writes."""
    check_can_synchronize("wait_barrier")
    check_status(load_library().tdm_wait_barrier())
    set_phase_open(False)


def arrive_at_barrier() -> None:
    """The first half of a barrier: commits, and returns without waiting for the other workers."""
    check_can_synchronize("arrive_at_barrier")
    check_status(load_library().tdm_arrive_at_barrier())
    set_phase_open(False)


def complete_barrier() -> None:
    """The second half: waits for all workers, and acquires their writes."""
    check_can_synchronize("complete_barrier")
    check_status(load_library().tdm_complete_barrier())


class Lock:
    """One or more job-wide locks as a context manager. Objects with equal IDs are the same lock.

    Several locks are acquired in ascending order of ID, so that two objects cannot deadlock. The
    end of the block commits all of the worker's writes. If an exception leaves the block, it
    commits nothing and keeps the locks, and all later synchronization of this worker raises.
    """

    def __init__(self, lock_id: SupportsIndex, *other_lock_ids: SupportsIndex) -> None:
        lock_ids = {operator.index(value) for value in (lock_id, *other_lock_ids)}
        self._lock_ids = sorted(check_unsigned("Lock: lock_id", value) for value in lock_ids)
        #: Whether the last acquire reported TDM_OWNER_DIED.
        self.has_owner_died = False

    def acquire(self) -> None:
        """After an Error, the locks with lower IDs remain held: releasing them would commit."""
        check_can_synchronize("Lock.acquire")
        self.has_owner_died = False
        for lock_id in self._lock_ids:
            if check_status(load_library().tdm_acquire_lock(lock_id)) == _OWNER_DIED:
                self.has_owner_died = True
            _handlers_by_lock_id[lock_id] = HandlerState()

    def try_acquire(self, timeout_s: float = 0) -> bool:
        """Returns whether the lock, which has a single ID, was acquired within `timeout_s`."""
        timeout_ms = _convert_timeout("Lock.try_acquire", timeout_s)
        lock_id = self._get_single_id("Lock.try_acquire")
        check_can_synchronize("Lock.try_acquire")
        status = check_status(load_library().tdm_try_acquire_lock(lock_id, timeout_ms))
        self.has_owner_died = status == _OWNER_DIED
        if status != _TIMED_OUT:
            _handlers_by_lock_id[lock_id] = HandlerState()
        return status != _TIMED_OUT

    def _get_single_id(self, function_name: str) -> int:
        if len(self._lock_ids) != 1:
            raise InvalidArgumentError(
                f"{function_name}: the lock has the IDs {self._lock_ids}; expected one"
            )
        return self._lock_ids[0]

    def release(self) -> None:
        """Commits and releases, except in a handler for an exception raised since the acquire."""
        if _has_raised_since(map(_handlers_by_lock_id.get, self._lock_ids)):
            record_exception()
            return
        self._release_locks()

    def _release_locks(self) -> None:
        check_can_synchronize("Lock.release")
        for lock_id in self._lock_ids:
            check_status(load_library().tdm_release_lock(lock_id))
            _handlers_by_lock_id.pop(lock_id, None)
        set_phase_open(False)

    def __enter__(self) -> "Lock":
        self.acquire()
        return self

    def __exit__(
        self,
        exception_type: Optional[type[BaseException]],
        exception: Optional[BaseException],
        traceback: Optional[TracebackType],
    ) -> None:
        global _has_incomplete_writes
        if exception is None:
            # sys.exc_info() may have an exception that was suppressed inside the block.
            self._release_locks()
        else:
            _has_incomplete_writes = True


class Condition:
    """A job-wide condition variable, whose waiters hold `lock`, which has a single ID."""

    def __init__(self, condition_id: SupportsIndex, lock: Lock) -> None:
        self._condition_id = check_unsigned("Condition: condition_id", operator.index(condition_id))
        self._lock = lock
        self._lock_id = lock._get_single_id("Condition")

    def wait(self, timeout_s: Optional[float] = None) -> bool:
        """Commits, and waits without the lock. Returns False after a timeout.

        A failure anywhere in the job wakes all waiters, so test the predicate in a loop.
        """
        timeout_ms = _convert_timeout("Condition.wait", timeout_s)
        check_can_synchronize("Condition.wait")
        status = check_status(
            load_library().tdm_wait_condition(self._condition_id, self._lock_id, timeout_ms)
        )
        self._lock.has_owner_died |= status == _OWNER_DIED
        return status != _TIMED_OUT

    def notify(self) -> None:
        check_status(load_library().tdm_signal_condition(self._condition_id))

    def notify_all(self) -> None:
        check_status(load_library().tdm_broadcast_condition(self._condition_id))
