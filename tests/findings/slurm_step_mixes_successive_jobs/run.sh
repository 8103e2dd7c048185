#!/bin/bash
# Each task of one srun runs two jobs in turn, with the arguments 1 and 1000. Node 1 of the first job is killed, so its task
# starts the second line while the first job runs. In the control, each job has its own --job-id.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
build_program "$source_directory/program.c"
cat >sweep.sh <<'END'
for increment in 1 1000; do
  options=()
  [[ $1 == control ]] && options=(--job-id "sweep-$increment" --port $((20000 + increment)))
  tidemark node --restart phases --run-directory "run-$increment" "${options[@]}" -- ./program "$increment"
done
END
ln -s run-1 run
start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
srun --nodes=3 --ntasks-per-node=1 bash sweep.sh "$mode" >job.log 2>&1 &
health_deadline_seconds=100
wait_until_healthy 3
kill_node 1
wait_until 20 grep -q 'starts with increment 1000' job.log && sleep 1
touch stop
wait_until 40 grep -q '^increment 1:' job.log
grep -v epoch job.log | cut -c 1-200
grep -q '^increment 1: WRONG' job.log && finish_test 1 "BUG: a rank of the first job ran with the second job's argument"
grep -q '^increment 1: correct' job.log && finish_test 0 "PASS: the first job has its own result"
finish_test 1 "BUG: the first job has no result"
