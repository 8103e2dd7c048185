#!/bin/bash
# As under many schedulers, root has created TMPDIR=local/1 for an ordinary user's job. Nothing fails.
# In the control, TMPDIR is /var/tmp.
source "$(dirname "$0")/../support/common.sh"
require_commands setpriv
chmod 755 "$work_directory"
build_program "$source_directory/program.c"
mkdir local
install -d -o 65534 -m 700 case local/1
temporary_directory=$work_directory/local/1
if [[ $mode == control ]]; then
  temporary_directory=/var/tmp
  mount -t tmpfs -o mode=1777 none /var/tmp || finish_test 2 "NOT REACHED: no mount"
fi
cd case || exit 2
setpriv --reuid=65534 --regid=65534 --clear-groups env HOME="$PWD" TMPDIR="$temporary_directory" \
  timeout -k 10 60 tidemark run --nodes 2 --workers 2 -- ../program </dev/null
job_status=$?
((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with $job_status"
ls -l
file_count=$(grep -ls 'depth 3' results-{0,1}/depth.txt found-{0,1} | wc -l)
((file_count == 4)) && finish_test 0 "PASS: all results were copied"
finish_test 1 "BUG: the job has ended with 0, and $file_count of 4 results exist"
