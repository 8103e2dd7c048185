#!/bin/bash
# The program gets 5,000 file names, as from a glob, through ssh. The control uses --nodes.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/remote_hosts.sh"
build_program "$support_directory/grid_steps.c"
options=(--hosts 127.0.0.2,127.0.0.3,127.0.0.4 --ssh-command "$ssh_command")
[[ $mode == control ]] && options=(--nodes 3)
start_job job.log "${options[@]}" -- sh -c 'echo "$# arguments"; exec ./program 1 1 4096' sh data/terrain-tile-{000001..005000}.tif
wait_for_job
cat job.log
((job_status == 0)) && grep -qx '5000 arguments' job.log && finish_test 0 "PASS: the workers got all arguments"
finish_test 1 "BUG: the job ended with status $job_status"
