# Any invalid operation was blamed on an undeclared cell

Findings: `tiled_flood_always_fails`, from the tester of the flood application, a model. Another model, which tested as a user, met it with HDF5 1.14.3 and matplotlib.

**Symptoms.** A job with a tiled array ended with status 1 and named a cell that nobody had read. `tidemark-flood --tiled` and `--compact` always did, and no test ran them.

**Cause.** The check took every `FE_INVALID` for a use of poison. The flood report compares the NaN of each sea cell. HDF5 compares invalid `long double` numbers when it starts.

**Fix.** The handler of `SIGFPE` decodes the instruction and reads its source operands. If none is poison, the instruction runs as a single step with the exception masked,
so the program keeps its result and its flag, and later operations trap again. If one is, the error names the cell. An instruction that the decoder does not know still ends the job,
with a message that blames nothing. The flood report masks the exception, and random terrain allows it, only to save the time.
One random word in 16 million then looked like poison when it was stored in a tile, so the random scheme now avoids that NaN.

**Rejected, by reasoning.** Searching all registers for poison blames an ignored vector element, and misses an operand in memory. Leaving the exception masked after the
first unrelated operation hides a later comparison with poison. Capstone lacks much of AVX-512.

**Remaining.** An x87 instruction traps at the next one. It can be repeated only if that follows directly, as in HDF5; otherwise the job ends as before.
A thread whose flag an unrelated operation has left set can mask the exception, compare poison and unmask it itself, unnoticed.

**A regression.** The first version read the flag only if the exception was still masked at the synchronization. The tester of these fixes, a model, showed wrong counts with status 0
(`masked_use_of_undeclared_cell_is_missed`): a page fault had unmasked it, or `feupdateenv` had raised it again by dividing 0 by 0. Now a page fault reports a flag that was raised under the mask,
and a synchronization reports one that no examined operation explains. At first `feraiseexcept` only left the flag unexplained, so a later 0 / 0 hid it (`own_operation_hides_masked_cell_use`).
It now always ends the job, except where libgfortran raises an examined exception again at the end of a procedure (`ieee_module_makes_own_nan_fatal`).

It also swallowed a trap that the program enabled after the first mapping (`own_invalid_trap_is_swallowed`), so the two functions that do that are redirected. A direct write of `MXCSR` cannot be seen.
The same tester found that a later thread which blocks `SIGFPE` was killed by its own NaN, as before (`invalid_operation_kills_masked_thread`). That signal is now removed from new masks.

**Cost.** 19 to 25 µs per unrelated invalid operation on a loaded machine, each of which ended the job before. A rank warns after a million.

**Tests.** The finding, `RightDeclaration.InvalidOperationsWithoutAnUndeclaredCellAreAccepted`, `Tiles/OperandForm.*` and `TiledSolver.MatchesSerialRunWithRandomChanges`.
