#!/bin/bash
# Runs the installed job.sbatch on three machines. The last one falls silent, as after a power loss, and Slurm marks it
# as down. The program then finishes on the others. In the control, that machine's network returns before the end.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
source "$support_directory/slurm_network.sh"
build_program "$support_directory/restartable_steps.c"
has_ended() { [[ $(squeue --noheader --jobs="$job" --format=%T) != RUNNING ]]; }

start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
job=$(sbatch --parsable --nodes=3 --time=60 --output=job.out "$batch_script" ./program)
wait_until 30 grep -q starting job.out || { cat job.out; finish_test 2 "NOT REACHED: the job did not start"; }
sleep 3
host=$(scontrol show hostnames "$(squeue --noheader --jobs="$job" --format=%N)" | tail -1)
ip link set "port${host##*.}" nomaster
sleep 8
scontrol update NodeName="$host" State=DOWN Reason=outage
[[ $mode != control ]] || ip link set "port${host##*.}" master bridge0
sleep 3
touch stop
wait_until 30 grep -q finished job.out || { cat job.out; finish_test 2 "NOT REACHED: the program did not finish"; }
wait_until 90 has_ended && finish_test 0 "PASS: the job has ended"
ps -C srun -o args= | cut -c 1-80
finish_test 1 "BUG: 90 s after the program has finished, the job still holds its allocation"
