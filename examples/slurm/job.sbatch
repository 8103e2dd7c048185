#!/bin/bash
# Runs a program to its end, across node failures and time limits.
#
#   sbatch --nodes=8 --time=12:00:00 job.sbatch [--common-directory DIR]... ./solver input.tif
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
export SLURM_EXPORT_ENV=ALL SRUN_EXPORT_ENV=ALL
# Only the nodes get these variables of the submitting shell. They would filter or reformat the
# answers of Slurm's commands, and in POSIX mode wait would fail.
node_assignments=()
for name in "${!SQUEUE_@}" "${!SINFO_@}" "${!SCONTROL_@}" SLURM_CLUSTERS SLURM_JSON SLURM_YAML \
  POSIXLY_CORRECT; do
  [[ -z ${!name+set} ]] || node_assignments+=("$name=${!name}")
  unset "$name"
done

state_directory=${STATE_DIRECTORY:-tidemark-$SLURM_JOB_ID}
run_directory=$state_directory/run
snapshot_directory=$state_directory/snapshots
setup_mark_path=$state_directory/setup-mark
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

has_report_line() { grep -qs "$1" "$run_directory"/report-*.json; }
has_program_succeeded() { has_report_line '^  "exit_status": 0,'; }

list_manifests() { find -H "$snapshot_directory" -maxdepth 1 -name '*.manifest' "$@" 2>/dev/null; }
# A rank makes a mark before it changes a file or starts a subprocess, or an undo record once a snapshot
# has begun. Its node makes one before a wrapper starts, or the program has an effect before tdm_init_worker.
has_change_mark() {
  [[ -e $setup_mark_path ||
    -n $(find -H "$snapshot_directory" '(' -name '*.incomplete' -o -name '*.record' ')' -print -quit 2>/dev/null) ]]
}

# Exits if another job that uses the state directory is running, or is waiting for its next run. Each
# job adds its own mark before it reads the others, so two never proceed together.
claim_state_directory() {
  local marks=$state_directory/jobs mark jobs state deadline=$((SECONDS + 60))
  (umask go-w && mkdir -p "$marks" "$run_directory") || exit 1
  [[ -n ${SLURM_RESTART_COUNT:-} && -e $marks/$job_selector ]] && return
  : >"$marks/$job_selector" || exit 1
  for mark in "$marks"/*; do
    [[ $mark != "$marks/$job_selector" ]] || continue
    while
      until jobs=$(squeue --noheader --all --array --user="$UID" --format='%i %T'); do
        sleep 5
        exit_unless_running
      done
      state=$(awk -v job="${mark##*/}" '$1 == job { print $2 }' <<<"$jobs")
      # A job stays in this state while one of its machines is silent.
      [[ $state == COMPLETING ]] && ((SECONDS < deadline))
    do sleep 1; done
    if [[ -n $state && $state != COMPLETING ]]; then
      rm -f "$marks/$job_selector"
      echo "another job, ${mark##*/}, uses STATE_DIRECTORY $state_directory and is $state; end that job first" >&2
      exit 1
    fi
    rm -f "$mark"
  done
}

# A requeue can undo only the changes of files that follow a snapshot. A job that changes none in its
# first minute gets one then.
request_first_snapshot() {
  local deadline=$((SECONDS + 60))
  until has_change_mark || ((SECONDS >= deadline)); do sleep 0.5; done
  until tidemark status --json --run-directory "$run_directory" | grep -q '"epoch"'; do
    kill -0 $$ || return
    sleep 0.5
  done
  # The request outlasts this command.
  timeout 30 tidemark snapshot --run-directory "$run_directory"
}

