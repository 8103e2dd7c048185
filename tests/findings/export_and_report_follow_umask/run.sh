#!/bin/bash
# Under umask 022, a new export, report and trace are private like the job's snapshots, and an
# export that replaces a file keeps that file's permissions.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
umask 022
start_job job.log --nodes 3 --snapshot-directory snapshots --report report.json --trace trace.json -- ./program
wait_until 30 grep -q starting job.log
[[ -n $(take_snapshot) ]] || finish_test 2 "NOT REACHED: no snapshot"
stop_processes
install -m 600 /dev/null private.npy
install -m 664 /dev/null shared.npy
for name in new private shared; do
  tidemark export snapshots --region values --output $name.npy || finish_test 2 "NOT REACHED: no export"
done
modes=$(stat -c %a report.json trace.json new.npy private.npy shared.npy | xargs)
[[ $modes == "600 600 600 600 664" ]] || finish_test 1 "BUG: the report, the trace and the exports have the modes $modes"
finish_test 0 "PASS: only the file that was shared is readable by others"
