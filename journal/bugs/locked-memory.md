# Locked memory ended or hung a worker

Findings: `mlockall_in_worker`, by the tester of the contracts, and `program_locks_part_of_shared_array`, by the tester of the paging (both
models).

- **Symptom.** After `mlockall`, a barrier failed with "MADV_DONTNEED: Invalid argument". After `mlock` of a part of an array, a worker faulted
  forever on the page before it.
- **Causes.** `madvise` refuses to discard locked pages. And it installs guard markers up to a locked mapping before it fails, so the worker did
  not know those markers.
- **Fix.** The library unlocks its own pages before it discards them, and removes the markers of a failed installation.
- **Cost.** Those pages of the library are no longer locked.
- **Tests.** The findings' scripts.
