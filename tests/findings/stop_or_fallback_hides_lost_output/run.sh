#!/bin/bash
# The file system of the launcher's standard output is full during steps 2 and 3, which precede a snapshot. The job then
# stops and is resumed, or loses two nodes and falls back. The control has neither.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
mkdir disk && mount -t tmpfs -o size=1m tmpfs disk || finish_test 2 "NOT REACHED: no mount"

start_printing_job() {
  (cd work && exec timeout -k 10 60 tidemark run --nodes 3 --run-directory ../run --snapshot-directory ../snapshots "$@" \
    -- "$python" "$source_directory/solver.py") >>disk/output 2>>errors </dev/null &
  process_ids+=($!)
}

failures=()
for event in $([[ $mode == control ]] && echo none || echo stop fallback); do
  rm -rf snapshots printed-* run disk/output errors
  touch hold/1 hold/3
  start_printing_job
  wait_until 30 grep -q '^holding after step 1' disk/output || finish_test 2 "NOT REACHED: the job has not started"
  cat /dev/zero >disk/filler 2>/dev/null
  rm hold/1
  wait_until 40 test -e printed-3 || finish_test 2 "NOT REACHED: the job has not reached step 3"
  sleep 3
  rm disk/filler
  statuses=()
  if [[ $event == stop ]]; then
    request_snapshot --stop
    wait_for_job
    statuses+=("$job_status")
    start_printing_job --resume ../snapshots
  elif [[ $event == fallback ]]; then
    request_snapshot
    kill -KILL -- "-$(<run/node-0.pid)" "-$(<run/node-1.pid)"
    wait_until 40 grep -q 'falls back\|was lost' errors
  fi
  rm hold/3
  wait_for_job
  statuses+=("$job_status")
  steps=$(grep -ao 'result [0-9] 0\{5000\}$' disk/output | cut -d' ' -f2 | uniq | xargs)
  echo "$event: statuses ${statuses[*]}; the output has the steps $steps"
  [[ $job_status != 0 || ${statuses[0]} == 1 || $steps == "1 2 3 4 5 6" ]] || failures+=("$event")
done
((${#failures[@]} == 0)) || finish_test 1 "BUG: the job ends with 0 although lines are lost: ${failures[*]}"
finish_test 0 "PASS: each job has all lines, or ends with an error"
