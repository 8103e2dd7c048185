#!/bin/bash
# Rank 0 has a stopped subprocess. The other nodes pause until node 0's lease ends, but nobody is evicted.
# In the control, all nodes have one address, so the library traces no subprocess.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
host_list=127.0.0.1,127.0.0.2,127.0.0.3
[[ $mode != control ]] || host_list=127.0.0.1,127.0.0.1,127.0.0.1
for index in 0 1 2; do
  setsid tidemark node --hosts $host_list --node-index $index --run-directory run --failure-timeout 10 -- ./program </dev/null >>job.log 2>&1 &
  process_ids+=($!)
done
wait_until 40 grep -q '^READY' job.log || { cat job.log; finish_test 2 "NOT REACHED: rank 0 has no stopped subprocess"; }
worker_status_path=/proc/$(sed -n 's/^READY //p' job.log)/status
kill -STOP "${process_ids[@]:1}"
wait_until 20 grep -q '^State:.[Tt]' "$worker_status_path" || finish_test 2 "NOT REACHED: the lease has not ended"
# The node stops the process tree at its next tick.
sleep 0.3
kill -CONT "${process_ids[@]:1}"
touch stop
wait "${process_ids[0]}"
job_status=$?
cut -c 1-200 job.log
grep -q 'evicted node' job.log && finish_test 2 "NOT REACHED: the pause has exceeded the failure timeout"
((job_status == 0)) && grep -qx STOPPED job.log && finish_test 0 "PASS: the subprocess is still stopped"
finish_test 1 "BUG: status $job_status, and the node has continued a subprocess that it had not stopped"
