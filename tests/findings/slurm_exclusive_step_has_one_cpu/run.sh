#!/bin/bash
# job.sbatch gets four CPUs of each machine in other ways than by --cpus-per-task=4, which the control uses. The steps of its
# nodes must have all of them, because Slurm confines a step to its CPUs.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$support_directory/restartable_steps.c"
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
has_job_ended() { [[ -z $(squeue --noheader) ]]; }
for options in --exclusive --ntasks-per-node=4 '--ntasks-per-node=2 --cpus-per-task=2'; do
  [[ $mode == control ]] && options=--cpus-per-task=4
  rm -f stop job.log
  job=$(WORKERS_PER_NODE=4 sbatch --parsable --nodes=3 --time=60 $options --output=job.log "$batch_script" ./program)
  wait_until 60 grep starting job.log || { cat job.log; finish_test 2 "NOT REACHED: the job does not run"; }
  [[ $(squeue --noheader --jobs="$job" --format=%C) == 12 ]] || finish_test 2 "NOT REACHED: expected an allocation of 12 CPUs"
  cpu_count=$(scontrol --oneliner show step "$job" | grep -v 'Name=\(batch\|watchdog\|extern\) ' |
    grep -o ' CPUs=[0-9]*' | awk -F= '{ sum += $2 } END { print sum + 0 }')
  ((cpu_count == 12)) || finish_test 1 "BUG: with $options, the nodes' steps have $cpu_count of 12 CPUs"
  touch stop
  wait_until 60 has_job_ended || finish_test 2 "NOT REACHED: the job has not ended"
done
finish_test 0 "PASS: the steps have all CPUs"
