#!/bin/bash
# Runs the installed job.sbatch on three machines, each with its own network namespace. The last one, which does not
# run the batch script, loses its network for 36 s. The job continues on the others. The control's outage lasts 10 s.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$support_directory/restartable_steps.c"
ip link add bridge0 type bridge && ip address add 10.77.0.1/24 dev bridge0 && ip link set bridge0 up || exit 2

# These wrap the commands of start_slurm.
slurmctld() { sed -i 's/127\.0\.0\./10.77.0./g' slurm.conf && command slurmctld; }
slurmd() {
  local index=${2##*.}
  unshare --net sleep 300 &
  wait_until 10 eval "[[ \$(readlink /proc/$!/ns/net) != \$(readlink /proc/self/ns/net) ]]"
  ip link add "port$index" type veth peer name eth0 netns $! && ip link set "port$index" master bridge0 up
  nsenter --net=/proc/$!/ns/net sh -c \
    "ip link set lo up; ip address add 10.77.0.$index/24 dev eth0; ip link set eth0 up; slurmd -N 10.77.0.$index"
}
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
