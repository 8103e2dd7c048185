# An aligned vector load was refused for elements that it ignores

Finding: `blas_copy_of_tile_is_refused`, from the tester of the clients, a model.

**Symptoms.** OpenBLAS's `scopy` of a row of the rank's own tile ended the job, and named an undeclared cell.

**Cause.** Its kernel rounds the address down to 16 bytes. The check of the first accesses allowed unused elements only at the end of a vector.

**Fix.** A vector load that is aligned to its size needs only one declared element, except with `TDM_CHECK_ALL_ACCESSES`. The poison still reveals a use of the others.

**Cost.** None measured.

**Tests.** The finding, `RightDeclaration.UnusedElementsOfAVectorAreAccepted` and `WrongDeclaration.AlignedVectorWithoutADeclaredCellIsRefused`.
