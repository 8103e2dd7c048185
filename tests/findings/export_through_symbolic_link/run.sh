#!/bin/bash
# `tidemark export` fails on a corrupt page. Its --output is a symbolic link to an earlier export.
# `run.sh control` names the earlier export directly.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
start_job job.log --nodes 3 --snapshot-directory snapshots -- ./program
wait_until 30 grep -q starting job.log
[[ -n $(take_snapshot) ]] || finish_test 2 "NOT REACHED: no snapshot"
stop_processes
tidemark export snapshots --region values --output values.npy && cp values.npy expected.npy || finish_test 2 "NOT REACHED: no export"
ln -s values.npy latest.npy
for part in snapshots/*.part; do printf corrupt | dd of="$part" bs=1 seek=100 conv=notrunc status=none; done
tidemark export snapshots --region values --output "$([[ $mode == control ]] && echo values.npy || echo latest.npy)" &&
  finish_test 2 "NOT REACHED: the export succeeded"
cmp -s values.npy expected.npy && finish_test 0 "PASS: the earlier export is unchanged"
finish_test 1 "BUG: the earlier export has $(stat -c %s values.npy) bytes instead of $(stat -c %s expected.npy)"
