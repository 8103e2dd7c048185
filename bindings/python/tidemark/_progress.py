"""Exactly-once execution for restartable programs."""

import ctypes

from ._library import check_status, check_unsigned, load_library
from ._regions import map_position
from ._synchronization import check_can_synchronize, set_phase_open, wait_barrier
from ._worker import Worker

_STEP = 0


class Progress:
    """A rank's position in shared memory: a step, and a phase within it.

    The position commits together with the writes of the phase, so a restarted rank skips exactly
    the phases whose writes survived. A commit that the position does not describe raises.
    """

    def __init__(self, worker: Worker, name: str = "tidemark.progress") -> None:
        """`name` is a region name. Consecutive loops use one Progress each, with distinct names."""
        position = map_position(name)
        self._address = position.ctypes.data
        # Indexing a memoryview is faster than indexing an array.
        self._position = position.data

    @property
    def step(self) -> int:
        """The number of steps that this rank has finished, including before restarts."""
        return self._position[_STEP]

    def begin_phase(self, phase: int) -> bool:
        """Returns whether `phase` has still to run. If so, the next commit marks it as complete.

        Therefore a phase makes all its shared writes before its first release or barrier.
        """
        check_unsigned("begin_phase: phase", phase, 63)
        should_run = ctypes.c_int()
        check_status(load_library().tdm_begin_phase(self._address, phase, ctypes.byref(should_run)))
        set_phase_open(bool(should_run))
        return bool(should_run)

    def end_phase(self) -> None:
        """Marks the end of a phase's block, so that later code cannot pass for a part of it."""
        check_status(load_library().tdm_end_phase(self._address))
        set_phase_open(False)

    def arrive_at_barrier(self) -> None:
        """The first half of a split barrier, which ends the current phase."""
        check_can_synchronize("Progress.arrive_at_barrier")
        check_status(load_library().tdm_begin_split_barrier())
        set_phase_open(False)

    def complete_barrier(self) -> None:
        """The second half, unless the rank has restarted since its arrival and so has passed."""
        check_can_synchronize("Progress.complete_barrier")
        check_status(load_library().tdm_end_split_barrier())

    def advance_step(self) -> None:
        """Ends the step without synchronization. The next release or barrier commits it."""
        check_status(load_library().tdm_advance_step(self._address))
        set_phase_open(False)

    def finish_step(self) -> None:
        """Ends the step with a barrier."""
        self.advance_step()
        wait_barrier()
