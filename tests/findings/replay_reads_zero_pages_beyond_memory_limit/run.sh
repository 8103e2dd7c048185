#!/bin/bash
# Rank 1 sums a 180 MiB grid that is almost all zero, on 8 nodes with --memory-limit 64M, and
# commits. Then its worker gets SIGKILL. The script samples the allocated size of the workers'
# memory files. "control" omits the SIGKILL.
source "$(dirname "$0")/../support/common.sh"
limit_mebibytes=64
compile_program cc -O2 "$source_directory/sum_grid.c" -o sum_grid
: > output.log
timeout -k 5 150 tidemark run --nodes 8 --memory-limit ${limit_mebibytes}M --failure-timeout 30 \
  --run-directory run -- ./sum_grid >> output.log 2>&1 &
launcher_id=$!
is_killed=0
peak_sizes=(0 0)
while kill -0 $launcher_id 2>/dev/null; do
  process_id=$(awk '/^process /{print $2; exit}' output.log)
  if [ -n "$process_id" ] && [ $is_killed = 0 ] && [ "${1:-}" != control ]; then kill -KILL "$process_id"; is_killed=1; fi
  directories=$(for id in $(cat run/node-*.pid 2>/dev/null); do cat /proc/$id/task/*/children; done 2>/dev/null | xargs -r printf '/proc/%s/fd ')
  size=$([ -n "$directories" ] && find $directories -lname '/memfd:tidemark-worker*' -exec stat -L -c %b {} + 2>/dev/null | sort -n | tail -1)
  size=$((${size:-0} / 2048))
  [ $size -gt ${peak_sizes[is_killed]} ] && peak_sizes[is_killed]=$size
  sleep 0.1
done
wait $launcher_id
status=$?
cut -c1-200 output.log
echo "largest view of a worker: ${peak_sizes[0]} MiB before the kill, ${peak_sizes[1]} MiB after it"
if [ ${peak_sizes[0]} -gt $limit_mebibytes ] || [ ${peak_sizes[1]} -gt $limit_mebibytes ]; then
  finish_test 1 "BUG: one worker's pages alone exceed --memory-limit ${limit_mebibytes}M"
fi
[ $status = 0 ] && grep -q '^sum 8$' output.log || finish_test 2 "NOT REACHED: status $status"
finish_test 0 "PASS: no worker exceeded the limit"
