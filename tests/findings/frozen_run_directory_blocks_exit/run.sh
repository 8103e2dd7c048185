#!/bin/bash
# The file system of the run directory is frozen when the program finishes. The control thaws it first.
source "$(dirname "$0")/../support/common.sh"
require_commands fsfreeze mkfs.ext4
build_program "$support_directory/restartable_steps.c"
mount_freezable_disk 50M
mkdir disk/run && ln -s disk/run run
job_timeout_seconds=170 health_deadline_seconds=60
start_job job.log --nodes 3 -- ./program
wait_until_healthy 3
fsfreeze --freeze disk
[[ $mode == control ]] && fsfreeze --unfreeze disk
touch stop
has_job_exited() { ! kill -0 "${process_ids[-1]}"; }
wait_until 60 has_job_exited || { cat job.log; finish_test 1 "BUG: the launcher still runs 60 s after the last step"; }
wait_for_job
cat job.log
((job_status == 0)) || finish_test 1 "BUG: the finished job has status $job_status"
finish_test 0 "PASS: the job has exited"
