#!/bin/bash
# Three nodes and a spare. The spare's checkpoint disk completes no write (fsfreeze on a loop mount
# in a private mount namespace). Node 1 is then killed. `run.sh control` freezes nothing.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
mkdir local
mount_freezable_disk 128M
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
port=$((20000 + RANDOM % 10000))
for index in 3 0 1 2; do
  tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1 --spares 1 --port $port --node-index $index --run-directory run \
    --checkpoint-directory "$( ((index == 3)) && echo disk || echo local)" -- ./program </dev/null >>job.log 2>&1 &
  process_ids[index]=$!
done
wait_until 30 grep -q starting job.log && sleep 2 || { cat job.log; finish_test 2 "NOT REACHED: no start"; }
[[ $mode == control ]] || fsfreeze --freeze disk || finish_test 2 "NOT REACHED: fsfreeze failed"
{ kill_node 1; wait "${process_ids[1]}"; } 2>/dev/null
sleep 3
touch stop
wait_until 70 grep -q finished job.log; is_hung=$?
tidemark status --run-directory run 2>/dev/null | head -5
cut -c 1-200 job.log | head -8
((is_hung)) || finish_test 0 "PASS: the job finished"
fsfreeze --unfreeze disk
wait_until 20 grep -q finished job.log && echo "the job finished once the disk was thawed"
finish_test 1 "BUG: the recovery waited for the spare's disk for over 70 s"
