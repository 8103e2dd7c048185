#!/bin/bash
# Rank 1 has three outputs on its host's own disk when that host is lost. In the control, another host is lost.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
host_list=127.0.0.1,127.0.0.2,127.0.0.3
build_program "$source_directory/program.c"
# The failure must follow the program's last change.
eval "wait_for_members() $(declare -f wait_until_healthy | tail -n +2)"
wait_until_healthy() {
  wait_until 30 grep -q READY job.log || finish_test 2 "NOT REACHED: rank 1 has not written its files"
  wait_for_members "$1"
}
# The nodes share this directory, so the rank may poll "stop" from any host.
mkdir shared && bindfs shared shared || finish_test 2 "NOT REACHED: no FUSE mount"
ln -s shared/stop stop
run_job_with_lost_host "$([[ $mode == control ]] && echo 2 || echo 1)" --common-directory "$PWD/local" -- ./program "$PWD/shared/stop"
actual=$(stat -c '%a' disk-*/{empty,by_descriptor,by_command} 2>/dev/null | paste -sd ' ')
[[ $actual == '644 600 600' ]] && finish_test 0 "PASS: the files have their modes"
((job_status == 0)) && finish_test 1 "BUG: status 0, and the modes are '$actual'; expected '644 600 600'"
grep -q 'its output .*local/' job.log || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 0 "PASS: the job has reported the difference"
