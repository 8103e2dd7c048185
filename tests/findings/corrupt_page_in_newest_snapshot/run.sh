#!/bin/bash
# A job writes two snapshots, and one byte of a page of the newer one changes. The resume must use
# the older one. `run.sh control` truncates the part instead.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
start_job job.log --nodes 3 --snapshot-directory snapshots -- ./program
wait_until 30 grep -q starting job.log && sleep 1 || { cat job.log; finish_test 2 "NOT REACHED: no start"; }
older_barrier=$(take_snapshot); newer_barrier=$(take_snapshot)
stop_processes
[[ -n $older_barrier && -n $newer_barrier ]] || finish_test 2 "NOT REACHED: no two snapshots"
part_path=$(ls -S snapshots/barrier-"$newer_barrier"-*.part | head -1)
if [[ $mode == control ]]; then
  truncate -s 100 "$part_path"
else
  printf '\xa5' | dd of="$part_path" bs=1 seek=0 conv=notrunc status=none
fi
touch stop
start_job job.log --nodes 3 --resume snapshots -- ./program
wait_for_job
cut -c 1-300 job.log
((job_status == 0)) && grep -q "starting at barrier $older_barrier\$" job.log && finish_test 0 "PASS: the job resumed from the older snapshot"
grep -q "starting at barrier $newer_barrier\$" job.log && finish_test 2 "NOT REACHED: the changed byte is not used"
finish_test 1 "BUG: the resume ended with status $job_status, although the older snapshot is intact"
