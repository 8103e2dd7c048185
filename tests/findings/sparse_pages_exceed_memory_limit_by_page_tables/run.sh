#!/bin/bash
# Rank 0 allocates 15 GiB of the heap and writes 7,000 pages of it (27 MiB), one per 2 MiB. Rank 1
# reads them. The script adds up each node's anonymous memory, page tables and memory files, and
# compares that with --memory-limit. "control" writes 7,000 adjacent pages.
source "$(dirname "$0")/../support/common.sh"
stride_bytes=$((2 << 20))
[ "${1:-}" = control ] && stride_bytes=4096
limit_mebibytes=${LIMIT_MEBIBYTES:-128}
compile_program cc -O2 "$source_directory/sparse_table.c" -o sparse_table
: > output.log
timeout -k 5 150 tidemark run --nodes 3 --memory-limit ${limit_mebibytes}M --failure-timeout 30 \
  --run-directory run -- ./sparse_table $stride_bytes >> output.log 2>&1 &
launcher_id=$!
while ! grep -q '^measure' output.log && kill -0 $launcher_id 2>/dev/null; do sleep 0.2; done
peak_mebibytes=0
if grep -q '^measure' output.log; then
  sleep 3
  for node_index in 0 1 2; do
    node_id=$(cat run/node-$node_index.pid)
    process_ids="$node_id $(cat /proc/$node_id/task/*/children)"
    anonymous_size=$(for id in $process_ids; do cat /proc/$id/status; done | awk '/^RssAnon/{sum += $2} END{print int(sum / 1024)}')
    table_size=$(for id in $process_ids; do cat /proc/$id/status; done | awk '/^VmPTE/{sum += $2} END{print int(sum / 1024)}')
    file_size=$(for id in $process_ids; do find /proc/$id/fd -lname '/memfd:*' -exec stat -L -c '%i %b' {} +; done 2>/dev/null |
      sort -u -k1,1 | awk '{sum += $2} END{print int(sum / 2048)}')
    total_size=$((anonymous_size + table_size + file_size))
    echo "node $node_index: $total_size MiB = $anonymous_size anonymous + $table_size page tables + $file_size memory files"
    [ $total_size -gt $peak_mebibytes ] && peak_mebibytes=$total_size
  done
fi
wait $launcher_id
status=$?
cut -c1-200 output.log
if [ $peak_mebibytes -gt $limit_mebibytes ]; then
  finish_test 1 "BUG: a node uses $peak_mebibytes MiB with --memory-limit ${limit_mebibytes}M"
fi
[ $peak_mebibytes != 0 ] || grep -q 'memory limit\|--memory-limit' <(tail -3 output.log) || finish_test 2 "NOT REACHED: status $status"
finish_test 0 "PASS: no node exceeded its limit (status $status)"
