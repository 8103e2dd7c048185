#!/bin/bash
# The open connections from node 6 to the root lose their packets for 0.5 s, while a region is
# created and freed. The control drops no packets.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O2 "$source_directory/program.c" -o program

# Usage: wait_for_line PATTERN. Exits with 2 unless the file "output" matches within 30 s.
wait_for_line() {
  for _ in $(seq 1500); do grep -q "$1" output && return; sleep 0.02; done
  cat output; finish_test 2 "NOT REACHED: no output matched '$1' within 30 s"
}

# Usage: list_port_pairs NODE. Prints "LOCAL_PORT REMOTE_PORT" for each of its connections.
list_port_pairs() {
  ss -tnpH | grep "pid=$(cat "run/node-$1.pid")," | awk '{ sub(/.*:/, "", $4); sub(/.*:/, "", $5); print $4, $5 }'
}

drop_packets() {
  {
    echo "table inet outage { chain input { type filter hook input priority 0"
    list_port_pairs 6 | grep -xFf <(list_port_pairs 0 | awk '{ print $2, $1 }') | awk '{ print "tcp sport", $1, "tcp dport", $2, "drop" }'
    printf '}\n}\n'
  } | nft -f -
}

finished_count=0
for attempt in 1 2 3; do
  rm -rf run start continue; : >output
  timeout -s KILL 50 tidemark run --nodes 8 --run-directory run --checkpoint-directory "$PWD" -- ./program >output 2>&1 </dev/null &
  launcher_pid=$!
  wait_for_line 'rank 3 has arrived'
  wait_for_line 'rank 4 has arrived'
  sleep 0.5
  [ "$mode" = control ] || drop_packets || finish_test 2 "NOT REACHED: nft failed"
  touch start
  sleep 0.5
  nft flush ruleset
  sleep 1
  touch continue
  wait $launcher_pid
  status=$?
  grep -v 'has arrived' output | head -n 4
  if grep -q 'exists with size 1000' output; then
    finish_test 1 "BUG: a freed region exists again after 0.5 s of packet loss, and the job ended with status $status"
  fi
  [ $status = 0 ] && finished_count=$((finished_count + 1))
done
[ $finished_count = 0 ] && finish_test 2 "NOT REACHED: no job finished"
finish_test 0 "PASS: the freed name mapped a new region in $finished_count jobs"
