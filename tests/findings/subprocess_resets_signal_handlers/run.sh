#!/bin/bash
# A Python rank installs signal handlers, runs a subprocess and raises the signals. `run.sh control` omits the subprocess.
source "$(dirname "$0")/../support/common.sh"
select_python

start_job job.log --nodes 2 --workers 1 -- "$python" "$source_directory/program.py" "$mode"
wait_for_job
cat job.log
((job_status == 0)) && grep -qx 'handled: SIGALRM SIGXCPU SIGPIPE SIGUSR1' job.log ||
  finish_test 1 "BUG: a handler did not run, and the job ended with status $job_status"
finish_test 0 "PASS: each handler ran"
