#!/bin/bash
# All nodes of a job crash. `tidemark doctor` then runs with the job's options, which include --job-id, and the nodes'
# line runs again. The control omits doctor.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
# Usage: start_nodes SUBCOMMAND ARGUMENT...
start_nodes() {
  for node_index in 0 1 2; do
    tidemark "$1" --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --node-index $node_index --job-id test "${@:2}" </dev/null >>job.log 2>&1 &
    process_ids[node_index]=$!
  done
}
start_nodes node -- ./program
wait_until 60 eval '(($(ls ~/.local/state/tidemark | grep -c "^node-.\.[0-9a-f]*$") == 3))' || finish_test 2 "NOT REACHED: no markers"
kill -STOP "${process_ids[@]}"
kill -KILL "${process_ids[@]}"
wait 2>/dev/null
[[ $mode == control ]] || { start_nodes doctor --start-timeout 100; wait; }
cat job.log
touch stop
: >job.log
start_nodes node -- ./program
wait_for_job
cat job.log
((job_status == 0)) && finish_test 1 "BUG: the lost job began again at step 0, without a message"
grep -q 'were lost when all of its nodes stopped' job.log || finish_test 2 "NOT REACHED: the job failed for another reason"
finish_test 0 "PASS: the nodes reported the lost job"
