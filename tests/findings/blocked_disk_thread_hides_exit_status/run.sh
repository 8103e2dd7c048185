#!/bin/bash
# A worker exits while a thread with the name of the library's disk thread waits for a frozen file system. This is the
# final state of hung_disk_blocks_worker_exit, without its timeouts. The control has no such thread.
source "$(dirname "$0")/../support/common.sh"
require_commands fsfreeze mkfs.ext4
compile_program cc -O1 -pthread "$source_directory/program.c" -o program
mount_freezable_disk 16M
fsfreeze --freeze disk || finish_test 2 "NOT REACHED: fsfreeze has failed"
for expected_status in 0 3; do
  job_timeout_seconds=25 start_job job.log --nodes 2 --restart phases -- ./program "$mode" "$expected_status"
  wait_for_job
  cat job.log
  ((job_status == expected_status)) || finish_test 1 "BUG: status $job_status instead of $expected_status"
done
finish_test 0 "PASS: the job has the status of its worker"
