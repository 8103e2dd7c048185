#!/bin/bash
# --etcd-endpoints leads each node to another cluster, as `localhost:2379` does on hosts that run a distribution's default etcd
# service. Node 0 then crashes. In the control, all nodes use one cluster.
source "$(dirname "$0")/../support/common.sh"
require_commands etcd
build_program "$support_directory/counter_steps.c"
export TIDEMARK_SECRET=$(head -c 32 /dev/urandom | base64)
for node in 0 1 2; do
  etcd --data-dir etcd-$node --listen-client-urls http://127.0.0.1:237$node --advertise-client-urls http://127.0.0.1:237$node \
    --listen-peer-urls http://127.0.0.1:238$node &>etcd-$node.log &
  wait_until 30 grep 'ready to serve' etcd-$node.log || finish_test 2 "NOT REACHED: etcd does not start"
done
for node in 0 1 2; do
  port=237$node
  [[ $mode == control ]] && port=2370
  {
    timeout 100 tidemark node --hosts 127.0.0.2,127.0.0.3,127.0.0.4 --node-index $node --etcd-endpoints 127.0.0.1:$port \
      --start-timeout 15 --unavailable-timeout 10 --run-directory run -- ./program >>job.log 2>&1 </dev/null
    echo $? >status-$node
  } &
done
wait_until 60 grep '^step\|could not start' job.log || finish_test 2 "NOT REACHED: the job has neither started nor been refused"
grep -q ^step job.log || finish_test 0 "PASS: the job was refused at its start"
kill_node 0
touch continue
wait_until 100 test -s status-1
cat job.log
[[ $(<status-1) == 0 ]] || finish_test 1 "BUG: one crash ended the job with $(<status-1)"
finish_test 0 "PASS: the job has survived"
