# Fortran's real128 and x86's long double passed for one type

Finding: `real128_mapped_as_long_double`. The tester of the language bindings, a model, found it.

**Symptom.** A Python rank mapped a Fortran `real128` array as `numpy.float128`, and read zeros.

**Cause.** All bindings described both formats as a `TDM_REAL` of 16 bytes.

**Fix.** IEEE binary128 is the new `TDM_QUADRUPLE_REAL`. The library stores a `TDM_REAL` of 16 bytes as the format of its
platform's `long double`.

**Cost.** Snapshots name these types `quadruple` and `extended`, which earlier releases cannot read. The 16-byte `float` of
an earlier snapshot does not tell its format, and fits both.

**Tests.** The finding's script, and `common.ArrayType.WideRealsDifferUnlessAnEarlierSnapshotOmitsTheirFormat`.
