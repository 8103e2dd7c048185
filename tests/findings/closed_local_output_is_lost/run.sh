#!/bin/bash
# Each node has its own boot ID and its own disk at "local". Rank 1 has closed an output there when its host is lost with
# that disk. In the control, another host is lost.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
health_deadline_seconds=60
mkdir local
for index in 0 1 2; do
  cat /proc/sys/kernel/random/uuid >boot-id-$index
  mkdir disk-$index && mount -t tmpfs none disk-$index || finish_test 2 "NOT REACHED: no mount"
  unshare --mount sh -c 'mount --bind "boot-id-$0" /proc/sys/kernel/random/boot_id && mount --bind "disk-$0" local && exec "$@"' \
    $index setsid tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --node-index $index --run-directory run \
    -- ./program stop </dev/null >>job.log 2>&1 &
  process_ids+=($!)
done
wait_until_healthy 3
lost_index=$([[ $mode == control ]] && echo 2 || echo 1)
mount -t tmpfs none "disk-$lost_index"
kill_node "$lost_index"
wait_until_healthy 2
touch stop
wait "${process_ids[0]}"
job_status=$?
cut -c 1-250 job.log
grep -qs 'depth 3' disk-*/result && finish_test 0 "PASS: the output exists"
((job_status != 0)) && grep -q 'local/result' job.log && finish_test 0 "PASS: the job names the lost output"
((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 1 "BUG: the output is lost, with status 0"
