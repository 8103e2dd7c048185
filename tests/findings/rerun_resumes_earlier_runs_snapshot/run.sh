#!/bin/bash
# Three nodes have their own disks. A first run stops at barrier 20. The user edits the input and clears the disks, but host 1
# is down. A second run of the same line starts without it, stops at barrier 10, and is resumed when host 1 has returned.
# `run.sh control` gives each run its own --job-id.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
mkdir snapshots disk-0 disk-1 disk-2
run_count=0

# Usage: run_on_host INDEX COMMAND...
run_on_host() { unshare --mount sh -c 'mount --bind "disk-$0" snapshots && exec "$@"' "$@"; }

# Usage: start_nodes INDICES OPTION...
start_nodes() {
  local index id_options=()
  [ "$mode" != control ] || id_options=(--job-id "run-$((++run_count))")
  : >job.log
  for index in $1; do
    run_on_host $index timeout 40 tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --node-index $index --spares 1 \
      --start-timeout 6 --run-directory run --snapshot-directory snapshots "${id_options[@]}" "${@:2}" -- ./program \
      </dev/null >>job.log 2>&1 &
  done
}
is_stop_requested() { tidemark status --json --run-directory run | grep -q '"is_stop_requested":true'; }

# Usage: run_until_stop INDICES RATE BARRIER
run_until_stop() {
  echo $2 >rate; echo $3 >pause; rm -f continue
  start_nodes "$1"
  wait_until 20 grep -q paused job.log || { cat job.log; finish_test 2 "NOT REACHED: no start"; }
  run_on_host 0 tidemark snapshot --stop --run-directory run &
  wait_until 10 is_stop_requested || finish_test 2 "NOT REACHED: no stop is requested"
  touch continue
  wait
  grep -q "has stopped at barrier \($3\|$(($3 + 1))\);" job.log || { cat job.log; finish_test 2 "NOT REACHED: no stop at barrier $3"; }
}

run_until_stop "0 1 2" 1 20
rm -r disk-0/* disk-2/*
run_until_stop "0 2" 100 10
start_nodes "0 1 2" --resume snapshots
wait -n
status=$?
wait
sort -u job.log | cut -c 1-300
grep -q 'snapshots of different jobs' job.log && finish_test 0 "PASS: the resume is refused"
((status == 0)) || finish_test 2 "NOT REACHED: the resume has ended with status $status"
grep -qx 'level 3000' job.log || finish_test 1 "BUG: status 0 with '$(grep ^level job.log)' instead of 'level 3000'"
finish_test 0 "PASS: level 3000"
