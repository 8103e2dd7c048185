#!/bin/bash
# A wrapper runs a helper that loads the library, and then the program. One of the first two writes a file on the host's
# own disk, and host 1 is lost. The control has no helper.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/parallel_cases.sh"
build_program "$source_directory/program.c"

check_case() {
  local write='echo "depth 3" >local/result-$TIDEMARK_RANK' script
  case $1 in
    version) script="../program version >/dev/null; $write; exec ../program" ;;
    execution) script="$write; ../program execution; exit" ;;
    *) script="../program $1; exec ../program" ;;
  esac
  [[ $mode == control ]] && script="$write; exec ../program"
  run_job_with_lost_host 1 --common-directory "$PWD/local" -- bash -c "$script"
  ((job_status == 0)) && grep -qs 'depth 3' disk-*/result-1 && finish_test 0 "PASS: the output exists"
  finish_test 1 "BUG: the job has ended with $job_status, or lacks the output of rank 1"
}

run_parallel_cases check_case version closed open command execution
