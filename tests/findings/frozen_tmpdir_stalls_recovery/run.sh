#!/bin/bash
# The file system of TMPDIR, which has the store of a job on one host, is frozen. Without a warning, node 1 then crashes.
# The control thaws it before the crash.
source "$(dirname "$0")/../support/common.sh"
require_commands fsfreeze mkfs.ext4
build_program "$support_directory/counter_steps.c"
mount_freezable_disk 100M
job_timeout_seconds=120 health_deadline_seconds=60
TMPDIR=$PWD/disk start_job job.log --nodes 3 --checkpoint-directory "$PWD" --unavailable-timeout 10 -- ./program
wait_until_healthy 3
fsfreeze --freeze disk
wait_until 30 grep -q 'cannot use the membership store' job.log
[[ $mode == control ]] && fsfreeze --unfreeze disk
tidemark status --run-directory run | grep replication
grep 'cannot use the membership store' job.log && finish_test 0 "PASS: the job has warned"
kill_node 1
wait_until 40 grep -q 'all shard copies are complete\|unavailable for' job.log
grep -v '^step' job.log | cut -c 1-250
grep -q 'all shard copies are complete' job.log && finish_test 0 "PASS: the job has recovered"
finish_test 1 "BUG: the job did not warn, and did not recover from one crash"
