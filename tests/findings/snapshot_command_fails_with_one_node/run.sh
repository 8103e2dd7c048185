#!/bin/bash
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O2 "$support_directory/grid_steps.c" -o steps
# Steps take 12 s. 40 commands wait for a snapshot, so that one of them has a request at node 1 when it is killed. The control kills no node.
tidemark run --nodes 4 --run-directory run --snapshot-directory snapshots -- ./steps 1000 12000000 65536 </dev/null >output.log 2>job.log &
wait_until 21 eval "tidemark status --run-directory run 2>&1 | grep -q healthy" || finish_test 2 "NOT REACHED: the job did not start"
command_pids=()
for index in $(seq 40); do
  timeout 90 tidemark snapshot --run-directory run >command-$index.log 2>&1 &
  command_pids+=($!); sleep 0.03
done
sleep 2
[[ ${1:-} == control ]] || kill_node 1
failure_count=0
for pid in "${command_pids[@]}"; do wait $pid || ((++failure_count)); done
sort command-*.log | uniq -c
wait_until 41 eval "grep -q 'wrote the snapshot' job.log" || { cat job.log; finish_test 2 "NOT REACHED: the job wrote no snapshot"; }
((failure_count == 0)) && finish_test 0 "PASS: all commands printed the manifest"
finish_test 1 "BUG: $failure_count of 40 commands failed, although the job ran on and wrote the snapshot"
