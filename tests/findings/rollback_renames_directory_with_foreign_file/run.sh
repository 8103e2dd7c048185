#!/bin/bash
# Each step fills a directory with a unique name, and renames it to frame-STEP.
# The job is killed after step 4, and resumes from step 2. The user adds a plot to frame-4 in between. In the control,
# the plot is in frame-2, which precedes the snapshot.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py")
plot_path=work/frame-4/plot
[[ $mode != control ]] || plot_path=work/frame-2/plot
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
run_to_step 4
kill_job
echo plot >"$plot_path"
resume_job
[[ -s $plot_path ]] || finish_test 1 "BUG: the plot is now $(find work -name plot), and the status is $job_status"
if grep -q 'none was changed' "$log_path"; then
  rm "$plot_path"
  resume_job repeated
fi
((job_status == 0)) || finish_test 1 "BUG: the resumed job ends with $job_status"
[[ $(cd work && echo *) == "$(echo frame-{1..6})" && $(cat work/frame-*/step) == "$(seq 6)" ]] ||
  finish_test 1 "BUG: status 0 with $(cd work && grep -r '' . | sort | xargs)"
finish_test 0 "PASS: the files are exact, and the plot has stayed"
