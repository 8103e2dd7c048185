#!/bin/bash
# Two ranks have written parts of one file on their host's disk when that host is lost. In the control, one rank writes it.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
host_list=127.0.0.1,127.0.0.2,127.0.0.3
build_program "$source_directory/program.c"
arguments=()
[[ $mode == control ]] && arguments=(one-writer)
run_job_with_lost_host 1 --workers 6 --common-directory "$PWD/local" -- ./program "${arguments[@]}"
wait "${process_ids[2]}"
((job_status == 1)) && grep -q 'unverified.*local/result' job.log && finish_test 0 "PASS: the job names the lost output"
((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with $job_status"
printf 'depth 2\ndepth 3\n' >expected
compgen -G 'disk-*/result' >/dev/null || finish_test 1 "BUG: status 0 without the output"
for path in disk-*/result; do echo "$path: $(cat -v "$path" | tr '\n' '|')"; done
for path in disk-*/result; do
  cmp -s expected "$path" || finish_test 1 "BUG: status 0, and $path lacks a rank's bytes"
done
finish_test 0 "PASS: the output is complete"
