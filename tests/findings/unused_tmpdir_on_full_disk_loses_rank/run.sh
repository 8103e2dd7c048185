#!/bin/bash
# As under many schedulers, root has created TMPDIR=local/1 for an ordinary user's job, which never uses it. The disks of
# two hosts fill up, and the third host fails. In the control, the disks have room.
source "$(dirname "$0")/../support/common.sh"
require_commands setpriv mkfs.ext4
chmod 755 "$work_directory"
build_program "$source_directory/program.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
mkdir local
install -d -o 65534 -m 700 case
as_user=(setpriv --reuid=65534 --regid=65534 --clear-groups env HOME="$PWD/case" TMPDIR="$PWD/local/1")
for index in 0 1 2; do
  cat /proc/sys/kernel/random/uuid >boot-id-$index
  mkdir disk-$index && truncate -s 16M image-$index && mkfs.ext4 -q image-$index && mount -o loop image-$index disk-$index ||
    finish_test 2 "NOT REACHED: no loop mount"
  install -d -o 65534 -m 700 disk-$index/1
  unshare --mount sh -c 'mount --bind "boot-id-$0" /proc/sys/kernel/random/boot_id && mount --bind "disk-$0" local &&
    cd case && exec "$@"' "$index" "${as_user[@]}" setsid tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 \
    --node-index "$index" --run-directory run --membership-directory members --checkpoint-directory . \
    -- ../program </dev/null >>job.log 2>&1 &
  process_ids+=($!)
done
cd case || exit 2

is_healthy() {
  "${as_user[@]}" tidemark status --run-directory run | tr '\n' ' ' | grep -q "progress: [1-9].*members: $1 of.*replication: healthy"
}
has_recovered_or_ended() { ! kill -0 "${process_ids[0]}" || is_healthy 2; }

wait_until 60 is_healthy 3 || { cat ../job.log; finish_test 2 "NOT REACHED: the job is not healthy"; }
for index in 0 1; do
  [[ $mode == control ]] || { cat /dev/zero >../disk-$index/filler; sync -f ../disk-$index; } 2>/dev/null
done
kill_node 2
wait_until 60 has_recovered_or_ended
touch stop
wait "${process_ids[0]}"
job_status=$?
cut -c 1-250 ../job.log
((job_status == 0)) || finish_test 1 "BUG: one crash has ended the job with $job_status"
finish_test 0 "PASS: the rank has continued on a host with a full disk"
