# The windows of successive tiled arrays reach the regions

Finding: `tiled_array_overlaps_regions`, by the tester of the clients and connectors (a model). It is open.

- **Symptom.** The first access to the sixth successive array of 48 GB ends the job with "File exists".
- **Cause, from reading.** Each window takes three times the array's size from the top of the shared range, and keeps
  those addresses after its free. Neither the windows nor the regions check the other's end.
- **Fix.** None was tried. The finding's `FINDING.md` has a proposal.
