#!/bin/bash
# The snapshot directory of a program that changes no file is frozen after a snapshot. The control does not freeze it.
source "$(dirname "$0")/../support/common.sh"
health_deadline_seconds=60
mount_freezable_disk 512M
build_program "$source_directory/program.c"
start_job job.log --nodes 3 --snapshot-directory disk/snapshots --unavailable-timeout 3 -- ./program
wait_until_healthy 3
[[ -n $(take_snapshot) ]] || finish_test 2 "NOT REACHED: no snapshot"
[[ $mode == control ]] || fsfreeze --freeze disk
wait_until 15 grep -q 'was not renewed' job.log
fsfreeze --unfreeze disk 2>/dev/null
touch stop
wait_for_job
cut -c 1-200 job.log
((job_status == 0)) && finish_test 0 "PASS: the job has continued"
finish_test 1 "BUG: the job has ended with $job_status"
