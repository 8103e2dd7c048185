# Sourced after common.sh. Three nodes, each with its own boot ID and with the disk disk-INDEX at "local".
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
health_deadline_seconds=60
mkdir local
for index in 0 1 2; do
  cat /proc/sys/kernel/random/uuid >boot-id-$index
  mkdir disk-$index && mount -t tmpfs none disk-$index || finish_test 2 "NOT REACHED: no mount"
done

# Usage: start_hosts [OPTION...] -- PROGRAM...
start_hosts() {
  local index
  for index in 0 1 2; do
    unshare --mount sh -c 'mount --bind "boot-id-$0" /proc/sys/kernel/random/boot_id && mount --bind "disk-$0" local && exec "$@"' \
      "$index" setsid tidemark node --hosts "${host_list:-127.0.0.1,127.0.0.1,127.0.0.1}" --node-index "$index" \
      --run-directory run "$@" </dev/null >>job.log 2>&1 &
    process_ids+=($!)
  done
}

# Waits for all nodes. Sets job_status.
wait_for_hosts() {
  wait "${process_ids[0]}"
  job_status=$?
  wait "${process_ids[@]:1}"
  process_ids=()
}

# Usage: destroy_host INDEX. The host is lost with its disk.
destroy_host() {
  mount -t tmpfs none "disk-$1"
  kill_node "$1"
}

# A script may redefine it.
prepare_host_loss() { :; }

# Usage: run_job_with_lost_host LOST_INDEX [OPTION...] -- PROGRAM... That host is lost with its disk. The program must
# then end, since the file "stop" exists. Sets job_status.
run_job_with_lost_host() {
  start_hosts "${@:2}"
  wait_until_healthy 3
  prepare_host_loss
  destroy_host "$1"
  wait_until_healthy 2
  touch stop
  wait "${process_ids[0]}"
  job_status=$?
  cut -c 1-250 job.log
}

# Usage: has_rank_count ACTIVITY COUNT
has_rank_count() {
  (($(tidemark status --json --run-directory run | grep -o "\"activity\":\"[^\"]*$1" | wc -l) == $2))
}
