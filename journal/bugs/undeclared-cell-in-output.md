# A copy of an undeclared cell reached a file as NaN

Findings: `undeclared_gauge_is_written_as_nan` and `fortran_write_stores_undeclared_cells`, from the tester of the clients, a model.

**Symptoms.** A gauge in another rank's tile was written as NaN, with status 0.

**Cause.** The output functions checked only addresses in a tiled array. A program's or a library's copy raises no exception.

**Fix.** Output and contributions are searched for the NaN's payload, also at the entry points of libgfortran, HDF5 and NetCDF; see [the decision](../decisions/tile-checks.md#copies-in-output).
The redirections held after a kill and a restart, with Debian's and conda-forge's h5py and netCDF4.

**Compressed output.** `compressed_undeclared_cell_is_nan`, from the developer of those checks, a model, saved the copy with `numpy.savez_compressed`. The input that `deflate`, `BZ2_bzCompress` and `lzma_code`
consume is now searched like untyped output.

**A single `float`** (`lone_undeclared_cell_is_nan`). The exact bits of the poison are now an error in an output of 4 bytes, and in an `fwrite` of up to 4 KiB of such items. No valid `float` has them.
A correct program with a tiled array is ended by mistake once per 2^32 random integers that it writes in such calls (computed).

**Remaining.** `undeclared_cell_in_record_is_nan`, and the other encodings that it lists. Two matches anywhere in a call were considered for buffered records, and rejected by calculation:
the lower half of one `double` in 2^32 matches, and symmetric fields repeat their values, so a correct job would end once per 32 GiB of those.

**Cost.** Only in ranks that have mapped a tiled array. In three alternating runs, a `write` of 256 MiB to memory took 0.15 to 0.18 s instead of 0.07 to 0.08,
and the same through h5py 0.34 s instead of 0.20 to 0.23. Most of that was the filter's false matches: it compared two bytes, so 2% of the
128-byte steps of random numbers were examined offset by offset. It now compares three, and prefetches. Searching 256 MiB takes 0.02 s instead of 0.07,
and that `write` took 0.18 to 0.24 s on a loaded machine, against 0.23 to 0.29 before and 0.17 to 0.22 without a search.

Tiled tiles of 512 MiB with 16 workers once took 5.16 s after these fixes and 4.77 s before, on 32 idle cores. On four cores that did not repeat:
processor seconds, profiles and the counts of system calls were equal, as were the processor seconds with each commit's own benchmark program.

**Tests.** The findings, `TiledArrays/UndeclaredOutput.*`, `TiledArrays.FortranWritesNoUndeclaredCell` and `TiledArrays.OutputOfDeclaredCellsIsAccepted`.
