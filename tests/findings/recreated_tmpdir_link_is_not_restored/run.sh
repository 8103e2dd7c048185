#!/bin/bash
# An ordinary user's job has TMPDIR=/srv/scratch, which is on each host's own disk, like /tmp. Host 1 is lost.
# In the control, TMPDIR is /var/tmp.
source "$(dirname "$0")/../support/common.sh"
require_commands setpriv
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
build_program "$source_directory/program.c"
chmod 755 "$work_directory"
mount -t tmpfs -o mode=755 none /srv && install -d -o 65534 -m 700 /srv/{case,scratch} || finish_test 2 "NOT REACHED: no mount"
cp program /srv/case
cd /srv/case || exit 2
temporary_directory=/srv/scratch
[[ $mode != control ]] || temporary_directory=/var/tmp
# The installation may be below /tmp, which each host hides.
mkdir /srv/prefix && mount --bind "$(dirname "$(command -v tidemark)")/.." /srv/prefix || exit 2
for index in 0 1 2; do
  cat /proc/sys/kernel/random/uuid >/srv/boot-id-$index
  unshare --mount sh -ec 'mount --bind "/srv/boot-id-$0" /proc/sys/kernel/random/boot_id
    for path in /tmp /var/tmp /srv/scratch; do mount -t tmpfs -o mode=1777 none $path; done; exec "$@"' $index \
    setpriv --reuid=65534 --regid=65534 --clear-groups env HOME="$PWD" TMPDIR=$temporary_directory LD_LIBRARY_PATH=/srv/prefix/lib \
    setsid /srv/prefix/bin/tidemark node --hosts 127.0.0.1,127.0.0.2,127.0.0.3 --node-index $index --run-directory run \
    -- ./program </dev/null >>job.log 2>&1 &
  process_ids+=($!)
done
wait_until 30 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: no start"; }
kill_node 1
wait_until 30 grep -q 'evicted node 1' job.log || finish_test 2 "NOT REACHED: node 1 was not evicted"
touch stop
wait "${process_ids[0]}"
job_status=$?
cut -c 1-250 job.log
((job_status == 0)) && grep -q 'the file exists' job.log && finish_test 0 "PASS: TMPDIR was restored"
finish_test 1 "BUG: the status is $job_status, and $(grep -m 1 '^the file' job.log)"
