#!/bin/bash
# A job whose only outputs are the files of `tee` takes a snapshot, and finishes. It is then resumed by mistake, and
# killed. In the control, rank 0 also writes a file itself.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=(bash -c '"$@" | tee "results-$TIDEMARK_RANK"' wrapper "$python" "$source_directory/solver.py" "$mode")
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
rm hold/2
wait_for_job
((job_status == 0)) || { print_log; finish_test 2 "NOT REACHED: the job has ended with $job_status"; }
cp work/results-1 expected
touch hold/2
start_attempt second --resume ../snapshots
wait_until 40 grep -q "has finished\|^holding" "$log_path" || { print_log; finish_test 2 "NOT REACHED: the resume has not begun"; }
print_log
cmp -s work/results-1 expected && finish_test 0 "PASS: the results are unchanged"
kill_job
finish_test 1 "BUG: the finished job's results have $(wc -l <work/results-1) lines instead of $(wc -l <expected)"
