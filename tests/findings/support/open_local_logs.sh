# Sourced after common.sh. Runs open_local_logs.c on the hosts of own_disks.sh, with the shared working directory "shared",
# whose files are in "server".
require_commands bindfs
build_program "$support_directory/open_local_logs.c"
source "$support_directory/own_disks.sh"
mkdir server shared && bindfs server shared && cp program shared || finish_test 2 "NOT REACHED: no FUSE mount"

# Usage: start_nodes OPTION...
start_nodes() {
  local index
  process_ids=()
  for index in 0 1 2; do
    unshare --mount sh -c 'mount --bind "boot-id-$0" /proc/sys/kernel/random/boot_id && mount --bind "disk-$0" local &&
      cd shared && exec "$@"' $index setsid tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --node-index $index \
      --run-directory ../run --snapshot-directory snapshots "$@" -- ./program "$log_directory" </dev/null >>job.log 2>&1 &
    process_ids+=($!)
  done
}

has_passed_snapshot() { (($(cat server/restart) > barrier_count + 2)); }

# Usage: kill_job_after_snapshot LOG_DIRECTORY. A resumed job then ends after one step.
kill_job_after_snapshot() {
  local index
  log_directory=$1
  start_nodes
  wait_until_healthy 3
  barrier_count=$(take_snapshot)
  [[ -n $barrier_count ]] && wait_until 20 has_passed_snapshot || finish_test 2 "NOT REACHED: no steps after a snapshot"
  kill -STOP "${process_ids[@]}"
  for index in 0 1 2; do kill_node $index; done
  wait "${process_ids[@]}" 2>/dev/null
  touch shared/stop
}

# Usage: resume_job JOB_ID. Sets job_status.
resume_job() {
  start_nodes --resume snapshots --job-id "$1"
  wait "${process_ids[0]}"
  job_status=$?
  wait "${process_ids[@]:1}"
  cut -c 1-250 job.log
}

have_all_ranks_finished() { (($(cat disk-*/log.* server/log.* 2>/dev/null | grep -c finished) == 3)); }
