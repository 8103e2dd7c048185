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
