# The test of `--unavailable-timeout`

`calls_fail_after_unavailable_timeout` stopped rank 0 before a release, killed the other node, and expected `TDM_ERROR_UNAVAILABLE` from ranks 0
and 1. It did not control rank 1. In one full check that rank was waiting for a page, so it printed `accessing shared memory at ...: unavailable`
and exited, and recorded no status. That is the intended behaviour, because a memory access has no return value. The manual did not say so, and now does.

Two tests replace it, with the same options and assertions. In `release_and_barrier_fail_after_unavailable_timeout` rank 1 is in a barrier, and in
`release_and_acquire_fail_after_unavailable_timeout` it is before an acquire. The old test reached one of these at random. The workload has the new breakpoint `acquire`.

## Review

A tester (a model) that did not write the change accepts it. The old test was wrong: it required a status from a rank that could be in a page fault.
The new tests keep the options and every assertion. In both, ranks 0 and 1 access no absent page between their breakpoint or arrival and the failing
call. Each passed three times in each of the three fault suites, on a loaded machine.
