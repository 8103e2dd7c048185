#!/bin/bash
# Under --restart phases, rank 1 keeps a pipe to a subprocess, and another one creates and removes files. Nothing fails.
# The control has no such pipe.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
host_list=127.0.0.1,127.0.0.2,127.0.0.3
build_program "$source_directory/program.c"
arguments=(cat)
[[ $mode != control ]] || arguments=()
start_hosts --restart phases --failure-timeout 20 -- ./program "${arguments[@]}"
wait_for_hosts
cut -c 1-250 job.log
read -r first_time second_time < <(sed -n 's/^microseconds per barrier: //p' job.log)
((job_status == 0)) && [[ -n $second_time ]] || finish_test 2 "NOT REACHED: the job has ended with $job_status"
((second_time < 5 * first_time + 1000)) ||
  finish_test 1 "BUG: a barrier's processor time has grown from $first_time to $second_time microseconds"
finish_test 0 "PASS: $first_time and $second_time microseconds"
