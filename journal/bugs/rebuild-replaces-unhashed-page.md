# A rebuild could replace acknowledged bytes silently

Finding: `k01_rebuild_replaces_unhashed_page`, by the tester of known issues (a model).

- **Symptom.** Under `--replication replay`, a committed `RDRAND` value was another one after a crash, with status 0.
- **Cause.** A commit hashed 1/32 of its omitted pages.
- **Fix.** It hashes all of them, so a rebuild that differs ends the job. Each checkpoint also scans newly loaded code for the encodings of
  `RDRAND` and `RDSEED`. A match is an event in every interval, so the rank sends diffs and takes commit checkpoints.
- **Open.** Generated code, three cryptographic libraries, which GDAL and Python load, and the other sources in `docs/reference/system-calls.md`. A difference from
  those is a reported loss.
- **Cost.** One more pass over the written pages, and one over the code.
- **Failed attempt.** A plain search for the three bytes matched `tidemark-flood`, GDAL and OpenBLAS, in negative displacements. The scan skips those.
- **Test.** The finding's script.
