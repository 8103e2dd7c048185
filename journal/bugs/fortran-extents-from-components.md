# tdm_map_array mapped another shape if its extents were components

Finding: `fortran_extents_from_components`, by the tester of the clients (a model).

- **Symptom.** `tdm_map_array('depth', depth, axes%cell_count)` mapped 1 x 40 cells instead of 40 x 60, without an error.
- **Cause.** gfortran drops the offset and stride of such a section when it passes it to a `class(*)` array.
- **Fix.** `extents` and `lower_bounds` are integer arrays, with a specific procedure for each combination of 32 and 64 bits.
- **Cost.** The module has four times as many specific procedures, and compiles in 8.7 s instead of 3.3 s (`gfortran -O2`, one run each on a busy machine).
- **Failed attempts.** `contiguous`, `target`, an explicit shape and an assumed rank all got the same wrong elements.
- **Tests.** The finding's script, and `Fortran.SharesAllRanksWithBounds`.
