#!/bin/bash
# One of four nodes gets SIGHUP, and the job recovers. The launcher's machine is then cut off for 11
# s, which its ssh connections outlast. The job must continue on the hosts. `run.sh control` ends
# the node with SIGKILL instead, and has the same outage.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/remote_hosts.sh"
signal=$([[ ${1:-} == control ]] && echo KILL || echo HUP)
compile_program cc -O2 "$support_directory/idle_steps.c" -o steps
wait_for_members() {
  until [[ $(get_members) == "$1" ]]; do
    ((SECONDS < 100)) || { cat job.log; finish_test 2 "NOT REACHED: the job does not have $1 members"; }
    sleep 0.3
  done
}
tidemark run --hosts 127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5 --ssh-command "$ssh_command" --run-directory run -- ./steps </dev/null 2>job.log &
wait_for_members 4
sleep 2
kill -$signal "$(<run/node-3.pid)"
wait_for_members 3
sleep 3
set_neighbours 02:00:00:00:ff
sleep 11
before_count=$(get_members)
set_neighbours 02:00:00:00:00
sleep 15
running_count=0
for index in 0 1 2; do
  grep -qs '^State:.[RSD]' /proc/"$(<run/node-$index.pid)"/status && ((++running_count))
done
cut -c 1-200 job.log
echo "$before_count nodes at the end of the outage, $running_count after it"
[[ $before_count == 3 ]] || finish_test 2 "NOT REACHED: the job did not outlast the outage"
((running_count == 3)) && finish_test 0 "PASS: the job has continued"
finish_test 1 "BUG: the return of the launcher's network has killed $((3 - running_count)) of 3 nodes"
