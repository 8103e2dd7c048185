# Another host's own files stand in silently

Findings, all **open**: `untracked_local_file_is_read_on_other_host`, `truncated_local_file_is_restored_on_other_host`,
`open_file_changes_inode_on_other_host` and `directory_listing_skips_entries_on_other_host`, by a tester of the clients (a model).

- **Symptom.** On another host, a rank continues without a file that it has written, with the contents from before its truncation, with another
  inode number, or at another entry of a listing. The job exits with 0.
- **Cause.** The table of local outputs has only logged writes. A restore lets a copy stand in with its own `st_ino`, and with the old directory
  offset, which on ext4 is a hash with a seed per disk.
- **Tried, and undone.** Commits d200a55 and 84e1558 passed those four scripts, and `working_directory_remounted`. A tester of that change, a model,
  found six regressions, whose scripts now guard the next attempt. The corrections are untried.

| Script | Regression | Correction |
|---|---|---|
| `failed_directory_rename_moves_local_files` | A wrong result after a rename that failed with `EXDEV` | Update the table only after success |
| `file_identity_changes_at_close` | A wrong result, because the identity ended with the restored descriptor | A table that outlives `close` |
| `write_overflows_small_thread_stack` | `SIGSEGV` without a fault | Cache the host's ID |
| `unchanged_mapped_input_loses_rank` | A writable mapping counted as a change | Compare a hash at the unmapping |
| `refilled_work_file_loses_rank` | A truncation kept the entry. Its case with a subprocess fails without those commits too | Clear it at size 0 |
| `abandoned_listing_loses_rank` | An unfinished listing lost the rank at once | Fail only at the next `getdents` |
