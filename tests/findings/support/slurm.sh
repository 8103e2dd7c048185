# Sourced after common.sh. Starts a private Slurm with four nodes in the current directory.
require_commands slurmctld slurmd sbatch munged
batch_script=${BATCH_SCRIPT:-$(dirname "$(command -v tidemark)")/../share/doc/tidemark/examples/slurm/job.sbatch}
[[ -e $batch_script ]] || finish_test 2 "NOT REACHED: set BATCH_SCRIPT to the path of job.sbatch"
has_idle_nodes() { [[ $(sinfo --noheader --states=idle --format=%D) == 4 ]]; }
start_slurm() {
  local directory=$PWD index
  export SLURM_CONF=$directory/slurm.conf HOME=$directory TMPDIR=$directory
  chmod 755 "$directory"
  ip link set lo up && ip address add 127.0.0.2/8 dev lo && mungekey --create --keyfile=munge.key || return 1
  munged --force --key-file="$directory/munge.key" --socket="$directory/munge.socket" --pid-file="$directory/munge.pid" \
    --log-file="$directory/munge.log" --seed-file="$directory/munge.seed" 2>/dev/null || return 1
  cat >slurm.conf <<END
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
SelectTypeParameters=CR_CPU
MailProg=/bin/true
KillWait=5
NodeName=127.0.0.[2-5] NodeAddr=127.0.0.[2-5] Port=[7002-7005] CPUs=4
PartitionName=test Nodes=ALL Default=YES
END
  slurmctld || return 1
  for index in 2 3 4 5; do slurmd -N "127.0.0.$index"; done
  wait_until 40 has_idle_nodes
}

# Starts job.sbatch and takes a snapshot. Sets job, host to the machine that is to fail, and host_process_ids.
start_batch_job() {
  build_program "$support_directory/restartable_steps.c"
  start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
  job=$(sbatch --parsable --nodes=3 --time=60 --output=job.out "$batch_script" ./program)
  wait_until 30 grep -q starting job.out && tidemark snapshot --run-directory "tidemark-$job/run" ||
    { cat job.out; finish_test 2 "NOT REACHED: no snapshot"; }
  sleep 3
  host=$(squeue --noheader --jobs="$job" --format=%B)
  [[ $mode == control ]] && host=$(scontrol show hostnames "$(squeue --noheader --jobs="$job" --format=%N)" | tail -1)
  # The machine's processes are its slurmd, the tasks that it has started, and their slurmstepd processes.
  host_process_ids=($(cat "slurmd-$host.pid"))
  for path in $(grep -lsxzF "SLURMD_NODENAME=$host" /proc/[0-9]*/environ); do
    process_id=$(cut -d/ -f3 <<<"$path")
    parent_id=$(awk '/^PPid/ { print $2 }' "/proc/$process_id/status")
    host_process_ids+=("$process_id")
    grep -qsx slurmstepd "/proc/$parent_id/comm" && host_process_ids+=("$parent_id")
  done
}

# Ends the test.
check_job_after_host_failure() {
  scontrol update NodeName="$host" State=DOWN Reason=crash
  sleep 5
  echo "nodes that run 5 s after the failure: $(grep -lsx tidemark /proc/[0-9]*/comm | wc -l)"
  touch stop
  get_state() { scontrol --oneliner show job "$job" | grep -o 'JobState=[A-Z_]*\|Restarts=[0-9]*\| NodeList=[^ ]*' | xargs; }
  has_continued() { get_state | grep 'Restarts=1\|COMPLETED'; }
  wait_until 100 has_continued; is_stuck=$?
  uniq job.out | cut -c 1-200 | tail -12
  echo "$(get_state)"
  ((is_stuck)) || finish_test 0 "PASS: the job completed or was requeued"
  finish_test 1 "BUG: the job has neither completed nor been requeued"
}
