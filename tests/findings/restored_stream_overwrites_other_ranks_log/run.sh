#!/bin/bash
# The wrapper redirects the program's output to local/solver.log, which each host has on its own disk. Host 1 is lost.
# In the control, each rank has its own log in the shared working directory.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
host_list=127.0.0.1,127.0.0.2,127.0.0.3
build_program "$source_directory/program.c"
command='./program >local/solver.log'
[[ $mode != control ]] || command='./program >solver-$TIDEMARK_RANK.log'
run_job_with_lost_host 1 --common-directory "$PWD/local" -- bash -c "$command"
grep -sa . disk-*/solver.log* solver-*.log | tee lines
for rank in 0 2; do
  (($(grep -c "rank $rank has" lines) == 2)) && continue
  grep -q "rank [0-9] has finished" lines || ! grep -q "rank $rank has started" lines || continue
  finish_test 1 "BUG: the log of rank $rank, whose host has not failed, lacks lines; the status is $job_status"
done
(($(wc -l <lines) == 6)) || finish_test 1 "BUG: lines are missing, and the status is $job_status"
[[ $mode == control ]] || { ((job_status == 1)) && grep -q 'rank 1 is unverified: another file has the path' job.log; } ||
  finish_test 1 "BUG: the job has not reported the new name of the log; the status is $job_status"
finish_test 0 "PASS: no line was overwritten; the status is $job_status"
