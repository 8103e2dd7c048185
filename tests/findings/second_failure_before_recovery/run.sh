#!/bin/bash
# Node 1, the first backup of shard 0, stops silently. Rank 4 then commits to that shard, and its primary crashes.
# The job survives if the eviction of node 1 precedes that commit, or with a third replica. Otherwise these are two
# failures at once, and it ends with 1 and the reason. The control omits that case.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"

count_commits() { grep -c "^rank $1 " job.log; }
has_commits() { (($(count_commits "$1") >= $2)); }

# Usage: run_two_failures NAME before|after OPTION... The commit is before or after the eviction. Sets job_status.
run_two_failures() {
  mkdir "$1" && cd "$1" || exit 2
  start_job job.log --nodes 6 "${@:3}" -- ../program
  for rank in 0 1 2 3 4 5; do
    wait_until 60 has_commits $rank 50 || finish_test 2 "NOT REACHED: rank $rank did not start"
  done
  kill -STOP -- "-$(<run/node-1.pid)"
  if [ "$2" = after ]; then
    wait_until 60 grep 'evicted node 1 ' job.log || finish_test 2 "NOT REACHED: node 1 was not evicted"
  fi
  # The first further line can belong to an earlier commit.
  wait_until 30 has_commits 4 $(($(count_commits 4) + 2)) || finish_test 2 "NOT REACHED: rank 4 made no further commit"
  kill -KILL -- "-$(<run/node-0.pid)" "-$(<run/node-1.pid)"
  wait_until 60 grep 'evicted node.* 0\|lost' job.log
  touch stop
  wait_for_job
  grep -v '^rank' job.log
  cd ..
}

run_two_failures evicted after
((job_status == 0)) || finish_test 1 "BUG: a crash after the eviction and a commit ended the job with $job_status"
run_two_failures three_replicas before --failure-timeout 60 --replicas 3
((job_status == 0)) || finish_test 1 "BUG: two failures ended a job with three replicas with $job_status"
if [ "$mode" != control ]; then
  run_two_failures undetected before --failure-timeout 60
  ((job_status == 1)) && grep -q 'every copy of.*lost' undetected/job.log ||
    finish_test 1 "BUG: the loss of both copies gave the status $job_status, or no reason"
fi
finish_test 0 "PASS: only the loss of every copy has ended a job"
