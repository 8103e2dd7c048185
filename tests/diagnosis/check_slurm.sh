#!/bin/bash
# Checks `srun tidemark node` and examples/slurm/job.sbatch against a real Slurm with four nodes.
#
#   sudo tests/diagnosis/check_slurm.sh BUILD_DIRECTORY
#
# Needs Debian's slurm-wlm, munge and etcd-server, and the targets diagnosis_tests and resume_tests.
# The daemons run in new network and PID namespaces, so they are unreachable from outside and
# end with this script.
set -euo pipefail

if [[ $$ != 1 ]]; then
  exec unshare --net --pid --fork --kill-child --mount-proc "$0" "$@"
fi
build_directory=$(realpath "$1")
batch_script=$(realpath "$(dirname "$0")/../../examples/slurm/job.sbatch")
directory=$(mktemp -d)
trap 'status=$?; ((status == 0)) || tail -n 30 ./*.out ./*.log; rm -rf "$directory"' EXIT
chmod 755 "$directory"
cd "$directory"
export PATH=$build_directory/bin:$PATH HOME=$directory TMPDIR=$directory
export SLURM_CONF=$directory/slurm.conf

wait_until() {
  local deadline=$((SECONDS + 240))
  until "$@" >/dev/null 2>&1; do
    ((SECONDS < deadline)) || { echo "timeout: $*"; return 1; }
    sleep 0.2
  done
}
has_job_state() { scontrol show job "$1" | grep "JobState=$2"; }
has_idle_nodes() { [[ $(sinfo --noheader --states=idle --format=%D) == 4 ]]; }
has_status() { tidemark status --run-directory "tidemark-$1/run" --timeout 1 | grep "$2"; }

start_slurm() {
  ip link set lo up
  # With AI_ADDRCONFIG, getaddrinfo() needs an IPv4 address other than 127.0.0.1.
  ip address add 127.0.0.2/8 dev lo
  mungekey --create --keyfile=munge.key
  munged --force --key-file="$directory/munge.key" --socket="$directory/munge.socket" \
    --pid-file="$directory/munge.pid" --log-file="$directory/munge.log" \
    --seed-file="$directory/munge.seed"
  cat >slurm.conf <<EOF
ClusterName=test
SlurmctldHost=$(hostname -s)(127.0.0.1)
SlurmUser=root
AuthInfo=socket=$directory/munge.socket
StateSaveLocation=$directory/state
SlurmctldPidFile=$directory/slurmctld.pid
SlurmctldLogFile=$directory/slurmctld.log
SlurmdSpoolDir=$directory/spool-%n
SlurmdPidFile=$directory/slurmd-%n.pid
SlurmdLogFile=$directory/slurmd-%n.log
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=1
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
MailProg=/bin/true
KillWait=5
NodeName=127.0.0.[2-5] NodeAddr=127.0.0.[2-5] Port=[7002-7005] CPUs=2
PartitionName=test Nodes=ALL Default=YES
EOF
  slurmctld
  for index in 2 3 4 5; do slurmd -N "127.0.0.$index"; done
  wait_until has_idle_nodes
}

check_plain_srun() {
  srun --nodes=3 tidemark node -- diagnosis_test_worker write_with_lock
  echo 42 | srun --nodes=3 --ntasks-per-node=1 --cpus-per-task=2 tidemark node --workers 6 -- cat >input.out
  [[ $(cat input.out) == 42 ]]
  touch stop
  srun --nodes=3 --ntasks=5 --distribution=cyclic tidemark node -- diagnosis_test_worker run_steps |
    grep "finished with workers: 5"
  rm stop
  srun --nodes=3 tidemark doctor --grid-size 1G | grep "steps per hour"
}

check_ordinary_user() {
  local argument=$'two  words, "double" \'single\' $HOME \\'
  mkdir user
  cp -a "$build_directory"/lib user
  install -D -t user/bin "$build_directory"/bin/{tidemark,diagnosis_test_worker}
  chown -R nobody user
  setpriv --reuid nobody --regid nogroup --clear-groups env -C user HOME="$PWD/user" TMPDIR="$PWD/user" \
    srun --nodes=3 bin/tidemark node -- \
    sh -c 'printf "%s: %s\n" "$(id -un)" "$1" && exec bin/diagnosis_test_worker write_with_lock' sh "$argument" >user.out
  [[ $(grep -cxF "nobody: $argument" user.out) == 3 ]]
}

