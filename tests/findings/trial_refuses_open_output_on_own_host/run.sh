#!/bin/bash
# Each rank has a log open on its host's own disk. All nodes are killed after a snapshot, and the job resumes on the same
# hosts. In the control, the logs are on the shared file system.
source "$(dirname "$0")/../support/common.sh"
require_commands bindfs
build_program "$source_directory/program.c"
source "$support_directory/own_disks.sh"
mkdir server shared && bindfs server shared && cp program shared || finish_test 2 "NOT REACHED: no FUSE mount"
log_directory=../local
[[ $mode != control ]] || log_directory=.

# Usage: start_nodes OPTION...
start_nodes() {
  local index
  process_ids=()
  for index in 0 1 2; do
    unshare --mount sh -c 'mount --bind "boot-id-$0" /proc/sys/kernel/random/boot_id && mount --bind "disk-$0" local &&
      cd shared && exec "$@"' $index setsid tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --node-index $index \
      --run-directory ../run --snapshot-directory snapshots "$@" -- ./program $log_directory </dev/null >>job.log 2>&1 &
    process_ids+=($!)
  done
}

has_passed_snapshot() { (($(cat server/restart) > barrier_count + 2)); }

start_nodes
wait_until_healthy 3
barrier_count=$(take_snapshot)
[[ -n $barrier_count ]] && wait_until 20 has_passed_snapshot || finish_test 2 "NOT REACHED: no steps after a snapshot"
kill -STOP "${process_ids[@]}"
for index in 0 1 2; do kill_node $index; done
wait "${process_ids[@]}" 2>/dev/null
touch shared/stop
start_nodes --resume snapshots --job-id second
wait "${process_ids[0]}"
job_status=$?
cut -c 1-250 job.log
((job_status == 0)) && (($(cat disk-*/log.* server/log.* 2>/dev/null | grep -c finished) == 3)) &&
  finish_test 0 "PASS: the job has continued"
grep -q 'local file system of the failed host' job.log || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 1 "BUG: the resume is refused, although each rank returns to the host that has its file"
