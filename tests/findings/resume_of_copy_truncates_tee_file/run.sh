#!/bin/bash
# A job whose only outputs are the files of `tee` takes a snapshot, and continues. A copy of its snapshot directory is
# resumed in another working directory, and ends or is killed. In the control, rank 0 also writes a file itself.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=(bash -c '"$@" | tee "results-$TIDEMARK_RANK"' wrapper "$python" "$source_directory/solver.py" "$mode")
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
run_to_step 4
cp -a snapshots copy && mkdir trial
touch hold/2
(cd trial && exec timeout -s KILL 40 tidemark run "${job_options[@]}" --run-directory run --snapshot-directory ../copy \
  --resume ../copy -- "${job_command[@]}") >copy.log 2>&1 </dev/null &
copy_process_id=$!
wait_until 40 grep -q "^holding\|--resume" copy.log || finish_test 2 "NOT REACHED: the copy has not been resumed"
for process_id in $(cat trial/run/node-*.pid 2>/dev/null); do kill -KILL -- "-$process_id"; done 2>/dev/null
wait "$copy_process_id"
cut -c 1-300 copy.log
rm hold/*
wait_for_job
print_log
((job_status == 0)) || finish_test 2 "NOT REACHED: the original job has ended with $job_status"
seq -f "result of step %g" 6 | cmp -s - work/results-1 && finish_test 0 "PASS: the original job's results are complete"
finish_test 1 "BUG: the original job ends with 0, and its results have $(tr -cd '\0' <work/results-1 | wc -c) null bytes"