finish_job() {
  touch stop
  wait_until has_job_state "$1" COMPLETED
  rm stop
  cat "slurm-$1.out"
}

start_requeued_job() {
  wait_until has_job_state "$1" PENDING
  # Slurm delays a requeued job by two minutes, and refuses a start in the second of the requeue.
  scontrol update "JobId=$1" StartTime=now+2
}

finish_requeued_job() {
  start_requeued_job "$1"
  wait_until grep -q "starting at barrier [1-9]" "slurm-$1.out"
  finish_job "$1"
}

check_time_limit() {
  local job
  job=$(sbatch --parsable --nodes=3 --cpus-per-task=2 "$batch_script" diagnosis_test_worker run_steps)
  wait_until has_status "$job" "progress: [1-9]"
  scancel --batch --signal=USR1 "$job"
  finish_requeued_job "$job"
}

# A program without restart code waits after its fourth step, until its real time limit is near.
check_unchanged_program() {
  local job
  mkdir reference work hold held
  env -C reference tidemark run --nodes 2 --workers 3 -- resume_solver >reference.out
  touch hold/4
  job=$(env -C work STATE_DIRECTORY=../solver-state sbatch --parsable --nodes=3 --time=1 \
    --output=../solver.out --error=../solver.log "$batch_script" resume_solver)
  wait_until grep "the time limit is near: requeueing" solver.log
  rm hold/4
  start_requeued_job "$job"
  wait_until has_job_state "$job" COMPLETED
  grep "continuing 3 processes" solver.log
  diff --recursive reference work
  cmp reference.out solver.out
}

check_node_failure() {
  local job
  job=$(sbatch --parsable --nodes=4 "$batch_script" diagnosis_test_worker run_steps)
  wait_until has_status "$job" "progress: [1-9]"
  kill -KILL -- "-$(cat "tidemark-$job/run/node-2.pid")"
  scontrol update NodeName=127.0.0.4 State=DOWN Reason=test
  wait_until has_status "$job" "members: 3 of 4"
  wait_until has_status "$job" "replication: healthy"
  finish_job "$job"
  scontrol show job "$job" | grep Restarts=0
}

# Follows check_node_failure: the job runs on the other three nodes, and loses all its processes
# while Slurm still considers the machines healthy.
check_lost_run() {
  local job
  job=$(sbatch --parsable --nodes=3 "$batch_script" diagnosis_test_worker run_steps)
  wait_until has_status "$job" "progress: [1-9]"
  tidemark snapshot --run-directory "tidemark-$job/run"
  for index in 0 1 2; do kill -KILL -- "-$(cat "tidemark-$job/run/node-$index.pid")"; done
  finish_requeued_job "$job"
}

# The time limit is shorter than the usual margin for the last snapshot.
check_short_job_with_input() {
  local job
  head -c 3M /dev/urandom >input.bin
  job=$(sbatch --parsable --nodes=3 --time=5 --input=input.bin "$batch_script" \
    sh -c 'cat >>received.bin && sleep 3')
  wait_until has_job_state "$job" COMPLETED
  scontrol show job "$job" | grep Restarts=0
  cmp input.bin received.bin
}

check_scancel() {
  local job
  job=$(sbatch --parsable --nodes=3 "$batch_script" diagnosis_test_worker run_steps)
  wait_until has_status "$job" "progress: [1-9]"
  scancel "$job"
  wait_until has_job_state "$job" CANCELLED
  # A node that needed SIGKILL would have written no report.
  [[ $(cat "tidemark-$job"/run/report-*.json | grep -c '^  "exit_status": ') == 3 ]]
}

for step in start_slurm check_plain_srun check_ordinary_user check_time_limit check_scancel \
  check_unchanged_program check_short_job_with_input check_node_failure check_lost_run; do
  $step
  echo "$step passed after $SECONDS s"
done
