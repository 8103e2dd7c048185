#!/bin/bash
# Rank 0's machine shuts down while the rank writes its result after tdm_finalize_worker: the worker gets SIGTERM, and then
# its node. The worker's handler exits with 0. The control sends SIGKILL instead.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
signal=TERM
[[ $mode == control ]] && signal=KILL
start_job job.log --nodes 3 -- ./program
wait_until 40 test -s result || finish_test 2 "NOT REACHED: rank 0 has not written"
worker_id=$(tidemark status --run-directory run --json |
  python3 -c 'import json, sys; print(json.load(sys.stdin)["ranks"][0]["process_id"])')
kill -$signal "$worker_id" || finish_test 2 "NOT REACHED: no process of rank 0"
wait_until 20 test ! -e "/proc/$worker_id"
kill -$signal "$(cat run/node-0.pid)"
touch continue
wait_for_job
cat job.log
((job_status == 0)) || finish_test 1 "BUG: the job exited with $job_status"
[[ $(xargs <result) == "first second" ]] || finish_test 1 "BUG: status 0, but the result is '$(xargs <result)'"
finish_test 0 "PASS: the result is complete"
