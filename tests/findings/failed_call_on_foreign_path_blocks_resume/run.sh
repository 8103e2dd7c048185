#!/bin/bash
# User 2001 runs a job beside a group-writable project directory of user 2002. After a snapshot, the program makes a
# call on that user's path which fails: rmdir of the nonempty directory, or an open for writing of a file with mode
# 0644. The job is killed. In the control, the job's own user owns both paths.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
user_prefix=(setpriv --reuid=2001 --regid=2000 --clear-groups)
mkdir project && echo "minimum 0" >project/terrain.statistics
chown -R 2001:2000 . && chmod 2775 project
[[ $mode == control ]] || chown -R 2002:2000 project
failures=()
for call_name in rmdir open; do
  rm -rf snapshots run work/*
  job_command=("$python" "$source_directory/solver.py" "$call_name")
  touch hold/2
  start_attempt first
  run_to_step 2
  request_snapshot
  run_to_step 4
  kill_job
  for attempt_index in 1 2; do
    resume_job
    echo "$call_name: resume $attempt_index ends with $job_status; files: $(ls work | xargs); log: $(xargs <work/solver.log)"
    ((job_status != 0)) || break
  done
  ((job_status == 0 && attempt_index == 1)) && [[ $(cut -d' ' -f2 work/solver.log | xargs) == "1 2 3 4 5 6" ]] ||
    failures+=("$call_name")
done
((${#failures[@]} == 0)) || finish_test 1 "BUG: the job cannot be resumed after a failed call: ${failures[*]}"
finish_test 0 "PASS: both jobs are exact after their resume"
