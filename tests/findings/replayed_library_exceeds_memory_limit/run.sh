#!/bin/bash
# Rank 1 loads a library of 200 MiB under --memory-limit 128M, and never uses its pages. Its node is killed.
# `run.sh control` kills it too, but the ranks load the library before tdm_init_worker.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 "$source_directory/program.c" -o program -ldl
echo 'const char table[200 << 20] = {1};' | cc -shared -fPIC -x c - -o large.so
argument=
[ "$mode" = control ] && argument=early

# Usage: measure_node NODE. Prints the MiB of anonymous and shared memory of its process group.
measure_node() {
  for id in $(pgrep -g "$(cat "run/node-$1.pid")"); do cat "/proc/$id/status"; done 2>/dev/null |
    awk '/^Rss(Anon|Shmem)/ { size += $2 } END { print int(size / 1024) }'
}

export CONTINUE_PATH=$work_directory/continue
start_job job.log --nodes 3 --memory-limit 128M -- ./program $argument
wait_until 40 grep -q ready job.log || finish_test 2 "NOT REACHED: rank 1 did not reach the marker"
echo "before the failure: $(measure_node 0), $(measure_node 1) and $(measure_node 2) MiB"
kill_node 1
sleep 0.5
touch continue
peak_size=0
while kill -0 "${process_ids[-1]}" 2>/dev/null; do
  for size in $(measure_node 0) $(measure_node 2); do ((size <= peak_size)) || peak_size=$size; done 2>/dev/null
  sleep 0.05
done
wait_for_job
cat job.log
[ $job_status = 0 ] || finish_test 1 "BUG: the job exited with $job_status"
((peak_size <= 128)) || finish_test 1 "BUG: a node used $peak_size MiB of 128"
finish_test 0 "PASS: the nodes used at most $peak_size MiB of 128"
