#!/bin/bash
# Runs the installed job.sbatch on three of four nodes of a private Slurm. All processes of the
# machine that runs the batch script are killed, and Slurm marks it as down. `run.sh control` does
# that to the third machine.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$support_directory/restartable_steps.c"
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
job=$(sbatch --parsable --nodes=3 --time=60 --output=job.out "$batch_script" ./program)
wait_until 30 grep -q starting job.out && tidemark snapshot --run-directory "tidemark-$job/run" ||
  { cat job.out; finish_test 2 "NOT REACHED: no snapshot"; }
sleep 3
host=$(squeue --noheader --jobs="$job" --format=%B)
[[ $mode == control ]] && host=$(scontrol show hostnames "$(squeue --noheader --jobs="$job" --format=%N)" | tail -1)
# The machine's processes are its slurmd, the tasks that it has started, and their slurmstepd processes.
host_process_ids=($(cat "slurmd-$host.pid"))
for path in $(grep -lsxzF "SLURMD_NODENAME=$host" /proc/[0-9]*/environ); do
  process_id=$(cut -d/ -f3 <<<"$path")
  parent_id=$(awk '/^PPid/ { print $2 }' "/proc/$process_id/status")
  host_process_ids+=("$process_id")
  grep -qsx slurmstepd "/proc/$parent_id/comm" && host_process_ids+=("$parent_id")
done
# Children first: the death of the batch script would wake a stopped srun with SIGHUP, and let it cancel its step.
mapfile -t host_process_ids < <(printf '%s\n' "${host_process_ids[@]}" | sort -rn)
{ kill -STOP "${host_process_ids[@]}"; kill -KILL "${host_process_ids[@]}"; } 2>/dev/null
scontrol update NodeName="$host" State=DOWN Reason=crash
sleep 5
echo "nodes that run 5 s after the failure: $(grep -lsx tidemark /proc/[0-9]*/comm | wc -l)"
touch stop
get_state() { scontrol --oneliner show job "$job" | grep -o 'JobState=[A-Z_]*\|Restarts=[0-9]*\| NodeList=[^ ]*' | xargs; }
has_continued() { get_state | grep 'Restarts=1\|COMPLETED'; }
wait_until 100 has_continued; is_stuck=$?
uniq job.out | cut -c 1-200 | tail -12
echo "$(get_state)"
((is_stuck)) || finish_test 0 "PASS: the job completed or was requeued"
finish_test 1 "BUG: the job has neither completed nor been requeued"
