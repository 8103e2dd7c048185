# `tdm_gather_cells` ignored a stride, and refused 8-byte integers

Findings: `fortran_gather_ignores_stride` and `fortran_tiles_refuse_8_byte_integers`, from the tester of the clients, a model.

**Symptoms.** A gather into an associate name of a section overwrote other elements, with status 0. The manual's example did not compile with `-fdefault-integer-8`.

**Cause.** gfortran 12 makes no copy of an associate name for a `contiguous` argument. The bounds and `is_periodic` had the module's default kinds.

**Fix.** The buffer has an assumed shape, with one procedure per rank from 0 to 7 and per kind of bounds. These pass it on to the `contiguous` argument, which the compiler copies correctly.
One assumed-rank procedure crashed gfortran 12, and `is_contiguous` is absent from gfortran 8. The other procedures of the module already take assumed shapes.

**Cost.** None at run time. A buffer of assumed rank, or of a rank above 7, no longer compiles.

**Tests.** The findings, and `TiledArrays.WorkFromFortran`.
