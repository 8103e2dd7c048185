#!/bin/bash
# --membership-directory DIR is writable by all users, without the sticky bit. The user "nobody"
# renames the job's subdirectory and creates an empty one in its place. Node 1 is then killed.
# `run.sh control` sets the sticky bit, so that the rename fails.
source "$(dirname "$0")/../support/common.sh"
run_as_nobody() { setpriv --reuid 65534 --regid 65534 --clear-groups env -C shared "$@"; }
build_program "$support_directory/restartable_steps.c"
chmod 755 .
mkdir -m "$([[ $mode == control ]] && echo 1777 || echo 777)" shared
run_as_nobody true || finish_test 2 "NOT REACHED: cannot change the user"
start_job job.log --nodes 3 --membership-directory shared --unavailable-timeout 15 -- ./program
has_exited() { ! kill -0 "${process_ids[0]}"; }
has_started() { grep -q starting job.log || has_exited; }
wait_until 30 has_started
grep -q starting job.log || { cat job.log; grep -qi 'writ' job.log && finish_test 0 "PASS: the directory was refused"; finish_test 2 "NOT REACHED: no start"; }
subdirectory=$(ls shared)
run_as_nobody sh -c 'mv "$0" moved && mkdir -m 777 "$0"' "$subdirectory"
sleep 1
kill_node 1
touch stop
wait_for_job
uniq job.log | cut -c 1-220 | tail -8; ls -l shared
((job_status == 0)) && [[ $(stat -c %u "shared/$subdirectory") == "$(id -u)" || -z $(ls "shared/$subdirectory") ]] &&
  finish_test 0 "PASS: the other user had no effect on the job"
finish_test 1 "BUG: the job used a membership directory of another user, and its status is $job_status"
