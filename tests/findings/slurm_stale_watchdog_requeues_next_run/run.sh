#!/bin/bash
# Runs the installed job.sbatch on three machines. The last one loses its network, and Slurm marks it as down. The job
# reaches its time limit, is requeued and resumes on other machines. Then the network returns; in the control it does not.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
source "$support_directory/slurm_network.sh"
build_program "$support_directory/restartable_steps.c"
has_state() { [[ $(squeue --noheader --jobs="$job" --format=%T) == "$1" ]]; }

start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
job=$(sbatch --parsable --nodes=3 --time=60 --output=job.out "$batch_script" ./program)
wait_until 30 grep -q starting job.out || { cat job.out; finish_test 2 "NOT REACHED: the job did not start"; }
sleep 3
host=$(scontrol show hostnames "$(squeue --noheader --jobs="$job" --format=%N)" | tail -1)
ip link set "port${host##*.}" nomaster
sleep 36
scontrol update NodeName="$host" State=DOWN Reason=outage
scancel --batch --signal=USR1 "$job"
wait_until 60 has_state PENDING || { cat job.out; finish_test 2 "NOT REACHED: no requeue at the time limit"; }
sleep 2
scontrol update JobId="$job" StartTime=now
wait_until 60 grep -q 'starting at barrier [1-9]' job.out || { cat job.out; finish_test 2 "NOT REACHED: no resume"; }
sleep 5
[[ $mode == control ]] || ip link set "port${host##*.}" master bridge0
wait_until 40 grep -q requeueing "tidemark-$job/run/watchdog.log"
sleep 2
cat "tidemark-$job/run/watchdog.log"
has_state RUNNING || finish_test 1 "BUG: a watchdog of the previous run requeued the healthy job, without a snapshot"
finish_test 0 "PASS: the job is still running"
