#!/bin/bash
# Each node has its own boot ID and its own directory "local". Rank 1 keeps a counter in a file there, which it replaces
# by rename in each step. Node 1 pauses for 0.5 s of every second. No process is killed.
# The control writes the file without a temporary name.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/local_counter.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
health_deadline_seconds=40
unshare --mount true || finish_test 2 "NOT REACHED: no mount namespaces"
if [[ $mode == control ]]; then path=local/counter; else path=local/counter.new; fi
mkdir local
for index in 0 1 2 3; do
  cat /proc/sys/kernel/random/uuid >boot-id-$index
  unshare --mount sh -c 'mount --bind "$0" /proc/sys/kernel/random/boot_id && mount -t tmpfs none local && exec "$@"' boot-id-$index \
    tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1 --node-index $index --spares 1 --run-directory run \
    --common-directory . -- ./program $path </dev/null >>job.log 2>&1 &
  process_ids+=($!)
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
wait "${process_ids[0]}"; job_status=$?
wait_until 10 grep -q counter= job.log
cut -c 1-250 job.log
grep -q 'evicted node' job.log && finish_test 2 "NOT REACHED: a pause exceeded the failure timeout"
grep -q '^steps=\([0-9]*\) counter=\1$' job.log || finish_test 1 "BUG: short pauses changed the result; the exit status is $job_status"
finish_test 0 "PASS: the pauses only stalled the job"
