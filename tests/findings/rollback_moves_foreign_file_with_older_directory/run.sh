#!/bin/bash
# Each step renames the directory `current` to a name with the time. The job is killed after step 4, and resumes from
# step 2. The user adds a plot to the archive of step 3 in between. In the control, it is that of step 2.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py")
mkdir work/current
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
run_to_step 4
kill_job
plot_step=3
[[ $mode != control ]] || plot_step=2
plot_path=$(echo "work/archive-$plot_step-"*)/plot
echo plot >"$plot_path" || finish_test 2 "NOT REACHED: the archive is missing"
resume_job
[[ -s $plot_path ]] || finish_test 1 "BUG: $plot_path is now $(find work -name plot), and the status is $job_status"
if grep -q 'none was changed' "$log_path"; then
  rm "$plot_path"
  resume_job repeated
fi
((job_status == 0)) || finish_test 1 "BUG: the resumed job ends with $job_status"
finish_test 0 "PASS: the plot has stayed"
