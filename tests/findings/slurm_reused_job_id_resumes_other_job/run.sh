#!/bin/bash
# job.sbatch runs a program to its end. Slurm then starts with an empty state, as a recreated cloud cluster does, and the
# same directory submits the program with another argument. In the control, Slurm keeps its state, so the job ID differs.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$source_directory/program.c"
run_batch_job() {
  SNAPSHOT_INTERVAL_SECONDS=0.5 timeout 80 sbatch --wait --nodes=3 --time=60 --output="job-$1.out" "$batch_script" ./program "$1"
}
has_exited() { ! kill -0 "$1"; }

start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
run_batch_job 1 && ls tidemark-1/snapshots/*.manifest || finish_test 2 "NOT REACHED: the first job has left no snapshot"
if [[ $mode != control ]]; then
  wait_until 30 has_idle_nodes
  controller_id=$(<slurmctld.pid)
  kill "$controller_id" && wait_until 30 has_exited "$controller_id" && rm -r state && slurmctld && wait_until 60 has_idle_nodes ||
    finish_test 2 "NOT REACHED: Slurm does not start again"
fi
run_batch_job 7
job_status=$?
grep -v 'wrote the snapshot' job-7.out
grep -qx 'total 700' job-7.out && finish_test 0 "PASS: the second job has its own result"
((job_status == 0)) && finish_test 1 "BUG: the second job printed '$(grep total job-7.out)' instead of 'total 700', with status 0"
grep -q 'STATE_DIRECTORY\|earlier job' job-7.out && finish_test 0 "PASS: the second job refused the first one's state"
finish_test 2 "NOT REACHED: the second job has status $job_status"
