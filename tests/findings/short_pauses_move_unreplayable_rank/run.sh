#!/bin/bash
# Node 1 pauses for 0.5 s of every second, far below the failure timeout, as in the example of
# docs/guide/slow-machines.md. No process is killed. Its rank is healthy, but a replay elsewhere fails:
# openmp_sum: it stores a floating-point sum of a dynamic OpenMP schedule;   local_file: it writes a
# file on its host's disk. Each node has its own boot ID for that, in a               private mount
# namespace; without root this scenario is left out. `run.sh control` makes one such pause only,
# which starts no move.
source "$(dirname "$0")/../support/common.sh"
pause_count=25
[ "${1:-}" = control ] && pause_count=1
node_process_ids=()
end_job() {
  for process_id in "${node_process_ids[@]}"; do kill -KILL -- "-$process_id"; done
  wait
  node_process_ids=()
} 2>/dev/null

compile_program cc -w -O1 -fopenmp "$source_directory/program.c" -o program -lm
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef OMP_WAIT_POLICY=passive

failure_count=0
run_scenario() {
  local hosts node prefix=() attempt
  mkdir -m 700 "$work_directory/$1" && cd "$work_directory/$1" || exit 2
  hosts=$(python3 -c '
import socket
sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(4)]
print(",".join("127.0.0.1:%d" % s.getsockname()[1] for s in sockets))')
  for node in 0 1 2 3; do
    if [ "$1" = local_file ]; then
      cat /proc/sys/kernel/random/uuid >boot-id-$node
      prefix=(unshare --mount sh -c 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"' boot-id-$node)
    fi
    setsid "${prefix[@]}" tidemark node --hosts "$hosts" --node-index $node --workers 3 --spares 1 \
      --membership-directory . --common-directory .. --job-id "$1" --run-directory run -- ../program "$1" </dev/null >>output 2>&1 &
    node_process_ids+=($!)
  done
  sleep 6
  for attempt in $(seq $pause_count); do
    kill -STOP -- "-${node_process_ids[1]}" 2>/dev/null || break
    sleep 0.5
    kill -CONT -- "-${node_process_ids[1]}"
    sleep 0.5
    grep -q 'is lost' output && break
  done
  touch stop
  for attempt in $(seq 100); do grep -q 'finished\|is lost' output && break; sleep 0.2; done
  end_job
  echo "$1:"
  grep 'moving\|evicted\|is lost\|finished' output | cut -c1-220 | uniq
  grep -q finished output && return
  grep -q 'is lost' output && ! grep -q 'evicted node' output ||
    { cat output; finish_test 2 "NOT REACHED: the job failed for another reason"; }
  failure_count=$((failure_count + 1))
}

# A rank with neither threads nor a file survives the move.
run_scenario deterministic
run_scenario openmp_sum
if unshare --mount true 2>/dev/null; then run_scenario local_file; fi

if [ $failure_count != 0 ]; then finish_test 1 "BUG: short pauses, without any failure, ended the job"; fi
finish_test 0 "PASS: the pauses only stalled the job"
