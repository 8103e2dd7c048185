#!/bin/bash
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O2 "$support_directory/grid_steps.c" -o steps
# Another client fills the site's etcd, which raises its NOSPACE alarm and refuses writes. The control stops etcd instead.
port=$((20000 + RANDOM % 10000)); endpoint=http://127.0.0.1:$port
etcd --data-dir etcd-data --quota-backend-bytes 2000000 --listen-client-urls $endpoint --advertise-client-urls $endpoint \
  --listen-peer-urls http://127.0.0.1:$((port + 1)) >etcd.log 2>&1 &
etcd_pid=$!
wait_until 16 eval "etcdctl --endpoints $endpoint put probe 1 &>/dev/null" || finish_test 2 "NOT REACHED: etcd did not start"
tidemark run --nodes 3 --etcd-endpoints $endpoint --run-directory run --unavailable-timeout 10 -- ./steps 1000000 20000 65536 \
  </dev/null >output.log 2>job.log &
wait_until 21 eval "grep -q 'STEP 20' output.log" || finish_test 2 "NOT REACHED: the job did not start"
if [[ ${1:-} == control ]]; then
  kill $etcd_pid
else
  wait_until 11 eval "! head -c 500000 /dev/urandom | etcdctl --endpoints $endpoint put other-client &>/dev/null"
  etcdctl --endpoints $endpoint alarm list | grep NOSPACE || finish_test 2 "NOT REACHED: etcd has no alarm"
fi
wait_until 21 eval "grep 'cannot use the membership store' job.log" && finish_test 0 "PASS: the job has warned"
tidemark status --run-directory run | grep replication
kill_node 1
wait_until 26 eval "grep -q 'unavailable for' job.log"; cut -c 1-250 job.log
finish_test 1 "BUG: no warning in 20 s, although the store could not record a failure"
