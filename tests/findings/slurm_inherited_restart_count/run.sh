#!/bin/bash
# A job that has been requeued submits job.sbatch, which then reaches its time limit. In the control, the submitting
# job has not been requeued.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$support_directory/restartable_steps.c"
has_state() { [[ $(squeue --noheader --states=all --jobs="$1" --format=%T) =~ $2 ]]; }

cat >submit.sbatch <<'END'
#!/bin/bash
[[ $1 == control || -n $SLURM_RESTART_COUNT ]] || { scontrol requeue "$SLURM_JOB_ID"; exec sleep 60; }
sbatch --parsable --nodes=3 --time=60 --output=job.out "$2" ./program >job_id
END
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
first_job=$(sbatch --parsable --requeue submit.sbatch "$mode" "$batch_script")
if [[ $mode != control ]]; then
  wait_until 30 test -e "slurm-$first_job.out" && wait_until 60 has_state "$first_job" PENDING ||
    finish_test 2 "NOT REACHED: the submitting job was not requeued"
  sleep 2
  scontrol update JobId="$first_job" StartTime=now
fi
wait_until 60 grep -q starting job.out || { cat job.out; finish_test 2 "NOT REACHED: the job did not start"; }
job=$(<job_id)
scancel --batch --signal=USR1 "$job"
wait_until 60 has_state "$job" 'PENDING|FAILED' || { cat job.out; finish_test 2 "NOT REACHED: the run did not end"; }
cat job.out
has_state "$job" PENDING || finish_test 1 "BUG: the job has failed at its time limit, without a requeue"
finish_test 0 "PASS: the job was requeued"
