# Another host's own files stood in silently

Findings: `untracked_local_file_is_read_on_other_host`, `truncated_local_file_is_restored_on_other_host`, `rewritten_local_file_loses_fortran_rank`
and `netcdf_probe_loses_rank`, by a tester of the clients; `committed_command_output_on_other_host` and `refilled_work_file_loses_rank`, by testers
of earlier fixes; `closed_local_file_on_other_host`, by reading. All were models.

- **Symptom.** On another host, a rank continued without a file that it had written, or with the contents from before its truncation, and the job
  exited with 0. Other ranks were lost although they needed nothing of the old file.
- **Cause.** The table of local outputs had only logged writes, and only a host for each. It guarded only `open` and reads, and guessed which `open` was a probe.
- **Fix.** The table has each thread's changes, removals and directories, with a file's status at its `close`. `unlogged_outputs.cpp` adds mappings, the
  setup, and the files that a command line names. On another host, `lost_files.cpp` answers from the table whatever needs no contents, and loses the rank
  otherwise. An `open` gets a placeholder, which serves `fstat` and the 8 bytes that netCDF reads before it replaces a file. That replaces the guess, which
  also let `fopen("r+")` with a fallback to `"w+"` lose the contents silently.
- **Rejected.** Forgiving a failed `O_RDONLY` before a replacement: a program that accumulates a total makes the same calls. Refusing each local file that is
  newer than the job after any subprocess: that loses ranks whose wrappers copy inputs. Scanning a subprocess's directories: that takes other ranks' files.
- **Cost, not measured.** One `fstat` per write. About 250 bytes per changed local path, in memory and in each of its records. One read of each local file
  that the setup or a command has created, and two of a writable mapping's file on tmpfs. One `lstat` per entry after each subprocess. A rank whose thread or
  setup has written a cache is now lost when it reads that on another host.
- **Still open.** `subprocess_local_file_on_other_host` and `shorter_refill_loses_rank`, which need the calls of the subprocess.
- **Tests.** The findings' scripts, `local_file_of_command_on_other_host` and `local_file_status_on_other_host`. `netcdf_probe_loses_rank` needs conda-forge's netCDF, so CI has its calls as `signature_probe`.

## The operands of a command

- **Symptom.** On another host, `cat FILE` and `cp -r DIRECTORY` ran without the rank's files, and the job exited with 0. So did a rank whose command had
  written to `$TMPDIR/FILE`. A rank was lost after `cd DIRECTORY; rm -f FILE`.
- **Fix.** `command_syntax.cpp` splits a script of `sh -c` into commands, and expands environment variables. A lost file that is an operand, and that the
  command has not written, loses the rank when the command ends. An `rm -f` counts in a list with only `;` or only `&&`, if that has exited with 0.
- **Cost.** A rank is lost although its command may have ignored the operand. Each word's path is resolved twice, which was not measured.
- **Rejected.** An empty file or a dangling link at each lost path, to observe a script's calls: `cp` or `mv` would replace a shared file with it.
- **Tests.** `command_reads_lost_local_file`, `compound_removal_loses_rank`, and `output_by_variable` in `local_file_of_command_on_other_host`.

## The first attempt

Commits d200a55 and 84e1558 were undone, because a tester of that change, a model, found six regressions. Their scripts guard the present fix, and that of
bug-open-copy-differs-on-other-host.md.

| Script | Regression | Correction |
|---|---|---|
| `failed_directory_rename_moves_local_files` | A wrong result after a rename that failed with `EXDEV` | Update the table only after success |
| `file_identity_changes_at_close` | A wrong result, because the identity ended with the restored descriptor | A table that outlives `close` |
| `write_overflows_small_thread_stack` | `SIGSEGV` without a fault | Cache the host's ID |
| `unchanged_mapped_input_loses_rank` | A writable mapping counted as a change | Compare the change time, or on tmpfs a hash, at the checkpoint |
| `refilled_work_file_loses_rank` | A truncation kept the entry. Its case with a subprocess failed without those commits too | Clear it at size 0 |
| `abandoned_listing_loses_rank` | An unfinished listing lost the rank at once | Fail only at the next `getdents` |
