#!/bin/bash
# Three nodes have their own disks. After `tidemark snapshot --stop` has exited with 0, one node is switched off, and the
# others after they have noticed that. The job is resumed with all disks. `run.sh control` switches all nodes off at once.
source "$(dirname "$0")/../support/common.sh"
require_commands tc
build_program "$source_directory/program.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
mkdir snapshots disk-0 disk-1 disk-2

# Usage: run_on_host INDEX COMMAND...
run_on_host() { unshare --mount sh -c 'mount --bind "disk-$0" snapshots && exec "$@"' "$@"; }

# Usage: start_nodes OPTION...
start_nodes() {
  local index
  : >job.log
  for index in 0 1 2; do
    run_on_host $index tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --node-index $index --restart phases \
      --run-directory run --snapshot-directory snapshots "$@" -- ./program </dev/null >>job.log 2>&1 &
  done
  wait_until 40 grep -q 'running at\|no complete snapshot' job.log || { cat job.log; finish_test 2 "NOT REACHED: no start"; }
}
has_status() { tidemark status --json --run-directory run | grep -q "$1"; }
has_recovered_or_ended() { has_status '"epoch":[3-9]' || grep -q 'has stopped at' job.log; }

start_nodes --port 20000
# The second copies of the parts then take about 2 s, as those of 80 MB per host do on gigabit Ethernet.
tc qdisc add dev lo root tbf rate 100mbit burst 256kb latency 100ms || finish_test 2 "NOT REACHED: no tbf"
run_on_host 0 timeout 40 tidemark snapshot --stop --run-directory run >stop.log &
stop_id=$!
wait_until 10 has_status '"is_stop_requested":true' || finish_test 2 "NOT REACHED: no stop is requested"
touch step-2
wait $stop_id || finish_test 2 "NOT REACHED: the stop has failed"
[ "$mode" != control ] || kill -STOP $(cat run/node-?.pid)
kill_node 2
tc qdisc del dev lo root
[ "$mode" = control ] || wait_until 20 has_recovered_or_ended || finish_test 2 "NOT REACHED: no recovery"
kill_node 0; kill_node 1
wait 2>/dev/null
cat stop.log
ls disk-?

start_nodes --port 20020 --resume snapshots
sort -u job.log | cut -c 1-250
grep -qx "running at barrier 2" job.log || finish_test 1 "BUG: the job has deleted the snapshot that the command had reported"
finish_test 0 "PASS: the job has resumed"
