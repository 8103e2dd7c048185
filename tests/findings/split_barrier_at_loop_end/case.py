"""Rank 1 starts again in main, where its first second half is not that of its last arrival."""

from split_barrier_loops import compare_restarts

TRAILING_LOOP = "loop read update advance begin end repeat"
SPANNING_LOOP = "loop read update end advance begin repeat end"
INNER_BARRIER = "arrival_phase read update end"

compare_restarts(
    {
        f"map {TRAILING_LOOP}": [1, 2],
        f"assign map {TRAILING_LOOP}": [1, 2],
        f"map {SPANNING_LOOP} map {TRAILING_LOOP}": [1, 2, 3, 4],
        f"map map {SPANNING_LOOP} {SPANNING_LOOP}": [2],
        f"map {SPANNING_LOOP} " * 3: [4, 6],
        f"assign map loop {INNER_BARRIER} {INNER_BARRIER} advance repeat": [1, 2, 3, 4],
        "assign map loop read update end arrival_phase advance repeat end": [1, 2],
    }
)
