#!/bin/bash
# Only the last rank has mapped a position, and the job resumes with another worker count. The control keeps the count, or
# uses rank 0.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"

# Usage: write_snapshot DIRECTORY OPTIONS_OF_TIDEMARK_RUN...
write_snapshot() {
  rm -f stop
  start_job "$1.log" --nodes 2 --snapshot-interval 0.01 --snapshot-directory "$@"
  wait_until 50 grep 'wrote the snapshot' "$1.log" || finish_test 2 "NOT REACHED: no snapshot in $1"
  touch stop
  wait_for_job
}

# Usage: check_resume DIRECTORY WORKER_COUNT RANK EXPECTED_STATUS EXPECTED_TEXT
check_resume() {
  start_job resume.log --nodes 2 --workers "$2" --resume "$1" -- ./program "$3" 3
  wait_for_job
  cat resume.log
  ((job_status == $4)) && grep -q "$5" resume.log ||
    finish_test 1 "BUG: $1 with $2 workers gave status $job_status and '$(tail -1 resume.log)' instead of '$5'"
}

write_snapshot first_rank --workers 3 -- ./program 0 3
check_resume first_rank 4 0 0 'total 300'
write_snapshot last_rank --workers 3 -- ./program 2 3
check_resume last_rank 3 2 0 'total 300'
[[ $mode == control ]] && finish_test 0 "PASS: the totals are exact"
check_resume last_rank 4 3 1 'resume with --workers 3'
check_resume last_rank 2 1 1 'resume with --workers 3'
# The position advances only after a first change of the count.
write_snapshot initial_position --workers 3 -- ./program 2 0
write_snapshot inherited_position --workers 4 --resume initial_position -- ./program 3 3
check_resume inherited_position 5 4 1 'resume with --workers 4'
finish_test 0 "PASS: each resume was exact or refused"
