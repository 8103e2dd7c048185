# Sourced after common.sh. Runs a job on one host, whose store is in a TMPDIR at ./disk.
require_commands fsfreeze mkfs.ext4

start_job_and_freeze_tmpdir() {
  build_program "$support_directory/counter_steps.c"
  mount_freezable_disk 100M
  job_timeout_seconds=120 health_deadline_seconds=60
  TMPDIR=$PWD/disk start_job job.log --nodes 3 --checkpoint-directory "$PWD" --unavailable-timeout 10 -- ./program
  wait_until_healthy 3
  fsfreeze --freeze disk
}

wait_for_store_warning() { wait_until 30 grep -q 'cannot use the membership store' job.log; }

# Ends the test.
check_recovery() {
  wait_until 40 grep -q 'all shard copies are complete\|unavailable for' job.log
  grep -v '^step' job.log | cut -c 1-250
  grep -q 'all shard copies are complete' job.log && finish_test 0 "PASS: the job has recovered"
  finish_test 1 "BUG: the job did not recover from one crash"
}
