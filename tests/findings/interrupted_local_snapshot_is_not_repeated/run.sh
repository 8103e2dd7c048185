#!/bin/bash
# Three nodes have their own disks, and all get the snapshot signal. Node 0 is lost with its disk while the second copies of
# the parts are made. The job recovers, and must repeat the snapshot. `run.sh control` loses node 1 instead.
source "$(dirname "$0")/../support/common.sh"
require_commands tc
build_program "$source_directory/program.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
mkdir snapshots disk-0 disk-1 disk-2
lost_index=0
[ "$mode" != control ] || lost_index=1

for index in 0 1 2; do
  unshare --mount sh -c 'mount --bind "disk-$0" snapshots && exec "$@"' $index \
    tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --node-index $index --restart phases \
    --run-directory run --snapshot-directory snapshots -- ./program </dev/null >>job.log 2>&1 &
done
count_steps() { grep -c 'running at' job.log; }
has_step_count() { (($(count_steps) >= $1)); }
has_all_manifests() { (($(ls disk-?/*.manifest | wc -l) == 3)); }
has_recovered() { tidemark status --run-directory run | tr '\n' ' ' | grep -q 'members: 2 of.*replication: healthy'; }
wait_until 30 has_step_count 1 || { cat job.log; finish_test 2 "NOT REACHED: no start"; }

# The second copies of the parts then take about 2 s, as those of 80 MB per host do on gigabit Ethernet.
tc qdisc add dev lo root tbf rate 100mbit burst 256kb latency 100ms || finish_test 2 "NOT REACHED: no tbf"
kill -USR1 $(cat run/node-?.pid)
wait_until 20 has_all_manifests || finish_test 2 "NOT REACHED: no manifests"
kill_node $lost_index
! grep -q 'wrote the snapshot' job.log || finish_test 2 "NOT REACHED: the snapshot was complete before the crash"
tc qdisc del dev lo root
wait_until 20 has_recovered && wait_until 30 has_step_count $(($(count_steps) + 100)) ||
  { cat job.log; finish_test 2 "NOT REACHED: no recovery"; }
grep -v 'running at' job.log | sort -u | cut -c 1-250

rm -r disk-$lost_index
mkdir collected && cp -n disk-?/barrier-* collected
tidemark export collected || finish_test 1 "BUG: 100 steps after the recovery, the job has no complete snapshot"
finish_test 0 "PASS: the job has repeated the snapshot"
