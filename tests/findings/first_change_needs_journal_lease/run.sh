#!/bin/bash
# The nodes cannot renew their ownership records, but the undo journal stays writable. The ranks continue beyond the
# lease of 4 s while they only read. The first change of a file must wait, because another job may be rolling back.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/../hung_snapshot_directory_stalls_reader/solver.py")
mount_freezable_disk 1G
mkdir -m 700 disk/snapshots work/inputs
ln -s disk/snapshots snapshots
touch work/inputs/{0..999}
count_steps() { grep -c '^step' "$log_path"; }
has_step_count() { (($(count_steps) >= $1)); }
start_attempt job --unavailable-timeout 2
wait_until 40 has_step_count 1 || finish_test 2 "NOT REACHED: the job has not started"
request_snapshot
[[ $mode == control ]] || chattr +i snapshots/undo/owners/*/ || finish_test 2 "NOT REACHED: no immutable directory"
# Each step takes at least 0.1 s.
wait_until 40 has_step_count $(($(count_steps) + 60)) ||
  { print_log; finish_test 1 "BUG: ranks that change no file need the lease"; }
touch write
wait_for_job
print_log
[[ $mode == control ]] && ((job_status == 0)) && finish_test 0 "PASS: the job has finished"
((job_status == 1)) && grep -q 'was not renewed' "$log_path" && [[ ! -e work/result ]] &&
  finish_test 0 "PASS: the job has ended without the change"
finish_test 1 "BUG: the job has ended with $job_status, and its directory has: $(ls work | xargs)"
