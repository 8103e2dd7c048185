# A rebuild could replace acknowledged bytes silently

Finding: `k01_rebuild_replaces_unhashed_page`, by the tester of known issues (a model).

- **Symptom.** Under `--replication replay`, a committed `RDRAND` value was another one after a crash, with status 0.
- **Cause.** A commit hashed 1/32 of its omitted pages.
- **Fix.** It hashes all of them, so a rebuild that differs ends the job.
- **Cost.** One more pass over the written pages.
- **Test.** The finding's script.
