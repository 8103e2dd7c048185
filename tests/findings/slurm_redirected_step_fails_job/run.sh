#!/bin/bash
# job.sbatch is submitted with environment variables that redirect or label the streams of srun. The control sets none.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$support_directory/restartable_steps.c"
has_job_ended() { scontrol show job "$job" | grep 'JobState=\(COMPLETED\|FAILED\)'; }

start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
touch stop
for assignment in SLURM_STDINMODE=none SLURM_STDOUTMODE=step-%s.log SLURM_LABELIO=1; do
  [[ $mode == control ]] && assignment=UNUSED=1
  job=$(env "$assignment" sbatch --parsable --nodes=3 --time=60 --output=job.log "$batch_script" \
    --common-directory "$PWD" ./program)
  wait_until 80 has_job_ended
  cut -c 1-200 job.log
  scontrol show job "$job" | grep JobState=COMPLETED || finish_test 1 "BUG: with $assignment, the job has not completed"
done
[[ $(grep -cx 'starting at barrier 0\|finished' job.log) == 6 && $(grep -cv '^tidemark: created' job.log) == 6 ]] ||
  finish_test 1 "BUG: expected the two lines of each job in job.log, and no others"
finish_test 0 "PASS: all jobs have completed"
