# Tests changed by the classes of paths

The [decision](../decisions/paths-on-another-host.md) has the reasons.

## Scripts that rows replace

The rows are in `tests/contract/rows/paths.py`. Each compares all files, the output and the status with an undisturbed job.

| Deleted scripts | Old verdict | New verdict | Rows |
|---|---|---|---|
| `abandoned_listing_loses_rank` | exact | exact | `unused_local_input`; `large_listing` of `calls_in_tmpdir` |
| `tmpfs_listing_on_other_host` | exact | unverified; exact in `TMPDIR` and common directories | `local_listing`, `listing_in_tmpdir`, `common_listing` |
| `changed_local_input_is_replaced` | open, silent | unverified | `open_local_input`, `late_read_of_local_input` |
| `changed_setup_input_is_replaced`, `local_input_with_coarse_timestamps`, `written_local_file_taken_for_input` | exact or lost | unverified | `open_local_input` |
| `equal_local_input_loses_rank` | open, lost | exact with `--common-directory`. Its case `changed_later` violates that declaration | `copied_common_input` |
| `closed_local_file_on_other_host`, `truncated_local_file_is_restored_on_other_host`, `untracked_local_file_is_read_on_other_host`, `failed_directory_rename_moves_local_files` | exact or lost | unverified; exact in `TMPDIR` | `file_on_local_disk`, `calls_in_tmpdir` |
| `local_file_status_on_other_host`, `unneeded_local_file_loses_rank`, `stat_reports_removed_local_file`, `local_link_on_other_host`, `refilled_work_file_loses_rank` | exact or lost | unverified; exact in `TMPDIR` | `local_status`, `local_link`; their scenarios are those of `calls_in_tmpdir` and `commands_in_tmpdir` |
| `removed_local_file_exists_on_other_host`, `replaced_local_link_is_absent`, `untracked_local_path_on_other_host` | open, silent | unverified; exact in `TMPDIR` | `local_status`, `local_link`, `calls_in_tmpdir`, `commands_in_tmpdir` |
| `optional_local_cache_loses_rank`, `shorter_refill_loses_rank` | open, lost | unverified; exact in `TMPDIR` | `file_on_local_disk`, `calls_in_tmpdir`, `commands_in_tmpdir` |
| `command_reads_lost_local_file`, `compound_removal_loses_rank`, `conditional_removal_loses_rank`, `local_file_of_command_on_other_host`, `command_output_missing_on_other_host`, `committed_command_output_on_other_host` | exact or lost | unverified; exact in `TMPDIR` | `local_file_in_command`, `commands_in_tmpdir`, `command_in_tmpdir`, `mkdir_command` |
| `subprocess_local_file_on_other_host` | open, silent | unverified | `local_file_in_command`, `local_file_in_child` |
| `fortran_open_of_lost_file`, `rewritten_local_file_loses_fortran_rank` | exact or lost | unverified; exact in `TMPDIR` | `file_on_local_disk`, `fortran_scratch` |
| `fortran_delete_loses_rank` | open, lost | exact in `TMPDIR` | `fortran_scratch` |
| `fortran_input_on_local_disks`, `open_file_changes_inode_on_other_host`, `file_identity_changes_at_close` | exact | exact with `--common-directory` | `open_common_input`, `reopened_common_input` |
| `mapped_host_input_loses_printing_rank` | exact | exact with `--common-directory` | `common_mapping`, `local_mapping`, `reopened_common_input` |
| `unchanged_mapped_input_loses_rank` | exact | unverified; exact with `--common-directory` and a read-only mapping | `unchanged_common_mapping`, `common_mapping` |
| `recreated_local_file_loses_rank`, `netcdf_probe_loses_rank` | exact | unverified; exact in `TMPDIR` | `python_tempfile`; `signature_probe` of `calls_in_tmpdir` |
| `inode_numbers_differ_between_hosts`, `replaced_output_on_fuse` | exact, or lost after a replacement | unverified | `open_file_on_fuse`, `path_on_fuse` |
| `replaced_equal_output_on_fuse`, `overwritten_output_on_fuse_loses_rank` | open, silent and lost | unverified | `open_file_on_fuse` |
| `printing_subprocess_loses_rank` | open, lost | unverified | `uncommitted_printing_command`, `uncommitted_pipeline`, `running_command` |
| `interrupted_call_misjudges_other_change` | open, silent | Precondition 3 of `files.md`: its other writer is outside the job | `uncommitted_thread_change` and `uncommitted_pipeline` have the rank's own writers, and `concurrent_exclusive_create` other ranks |

## Changed tests

| Test | Old verdict | New verdict | Change |
|---|---|---|---|
| `move_leaves_unobserved_path_behind` | Open, silent | Fixed | The rank may move if the job is then unverified and names the path |
| `move_leaves_local_file_behind`, `move_leaves_setup_file_behind`, `short_pauses_move_unreplayable_rank`, and the users of `local_disks.sh` | Unchanged | Unchanged | `--common-directory` declares their working directory, which stands for a shared file system. Otherwise no rank would try to move |
| `dlopen_returns_earlier_library`, `directory_listing_skips_entries_on_other_host`, `directory_listing_loses_rank` | Unchanged | Unchanged | They also declare each host's copy of their inputs |
| `system_call_is_not_repeated` | A command that uses a descriptor left its rank unprotected | Its restart is unverified | The node now crashes in these three cases too, and the job must exit with 1 and name the cause |
| `CallLogTest.ReplayRefusesALogWithAnUnreplayableOperation` | The case `run_subprocess` failed the replay | Unverified | That case is `ALogThatEndsAtASubprocessIsUnverified` |
| `CallLogTest.AnotherHostRefusesALocalOutputFileButReadsALocalInput` | Each use of the rank's own local file failed the replay | Unverified, with the path. An open output still fails it | The harness declares the test's directory common, and exits at the first mark |
| Three tests of `Site`, and `SshLaunch.ArgumentsAndReportSurviveSshWithManagedEtcd` | Unchanged | Unchanged | `--common-directory` declares their working directory, of which the job would otherwise warn |

## Reviewed by a model that did not write the change

From the diffs, the rows and the descriptions of the deleted scripts: accepted with these corrections.

- No row repeated the deleted scripts' truncation, removal, link and directory rename in a common directory, the only class that still depends on a record of changes.
  `CHANGE_ROWS` has them now. The rename and the removal of a directory gave a wrong result with status 0, which is fixed.
- `unchanged_mapped_input_loses_rank` is unverified, not exact: `numpy.memmap` maps its input writable by default. The row is `unchanged_common_mapping`.
- `replaced_equal_output_on_fuse` had an open output, and its row an input. `open_output_on_fuse` has the output.
- A subprocess that changes a common file gives a wrong result with status 0. Precondition 1 of `files.md` excludes it.
- `device_number_after_move_to_other_host` and the users of `local_disks.sh` pass `--restore-prefix`. `accepts_lost_rank` also accepts an unverified job. The contract requires both.

Not checked: each variant of the deleted scripts against `file_scenarios.py`. Only the new rows were run.
