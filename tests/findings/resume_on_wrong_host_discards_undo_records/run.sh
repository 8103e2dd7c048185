#!/bin/bash
# A job on host 0 appends to a log on that host's own disk, and is killed after a snapshot in a shared directory.
# It is resumed on host 1, which must fail, and then on host 0. The control omits the resume on host 1.
source "$(dirname "$0")/../support/common.sh"
require_commands bindfs
build_program "$source_directory/program.c"
source "$support_directory/own_disks.sh"
mkdir server shared && bindfs server shared && cp program shared || finish_test 2 "NOT REACHED: no FUSE mount"

# Usage: start_on_host HOST_INDEX OPTION...
start_on_host() {
  unshare --mount sh -c 'mount --bind "boot-id-$0" /proc/sys/kernel/random/boot_id && mount --bind "disk-$0" local &&
    cd shared && exec "$@"' "$1" timeout -k 10 60 tidemark run --nodes 2 --run-directory ../run \
    --snapshot-directory snapshots "${@:2}" -- ./program ../local/log </dev/null >>job.log 2>&1 &
  process_ids+=($!)
}

has_passed_snapshot() { (($(wc -l <disk-0/log) > barrier_count + 3)); }

start_on_host 0
wait_until_healthy 2
barrier_count=$(take_snapshot)
[[ -n $barrier_count ]] && wait_until 20 has_passed_snapshot || finish_test 2 "NOT REACHED: no steps after a snapshot"
victims=()
for process_id in $(cat run/node-*.pid); do victims+=("-$process_id" "$(awk '/^PPid/ { print $2 }' "/proc/$process_id/status")"); done
kill -STOP -- "${victims[@]}"
kill -KILL -- "${victims[@]}" 2>/dev/null
wait_for_job 2>/dev/null
touch shared/stop
if [[ $mode != control ]]; then
  start_on_host 1 --resume snapshots
  wait_for_job
  ((job_status == 1)) || { cat job.log; finish_test 2 "NOT REACHED: the resume on host 1 has ended with $job_status"; }
  echo "resuming on host 0" >>job.log
fi
start_on_host 0 --resume snapshots
wait_for_job
cut -c 1-300 job.log
((job_status == 0)) && seq "$(wc -l <disk-0/log)" | cmp -s - disk-0/log && finish_test 0 "PASS: the job has continued on host 0"
finish_test 1 "BUG: the resume on host 0 ends with $job_status, and the log ends with $(tail -6 disk-0/log | xargs)"
