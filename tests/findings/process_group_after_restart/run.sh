#!/bin/bash
# Rank 1 sets its personality and NUMA policy, locks memory, and creates a process group or a session, or installs a seccomp filter.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -D_GNU_SOURCE "$source_directory/program.c" -o program

run_scenario 'equal, group 1 1 1, session 0, filter 0' program group
run_scenario 'equal, group 1 1 1, session 1, filter 0' program session
if [ "$mode" != control ] && [ "$(cat job-[12]/messages | grep -c 'evicted node 1')" -lt 2 ]; then
  finish_test 2 "NOT REACHED: rank 1 did not restart"
fi
for scenario in filter_before_init filter_after_init; do
  run_scenario 'equal, group 0 0 0, session 0, filter 1' program $scenario
  grep 'not protected: .*seccomp' job-$job_count/messages && failure_count=$((failure_count + 1))
done

finish_scenarios "a restart resets attributes of the process"
