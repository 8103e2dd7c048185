#!/bin/bash
# Each of three nodes has its own copy of the program, as after staging to local disks. Node 1
# crashes, and the job recovers. Node 1 then returns without its copy, as after a reboot. `run.sh
# control` keeps the copy.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
port=$((20000 + RANDOM % 10000))
mkdir shared
start_node() {
  (cd shared && exec unshare --mount sh -c 'mount --bind "$0" ../local && exec "$@"' ../disk-$1 tidemark node \
    --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --port $port --node-index $1 --run-directory ../run -- ../local/program) \
    </dev/null >>job.log 2>&1 &
  process_ids[$1]=$!
}
mkdir local
unshare --mount true || finish_test 2 "NOT REACHED: no mount namespaces"
for index in 0 1 2; do mkdir disk-$index; cp program disk-$index; start_node $index; done
wait_until 30 grep -q starting job.log && sleep 1 || { cat job.log; finish_test 2 "NOT REACHED: no start"; }
{ kill_node 1; wait "${process_ids[1]}"; } 2>/dev/null
wait_until 30 grep -q 'all shard copies are complete' job.log || { cat job.log; finish_test 2 "NOT REACHED: no recovery"; }
sleep 2
[[ $mode == control ]] || rm disk-1/program
start_node 1
wait_until 15 grep -q 'cannot execute' job.log
sleep 2
touch shared/stop
wait_until 30 grep -q 'finished\|cannot execute' job.log
wait_until 20 eval '! kill -0 "${process_ids[0]}"' || finish_test 1 "BUG: the job does not end"
wait "${process_ids[0]}"; job_status=$?
uniq job.log | cut -c 1-200
((job_status == 0)) && grep -q finished job.log && finish_test 0 "PASS: the job finished"
finish_test 1 "BUG: the returning node ended a job that had recovered, with status $job_status"
