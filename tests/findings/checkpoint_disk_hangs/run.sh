#!/bin/bash
# Node 1 keeps its checkpoints on a file system that completes no write (fsfreeze on a loop mount in
# a private mount namespace). In one job node 1 runs a rank, and in the other it is only a backup.
# `run.sh control` freezes nothing.
source "$(dirname "$0")/../support/common.sh"
require_commands fsfreeze mkfs.ext4
node_process_ids=()
end_job() {
  fsfreeze --unfreeze "$work_directory/disk" 2>/dev/null
  for process_id in "${node_process_ids[@]}"; do kill -KILL -- "-$process_id"; done
  wait
  node_process_ids=()
} 2>/dev/null

compile_program cc -w -O1 "$source_directory/program.c" -o program
mount_freezable_disk 256M
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef

# Usage: start_job NAME WORKER_COUNT
start_job() {
  local hosts node directory
  hosts=$(python3 -c '
import socket
sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(2)]
print(",".join("127.0.0.1:%d" % s.getsockname()[1] for s in sockets))')
  mkdir -m 700 "$1"
  for node in 0 1; do
    directory=$work_directory/$([ $node = 1 ] && echo disk || echo "$1")
    setsid tidemark node --hosts "$hosts" --node-index $node --workers "$2" --spares $((2 - $2)) \
      --membership-directory "$1" --job-id "$1" --checkpoint-directory "$directory" \
      --run-directory "$1.run" --max-replay-time 2 -- ./program </dev/null >>"$1.output" 2>&1 &
    node_process_ids+=($!)
  done
}

count_steps() { grep -c '^step' "$1.output"; }
freeze_disk() { [ "$mode" = control ] || fsfreeze --freeze disk || exit 2; }

failure_count=0
# The documented timeout is 30 s, so the job must run again between 50 and 65 s.
check_progress() {
  local first_count last_count
  sleep "$([ "$mode" = control ] && echo 5 || echo 50)"
  first_count=$(count_steps "$1")
  sleep 15
  last_count=$(count_steps "$1")
  echo "$1: $((last_count - first_count)) steps in the last 15 s, $last_count in all;" \
    "$(grep -c 'is not protected' "$1.output") reports of an unprotected rank"
  [ "$last_count" -gt "$first_count" ] || failure_count=$((failure_count + 1))
  fsfreeze --unfreeze disk 2>/dev/null
  sleep 3
  [ "$(count_steps "$1")" -gt "$last_count" ] ||
    { cat "$1.output"; finish_test 2 "NOT REACHED: $1 does not run with a healthy disk either"; }
  end_job
}

start_job own_disk 2
sleep 4
freeze_disk
check_progress own_disk

freeze_disk
start_job backup_disk 1
check_progress backup_disk

if [ $failure_count != 0 ]; then finish_test 1 "BUG: one node's hung checkpoint disk stops the whole job"; fi
finish_test 0 "PASS: the job kept running"
