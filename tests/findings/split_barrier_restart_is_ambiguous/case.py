"""Rank 1 starts again in main, and reads a reduction before a second half that the library does not
expect.
"""

from split_barrier_loops import compare_restarts

SPANNING_LOOP = "loop read update end advance begin repeat end"

compare_restarts(
    {
        "map loop read end_after_step_0 update advance begin repeat end": [1],
        f"map map {SPANNING_LOOP} {SPANNING_LOOP}": [3],
    }
)
