#!/bin/bash
# A file system without a page cache refuses MAP_SHARED. The first job has its TMPDIR there, and one node crashes. The
# second has its snapshot directory there, and stops and resumes. In the control, the same mount has a page cache.
source "$(dirname "$0")/../support/common.sh"
require_commands bindfs
build_program "$support_directory/counter_steps.c"
mkdir backing disk
mount_options=(-o direct_io)
[[ $mode != control ]] || mount_options=()
bindfs "${mount_options[@]}" backing disk || finish_test 2 "NOT REACHED: FUSE cannot be mounted"
wait_for_step() {
  wait_until 30 grep -qx "step 10" job.log || { cat job.log; finish_test 2 "NOT REACHED: the job has not reached step 10"; }
}
errors=

TMPDIR=$PWD/disk start_job job.log --nodes 3 --workers 3 -- ./program
wait_for_step
# A job that warns of it at once keeps its promise.
if grep -q "not protected" job.log; then
  stop_processes
else
  kill_node 1
  wait_until 30 grep -q "evicted node 1" job.log || finish_test 2 "NOT REACHED: node 1 was not evicted"
  touch continue
  wait_for_job
  grep -v ^step job.log
  ((job_status == 0)) || errors+=" one crash has ended the job with $job_status;"
fi

rm -f continue
start_job job.log --nodes 3 --workers 3 --snapshot-directory disk/snapshots -- ./program
wait_for_step
tidemark snapshot --stop --run-directory run || finish_test 2 "NOT REACHED: the stop has failed"
wait_for_job
touch continue
start_job job.log --nodes 3 --workers 3 --snapshot-directory disk/snapshots --resume disk/snapshots -- ./program
wait_for_job
grep -v ^step job.log
((job_status == 0)) || errors+=" the resume of a reported stop has ended with $job_status;"
[[ -z $errors ]] || finish_test 1 "BUG:$errors"
finish_test 0 "PASS: both jobs have finished"
