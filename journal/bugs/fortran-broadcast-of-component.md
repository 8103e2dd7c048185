# The manual's Fortran broadcast sent other bytes for a component

Finding: `fortran_broadcast_of_component_is_wrong`, from the tester of the clients, a model.

**Symptoms.** `tdm_broadcast_bytes(0, transfer(stations%speed, [0_int8]))` sent whole elements, with status 0.

**Cause.** gfortran 12's `TRANSFER` ignores the stride of a component, and the module had no broadcast without `TRANSFER`.

**Fix.** `tdm_broadcast_bytes` also takes real and integer arrays, and the manual uses that. The plugin [later repaired](gfortran-miscompiles-sections.md) the program's own `TRANSFER`.

**Cost.** None.

**Test.** The finding.
