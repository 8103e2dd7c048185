#!/bin/bash
# The wrapper of rank 1 writes two lines, and reads them after its program. The rank's node is killed twice,
# or once in the control. With ACCEPTS_ERROR, a job that names the file and exits with 1 passes too.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/../wrapper_reads_stale_file/program.c"
start_job job.log --nodes 4 -- sh -c '[ $TIDEMARK_RANK = 1 ] || exec ./program
  echo $$ >>wrapper_ids; printf "[wrapper]\nrun=%d\n" $(wc -l <wrapper_ids) >settings; ./program && cat settings'
health_deadline_seconds=50
is_rank_protected() {
  tidemark status --run-directory run --json | python3 -c 'import json, sys; assert json.load(sys.stdin)["ranks"][1]["is_protected"]'
}
[[ $mode == control ]] && run_count=2 || run_count=3
for ((run = 1; run < run_count; ++run)); do
  touch request.$run
  wait_until 30 grep -qx "request $run" job.log || finish_test 2 "NOT REACHED: run $run of the program"
  wait_until_healthy $((5 - run))
  wait_until 30 is_rank_protected || finish_test 2 "NOT REACHED: rank 1 is not protected"
  kill -KILL -- "-$(($(ps -o pgid= -p "$(tail -1 wrapper_ids)")))"
done
touch request.2 request.3
wait_for_job
cat job.log
[[ -v ACCEPTS_ERROR && $job_status == 1 ]] && grep -q 'has read .*/settings, ' job.log &&
  finish_test 0 "PASS: the job reported the file"
grep -qx "run=$run_count" job.log && ((job_status == 0)) ||
  finish_test 1 "BUG: run $run_count of the wrapper has read $(grep ^run= job.log), with status $job_status"
finish_test 0 "PASS: the wrapper has read its own contents"
