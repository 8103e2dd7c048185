#!/bin/bash
# The submitting shell exports variables that filter the answers of squeue and sinfo. job.sbatch must still take its last
# snapshot and requeue the job, and the program must get the variables. The control sets an unrelated one.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$support_directory/restartable_steps.c"
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
assignments=(SQUEUE_STATES=PENDING SQUEUE_PARTITION=other SINFO_PARTITION=other)
[[ $mode == control ]] && assignments=(UNUSED=1)
job=$(env "${assignments[@]}" sbatch --parsable --nodes=3 --time=60 --output=job.log "$batch_script" \
  sh -c 'env >environment.$TIDEMARK_RANK; exec ./program')
wait_until 60 grep starting job.log || { cat job.log; finish_test 2 "NOT REACHED: the job does not run"; }
scancel --batch --signal=USR1 "$job"
get_final_state() { scontrol show job "$job" | grep -o 'JobState=\(COMPLETED\|FAILED\|PENDING\)'; }
wait_until 100 get_final_state || finish_test 2 "NOT REACHED: the run has not ended"
cat job.log
[[ $(get_final_state) == *PENDING ]] && grep -q '^snapshot of barrier' job.log ||
  finish_test 1 "BUG: $(get_final_state); expected a snapshot and a requeue"
grep -qx "${assignments[0]}" environment.0 || finish_test 1 "BUG: the program did not get ${assignments[0]}"
finish_test 0 "PASS: the job was requeued"
