#!/bin/bash
# job.sbatch passes two common directories to the nodes, whose workers print the nodes' arguments. The control passes one.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$support_directory/printing_steps.c"
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
mkdir 'first inputs'
options=(--common-directory 'first inputs')
[[ $mode == control ]] || options+=(--common-directory /usr)
job=$(sbatch --parsable --nodes=3 --time=60 --output=output --error=job.log "$batch_script" "${options[@]}" \
  sh -c 'xargs -0 </proc/$PPID/cmdline && exec ./program 3')
get_final_state() { scontrol show job "$job" | grep -o 'JobState=\(COMPLETED\|FAILED\)'; }
wait_until 100 get_final_state || finish_test 2 "NOT REACHED: the job has not ended"
cat job.log
[[ $(get_final_state) == JobState=COMPLETED && $(grep -c -- "${options[*]} -- sh" output) == 3 ]] ||
  finish_test 1 "BUG: the nodes did not get ${options[*]}"
finish_test 0 "PASS: each node got the options"
