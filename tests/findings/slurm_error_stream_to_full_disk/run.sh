#!/bin/bash
# The file system of the --error file of job.sbatch fills up, and that of --output does not. In the control it is large enough.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$support_directory/printing_steps.c"
size=64k
[[ $mode == control ]] && size=1m
mkdir disk && mount -t tmpfs -o size=$size none disk || finish_test 2 "NOT REACHED: no tmpfs"
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
job=$(sbatch --parsable --nodes=3 --time=60 --output=job.log --error=disk/errors "$batch_script" sh -c 'exec ./program 300 >&2')
get_final_state() { scontrol show job "$job" | grep -o 'JobState=\(COMPLETED\|FAILED\)'; }
wait_until 100 get_final_state || finish_test 2 "NOT REACHED: the job has not ended"
line_count=$(grep -c ^step disk/errors)
[[ $(get_final_state) == *COMPLETED ]]; job_status=$?
(((job_status == 0) == (line_count == 300))) || finish_test 1 "BUG: $(get_final_state) with $line_count of 300 lines"
finish_test 0 "PASS: $(get_final_state) with $line_count of 300 lines"
