#!/bin/bash
# Only host 1 has another copy of a common input. It is lost before its rank's first checkpoint.
# In the control, only host 2 has another copy.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
host_list=127.0.0.1,127.0.0.2,127.0.0.3
build_program "$source_directory/program.c"
for index in 0 1 2; do echo 3 >disk-$index/depth; done
if [[ $mode == control ]]; then echo 7 >disk-2/depth; else echo 7 >disk-1/depth; fi
expected_depth=$(cat disk-1/depth)
sleep 300 &
gate_id=$!
start_hosts --common-directory "$PWD/local" --failure-timeout 4 -- "$PWD/program" /proc/$gate_id
has_all_ranks() { (($(grep -lx program /proc/[0-9]*/comm | wc -l) == 3)); }
wait_until 60 has_all_ranks || finish_test 2 "NOT REACHED: the ranks have not started"
# No status shows whether a backup has a node's hash, so this is ample time for its replication.
sleep 3
destroy_host 1
kill $gate_id
wait "${process_ids[0]}"
job_status=$?
cut -c 1-250 job.log
grep -q 'rank 1 starts again without a checkpoint' job.log || finish_test 2 "NOT REACHED: there was no second start"
((job_status == 1)) && grep -q 'whose copies differed' job.log && finish_test 0 "PASS: the job has reported the difference"
((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with $job_status"
grep -q "rank 1 has depth $expected_depth" job.log && finish_test 0 "PASS: the result is exact"
finish_test 1 "BUG: rank 1 has read another copy than its first host's, and the job has ended with 0"
