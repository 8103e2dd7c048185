#!/bin/bash
# job.sbatch inherits POSIXLY_CORRECT, and appends the lines of three nodes to an existing file. The control omits the variable.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$support_directory/printing_steps.c"
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
variables=ALL,POSIXLY_CORRECT=1
[[ $mode == control ]] && variables=ALL
echo 'earlier run' >output
job=$(sbatch --parsable --nodes=3 --time=60 --export=$variables --output=output --error=job.log "$batch_script" \
  sh -c './program 300 && echo "POSIXLY_CORRECT=$POSIXLY_CORRECT"')
get_final_state() { scontrol show job "$job" | grep -o 'JobState=\(COMPLETED\|FAILED\)'; }
wait_until 100 get_final_state || finish_test 2 "NOT REACHED: the job has not ended"
cat job.log
result="$(get_final_state) with $(wc -l <output) lines"
[[ $result == 'JobState=COMPLETED with 304 lines' ]] || finish_test 1 "BUG: $result; expected 304"
[[ $mode == control ]] || grep -qx POSIXLY_CORRECT=1 output || finish_test 1 "BUG: the program did not get POSIXLY_CORRECT"
finish_test 0 "PASS: $result"
