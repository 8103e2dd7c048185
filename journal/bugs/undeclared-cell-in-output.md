# A copy of an undeclared cell reached a file as NaN

Findings: `undeclared_gauge_is_written_as_nan` and `fortran_write_stores_undeclared_cells`, from the tester of the clients, a model.

**Symptoms.** A gauge in another rank's tile was written as NaN, with status 0.

**Cause.** The output functions checked only addresses in a tiled array. A program's or a library's copy raises no exception.

**Fix.** Output and contributions are searched for the NaN's payload, also at the entry points of libgfortran, HDF5 and NetCDF; see [the decision](../decisions/tile-checks.md#copies-in-output).
The redirections held after a kill and a restart, with Debian's and conda-forge's h5py and netCDF4.

**Compressed output.** `compressed_undeclared_cell_is_nan`, from the developer of those checks, a model, saved the copy with `numpy.savez_compressed`. The input that `deflate`, `BZ2_bzCompress` and `lzma_code`
consume is now searched like untyped output.

**Remaining.** `lone_undeclared_cell_is_nan`, and the other encodings that it lists.

**Cost.** Only in ranks that have mapped a tiled array. In three alternating runs, a `write` of 256 MiB to memory took 0.15 to 0.18 s instead of 0.07 to 0.08,
and the same through h5py 0.34 s instead of 0.20 to 0.23.

**Tests.** The findings, `TiledArrays/UndeclaredOutput.*`, `TiledArrays.FortranWritesNoUndeclaredCell` and `TiledArrays.OutputOfDeclaredCellsIsAccepted`.
