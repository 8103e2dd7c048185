"""NumPy arrays in distributed shared memory that survives the loss of a machine.

Any thread may access the arrays. One thread at a time calls the synchronization functions, which
act for the whole worker.
"""

from ._errors import (
    Error,
    InvalidArgumentError,
    OutOfMemoryError,
    UnavailableError,
    WorkerLostError,
)
from ._partitions import Layout, partition_grid, partition_indices
from ._progress import Progress
from ._reductions import (
    Reduction,
    broadcast_array,
    contribute_integer,
    contribute_integers,
    contribute_location,
    contribute_value,
    contribute_values,
    get_broadcast,
    get_integer_reduction,
    get_integer_reductions,
    get_location,
    get_reduction,
    get_reductions,
)
from ._regions import allocate_array, free_memory, free_region, map_array, map_heap, view_array
from ._synchronization import Condition, Lock, arrive_at_barrier, complete_barrier, wait_barrier
from ._tiles import IndexList, Tiling, copy_tiled_array
from ._worker import Worker

__all__ = [
    "Condition",
    "Error",
    "IndexList",
    "InvalidArgumentError",
    "Layout",
    "Lock",
    "OutOfMemoryError",
    "Progress",
    "Reduction",
    "Tiling",
    "UnavailableError",
    "Worker",
    "WorkerLostError",
    "allocate_array",
    "arrive_at_barrier",
    "broadcast_array",
    "complete_barrier",
    "contribute_integer",
    "contribute_integers",
    "contribute_location",
    "contribute_value",
    "contribute_values",
    "copy_tiled_array",
    "free_memory",
    "free_region",
    "get_broadcast",
    "get_integer_reduction",
    "get_integer_reductions",
    "get_location",
    "get_reduction",
    "get_reductions",
    "map_array",
    "map_heap",
    "partition_grid",
    "partition_indices",
    "view_array",
    "wait_barrier",
]
