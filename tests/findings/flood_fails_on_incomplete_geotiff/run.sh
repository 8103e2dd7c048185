#!/bin/bash
# Under --restart phases, the node of rank 0 is killed at its first write to the GeoTIFF.
# `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood gdal_translate
write_tile beach.tif 0 39 1 m
tidemark-flood beach.tif --serial --hours 2 --output-directory expected >/dev/null || exit 2
mkdir output
start_job job.log --nodes 3 --workers 3 --restart phases -- tidemark-flood beach.tif --hours 2 --output-directory output
if [ $has_trigger = 1 ]; then
  wait_until 20 test -s run/node-0.pid || finish_test 2 "NOT REACHED: the job does not start"
  # The kernel sends SIGKILL to the node's process group at the first write in the directory.
  python3 -c 'import fcntl, os, signal, sys, time
directory = os.open("output", os.O_RDONLY)
fcntl.fcntl(directory, fcntl.F_SETOWN, -int(sys.argv[1]))
fcntl.fcntl(directory, fcntl.F_SETSIG, signal.SIGKILL)
fcntl.fcntl(directory, fcntl.F_NOTIFY, fcntl.DN_MODIFY)
while os.path.exists("/proc/" + sys.argv[1]): time.sleep(0.1)' "$(cat run/node-0.pid)"
fi
wait_for_job
tail job.log
[ $has_trigger = 0 ] || grep -q 'evicted node 0' job.log || finish_test 2 "NOT REACHED: node 0 was not evicted"
[ $job_status = 0 ] && diff -r expected output || finish_test 1 "BUG: exit status $job_status, and the files $(ls output | xargs)"
finish_test 0 "PASS: the result files equal those of the serial run"
