#!/bin/bash
# A rank retries a write to a full disk, and its worker is killed. The control kills no worker.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
mkdir disk && mount -t tmpfs -o size=64k tmpfs disk || finish_test 2 "NOT REACHED: no tmpfs mount"
head -c 61440 /dev/zero >disk/other_file
start_job output --nodes 3 --workers 3 -- ./program

count_retries() { grep -c RETRY output; }
has_more_retries() { (($(count_retries) > $1 + 1)); }
find_writer() { find /proc/[0-9]*/fd -lname "$PWD/disk/records" 2>/dev/null | cut -d/ -f3; }

wait_until 20 has_more_retries 0 || finish_test 2 "NOT REACHED: no write has failed"
# About every third kill is between the write's two log records.
for ((kill_count = 0; kill_count < 40; ++kill_count)); do
  [[ $mode == control ]] && break
  kill -KILL $(find_writer) || finish_test 2 "NOT REACHED: no process has the file open"
  wait_until 20 has_more_retries "$(($(count_retries) + 1))" || break
done
rm disk/other_file
wait_for_job
grep -v RETRY output
for letter in a b c; do head -c 4096 /dev/zero | tr '\0' $letter; done >expected
((job_status == 0)) || finish_test 1 "BUG: the job has status $job_status"
cmp expected disk/records || finish_test 1 "BUG: with status 0, the file has $(wc -c <disk/records) bytes; expected 12288"
finish_test 0 "PASS: the file has the three records"
