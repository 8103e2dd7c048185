#!/bin/bash
# Each rank's output is redirected to its own file, in its own directory on its host's disk. Host 1 is lost.
# In the control, the files are in the shared working directory.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
host_list=127.0.0.1,127.0.0.2,127.0.0.3
build_program "$source_directory/../restored_stream_overwrites_other_ranks_log/program.c"
mkdir disk-{0/0,1/1,2/2} disk-shared disk-shared/{0,1,2}
directory=local
[[ $mode != control ]] || directory=disk-shared
run_job_with_lost_host 1 -- bash -c 'umask 027; ./program >"$0/$TIDEMARK_RANK/log" 2>&1' "$directory"
((job_status == 0)) || finish_test 1 "BUG: the job has ended with $job_status"
for rank in 0 1 2; do
  actual=$(cat disk-*/$rank/log; stat -c %a disk-*/$rank/log)
  [[ $actual == "rank $rank has started"$'\n'"rank $rank has finished"$'\n'640 ]] ||
    finish_test 1 "BUG: the log of rank $rank and its mode are '$actual'"
done
finish_test 0 "PASS: each rank has its complete log"