# A stop fails while a rank is unprotected, as during a subprocess. If no attempt succeeds within $1
# seconds, the next run continues from the previous snapshot.
stop_at_snapshot() {
  local deadline=$((SECONDS + $1)) delay_seconds=1
  until timeout $((deadline > SECONDS ? deadline - SECONDS : 1)) tidemark snapshot --stop \
    --run-directory "$run_directory" >&2; do
    # A higher status is that of a signal to one node.
    has_report_line '^  "exit_status": [0-9]\{1,2\},' || ! is_any_step_running && return
    ((SECONDS + delay_seconds < deadline)) || return
    sleep "$delay_seconds" &
    wait $!
    ((delay_seconds < 16)) && ((delay_seconds *= 2))
  done
  wait_for_stopped_steps
}

# The status of a lost node's srun is not 0, so this asks the nodes that saw the end.
exit_if_finished() {
  has_program_succeeded || return
  # A node that has left the job can be the only one that knows of an unverified result.
  has_report_line '^  "unverified": ' && exit 1
  has_report_line '^ *"output_error": true' || exit 0
  echo "the program has finished, but a node has reported lost or repeated output" >&2
  exit 1
}

# Runs node $1 with the program in the other arguments. The step's streams carry only the node's own
# messages, since srun ignores write errors, and its buffers are lost with a machine.
run_node_step() {
  # The node gets the CPUs of all tasks on its machine, or else all that the job has there.
  local cpu_option=--whole
  [[ -z ${SLURM_CPUS_PER_TASK:-} ]] ||
    cpu_option=--cpus-per-task=$((SLURM_CPUS_PER_TASK * ${SLURM_NTASKS_PER_NODE:-1}))
  # shellcheck disable=SC2016
  srun --nodes=1 --ntasks=1 --nodelist="${hosts[$1]}" "$cpu_option" --input=none --error=all \
    bash -c 'exec "$@" <"$0"' "$input_path" env ${node_assignments[@]+"${node_assignments[@]}"} \
    tidemark node --node-index "$1" "${options[@]}" -- "${@:2}" </dev/null
}

# Prints the ranks' output from the run directory, including what an earlier run has not printed.
start_printer() {
  exec {output_descriptor}>&1
  coproc printer {
    trap '' HUP INT TERM USR1 USR2
    exec tidemark output --follow --run-directory "$run_directory" >&"$output_descriptor"
  }
  # shellcheck disable=SC2154
  printer_process_id=$printer_PID printer_descriptor=${printer[1]:-}
  trap finish_script EXIT
}

is_any_step_running() {
  local process_id
  for process_id in ${step_process_ids[@]+"${step_process_ids[@]}"}; do
    kill -0 "$process_id" 2>/dev/null && return
  done
  return 1
}

# The trap of EXIT. It changes the status to 1 if any output is not printed.
finish_script() {
  local exit_status=$? deadline=$((SECONDS + 10))
  trap '' HUP INT TERM USR1
  kill ${helper_process_ids[@]+"${helper_process_ids[@]}"} 2>/dev/null
  # The workers of a job that is cancelled or requeued may still print.
  while ((exit_status != 0 && SECONDS < deadline)) && is_any_step_running; do sleep 0.2; done
  [[ -z $printer_descriptor ]] || exec {printer_descriptor}>&-
  wait "$printer_process_id" && exit "$exit_status"
  echo "the output is incomplete; print it with: tidemark output --run-directory $run_directory" >&2
  exit 1
}

