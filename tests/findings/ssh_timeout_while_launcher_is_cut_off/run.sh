#!/bin/bash
# The launcher's machine is cut off from three hosts for 11 s. Its ssh clients give up meanwhile
# (ServerAliveInterval). The job must continue on the hosts. `run.sh control` omits
# ServerAliveInterval, so the connections outlast the outage.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/remote_hosts.sh"
alive_options='-o ServerAliveInterval=2 -o ServerAliveCountMax=3'; round_limit=4
[[ ${1:-} == control ]] && { alive_options=; round_limit=2; }
compile_program cc -O2 "$support_directory/idle_steps.c" -o steps
ssh_command+=" $alive_options"
for ((round = 1; round <= round_limit && SECONDS < 110; ++round)); do
  rm -rf run stop
  tidemark run --hosts 127.0.0.2,127.0.0.3,127.0.0.4 --ssh-command "$ssh_command" --run-directory run -- ./steps </dev/null 2>job.log &
  until [[ $(get_members) == 3 ]]; do
    ((SECONDS < 130)) || { cat job.log; finish_test 2 "NOT REACHED: the job did not start"; }
    sleep 0.3
  done
  sleep 1.$((RANDOM % 10))
  set_neighbours 02:00:00:00:ff
  sleep 11
  before_count=$(get_members)
  set_neighbours 02:00:00:00:00
  sleep 12
  running_count=0
  for index in 0 1 2; do
    grep -qs '^State:.[RSD]' /proc/"$(<run/node-$index.pid)"/status && ((++running_count))
  done
  echo "round $round: $before_count nodes at the end of the outage, $running_count after it"
  if [[ $before_count == 3 ]] && ((running_count < 3)); then
    cat job.log
    finish_test 1 "BUG: the return of the launcher's network has killed $((3 - running_count)) of 3 nodes"
  fi
  touch stop; sleep 3
done
finish_test 0 "PASS: the job has continued"
