# Checking reads of undeclared cells

**Problem.** An undeclared cell in a page with declared ones holds a signaling NaN. An independent check showed jobs that ended with status 0 after
copying such a cell to a file, reading it as an integer, or skipping it with `numpy.nansum`. So did comparisons under `TDM_ALLOW_INVALID_OPERATIONS`, and in threads that the trap had not reached.

**Decision.** No single check is both exact and affordable, so there are five, and a [precondition](../../docs/guide/tiled-arrays.md#the-precondition) for the rest.

| Check | Finds | Cost |
|---|---|---|
| The array starts at an offset that puts the first or last declared byte on a page boundary | Every operation on a whole array, and every symmetric stencil that is too wide in the first row | None. The array is aligned only to its elements |
| The output functions compare their range with the declaration | Every direct copy to a file | A search per page |
| Each page fault compares its address with the declaration | The first access to each chunk in each interval | A search |
| The first 16,384 accesses are single steps, after each of which the windows fault again | Any use of an undeclared cell in a small test, or early in a step | About 0.3 s per rank, once: a step takes 20 µs in a virtual machine |
| Each page fault unmasks the invalid exception in its thread | Threads that blocked signals or reset their environment | None |

An interval may spend half of the remaining steps, because the initialization would otherwise spend them all. `TDM_CHECK_ALL_ACCESSES` removes the budget.
Twice that budget made the tests of tiled arrays too slow on a loaded machine. A replay makes no steps.

The x87 unit has its own mask, which I first left set, so a `long double` on a second thread hid the read. Its trap leaves the instruction without a result, and can [repeat it](../bugs/invalid-operation-blames-cell.md) only if no other has run since.
Deferring the report gave a program that had freed its array 0 instead of NaN, so that trap otherwise ends the job at once.

With `--check-races`, each interval gets 1,024 steps, and a read of a halo cell is reported to the race detector as a read of its edge.

## Copies in output

A copy keeps the payload, so once an array is mapped, all output is searched. Typed entry points need only the marker: gfortran's transfer functions, `H5Dwrite`,
NetCDF's `NC3_put_vara`, and reductions. They precede byte swapping, shuffling and compression. Libraries that are loaded later are redirected when the process next opens a file for writing,
because a wrapper of `dlopen` would change the search path of its caller.

Untyped bytes match by chance. The marker alone matched 1,040 times in 16 GiB of random bytes, and the 4 bytes of a `float` 3 times. With the exact set of undeclared
locations it is calculated at once per terabyte for 2 million cells, which would still end a correct job with large output. So a single match counts only
where a number is likely, and otherwise two are needed. Two adjacent `float`s are one fixed pattern of 8 bytes.

## Rejected, all by reasoning

| Option | Reason |
|---|---|
| Audits with a second poison | They sample four commits per checkpoint, so they miss the final output, which is where these reads occur. `nansum` skips every NaN, so the second poison would have to be a plausible number |
| Single steps in all pages at an edge, always | Every page of a column strip is at an edge, and a step costs four orders of magnitude more than an access |
| Some steps in every interval | They would always sample the first cells of the loop, and no debugger could ever attach |
| Compact arrays without an undeclared margin | A wide stencil would read the next row, which is a plausible number |
| Hardware watchpoints | There are four, of 8 bytes each, and containers refuse `perf_event_open` |
| Capstone for the size of an access | It lacks much of AVX-512, and adds 6 MB to each checkpoint. The prefixes and the opcode suffice |
| Checking all elements of a vector by default | `memcmp` and strided loops load elements that they ignore, so correct jobs would end. For the same reason, the fault address of a masked instruction is not trusted |
