# A removed `__pycache__` with other files than bytecode blocked a resume

Finding: `rollback_refuses_removed_numba_cache`, by the tester of the operator's tools (a model).

- **Symptom.** The resume was refused, because the directory of a Numba cache file that the job had removed was missing.
- **Cause.** The directory had no undo records, but only its names with `.pyc` were exempt too.
- **Fix.** No name in a `__pycache__` has records, which the rollback's plan had assumed already.
- **Test.** The finding.
