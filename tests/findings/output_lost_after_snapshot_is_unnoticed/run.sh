#!/bin/bash
# Rank 1 has left an output on its host's own disk, and the job stops at a snapshot. That disk is lost, and the job resumes in main.
# In the control, another disk is lost.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
host_list=127.0.0.1,127.0.0.2,127.0.0.3
build_program "$source_directory/../output_on_failed_host_is_lost_at_resume/program.c"
start_hosts --snapshot-directory snapshots -- ./program
wait_until_healthy 3
wait_until 60 test -e written || finish_test 2 "NOT REACHED: no output"
timeout 60 tidemark snapshot --stop --run-directory run || { cat job.log; finish_test 2 "NOT REACHED: no snapshot"; }
wait_for_hosts
lost_index=$([[ $mode == control ]] && echo 2 || echo 1)
mount -t tmpfs none "disk-$lost_index"
cat /proc/sys/kernel/random/uuid >"boot-id-$lost_index"
touch stop
start_hosts --snapshot-directory snapshots --resume snapshots -- ./program
wait_for_hosts
cut -c 1-300 job.log
((job_status == 0)) && grep -qs 'depth 3' disk-*/result && finish_test 0 "PASS: the output exists"
((job_status == 1)) && grep -q 'unverified.*local/result' job.log && finish_test 0 "PASS: the job names the lost output"
((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 1 "BUG: status 0, and no host has the output"
