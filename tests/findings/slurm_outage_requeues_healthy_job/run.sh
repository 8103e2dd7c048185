#!/bin/bash
# Runs the installed job.sbatch on three machines, each with its own network namespace. The last one, which does not
# run the batch script, loses its network for 36 s. The job continues on the others. The control's outage lasts 10 s.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$support_directory/restartable_steps.c"
source "$support_directory/slurm_network.sh"
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
job=$(sbatch --parsable --nodes=3 --time=60 --output=job.out "$batch_script" ./program)
wait_until 30 grep -q starting job.out || { cat job.out; finish_test 2 "NOT REACHED: the job did not start"; }
sleep 3
host=$(scontrol show hostnames "$(squeue --noheader --jobs="$job" --format=%N)" | tail -1)
ip link set "port${host##*.}" nomaster
if [[ $mode == control ]]; then sleep 10; else sleep 36; fi
grep -q "evicted node 2" job.out || { cat job.out; finish_test 2 "NOT REACHED: no recovery"; }
ip link set "port${host##*.}" master bridge0
wait_until 15 grep -q requeueing "tidemark-$job/run/watchdog.log"
cut -c 1-200 job.out "tidemark-$job/run/watchdog.log"
sleep 1
[[ $(squeue --noheader --jobs="$job" --format=%T) == RUNNING ]] ||
  finish_test 1 "BUG: the healthy job was requeued, and loses its work since the last snapshot"
finish_test 0 "PASS: the job is still running"
