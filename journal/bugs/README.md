# Bugs

Each file has one bug: who found it, its cause, its fix and its test. `tests/findings/states.txt` and the
[known issues](../../docs/reference/known-issues.md) have the present state. The rest of this page is an earlier account.

# The outcome of the fixes after b9f3803

The counts are of scripts in `tests/findings`, not of causes. Many later scripts show a regression of a fix, or the rest of a partly fixed bug
under another name. All testers and reviewers were models. A name in bold can end with status 0.

## Fixed

`tests/findings/states.txt` lists 517 scripts that pass, and each `bug-*.md` has a cause and its fix. CI does not run the 54 in the state `slow`.
Some scripts pass by a clear error, where the program was not promised to continue or its lost job has an open script.

## Tried, and failed or only partly fixed (33)

**`subprocess_local_file_on_other_host`**, **`removed_local_file_exists_on_other_host`**, **`changed_local_input_is_replaced`**,
**`wrapper_renames_unknown_output`**, **`unguarded_wrapper_destroys_output`**, **`wrapper_reads_stale_file`**,
**`truncation_keeps_wrapper_epilogue`**, **`filter_with_variable_width_repeats_lines`**, **`kill_during_setup_before_init`**,
**`per_rank_elements_after_worker_count_change`**, **`converted_text_scale_factor_ignored`**, **`unawaited_filter_loses_last_output`**,
**`untracked_local_path_on_other_host`**, **`unmarked_split_barrier_reads_next_value`**, `sanitized_program_in_script_fails`,
`power_loss_of_two_voters`, `sigterm_exit_leaves_new_file`, `sigterm_effect_outlives_worker`, `handler_backtrace_loses_rank`,
`sigterm_undo_after_unrelated_write`, `sigterm_handler_prints_and_exits`, `sigterm_undo_removes_equal_bytes`, `printed_openmp_sum`,
`split_barrier_restart_is_ambiguous`, `timed_acquires_exceed_call_log`, `append_to_mapped_file_loses_rank`, `equal_local_input_loses_rank`,
`thread_barrier_after_sleep_unprotects_rank`, `directory_listing_loses_rank`, `printing_subprocess_loses_rank`, `shorter_refill_loses_rank`,
`optional_local_cache_loses_rank`, `third_checkpoint_copy_unused`.

## Argued to have no fix (5)

**`fallback_to_main_without_position`**, **`restart_after_loss_of_all_markers`**, **`k06_node_output_repeated`**,
**`fortran_target_argument_is_copied`**, `k18_other_host_returns`.

## No fix was built (54)

There was no time for these, or the designs that were considered were rejected.

**`replaced_local_link_is_absent`**, **`longer_placeholder_replaces_rank_output`**, **`node_without_input_gives_end_of_file`**,
**`slurm_crash_loses_forwarded_output`**, **`move_leaves_unobserved_path_behind`**, **`interrupted_call_misjudges_other_change`**,
**`woken_child_writes_files`**, **`replaced_equal_output_on_fuse`**, **`transparent_proxy_restores_stale_quorum`**,
**`restart_loses_timer_overruns`**, **`restart_resets_memory_attributes`**, `held_rank_keeps_flock_of_moving_rank`,
`freed_regions_exhaust_addresses`, `finite_address_limit_exhausts_mappings`, `crash_with_firewalled_etcd_ports`, `crash_with_frozen_tmpdir`,
`external_etcd_restored_from_backup`, `separate_etcd_clusters_lose_job`, `sigterm_handler_in_barrier_changes_file`,
`output_after_signal_outside_wait`, `overwritten_output_on_fuse_loses_rank`, `restrictive_seccomp_filter_loses_rank`,
`unlinked_file_opened_twice`, `flock_and_reserved_lock_deadlock`, `filter_lacks_unlogged_output`, `filter_loses_output_before_init`,
`appending_filter_repeats_output`, `growing_filter_log_fails_job`, `shared_setup_log_fails_job`, `wrapper_input_read_before_init`,
`fortran_delete_loses_rank`, `late_firewall_on_etcd_ports`, `emptied_tmpdir_without_shared_mappings`, `snapshot_lost_with_one_local_disk`,
`paused_node_keeps_hdf5_lock`, `updated_host_mapping_loses_rank`, `named_semaphore_unprotects_rank`, `finished_rank_with_sigterm_is_lost`,
`sigterm_handler_on_thread_loses_rank`, `thread_heap_claims_change_addresses`, `changed_large_library_loses_rank`,
`moved_working_directory_loses_rank`, `remounted_output_loses_rank`, `file_shortened_under_unguarded_wrapper`,
`thread_seccomp_filter_unprotects_rank`, `unlinked_long_path_unprotects_rank`, `repeated_input_pause_loses_rank`,
`large_probes_saturate_slow_network`, `lock_waiter_blocks_withdrawal`, `sparse_extents_exceed_small_memory_limit`,
`stopped_job_drops_incomplete_line`, `xyz_with_separate_areas_is_refused`, `slurm_requeues_failed_program`,
`writer_thread_forces_full_checkpoints`.

The README's 36 [known issues without a test](../../docs/reference/known-issues.md) belong here too.
