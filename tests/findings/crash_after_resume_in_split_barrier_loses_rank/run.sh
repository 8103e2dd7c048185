#!/bin/bash
# A rank prints inside the split barrier of a stop, before the release. Its node crashes in the first step after the resume.
# In the control, it prints after the release.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
options=(--nodes 3 --workers 3 --snapshot-directory snapshots)
command=(./program)
[[ $mode != control ]] || command+=(late)
start_job first.log "${options[@]}" -- "${command[@]}"
has_printed() { (($(grep -c inside first.log) >= 4)); }
wait_until 40 has_printed || finish_test 2 "NOT REACHED: the job did not start"
timeout 30 tidemark snapshot --stop --run-directory run
wait_for_job
((job_status == 75)) || finish_test 2 "NOT REACHED: the job did not stop, and exited with $job_status"
touch resumed
start_job second.log "${options[@]}" --resume snapshots -- "${command[@]}"
wait_until 40 grep -q waiting second.log || finish_test 2 "NOT REACHED: the job did not resume"
kill_node 2
touch continue
wait_for_job
cat second.log
((job_status == 0)) || finish_test 1 "BUG: the resumed job ends with status $job_status"
grep -qx "$(cat first.log second.log | grep -cx inside) steps" second.log || finish_test 1 "BUG: the number of lines differs from the number of steps"
finish_test 0 "PASS: the rank has continued"
