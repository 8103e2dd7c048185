#!/bin/bash
# One node of four gets SIGHUP, as when its machine shuts down, and the job recovers. Later the
# operator suspends the job (SIGTSTP, as from Ctrl-Z) and continues it. The job must finish. `run.sh
# control` ends the node with SIGKILL instead.
source "$(dirname "$0")/../support/common.sh"
node_signal=HUP; [[ ${1:-} == control ]] && node_signal=KILL
compile_program cc -O2 "$source_directory/steps.c" -o steps
health_deadline_seconds=80
# Linux discards SIGTSTP in an orphaned process group, so the launcher gets a group of its own.
set -m
tidemark run --nodes 4 --run-directory run -- ./steps </dev/null >job.log 2>&1 &
job_id=$!
set +m
wait_until_healthy 4
kill -$node_signal "$(<run/node-3.pid)"
wait_until_healthy 3
sleep 2
kill -TSTP $job_id
sleep 3
kill -CONT $job_id
sleep 1
touch stop
deadline=$((SECONDS + 60))
while kill -0 $job_id 2>/dev/null && ((SECONDS < deadline)); do sleep 0.2; done
kill $job_id 2>/dev/null
wait -f $job_id; status=$?
cat job.log
if [[ $status == 0 ]] && grep -q '^finished$' job.log; then finish_test 0 "PASS: the job has finished"; fi
finish_test 1 "BUG: the suspended job was lost, with status $status"
