#!/bin/bash
# Rank 1 opens a common input of 17 GiB, which is too large for the start to wait for, and which 1 TiB of unused files precede
# in size. Its host is lost after its next checkpoint. The copies are equal, so the job must end with 0.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
health_deadline_seconds=200
sed 's|wait_for_stop_file();|if (tdm_get_rank() == 1) fclose(fopen("local/input", "r"));\n&|' \
  "$source_directory/../differing_common_input_changes_result/program.c" >program.c
build_program program.c
for index in 0 1 2; do
  echo 1 >disk-$index/input
  truncate --size 17G disk-$index/input
  truncate --size 16385M disk-$index/unused-{1..64}
done
has_checkpoint_with_hash() { tidemark status --json --run-directory run | grep -o '"checkpoint_count": *[0-9]*' | sed -n 2p | grep -q '[2-9]'; }
prepare_host_loss() {
  wait_until 100 has_checkpoint_with_hash || finish_test 1 "BUG: no checkpoint has followed the hash of the input"
}
run_job_with_lost_host 1 --max-replay-time 1000 --common-directory "$PWD/local" -- ./program
((job_status == 0)) && grep -qx 'RESULT 1' job.log && finish_test 0 "PASS: the result is that of an undisturbed job"
finish_test 1 "BUG: the copies are equal, but the job has ended with $job_status"
