#!/bin/bash
# Three nodes write snapshots A and B to their own disks (one directory each). A part of B is
# truncated, so the job resumes from A, and writes C. A part of C is then truncated too, and the job
# must resume from A again. `run.sh control` does the same in one shared directory.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
port=$((20000 + RANDOM % 10000))
start_nodes() {
  local index directory
  : >job.log; port=$((port + 20))
  for index in 0 1 2; do
    directory=host-$([[ $mode == control ]] && echo 0 || echo $index)
    mkdir -p $directory
    (cd $directory && exec tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --port $port --node-index $index \
      --job-id test --run-directory ../run --snapshot-directory snapshots "$@" -- ../program) </dev/null >>job.log 2>&1 &
    process_ids+=($!)
  done
  wait_until 40 grep -q 'starting at\|no complete snapshot' job.log || { cat job.log; finish_test 2 "NOT REACHED: no start"; }
}
# Truncates every copy of one part.
truncate_part() { truncate -s 100 host-*/snapshots/"$(find host-* -name "barrier-$1-*.part" -size +0 -printf '%f\n' | head -1)"; }
list_generations() { find host-* -name '*.part' | sed 's/.*barrier-\([0-9]*\)-.*/\1/' | sort -nu | xargs; }
start_nodes
barrier_a=$(take_snapshot); barrier_b=$(take_snapshot)
stop_processes
[[ -n $barrier_a && -n $barrier_b ]] || finish_test 2 "NOT REACHED: no two snapshots"
truncate_part "$barrier_b"
start_nodes --resume snapshots
grep -q "starting at barrier $barrier_a\$" job.log || { cat job.log; finish_test 2 "NOT REACHED: no fallback to A"; }
sleep 4
barrier_c=$(take_snapshot); sleep 1
stop_processes
((${barrier_c:-0} > barrier_b)) || finish_test 2 "NOT REACHED: C is not after B"
echo "A = $barrier_a, B = $barrier_b (damaged), C = $barrier_c; generations on the disks: $(list_generations)"
truncate_part "$barrier_c"
start_nodes --resume snapshots
sort -u job.log | cut -c 1-250
grep -q "starting at barrier $barrier_a\$" job.log && finish_test 0 "PASS: the intact previous generation was kept"
finish_test 1 "BUG: the intact generation A was removed, and the damaged generation B was kept"
