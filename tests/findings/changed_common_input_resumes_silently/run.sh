#!/bin/bash
# A job on a shared file system reads an input from a --common-directory, and stops. The input is updated, and the job is
# resumed on another host, which is emulated by another boot ID. The control resumes on the same host.
source "$(dirname "$0")/../support/common.sh"
require_commands bindfs
select_python
mkdir server shared terrain && mount -t tmpfs tmpfs terrain &&
  bindfs -o attr_timeout=0,entry_timeout=0,negative_timeout=0 server shared && cd shared ||
  finish_test 2 "NOT REACHED: no mount"
source "$support_directory/resume.sh"
cp "$source_directory"/*.py .
job_options+=(--common-directory "$work_directory/terrain")
job_command=("$python" ../solver.py "$work_directory/terrain/roughness")
echo 0.03 >../terrain/roughness
touch hold/2
start_attempt first
run_to_step 2
request_snapshot --stop
wait_for_job
rm hold/*

echo 0.0525 >../terrain/roughness
cat /proc/sys/kernel/random/uuid >../boot_id
[[ $mode == control ]] || mount --bind ../boot_id /proc/sys/kernel/random/boot_id || finish_test 2 "NOT REACHED: no mount"
resume_job
grep -q 'continuing 3\|roughness' "$log_path" || finish_test 2 "NOT REACHED: the job was not resumed"
((job_status != 0)) || finish_test 1 "BUG: status 0, but the output mixes two inputs: $(xargs <work/output)"
finish_test 0 "PASS: the resumed job has detected the change"
