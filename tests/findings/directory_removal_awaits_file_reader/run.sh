#!/bin/bash
# The script acts as a node that reads a removed file on NFS for a snapshot: it holds the lock of the journal's
# directory while a hidden name exists. nfs_snapshot_fails_directory_removal has a real node and server.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
mkdir restart
start_job job.log --nodes 2 --workers 1 --snapshot-directory snapshots -- ./program
health_deadline_seconds=40
wait_until_healthy 2
[[ -n $(take_snapshot) ]] || finish_test 2 "NOT REACHED: no snapshot"
journal_path=$(dirname snapshots/undo/*/heads)
flock --shared "$journal_path" sh -c 'touch locked; until test -e unlock; do sleep 0.05; done' &
wait_until 30 test -e locked || finish_test 2 "NOT REACHED: no journal"
[[ $mode == control ]] || touch restart/.nfs0001
touch continue
has_rank_tried() { grep -q RESULT job.log || find $(pgrep -x program | sed 's|.*|/proc/&/fd|') -lname "*/$journal_path" | grep -q .; }
wait_until 30 has_rank_tried || finish_test 2 "NOT REACHED: the rank has not called rmdir"
rm -f restart/.nfs0001
touch unlock
wait_for_job
cat job.log
((job_status == 0)) && grep -q 'RESULT 0' job.log && finish_test 0 "PASS: rmdir has waited for the reader"
finish_test 1 "BUG: rmdir has failed, and the job has status $job_status"
