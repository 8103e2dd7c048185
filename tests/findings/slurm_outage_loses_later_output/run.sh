#!/bin/bash
# Under job.sbatch, the last machine loses all IP packets for 115 s. It rejoins and takes its rank back, and the program then
# finishes. The outage of the control lasts 10 s.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/slurm.sh"
source "$support_directory/slurm_network.sh"
require_commands nft
build_program "$source_directory/program.c"
outage_seconds=115
[[ $mode == control ]] && outage_seconds=10
run_on_host() { nsenter --net="/proc/$(<"slurmd-$host.pid")/ns/net" "$@"; }
has_rank_returned() {
  tidemark status --run-directory run --json | python3 -c 'import json, sys
status = json.load(sys.stdin)
sys.exit(status["ranks"][2]["node"] != 2 or status["replication"]["state"] != "healthy")'
}
has_job_ended() { [[ -z $(squeue --noheader --states=running) ]]; }

start_slurm || finish_test 2 "NOT REACHED: Slurm does not start"
job=$(sbatch --parsable --nodes=3 --time=60 --output=job.log "$batch_script" ./program)
ln -s "tidemark-$job/run" run
health_deadline_seconds=50
wait_until_healthy 3
sleep 3
host=$(scontrol show hostnames "$(squeue --noheader --jobs="$job" --format=%N)" | tail -1)
run_on_host nft 'table ip outage { chain input { type filter hook input priority 0; iifname eth0 drop; }; }'
nft "table bridge outage { chain prerouting { type filter hook prerouting priority 0; ip saddr $host drop; }; }" ||
  finish_test 2 "NOT REACHED: nft cannot filter a bridge"
sleep $outage_seconds
run_on_host nft delete table ip outage
nft delete table bridge outage
wait_until 30 has_rank_returned || { cat job.log; finish_test 2 "NOT REACHED: rank 2 has not returned"; }
touch stop
wait_until 110 has_job_ended || finish_test 2 "NOT REACHED: the job has not ended"
sleep 8
cut -c 1-200 job.log
scontrol show job "$job" | grep -w 'ExitCode=0:0' || finish_test 0 "PASS: the job reports a failure"
[[ $(grep -c '^result of rank' job.log) == 3 ]] && finish_test 0 "PASS: the output has the results of all ranks"
finish_test 1 "BUG: the job has status 0, but its output lacks the result of a rank"
