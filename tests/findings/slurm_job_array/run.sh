#!/bin/bash
# Submits the installed job.sbatch twice as an array of two tasks, with a time limit of one minute,
# to a private Slurm. In the first array both tasks outlast the limit. In the second, task 2
# finishes at once and task 3 outlasts it. `run.sh control` submits the same four tasks as separate
# jobs.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$source_directory/task.c"
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
touch stop-2
options=(--parsable --nodes=3 --time=1)
if [[ $mode == control ]]; then
  for task in 0 1 2 3; do jobs[task]=$(SLURM_ARRAY_TASK_ID=$task sbatch "${options[@]}" --output=task-$task.out "$batch_script" ./program); done
else
  first=$(sbatch "${options[@]}" --output=task-%a.out --array=0-1 "$batch_script" ./program)
  second=$(sbatch "${options[@]}" --output=task-%a.out --array=2-3 "$batch_script" ./program)
  jobs=("${first}_0" "${first}_1" "${second}_2" "${second}_3")
fi
get_state() { scontrol --oneliner show job "${jobs[$1]}" | grep -o 'JobState=[A-Z_]*\|Restarts=[0-9]*' | head -2 | xargs; }
have_started() { for task in 0 1 3; do grep -q starting task-$task.out || return 1; done; get_state 2 | grep COMPLETED; }
wait_until 25 have_started || { tail task-*.out; finish_test 2 "NOT REACHED: the tasks did not start"; }
have_stopped() { [[ -z $(squeue --noheader --states=RUNNING,COMPLETING) ]]; }
wait_until 130 have_stopped
failure_count=0
for task in 0 1 2 3; do
  state=$(get_state $task)
  echo "task $task: $state; snapshots: $(grep -c '^snapshot of barrier' task-$task.out); finished: $(grep -c '^finished' task-$task.out)"
  expected_state=$( ((task == 2)) && echo 'JobState=COMPLETED Restarts=0' || echo 'JobState=PENDING Restarts=1')
  [[ $state == "$expected_state" ]] || { echo "  expected $expected_state"; failure_count=$((failure_count + 1)); }
done
((failure_count == 0)) && finish_test 0 "PASS: exactly the unfinished tasks were requeued"
finish_test 1 "BUG: $failure_count of 4 tasks are in the wrong state"
