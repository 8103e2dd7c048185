# The windows of successive tiled arrays reached the regions

Finding: `tiled_array_overlaps_regions`, by the tester of the clients and connectors (a model).

- **Symptom.** The first access to the sixth successive array of 48 GB ended the job with "File exists".
- **Cause.** Each window took three times the array's size from the top of the shared range, and kept
  those addresses after its free. Neither the windows nor the regions checked the other's end.
- **Fix.** Windows have the 1 TiB after the regions' range, and each alias another. A new window takes the next
  free addresses, cyclically. Checks in both directions were rejected: the root, which places regions, does not know the ranks' windows.
- **Cost.** The library reserves 4 TiB from `--base-address` instead of 1 TiB. Only mapped parts count against `ulimit -v`.
- **Tests.** The script, and `tiled_arrays_reuse_addresses`.
