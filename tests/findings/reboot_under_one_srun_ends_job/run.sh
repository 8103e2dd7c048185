#!/bin/bash
# One srun starts the nodes on three machines. The last one loses its processes, and resets its connections as it
# does after a reboot. In the control, only its node is killed.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
source "$support_directory/slurm_network.sh"
require_commands ss
build_program "$support_directory/counter_steps.c"
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
health_deadline_seconds=$((SECONDS + 40))
TIDEMARK_SECRET=0123456789abcdef0123456789abcdef timeout 100 srun --no-kill --nodes=3 --ntasks-per-node=1 \
  tidemark node --run-directory run --common-directory "$PWD" -- ./program >job.log 2>&1 </dev/null &
wait_until_healthy 3
node_id=$(cat run/node-2.pid)
if [[ $mode == control ]]; then
  kill_node 2
else
  step_id=$(ps -o ppid= -p "$node_id" | xargs)
  kill -STOP -- "$step_id" "-$node_id"
  nsenter --net="/proc/$node_id/ns/net" ss --kill --tcp >/dev/null
  kill -KILL -- "$step_id" "-$node_id"
fi
wait_until 20 grep -q 'all shard copies are complete\|aborting' job.log
sleep 5
grep -v '^step' job.log | cut -c 1-200
grep -q 'aborting' job.log && finish_test 1 "BUG: srun has killed the nodes of the other machines"
grep -q 'all shard copies are complete' job.log || finish_test 2 "NOT REACHED: no recovery"
finish_test 0 "PASS: the job has continued"
