#!/bin/bash
# Rank 1 has run a subprocess with AddressSanitizer when its host is lost. In the control, the subprocess has no sanitizer.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
host_list=127.0.0.1,127.0.0.2,127.0.0.3
build_program "$source_directory/program.c"
options=(-fsanitize=address)
[[ $mode == control ]] && options=()
echo 'int main(void) { return 0; }' | cc "${options[@]}" -x c - -o helper || finish_test 2 "NOT REACHED: no helper"
run_job_with_lost_host 1 -- ./program
((job_status == 0)) && finish_test 0 "PASS: the job is exact"
grep -q 'may have left outputs' job.log || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 1 "BUG: the job is unverified, although it has no output"
