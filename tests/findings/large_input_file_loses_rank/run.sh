#!/bin/bash
# Rank 0's worker is killed three times: after a commit that follows 192 MiB of logged reads, which its replay must not
# keep in private memory; after 320 MiB of reads in one interval, which is more than the log buffers; and after the next
# commit, when the file is gone. FILE_MIB=5000 PROGRESS_INTERVAL_MIB=100 reaches the bound for reads between outputs.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
file_mib=${FILE_MIB:-320}
yes "$(seq 9973)" | head -c "${file_mib}M" >input
touch pause.{1,replayed,2,3}
job_timeout_seconds=170
start_job job.log --nodes 2 --memory-limit 600M -- ./program "$file_mib" "${PROGRESS_INTERVAL_MIB:-$file_mib}"

get_process_id() { grep -lsxz TIDEMARK_RANK=0 /proc/[0-9]*/environ | cut -d / -f 3; }
has_reached() { grep -q -e "WAITING for $1" -e "is lost" job.log; }
wait_for_pause() {
  wait_until 100 has_reached "$1" && ! grep -q "is lost" job.log && return
  cat job.log
  finish_test 1 "BUG: rank 0 has not reached $1"
}
kill_at_pause() {
  wait_for_pause "$1"
  kill -KILL "$(get_process_id)" || finish_test 2 "NOT REACHED: rank 0 has no worker"
  rm "$1"
}

kill_at_pause pause.1
wait_for_pause pause.replayed
private_kib=$(awk '/^RssAnon/ {print $2}' "/proc/$(get_process_id)/status")
echo "The successor has $((private_kib >> 10)) MiB of private memory"
rm pause.replayed
kill_at_pause pause.2
wait_for_pause pause.3
rm input
kill_at_pause pause.3
wait_for_job
cat job.log
((job_status == 0)) && grep -q 'RESULT exact' job.log || finish_test 1 "BUG: the job ended with status $job_status"
! grep -q 'is not protected' job.log || finish_test 1 "BUG: a rank was unprotected"
((private_kib > 0 && private_kib < 96 << 10)) || finish_test 1 "BUG: the replay has copied the logged reads"
finish_test 0 "PASS: the rank has continued three times"
