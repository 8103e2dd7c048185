#!/bin/bash
# Each node has its own boot ID and its own directory "local". Rank 1 creates a path there: before tdm_init_worker, with
# mkdir, in a child or on another thread. Node 1 then pauses for 0.5 s of every second. No process is killed.
# A rank that has only printed and opened a device must still move.
# The control writes the file on the initial thread, after tdm_init_worker.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -pthread "$source_directory/local_file.c" -o program
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
health_deadline_seconds=120
unshare --mount true || finish_test 2 "NOT REACHED: no mount namespaces"
if [[ $mode == control ]]; then methods=(after_init); else methods=(before_init mkdir thread mkdir_before_init child_before_init child device); fi
mkdir local
for method in "${methods[@]}"; do
  rm -rf stop run job.log
  for index in 0 1 2 3; do
    cat /proc/sys/kernel/random/uuid >boot-id-$index
    unshare --mount sh -c 'mount --bind "$0" /proc/sys/kernel/random/boot_id && mount -t tmpfs none local && exec "$@"' boot-id-$index \
      tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1 --node-index $index --spares 1 --run-directory run \
      --common-directory . --max-replay-time 1 -- ./program "$method" </dev/null >>job.log 2>&1 &
  done
  wait_until_healthy 4
  sleep 3
  for _ in $(seq 15); do
    kill -STOP -- "-$(cat run/node-1.pid)"
    sleep 0.5
    kill -CONT -- "-$(cat run/node-1.pid)"
    sleep 0.5
    grep -q 'stays out\|stays on' job.log && break
  done
  sleep 2
  touch stop
  wait
  cut -c 1-250 job.log
  grep -q 'evicted node' job.log && finish_test 2 "NOT REACHED: a pause exceeded the failure timeout"
  if [[ $method == device ]]; then
    grep -q 'stays on.*disk' job.log && finish_test 1 "BUG: rank 1 stays although it has no local path"
    continue
  fi
  grep -q '^result: present' job.log || finish_test 1 "BUG: short pauses moved rank 1 away from its path ($method)"
done
finish_test 0 "PASS: the pauses only stalled the job"
