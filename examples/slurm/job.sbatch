#!/bin/bash
# Runs a restartable program to its end, across node failures and time limits.
#
#   sbatch --nodes=8 --time=12:00:00 job.sbatch ./solver input.tif
#
# Submit it from a directory that all nodes share, with `tidemark` and `etcd` in PATH.
#
#SBATCH --nodes=3
#SBATCH --ntasks-per-node=1
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
set -u
# The steps need this script's PATH, also under `sbatch --export=NONE`.
export SLURM_EXPORT_ENV=ALL
# Only the nodes get this variable. In POSIX mode, wait would fail and the end marker would not return.
posix_assignment=${POSIXLY_CORRECT+POSIXLY_CORRECT=$POSIXLY_CORRECT}
unset POSIXLY_CORRECT

state_directory=${STATE_DIRECTORY:-tidemark-$SLURM_JOB_ID}
run_directory=$state_directory/run
snapshot_directory=$state_directory/snapshots
workers_per_node=${WORKERS_PER_NODE:-${SLURM_CPUS_PER_TASK:-1}}
snapshot_interval_seconds=${SNAPSHOT_INTERVAL_SECONDS:-1800}
max_requeue_count=${MAX_REQUEUE_COUNT:-20}
# One task of an array has the ID of the array, with which squeue and scontrol select all tasks.
job_selector=$SLURM_JOB_ID
[[ -z ${SLURM_ARRAY_JOB_ID:-} ]] || job_selector=${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID
# Slurm sets this variable only after a requeue, so a first run inherits that of a submitting job.
[[ $(squeue --noheader --jobs="$job_selector" --Format=RestartCnt:) != 0 ]] || unset SLURM_RESTART_COUNT

# Waits for a controller that is down. scancel may end the nodes before it ends this script, and a
# machine that was cut off may find a later run of the job.
exit_unless_running() {
  local state deadline=$((SECONDS + 3600))
  until state=$(squeue --noheader --jobs="$job_selector" --Format=State:,RestartCnt:); do
    ((SECONDS < deadline)) || exit 1
    sleep 5
  done
  [[ $state == "RUNNING${SLURM_RESTART_COUNT:-0}" ]] || exit 1
}

requeue_job() {
  local attempt
  exit_unless_running
  if ((${SLURM_RESTART_COUNT:-0} >= max_requeue_count)); then
    echo "$1, and the job has been requeued $max_requeue_count times (MAX_REQUEUE_COUNT)" >&2
    exit 1
  fi
  echo "$1: requeueing" >&2
  for attempt in 1 2 3; do
    scontrol requeue "$job_selector" && break
    sleep "$attempt"
    exit_unless_running
  done
  exit 1
}

# Prints the seconds until the time limit, which an administrator may change.
get_remaining_seconds() {
  local end_time
  end_time=$(SLURM_TIME_FORMAT=%s squeue --noheader --jobs="$job_selector" --format=%e)
  [[ $end_time =~ ^[0-9]+$ ]] && echo $((end_time - $(date +%s)))
}

# Sends SIGUSR1 to this script once the time limit is at most $1 seconds away.
watch_time_limit() {
  local remaining_seconds
  until remaining_seconds=$(get_remaining_seconds) && ((remaining_seconds <= $1)); do
    sleep $((${remaining_seconds:-0} > $1 && remaining_seconds < $1 + 60 ? remaining_seconds - $1 : 60))
  done
  kill -USR1 $$
}

# Returns after 30 s without a heartbeat. Short timeouts are counted, since the job may be suspended.
read_heartbeats() {
  local missed_count=0
  while ((missed_count++ < 6)); do
    if read -r -t 5; then
      missed_count=0
    elif (($? <= 128)); then
      sleep 5
    fi
  done
}

# An outage of this machine also stops the heartbeats, and their connection resumes late or never. So
# a new step looks for the script. Its failure counts only if the controller answers before and after.
has_probe_failed() {
  exit_unless_running
  ! timeout --kill-after=2 20 srun --overlap --mem=0 --cpu-bind=none --nodes=1 --ntasks=1 \
    --nodelist="$batch_host" --job-name=probe bash -c "kill -0 $batch_process_id" &&
    timeout 10 squeue --jobs="$job_selector"
} </dev/null

# After an outage, the controller may be reachable before the machine of the script is.
has_batch_script_failed() { has_probe_failed && sleep 10 && has_probe_failed; }

# Runs on other machines. With --no-kill, Slurm neither ends nor requeues a job that has lost its
# batch script.
watch_batch_script() {
  trap '' USR1 PIPE
  until read_heartbeats; has_batch_script_failed; do :; done
  requeue_job "the machine of the batch script has failed" 2>>"$run_directory/watchdog.log"
}

has_success_report() { grep -qs '^  "exit_status": 0,' "$@"; }
has_program_succeeded() { has_success_report "$run_directory"/report-*.json; }

# The task of a step: runs the node's command, which follows the input's path. After an outage, TCP
# resumes up to two minutes late, but srun abandons the output a minute after its task's exit. So a
# task succeeds only once the marker that follows the node's output has been acknowledged.
run_node_task() {
  local node_process_id signal
  # Without job control, the node would ignore SIGINT and SIGQUIT.
  set -m
  "${@:2}" <"$1" &
  node_process_id=$!
  set +m
  # Slurm may signal only the task, and kills the node when the task exits. A trap interrupts wait.
  for signal in HUP INT QUIT TERM USR1 USR2; do
    # shellcheck disable=SC2064
    trap "kill -$signal $node_process_id 2>/dev/null" "$signal"
  done
  while kill -0 "$node_process_id" 2>/dev/null; do wait "$node_process_id"; done
  trap - HUP INT QUIT TERM
  wait "$node_process_id" || exit
  echo "$end_marker" >&2
  read -r -t 300
}

# Runs node $1 with the program in the other arguments. sed returns the marker as the task's input.
# --input and --error override srun's environment variables, and SLURM_LABELIO adds the prefix "0: ".
run_node_step() {
  local srun_status
  coproc marker_filter {
    trap '' HUP INT TERM USR1 USR2
    LC_ALL=C exec stdbuf -oL sed -e "/$end_marker\$/ { s///; w /dev/stderr" -e '/^\(0: \)\?$/d }' \
      3>&1 >&2 2>&3
  }
  srun --nodes=1 --ntasks=1 --nodelist="${hosts[$1]}" --cpus-per-task="${SLURM_CPUS_PER_TASK:-1}" \
    --input=all --error=all \
    bash -c "$(declare -p end_marker && declare -f run_node_task); run_node_task \"\$@\"" bash \
    "$input_path" env ${posix_assignment:+"$posix_assignment"} \
    tidemark node --node-index "$1" "${options[@]}" -- "${@:2}" \
    <&"${marker_filter[0]}" 2>&"${marker_filter[1]}"
  srun_status=$?
  exec {marker_filter[1]}>&-
  wait
  return "$srun_status"
}

# Copies whole lines, and fails after a write error, which srun would ignore. The job continues.
copy_output() {
  trap '' HUP INT TERM USR1 USR2
  # -u flushes each line. Under stdbuf, sed would ignore the error too.
  LC_ALL=C sed -u '' && return
  cat >/dev/null
  return 1
}

# The srun of a machine that has lost power never exits. Once a node has reported, this function waits
# only for machines that are not down. After a success it waits at most a minute, or six for a node
# that has reported the success itself.
wait_for_steps() {
  local index remaining_hosts remaining_reports down_count poll_count=0 success_poll_count=0
  until $is_expiring; do
    remaining_hosts=() remaining_reports=()
    for index in "${!hosts[@]}"; do
      kill -0 "${step_process_ids[index]}" 2>/dev/null || continue
      remaining_hosts+=("${hosts[index]}") remaining_reports+=("$run_directory/report-$index.json")
    done
    ((${#remaining_hosts[@]} > 0)) || return
    if ((++poll_count % 15 == 0)) && grep -qs '^  "exit_status": ' "$run_directory"/report-*.json; then
      if has_program_succeeded && ((++success_poll_count >= 4)); then
        ((success_poll_count < 24)) && has_success_report "${remaining_reports[@]}" || return
      fi
      down_count=$(sinfo --noheader --Node --nodes="$(IFS=, && echo "${remaining_hosts[*]}")" \
        --states=down --format=%N | sort -u | wc -l)
      ((down_count < ${#remaining_hosts[@]})) || return
    fi
    # Unlike a foreground command, wait does not delay a trap.
    sleep 1 &
    wait $!
  done
}

mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
# A node needs four ports. Jobs that share a machine rarely get the same ones.
options=(--hosts "$(IFS=, && echo "${hosts[*]}")" --port $((10000 + SLURM_JOB_ID * 37 % 1500 * 4))
  --job-id "slurm-$SLURM_JOB_ID.${SLURM_RESTART_COUNT:-0}"
  --workers $((SLURM_JOB_NUM_NODES * workers_per_node))
  --run-directory "$run_directory" --report "$run_directory/report-%n.json"
  --snapshot-directory "$snapshot_directory" --snapshot-interval "$snapshot_interval_seconds")
if [[ -n $(find -H "$snapshot_directory" -name '*.manifest' 2>/dev/null) ]]; then
  if [[ -z ${STATE_DIRECTORY:-}${SLURM_RESTART_COUNT:-} ]]; then
    echo "$state_directory has the snapshots of an earlier job with this ID; move it," \
      "or set STATE_DIRECTORY=$state_directory to continue that job" >&2
    exit 1
  fi
  options+=(--resume "$snapshot_directory")
fi
mkdir -p "$run_directory"
if [[ -n ${SLURM_ARRAY_JOB_ID:-} ]]; then
  ln -s "$SLURM_ARRAY_TASK_ID" "$state_directory/array-task" 2>/dev/null
  if owner_task=$(readlink "$state_directory/array-task") && ((owner_task != SLURM_ARRAY_TASK_ID)); then
    echo "STATE_DIRECTORY $state_directory belongs to array task $owner_task; give each task its own" >&2
    exit 1
  fi
fi
rm -f "$run_directory"/report-*.json

# Each node opens this copy, so rank 0 can continue to read it on any machine.
input_path=$state_directory/input
(umask 077 && cat >"$input_path") || exit 1

# In a shutdown of this machine, each srun cancels its step, also those of the watchdogs. The commands
# of the requeue must outlast the shutdown's further signals.
trap 'trap "" TERM HUP; requeue_job "the machine of the batch script is shutting down"' TERM HUP
trap 'is_expiring=true' USR1
is_expiring=false
# The last snapshot gets a quarter of the job's time, and at most 10 minutes.
limit_seconds=$(get_remaining_seconds) || limit_seconds=2400
margin_seconds=$((limit_seconds < 2400 ? limit_seconds / 4 : 600))
watch_time_limit "$margin_seconds" &
watcher_process_id=$!
trap 'kill "$watcher_process_id" 2>/dev/null' EXIT

# Each machine has its own step, because srun ends a whole step when one of its machines reboots.
step_process_ids=()
end_marker=tidemark-end-of-output-$SLURM_JOB_ID-$RANDOM
for index in "${!hosts[@]}"; do
  (set -o pipefail && run_node_step "$index" "$@" | copy_output) &
  step_process_ids+=($!)
done
batch_host=$SLURMD_NODENAME batch_process_id=$$
watchdog_script="$(declare -p job_selector max_requeue_count run_directory batch_host batch_process_id)
  $(declare -f exit_unless_running requeue_job read_heartbeats has_probe_failed has_batch_script_failed \
    watch_batch_script)
  watch_batch_script"
for host in $(printf '%s\n' "${hosts[@]}" | grep -vxF "$batch_host" | head -2); do
  while echo; do sleep 2; done |
    srun --overlap --mem=0 --nodes=1 --ntasks=1 --nodelist="$host" --job-name=watchdog \
      bash -c "$watchdog_script" &>/dev/null &
done
wait_for_steps

if $is_expiring; then
  # If this fails, the next run continues from the previous snapshot.
  timeout $((margin_seconds * 4 / 5 + 1)) tidemark snapshot --run-directory "$run_directory"
  has_program_succeeded && is_expiring=false && wait_for_steps
fi

# The status of a lost node's srun is not 0, so ask the nodes that saw the end.
if has_program_succeeded; then
  if grep -qs '^ *"output_error": true' "$run_directory"/report-*.json; then
    echo "the program has finished, but a node has reported lost or repeated output" >&2
    exit 1
  fi
  for index in "${!hosts[@]}"; do
    has_success_report "$run_directory/report-$index.json" || continue
    ! kill -0 "${step_process_ids[index]}" 2>/dev/null && wait "${step_process_ids[index]}" && continue
    echo "the program has finished, but the output of node $index on ${hosts[index]} may be incomplete" >&2
    exit 1
  done
  exit 0
fi
if $is_expiring; then
  requeue_job "the time limit is near"
fi
# Slurm notices a lost machine only minutes later, but its node has left no complete report, or one
# with the status of SIGTERM. Without any report file, no node has started.
reports=("$run_directory"/report-*.json)
survivor_count=$(grep -hs '^  "exit_status": ' "${reports[@]}" | grep -cv ' 143,')
if [[ -e ${reports[0]} ]] && ((survivor_count < SLURM_JOB_NUM_NODES)); then
  requeue_job "the run did not survive the loss of $((SLURM_JOB_NUM_NODES - survivor_count)) nodes"
fi
exit_unless_running
failed_nodes=$(sinfo --noheader --nodes="$SLURM_JOB_NODELIST" --states=down,fail,no_respond \
  --format=%N)
if [[ -n $failed_nodes ]]; then
  requeue_job "the run did not survive the failure of $failed_nodes"
fi
exit 1
