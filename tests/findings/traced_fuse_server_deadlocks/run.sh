#!/bin/bash
# Each rank's wrapper mounts a FUSE file system, writes a file there, and starts the program. Nothing fails.
# In the control, all nodes have one address.
source "$(dirname "$0")/../support/common.sh"
require_commands bindfs
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
build_program "$source_directory/program.c"
mkdir bucket mount-0 mount-1 mount-2
host_list=127.0.0.1,127.0.0.2,127.0.0.3
[[ $mode != control ]] || host_list=127.0.0.1,127.0.0.1,127.0.0.1
# A forced unmount aborts the requests that a stopped server has read.
trap 'umount --force mount-? 2>/dev/null' EXIT
for index in 0 1 2; do
  tidemark node --hosts $host_list --node-index $index --run-directory run -- bash -c \
    'bindfs bucket mount-$TIDEMARK_RANK && echo started >mount-$TIDEMARK_RANK/log-$TIDEMARK_RANK && exec ./program' \
    </dev/null >>job.log 2>&1 &
  process_ids+=($!)
done
has_all_mounts() { (($(grep -c "$PWD/mount-" /proc/self/mountinfo) == 3)); }
has_all_logs() { [[ -s bucket/log-0 && -s bucket/log-1 && -s bucket/log-2 ]]; }
wait_until 60 has_all_mounts || finish_test 2 "NOT REACHED: FUSE cannot be mounted"
if ! wait_until 60 has_all_logs; then
  ps -eo stat,wchan:24,comm | grep 'bindfs\|tracer'
  finish_test 1 "BUG: a wrapper hangs in its first write to its FUSE file system"
fi
wait "${process_ids[0]}" || finish_test 2 "NOT REACHED: the job has failed"
finish_test 0 "PASS: the job has ended with 0"
