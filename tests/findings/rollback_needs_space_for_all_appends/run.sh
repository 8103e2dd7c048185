#!/bin/bash
# The snapshot directory has 192 MiB, which is room for over three generations. The outputs are on a larger file system.
# After a snapshot, the program appends 200 MiB, and the job is killed. The control's directory has 512 MiB.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
build_program "$source_directory/solver.c"
mkdir snapshots && mount -t tmpfs -o "mode=700,size=$([[ $mode == control ]] && echo 512m || echo 192m)" tmpfs snapshots ||
  finish_test 2 "NOT REACHED: no mount"
job_command=(../program)
touch hold/2
start_attempt first
run_to_step 2
for generation_index in 1 2 3; do request_snapshot; done
run_to_step 4
kill_job
echo "before the resume: $(df --output=pcent snapshots | tail -1) of the snapshot directory are used"
for attempt_index in 1 2; do
  resume_job
  echo "resume $attempt_index ends with $job_status, and $(df --output=pcent snapshots | tail -1) are used"
  ((job_status != 0)) || break
  rm -rf snapshots/rolled-back
done
((job_status == 0)) || finish_test 1 "BUG: the job cannot be resumed, also after the removal of rolled-back"
(($(stat -c %s work/frames) == 205 << 20)) || finish_test 1 "BUG: the output has a wrong size"
finish_test 0 "PASS: the resumed job is exact"
