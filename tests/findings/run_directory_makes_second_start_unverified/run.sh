#!/bin/bash
# The common directory is equal on all hosts, and each node has its run directory in it. Host 1 is lost before its rank's
# first checkpoint. In the control, the run directory is elsewhere.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
host_list=127.0.0.1,127.0.0.2,127.0.0.3
build_program "$source_directory/program.c"
for index in 0 1 2; do echo 3 >disk-$index/depth; done
# The nodes get `--run-directory run`.
if [[ $mode != control ]]; then
  mkdir disk-{0,1,2}/run
  ln -s local/run run
fi
sleep 300 &
gate_id=$!
start_hosts --common-directory "$PWD/local" --failure-timeout 4 -- "$PWD/program" /proc/$gate_id
has_all_ranks() { (($(grep -lx program /proc/[0-9]*/comm | wc -l) == 3)); }
wait_until 60 has_all_ranks || finish_test 2 "NOT REACHED: the ranks have not started"
kill -KILL -- "-${process_ids[1]}"
kill $gate_id
wait "${process_ids[0]}"
job_status=$?
cut -c 1-250 job.log
grep -q 'rank 1 starts again without a checkpoint' job.log || finish_test 2 "NOT REACHED: there was no second start"
((job_status == 0)) && finish_test 0 "PASS: the job has ended with 0"
grep -q 'whose copies differed' job.log || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 1 "BUG: the nodes' own files have made the result unverified"
