#!/bin/bash
# Rank 0 appends to `log`, and rank 1 renames that file to a new name whenever it has 10 bytes.
# The node of rank 1 is killed inside a rename. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
mkdir rotated
start_job job.log --nodes 3 --workers 3 -- ./program
wait_until 20 test -e rotated/100 || finish_test 2 "NOT REACHED: the job does not rotate"
if [ "$mode" != control ]; then
  # The kernel sends SIGKILL to the node's process group when the directory gets its next entry.
  python3 -c 'import fcntl, os, signal, sys, time
directory = os.open("rotated", os.O_RDONLY)
fcntl.fcntl(directory, fcntl.F_SETOWN, -int(sys.argv[1]))
fcntl.fcntl(directory, fcntl.F_SETSIG, signal.SIGKILL)
fcntl.fcntl(directory, fcntl.F_NOTIFY, fcntl.DN_CREATE)
time.sleep(1)' "$(cat run/node-1.pid)"
  wait_until 20 grep -q 'evicted node 1' job.log || finish_test 2 "NOT REACHED: node 1 was not evicted"
fi
sleep 2
touch stop
wait_for_job
cat job.log
[ $job_status = 0 ] || finish_test 2 "NOT REACHED: the job ended with status $job_status"
expected=$(sed -n 's/^records: //p' job.log)
actual=$(find . -name log -o -path './rotated/*' | xargs cat | sort -u | wc -l)
[ "$actual" = "$expected" ] || finish_test 1 "BUG: the files have $actual of $expected records"
finish_test 0 "PASS: the files have all $expected records"
