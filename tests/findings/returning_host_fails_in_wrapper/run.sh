#!/bin/bash
# The job's wrapper sources a file that was staged to each node's local disk. Node 1 crashes, and the job recovers.
# Node 1 then returns without that file, as after a reboot. The control keeps the file.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
health_deadline_seconds=90
unshare --mount true || finish_test 2 "NOT REACHED: no mount namespaces"
printf '#!/bin/sh\n. local/environment.sh\nexec ./program\n' >wrapper && chmod +x wrapper
start_node() {
  unshare --mount sh -c 'mount --bind "$0" local && exec "$@"' disk-$1 tidemark node \
    --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --node-index $1 --run-directory run --restart $restart_mode -- ./wrapper </dev/null >>job.log 2>&1 &
  process_ids[$1]=$!
}
mkdir local
for restart_mode in auto phases; do
  for index in 0 1 2; do mkdir -p disk-$index; touch disk-$index/environment.sh; start_node $index; done
  wait_until_healthy 3
  { kill_node 1; wait "${process_ids[1]}"; } 2>/dev/null
  wait_until_healthy 2
  [[ $mode == control ]] || rm disk-1/environment.sh
  start_node 1
  has_decided_move() { grep -q 'stays on\|cannot open' job.log || tidemark status --json --run-directory run | grep -q '"node":1,"process_id"'; }
  wait_until 20 has_decided_move || { cat job.log; finish_test 2 "NOT REACHED: no move"; }
  sleep 2
  touch stop
  wait "${process_ids[0]}"; job_status=$?
  uniq job.log | cut -c 1-250
  ((job_status == 0)) || finish_test 1 "BUG: the returning node ended a job that had recovered, with status $job_status"
  grep -q finished job.log || finish_test 1 "BUG: the program did not finish"
  wait
  rm -r stop run job.log
done
finish_test 0 "PASS: the job finished"
