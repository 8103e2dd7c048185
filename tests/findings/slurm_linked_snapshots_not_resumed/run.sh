#!/bin/bash
# The snapshot directory of job.sbatch is a symbolic link, as to a scratch file system. The job reaches its
# time limit. In the control it is a directory.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$support_directory/restartable_steps.c"
is_pending() { [[ $(squeue --noheader --jobs="$job" --format=%T) == PENDING ]]; }

mkdir state scratch
[[ $mode == control ]] || ln -s ../scratch state/snapshots
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
job=$(STATE_DIRECTORY=state sbatch --parsable --nodes=3 --time=60 --output=job.out "$batch_script" ./program)
wait_until 30 grep -q starting job.out || { cat job.out; finish_test 2 "NOT REACHED: the job did not start"; }
scancel --batch --signal=USR1 "$job"
wait_until 60 is_pending || { cat job.out; finish_test 2 "NOT REACHED: no requeue at the time limit"; }
sleep 2
scontrol update JobId="$job" StartTime=now
wait_until 60 grep -q 'starting at barrier [1-9]\|snapshots of an earlier job' job.out ||
  { cat job.out; finish_test 2 "NOT REACHED: the job did not start again"; }
grep -q 'starting at barrier [1-9]' job.out || finish_test 1 "BUG: the requeued job refused its own snapshots"
finish_test 0 "PASS: the requeued job has resumed"
