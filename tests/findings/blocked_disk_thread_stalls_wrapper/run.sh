#!/bin/bash
# The worker of blocked_disk_thread_hides_exit_status, under a wrapper that only waits for it. This is the final state
# of third_checkpoint_copy_unused, without its timeouts.
source "$(dirname "$0")/../support/common.sh"
require_commands fsfreeze mkfs.ext4
compile_program cc -O1 -pthread "$source_directory/../blocked_disk_thread_hides_exit_status/program.c" -o program
mount_freezable_disk 16M
fsfreeze --freeze disk || finish_test 2 "NOT REACHED: fsfreeze has failed"
job_timeout_seconds=40 start_job job.log --nodes 2 -- timeout --foreground 600 ./program "$mode" 0
wait_for_job
cat job.log
((job_status == 0)) || finish_test 1 "BUG: the job ended with status $job_status"
finish_test 0 "PASS: the job has the status of its program"