# The srun of a machine that has lost power never exits. Once a node has reported, this function waits
# only for machines that are not down, and after a success at most a minute.
wait_for_steps() {
  local index remaining_hosts down_count poll_count=0 success_poll_count=0
  until $is_expiring; do
    remaining_hosts=()
    for index in "${!hosts[@]}"; do
      kill -0 "${step_process_ids[index]}" 2>/dev/null && remaining_hosts+=("${hosts[index]}")
    done
    ((${#remaining_hosts[@]} > 0)) || return
    if ((++poll_count % 15 == 0)) && has_report_line '^  "exit_status": '; then
      has_program_succeeded && ((++success_poll_count >= 4)) && return
      down_count=$(sinfo --all --noheader --Node --nodes="$(IFS=, && echo "${remaining_hosts[*]}")" \
        --states=down --format=%N | sort -u | wc -l)
      ((down_count < ${#remaining_hosts[@]})) || return
    fi
    # Unlike a foreground command, wait does not delay a trap.
    sleep 1 &
    wait $!
  done
}

# The requeue's SIGTERM must not reach the workers, whose handlers could change files.
wait_for_stopped_steps() {
  local deadline=$((SECONDS + 10))
  while ((SECONDS < deadline)) && is_any_step_running; do sleep 0.2; done
}

# Prints the value of --hosts. If Slurm has a topology, each host's leaf switch is its failure domain.
format_host_list() {
  local host domain entries=()
  local -A domains=()
  if [[ ${USE_TOPOLOGY:-1} != 0 && ${SLURM_TOPOLOGY_ADDR_PATTERN:-} == *.* ]]; then
    # shellcheck disable=SC2016
    while read -r host domain; do
      [[ -z $domain ]] || domains[$host]=${domain//[^A-Za-z0-9_-]/_}
    done < <(timeout --kill-after=2 60 srun --nodes="${#hosts[@]}" --ntasks="${#hosts[@]}" \
      --ntasks-per-node=1 --input=none --output=all --job-name=topology bash -c '
        dots=${SLURM_TOPOLOGY_ADDR_PATTERN//[^.]}
        path=${SLURM_TOPOLOGY_ADDR%".$SLURMD_NODENAME"}
        path_dots=${path//[^.]}
        # If the name of a switch has a dot, only the whole path identifies the leaf.
        [[ $path != "$SLURM_TOPOLOGY_ADDR" && ${#path_dots} -ge ${#dots} ]] ||
          path=$(cut -d. -f${#dots} <<<"$path" 2>/dev/null)
        [[ -z $dots ]] || echo "$SLURMD_NODENAME $path"' </dev/null)
  fi
  for host in "${hosts[@]}"; do
    [[ -z ${domains[$host]:-} ]] || entries+=("$host domain=${domains[$host]}")
  done
  if ((${#entries[@]} < ${#hosts[@]})) || (($(printf '%s\n' "${domains[@]}" | sort -u | wc -l) < 2)); then
    entries=("${hosts[@]}")
  fi
  (IFS=, && echo "${entries[*]}")
}

if [[ -n $(list_manifests) && -z ${STATE_DIRECTORY:-}${SLURM_RESTART_COUNT:-} ]]; then
  echo "$state_directory has the snapshots of an earlier job with this ID; move it," \
    "or set STATE_DIRECTORY=$state_directory to continue that job" >&2
  exit 1
fi
if [[ -n ${SLURM_ARRAY_JOB_ID:-} ]]; then
  (umask go-w && mkdir -p "$state_directory")
  ln -s "$SLURM_ARRAY_TASK_ID" "$state_directory/array-task" 2>/dev/null
  if owner_task=$(readlink "$state_directory/array-task") && ((owner_task != SLURM_ARRAY_TASK_ID)); then
    echo "STATE_DIRECTORY $state_directory belongs to array task $owner_task; give each task its own" >&2
    exit 1
  fi
fi
claim_state_directory
helper_process_ids=() step_process_ids=()
if [[ -n ${SLURM_RESTART_COUNT:-} ]] && has_program_succeeded; then
  echo "the program has finished in an earlier run" >&2
  start_printer
  exit_if_finished
fi

resume_options=()
worker_count=$((SLURM_JOB_NUM_NODES * workers_per_node))
if [[ -n $(list_manifests) ]]; then
  resume_options=(--resume "$snapshot_directory")
  # A snapshot's processes continue on any number of machines, but their own number is fixed.
  image_manifest=$(list_manifests -exec grep -l '^ *"build_id": ' {} + | sort -V | tail -1)
  [[ -z $image_manifest ]] || worker_count=$(sed -n 's/^ *"worker_count": \([0-9]*\).*/\1/p' "$image_manifest")
  [[ -z ${SLURM_RESTART_COUNT:-} ]] || has_report_line '^ *"stopped": true' ||
    echo "the job falls back to its last snapshot: it has discarded the later commits" >&2
elif has_change_mark; then
  echo "an earlier run may have changed files and left no snapshot, so a second start could repeat its outputs;" \
    "restore the program's files, remove $state_directory, and submit the job again" >&2
  exit 1
else
  node_assignments+=("TIDEMARK_SETUP_MARK=$setup_mark_path")
fi
rm -f "$run_directory"/report-*.json

mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
# A node needs four ports. Jobs that share a machine rarely get the same ones.
options=(--hosts "$(format_host_list)" --port $((10000 + SLURM_JOB_ID * 37 % 1500 * 4))
  --job-id "slurm-$SLURM_JOB_ID.${SLURM_RESTART_COUNT:-0}" --workers "$worker_count"
  --run-directory "$run_directory" --no-output-copy --report "$run_directory/report-%n.json"
  --snapshot-directory "$snapshot_directory" --snapshot-interval "$snapshot_interval_seconds"
  ${resume_options[@]+"${resume_options[@]}"})
while [[ ${1:-} == --common-directory && $# -gt 1 ]]; do
  options+=("$1" "$2")
  shift 2
done

# Each node opens this copy, so rank 0 can continue to read it on any machine. mktemp makes it private.
input_path=$state_directory/input
new_input_path=$(mktemp "$input_path.XXXXXX") && cat >"$new_input_path" && mv -fT "$new_input_path" "$input_path" ||
  exit 1

# In a shutdown of this machine, each srun cancels its step, also those of the watchdogs. The commands
# of the requeue must outlast the shutdown's further signals.
trap 'trap "" TERM HUP; requeue_job "the machine of the batch script is shutting down"' TERM HUP
trap 'is_expiring=true' USR1
is_expiring=false
# The last snapshot gets a quarter of the job's time, and at most 10 minutes.
limit_seconds=$(get_remaining_seconds) || limit_seconds=2400
margin_seconds=$((limit_seconds < 2400 ? limit_seconds / 4 : 600))
watch_time_limit "$margin_seconds" &
helper_process_ids+=($!)
start_printer

# Each machine has its own step, because srun ends a whole step when one of its machines reboots.
for index in "${!hosts[@]}"; do
  run_node_step "$index" "$@" &
  step_process_ids+=($!)
done
if [[ -z $(list_manifests) ]]; then
  request_first_snapshot &>/dev/null </dev/null &
  helper_process_ids+=($!)
fi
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
  stop_at_snapshot $((margin_seconds * 4 / 5 + 1))
  has_program_succeeded && is_expiring=false && wait_for_steps
fi

exit_if_finished
# Another run would not help, whichever machines have failed.
has_report_line '^  "exit_status": 130,\|^  "unverified": \|^ *"program_error": true' && exit 1
if $is_expiring; then
  requeue_job "the time limit is near"
fi
if has_report_line '^ *"stopped": true'; then
  echo "the job has stopped at a snapshot; continue it with STATE_DIRECTORY=$state_directory" >&2
  exit 75
fi
# Slurm notices a lost machine only minutes later, but its node has left no complete report, or one
# with the status of SIGTERM. Without any report file, no node has started.
reports=("$run_directory"/report-*.json)
survivor_count=$(grep -hs '^  "exit_status": ' "${reports[@]}" | grep -cv ' 143,')
if [[ -e ${reports[0]} ]] && ((survivor_count < SLURM_JOB_NUM_NODES)); then
  requeue_job "the run did not survive the loss of $((SLURM_JOB_NUM_NODES - survivor_count)) nodes"
fi
exit_unless_running
failed_nodes=$(sinfo --all --noheader --nodes="$SLURM_JOB_NODELIST" --states=down,fail,no_respond \
  --format=%N)
if [[ -n $failed_nodes ]]; then
  requeue_job "the run did not survive the failure of $failed_nodes"
fi
exit 1
