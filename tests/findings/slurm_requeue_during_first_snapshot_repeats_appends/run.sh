#!/bin/bash
# Under job.sbatch, the first snapshot begins before the program has changed a file, and fails on a small disk. The
# program then appends to a file, and the job is requeued. In the control, no snapshot has begun before the append.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$source_directory/program.c"
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
get_state() { scontrol --oneliner show job "$job" | grep -o 'JobState=[A-Z_]*' | cut -d= -f2; }
has_state() { get_state | grep -qx "$1"; }
try_start_job() { scontrol update JobId="$job" StartTime=now; has_state 'COMPLETED\|FAILED'; }
mkdir -p state/snapshots && mount -t tmpfs -o size=80m,mode=700 none state/snapshots || finish_test 2 "NOT REACHED: no mount"
job=$(STATE_DIRECTORY=state sbatch --parsable --nodes=3 --time=60 --output=job.out "$batch_script" ./program)
wait_until 90 grep -q "waiting for append" job.out || { cat job.out; finish_test 2 "NOT REACHED: the job has not started"; }
if [[ $mode != control ]]; then
  # job.sbatch makes the same request after a minute.
  timeout 40 tidemark snapshot --run-directory state/run && finish_test 2 "NOT REACHED: the snapshot has not failed"
  # The disk has room again for undo records.
  mount -o remount,size=1g state/snapshots
fi
touch append
wait_until 40 grep -q "waiting for continue" job.out || { cat job.out; finish_test 2 "NOT REACHED: no append"; }
scontrol requeue "$job"
wait_until 90 has_state PENDING || finish_test 2 "NOT REACHED: the job is $(get_state)"
find state/setup-mark state/snapshots -name '*.manifest' -o -name '*.incomplete' -o -name '*.record'
touch continue
# Slurm fails a job that starts within a second of its requeue.
sleep 3
wait_until 100 try_start_job || { cat job.out; finish_test 2 "NOT REACHED: the job is $(get_state)"; }
cut -c 1-200 job.out
[[ $(<output) == row ]] || finish_test 1 "BUG: the job is $(get_state), and its output is $(xargs <output)"
finish_test 0 "PASS: the job is $(get_state), and has not repeated its output"
