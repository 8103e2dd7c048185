# Other ranks cannot open an HDF5 file that a paused predecessor has open

- Class: a failed call. Promise: R1; the manual states this limit.
- Trigger: rank 1 has a NetCDF-4 file open when its host is paused. Its successor closes the file, and rank 0 opens it.
- Expected: success. Actual: "NetCDF: HDF error".
- Cause: the paused process keeps its `flock`, which only the successor skips. `HDF5_USE_FILE_LOCKING=FALSE` for the whole job avoids
  that lock.
- Found by: reading, and shown by the auditor of the known issues (both models).
- Fix: none was attempted.
- Test: `paused_node_keeps_hdf5_lock`, in the state `open`.
